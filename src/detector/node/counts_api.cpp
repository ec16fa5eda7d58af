#include "detector/node/counts_api.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <thread>

#include "detector/http/http_server.hpp"
#include "detector/node/counts_request.hpp"
#include "detector/node/reports/node_report.hpp"

namespace tallycast::service {
namespace {

constexpr auto kSaveLimit = std::chrono::seconds(2);

/// The two clocks at one moment. A pause between the readings would shift a publish onto its neighbours.
std::pair<Time, std::chrono::system_clock::time_point> read_clocks() {
  while (true) {
    const Time now = Clock::now();
    if (const auto wall = std::chrono::system_clock::now(); Clock::now() - now < std::chrono::microseconds(100)) {
      return {now, wall};
    }
  }
}

Response acknowledge(const PublishResult& result) {
  if (result.outcome == Outcome::kRefused) {
    return Response::error(http_status::kUnavailable,
                           "refused, and never applied: the replica is starting or stopping, or cannot save updates");
  }
  if (result.outcome == Outcome::kUnknown) {
    return Response::error(http_status::kTimedOut, "the replica stopped first; the outcome is unknown");
  }
  Json acks = Json::array();
  for (const Ack& ack : result.acks) {
    acks.push_back({{"topic", raw(ack.topic)},
                    {"epoch", fmt::format("{:016x}", raw(ack.epoch))},
                    {"sequence", raw(ack.sequence)}});
  }
  return Response::json({{"acks", std::move(acks)}, {"in_rates", result.in_rates}});
}

/// Each prefix is spelt as the client spelt it.
Json totals_json(const std::vector<std::string_view>& prefixes, const std::vector<Counts>& totals) {
  Json list = Json::array();
  for (std::size_t i = 0; i < totals.size(); ++i) {
    list.push_back({{"prefix", prefixes[i]}, {"bytes", totals[i].bytes}, {"packets", totals[i].packets}});
  }
  return list;
}

}  // namespace

Freshness aged(Freshness freshness, Duration elapsed, Duration bound) {
  if (freshness.age) {
    *freshness.age += elapsed;
  }
  freshness.fresh = freshness.fresh && freshness.age && *freshness.age <= bound;
  std::vector<std::uint8_t>& stale = freshness.stale_shards;
  for (auto& [shard, age] : freshness.shard_ages) {
    if (age) {
      *age += elapsed;
    }
    if (age > bound && !std::ranges::binary_search(stale, shard)) {
      stale.insert(std::ranges::lower_bound(stale, shard), shard);
    }
  }
  return freshness;
}

HttpError not_caught_up() { return {http_status::kUnavailable, "the replica has not caught up yet"}; }

Key CountsApi::key_of(const ingest::PrefixTable& table, const ingest::Prefix& prefix) const {
  const std::optional<Key> key = table.find(prefix);
  if (!key && !table.is_confirmed()) {
    throw not_caught_up();
  }
  if (!key) {
    const std::optional<Key> match = table.longest_match(prefix.address());
    throw HttpError(http_status::kNotFound,
                    fmt::format("{} is not tracked{}", prefix.to_string(),
                                match ? "; its first address counts for " + table.prefix_of(*match)->to_string() : ""));
  }
  if (!traffic_.subscribed(*key)) {
    throw HttpError(http_status::kNotFound, fmt::format("{} is in topic {}, to which this replica does not subscribe",
                                                        prefix.to_string(), raw(traffic_.topic_of(*key))));
  }
  if (!table.is_confirmed(*key)) {
    throw not_caught_up();
  }
  return *key;
}

Response CountsApi::publish(const Request& request) {
  const auto [now, wall_now] = read_clocks();
  const std::optional<Period> passed = parse_passed(request, now, wall_now);
  const std::vector<PrefixCounts> counts = parse_publish(request.body);
  const auto table = tables_();
  std::vector<Entry> entries;
  for (const PrefixCounts& item : counts) {
    entries.push_back({key_of(*table, item.prefix), item.counts});
    if (table->retired(entries.back().key)) {
      throw HttpError(http_status::kNotFound, fmt::format("{} has been retired", item.prefix.to_string()));
    }
  }
  const absl::Cleanup leave = [this] { --waiting_; };
  // Publishes that wait out an outage must leave connections for other calls.
  if (const unsigned most = connection_limit() / 2; ++waiting_ > most) {
    throw HttpError(http_status::kUnavailable,
                    fmt::format("refused, and never applied: {} publishes are already waiting", most));
  }
  // Cutting off what lies ahead would press the calls of a client with a fast clock together.
  if (passed) {
    std::this_thread::sleep_for(passed->to - Clock::now());
  }
  std::future<PublishResult> result =
      passed ? traffic_.publish(entries, passed->from, passed->to) : traffic_.publish(entries);
  if (result.wait_for(kSaveLimit) != std::future_status::ready) {
    throw HttpError(http_status::kTimedOut, "not saved within 2 s; it may still be, so a retry could count it twice");
  }
  return acknowledge(result.get());
}

Response CountsApi::totals(const Request& request) const {
  const TotalsRequest asked = parse_totals(request);
  const auto table = tables_();
  std::vector<Key> keys;
  keys.reserve(asked.prefixes.size());
  for (const ingest::Prefix& prefix : asked.prefixes) {
    keys.push_back(key_of(*table, prefix));
  }
  const std::optional<Reading> reading = asked.local ? traffic_.read_local(keys) : traffic_.read(keys);
  if (!reading && asked.local && traffic_.read_local({})) {
    throw HttpError(http_status::kUnavailable,
                    "the replica's own totals of these prefixes are behind an earlier answer; ask again later, "
                    "or without source=local");
  }
  if (!reading) {
    throw HttpError(http_status::kUnavailable,
                    "the replica is catching up, or no witness answers and its own totals may lack counts that "
                    "it has already given");
  }
  std::vector<Counts> own(keys.size());
  std::ranges::transform(keys, reading->even_if_stale(), own.begin(),
                         std::bind_front(&ingest::PrefixTable::own_part, table));
  // The long part of the answer is written first, so that the age includes the time that it takes.
  Json list = totals_json(request.values("prefix"), own);
  for (std::size_t i = 0; shards_.shards() > 1 && i < keys.size(); ++i) {
    list[i]["shard"] = shards_.shard_of(traffic_.index(), keys[i]);
  }
  const std::string totals = to_text(list);
  const Freshness freshness = aged(reading->freshness(), Clock::now() - reading->at(), freshness_bound_);
  Json head = to_json(freshness);
  if (asked.require_fresh && !freshness.fresh) {
    head["error"] = "the totals are stale";
    return Response::json(head, http_status::kUnavailable);
  }
  return {http_status::kOk, with_field(head, "totals", totals)};
}

}  // namespace tallycast::service
