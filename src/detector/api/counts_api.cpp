#include "detector/api/counts_api.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <thread>

#include <fmt/compile.h>
#include "detector/api/counts_request.hpp"
#include "detector/api/publish_answer.hpp"
#include "detector/api/variables_api.hpp"
#include "detector/http/http_server.hpp"
#include "detector/reports/node_report.hpp"
#include "protocol/wire/sha256.hpp"

namespace tallycast::detector {
namespace {

constexpr auto kSaveLimit = std::chrono::seconds(2);
constexpr auto kRefusalShown = std::chrono::seconds(3);

/// A follower's call reads this often, and answers after so long even if nothing has changed.
constexpr auto kFollowEvery = std::chrono::milliseconds(20);
constexpr auto kFollowLimit = kSaveLimit;
/// Each has over kMaxReadKeys, and takes up to 200 MB while its answer is made.
constexpr unsigned kMostLongReads = 4;

/// The two clocks at one moment. A pause between the readings would shift a publish onto its neighbours.
std::pair<Time, std::chrono::system_clock::time_point> read_clocks() {
  while (true) {
    const Time now = Clock::now();
    if (const auto wall = std::chrono::system_clock::now(); Clock::now() - now < std::chrono::microseconds(100)) {
      return {now, wall};
    }
  }
}

/// Each prefix is spelt as the client spelt it.
Json totals_json(const std::vector<std::string_view>& prefixes, const std::vector<Counts>& totals) {
  Json list = Json::array();
  for (std::size_t i = 0; i < totals.size(); ++i) {
    list.push_back({{"prefix", prefixes[i]}, {"bytes", totals[i].bytes}, {"packets", totals[i].packets}});
  }
  return list;
}

std::string rows_json(std::span<const Key> keys, std::span<const Counts> totals) {
  fmt::memory_buffer text;
  text.push_back('[');
  for (auto key = keys.begin(); const Counts& total : totals) {
    fmt::format_to(fmt::appender(text), FMT_COMPILE(R"({}{{"key":{},"bytes":{},"packets":{}}})"),
                   text.size() == 1 ? "" : ",", raw(*key++), total.bytes, total.packets);
  }
  text.push_back(']');
  return fmt::to_string(text);
}

/// A client parses this several times as fast as rows.
std::string columns_json(std::span<const Counts> totals) {
  std::string text;
  for (const auto& [start, counter] :
       {std::pair(R"({"bytes":[)", &Counts::bytes), std::pair(R"(],"packets":[)", &Counts::packets)}) {
    text += start;
    for (const Counts& total : totals) {
      const fmt::format_int digits(total.*counter);
      text.append(digits.data(), digits.size()).push_back(',');
    }
    text.resize(text.size() - (totals.empty() ? 0 : 1));
  }
  text += "]}";
  return text;
}

Reading read(const Variable& variable, std::span<const Key> keys, const TotalsRequest& asked) {
  std::optional<Reading> reading =
      asked.local ? variable.read_local(keys, asked.max_age) : variable.read(keys, asked.max_age);
  if (!reading && asked.local && variable.read_local({})) {
    throw HttpError(http_status::kUnavailable,
                    "the replica's own totals are behind an earlier answer; ask again later, "
                    "or without source=local");
  }
  if (!reading) {
    throw HttpError(http_status::kUnavailable,
                    "the replica is catching up, or no witness answers and its own totals may lack counts that "
                    "it has already given");
  }
  return *std::move(reading);
}

/// It depends on the totals alone, so a follower can take it to another replica.
std::string version_of(const Reading& reading) {
  const std::vector<Counts>& totals = reading.even_if_stale();
  const Digest digest = sha256({reinterpret_cast<const std::uint8_t*>(totals.data()), totals.size() * sizeof(Counts)});
  return fmt::format("{:016x}", load<8>(digest.data()));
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

Key CountsApi::key_of(const PrefixTable& table, const Prefix& prefix) const {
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
  if (!traffic().subscribed(*key)) {
    throw HttpError(http_status::kNotFound, fmt::format("{} is in topic {}, to which this replica does not subscribe",
                                                        prefix.to_string(), raw(traffic().topic_of(*key))));
  }
  if (!table.is_confirmed(*key)) {
    throw not_caught_up();
  }
  return *key;
}

std::optional<std::string_view> CountsApi::variable_in(const Request& request) const try {
  const std::optional<std::string_view> name = single_value(request, "variable");
  if (!name && !tables_) {
    throw Error("this cluster counts no prefixes, so name a variable, as variable=requests");
  }
  if (name && tables_) {
    refuse_detectors_variable(*name);
  }
  return name;
} catch (const Error& error) {
  throw HttpError(http_status::kMalformed, error.what());
}

HttpRoutes CountsApi::routes() {
  const auto describe_token = [](const Request& request) {
    request.allow_only({});
    return HttpResponse::json({{"name", request.caller}, {"role", request.role}});
  };
  return {{"/v1/token", {Method::kGet, describe_token}},
          {"/v1/publish", {Method::kPost, std::bind_front(&CountsApi::publish, this), [this] { note_refusal({}); }}},
          {"/v1/read", {Method::kPost, std::bind_front(&CountsApi::read_columns, this)}},
          {"/v1/totals", {Method::kGet, std::bind_front(&CountsApi::totals, this)}}};
}

Freshness CountsApi::freshness() const {
  const Variable any = tables_ ? traffic() : replica_->variable(replica_->variables().front().name);
  const std::optional<Reading> reading = any.read({});
  return reading ? reading->freshness() : replica_->freshness();
}

void CountsApi::add_weakness(NodeStatus& status) const {
  if (Clock::now() < refusing_until_.load()) {
    status.weaken("publishes_refused", "Publishes are being refused, so a flood that only they report is not flagged.");
  }
}

void CountsApi::note_refusal(const std::vector<std::string_view>& named) {
  refusing_until_ = Clock::now() + kRefusalShown;
  if (tables_) {
    traffic().note_omitted();
    return;
  }
  for (const VariableSpec& spec : replica_->variables()) {
    if (named.empty() || std::ranges::count(named, spec.name) != 0) {
      replica_->variable(spec.name).note_omitted();
    }
  }
}

HttpResponse CountsApi::publish(const Request& request) {
  const auto note = [&](unsigned status) {
    if (status == http_status::kUnavailable) {
      note_refusal(request.values("variable"));
    }
  };
  try {
    HttpResponse response = try_to_publish(request);
    note(response.status);
    return response;
  } catch (const HttpError& error) {
    note(error.status());
    throw;
  }
}

HttpResponse CountsApi::try_to_publish(const Request& request) {
  const auto [now, wall_now] = read_clocks();
  const std::optional<Period> passed = parse_passed(request, now, wall_now);
  const std::optional<std::string_view> name = variable_in(request);
  std::vector<Entry> entries;
  std::vector<PrefixCounts> counts;
  parsing_.take([&] {
    name ? void(entries = parse_entries(request.body)) : void(counts = parse_publish(request.body));
    return HttpResponse{};
  });
  if (name) {
    const Key highest = std::ranges::max(entries, {}, &Entry::key).key;
    return save(request, variable_with(*replica_, *name, {&highest, 1}), entries, passed);
  }
  const auto table = tables_();
  for (const PrefixCounts& item : counts) {
    entries.push_back({key_of(*table, item.prefix), item.counts});
    if (table->retired(entries.back().key)) {
      throw HttpError(http_status::kNotFound, fmt::format("{} has been retired", item.prefix.to_string()));
    }
  }
  return save(request, traffic(), entries, passed, table.get());
}

HttpResponse CountsApi::save(const Request& request, const Variable& variable, std::span<const Entry> entries,
                             std::optional<Period> passed, const PrefixTable* table) {
  const bool splits = may_split(request);
  const auto shard_of = [&](const Entry& entry) { return shards_.shard_of(variable.index(), entry.key); };
  const bool has_one_shard =
      !entries.empty() && std::ranges::adjacent_find(entries, std::not_equal_to(), shard_of) == entries.end();
  if (!has_one_shard && !splits) {
    throw HttpError(http_status::kMalformed,
                    "the counts lie in several shards, which cannot save them together; with split=true, or --split, "
                    "each shard's are saved by themselves");
  }
  std::atomic<unsigned>& alike = waiting_in_.at(has_one_shard ? shard_of(entries.front()) : kMaxShards);
  const absl::Cleanup leave = [&] {
    --waiting_;
    --alike;
  };
  // Publishes that wait out an outage must leave connections for other calls, and some places for each other shard.
  const bool is_reserved = ++alike <= connection_limit() / 8 / shards_.shards();
  if (const unsigned most = connection_limit() / 2; ++waiting_ > most && !is_reserved) {
    throw HttpError(http_status::kUnavailable,
                    fmt::format("refused, and never applied: {} publishes are already waiting", most));
  }
  // Cutting off what lies ahead would press the calls of a client with a fast clock together.
  if (passed) {
    std::this_thread::sleep_for(passed->to - Clock::now());
  }
  request.check_token();
  PublishAnswer answer(variable.publish_in_parts(entries, passed));
  // A client sends what was refused again. Rates do not wait for saving.
  if (table != nullptr && passed) {
    count_targets_(*table, answer.taken_of(entries), *passed);
  }
  return answer.await(kSaveLimit, splits);
}

HttpResponse CountsApi::read_columns(const Request& request) {
  const std::optional<std::string_view> name = variable_in(request);
  if (!name) {
    throw HttpError(http_status::kMalformed, "name a variable, as variable=requests");
  }
  return totals_by_key(*name, request, true);
}

HttpResponse CountsApi::totals_by_key(std::string_view name, const Request& request, bool in_columns) {
  const TotalsRequest asked = parse_totals(request, in_columns);
  const std::optional<std::string_view> after = single_value(request, "after");
  const unsigned is_long = asked.keys.size() > kMaxReadKeys ? 1 : 0;
  if (is_long != 0 && after) {
    throw HttpError(http_status::kMalformed, fmt::format("follow up to {} keys", kMaxReadKeys));
  }
  const absl::Cleanup end_long = [&] { reading_long_ -= is_long; };
  if (reading_long_.fetch_add(is_long) >= kMostLongReads && is_long != 0) {
    throw HttpError(http_status::kUnavailable,
                    fmt::format("{} reads of over {} keys are already under way", kMostLongReads, kMaxReadKeys));
  }
  const Variable variable = variable_with(*replica_, name, asked.keys);
  for (const Key key : asked.keys) {
    if (!variable.subscribed(key)) {
      throw HttpError(http_status::kNotFound,
                      fmt::format("this replica does not subscribe to key {}, which is in topic {}", raw(key),
                                  raw(variable.topic_of(key))));
    }
  }
  Reading reading = read(variable, asked.keys, asked);
  if (after && after == version_of(reading)) {
    const absl::Cleanup leave = [this] { --following_; };
    if (const unsigned most = connection_limit() / 4; ++following_ > most) {
      throw HttpError(http_status::kUnavailable, fmt::format("{} followers are already waiting", most));
    }
    for (const Time end = Clock::now() + kFollowLimit; after == version_of(reading) && Clock::now() < end;) {
      std::this_thread::sleep_for(kFollowEvery);
      reading = read(variable, asked.keys, asked);
    }
  }
  const std::vector<Counts>& totals = reading.even_if_stale();
  return answer(asked, reading, in_columns ? columns_json(totals) : rows_json(asked.keys, totals), version_of(reading));
}

HttpResponse CountsApi::totals(const Request& request) {
  if (const std::optional<std::string_view> name = variable_in(request)) {
    return totals_by_key(*name, request, false);
  }
  const TotalsRequest asked = parse_totals(request);
  const auto table = tables_();
  std::vector<Key> keys;
  keys.reserve(asked.prefixes.size());
  for (const Prefix& prefix : asked.prefixes) {
    keys.push_back(key_of(*table, prefix));
  }
  const Reading reading = read(traffic(), keys, asked);
  std::vector<Counts> own(keys.size());
  std::ranges::transform(keys, reading.even_if_stale(), own.begin(), std::bind_front(&PrefixTable::own_part, table));

  Json list = totals_json(request.values("prefix"), own);
  for (std::size_t i = 0; shards_.shards() > 1 && i < keys.size(); ++i) {
    list[i]["shard"] = shards_.shard_of(traffic().index(), keys[i]);
  }
  return answer(asked, reading, to_text(list));
}

HttpResponse CountsApi::answer(const TotalsRequest& asked, const Reading& reading, const std::string& totals,
                               std::string_view version) const {
  const Freshness freshness =
      aged(reading.freshness(), Clock::now() - reading.at(), asked.max_age.value_or(freshness_bound_));
  Json head = to_json(freshness);
  if (asked.require_fresh && !freshness.fresh) {
    head["error"] = "the totals are stale";
    return HttpResponse::json(head, http_status::kUnavailable);
  }
  if (!version.empty()) {
    head["version"] = version;
  }
  return {http_status::kOk, with_field(head, "totals", totals)};
}

}  // namespace tallycast::detector
