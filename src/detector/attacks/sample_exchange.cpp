#include "detector/attacks/sample_exchange.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <cstring>
#include <map>
#include <random>
#include <ranges>
#include <system_error>
#include <tuple>

#include "detector/bans/json_input.hpp"
#include "detector/prefixes/matcher.hpp"

namespace tallycast::service {
namespace {

using ingest::Address;
using ingest::Sample;
using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr unsigned kVersion = 6;
constexpr std::size_t kMostSamplesOfKey = 1024;
/// Each of the busiest addresses gets an even share of the packets, which is at least this many, so that the kind of a
/// small flood is proved beside a large one.
constexpr std::size_t kSamplesForAddress = 16;
constexpr std::size_t kCallsAtOnce = 64;
/// A busy ingress whose answer is given up on has even more to pack for the next call.
constexpr Duration kCallTimeout = std::chrono::seconds(3);
/// Half of the least that a first look reaches back.
constexpr Duration kSlowCall = milliseconds(500);
/// Two hosts' clocks drift apart by less than one part in so many.
constexpr int kPartOfDrift = 1000;
constexpr Duration kHurryNoticed = std::chrono::milliseconds(4);
constexpr Duration kLongestAge = std::chrono::hours(1);

/// Hosts' clocks differ, so times travel as ages, in microseconds.
struct Ages {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;

  static Ages of(Time begin, Time end, Time now) {
    const auto age = [now](Time time) {
      return static_cast<std::uint32_t>(std::clamp(now - time, Duration::zero(), kLongestAge) / microseconds(1));
    };
    return {age(begin), age(end)};
  }
};

/// As much of a sample's fields as its kind needs.
struct PackedKind {
  enum Mark : std::uint8_t { kProtocol = 1, kSourcePort = 2, kDestinationPort = 4, kFlags = 8, kFragment = 16 };

  std::uint16_t marks = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint8_t protocol = 0;
  std::uint8_t tcp_flags = 0;

  static PackedKind of(const act::TrafficKind& kind) {
    const auto mark = [](const auto& field, unsigned bit) { return field ? bit : 0; };
    return {static_cast<std::uint16_t>(mark(kind.protocol, kProtocol) | mark(kind.source_port, kSourcePort) |
                                       mark(kind.destination_port, kDestinationPort) | mark(kind.tcp_flags, kFlags) |
                                       mark(kind.fragment, kFragment)),
            kind.source_port.value_or(0), kind.destination_port.value_or(0), kind.protocol.value_or(0),
            kind.tcp_flags.value_or(0)};
  }
  [[nodiscard]] bool has(Mark mark) const { return (marks & mark) != 0; }
  [[nodiscard]] ingest::MatchedFields fields() const {
    return {.protocol = protocol,
            .fragment = has(kFragment),
            .tcp_flags = has(kFlags) ? std::optional(tcp_flags) : std::nullopt,
            .source_port = source_port,
            .destination_port = destination_port,
            .lacks = {.source_port = !has(kSourcePort), .destination_port = !has(kDestinationPort)},
            .shows_protocol = has(kProtocol),
            .shows_ports = true};
  }
};

struct PackedSample {
  Ages ages;
  std::uint64_t packets = 0;
  std::uint32_t ip_bytes = 0;
  std::uint8_t size = 0;
  decltype(Sample::bytes) bytes{};
  std::uint32_t delay_ms = 0;
  std::uint64_t rest_of_flow = 0;
  PackedKind kind;
};

struct PackedShare {
  Ages ages;
  /// The width of the address, or zero for the sum of those that are not listed.
  std::uint32_t width = 0;
  std::uint32_t delay_ms = 0;
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  act::Load load;
};
static_assert(std::endian::native == std::endian::little && std::has_unique_object_representations_v<PackedSample> &&
              sizeof(PackedShare) == 64);

template <typename Plain>
void append_bytes(std::string& out, const Plain& value) {
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename Plain>
std::vector<Plain> unpack(const Json& text) {
  std::string bytes;
  absl::Base64Unescape(text.get<std::string>(), &bytes);
  std::vector<Plain> values(bytes.size() / sizeof(Plain));
  for (std::size_t i = 0; i < values.size(); ++i) {
    std::memcpy(&values[i], &bytes[i * sizeof(Plain)], sizeof(Plain));
  }
  return values;
}

Time cursor_in(const Json& field) { return field.is_null() ? Time::max() : Time(Duration(field.get<std::int64_t>())); }

Duration duration_in(const Json& field) {
  return std::clamp(Duration(field.get<std::int64_t>()), Duration(1), kLongestAge);
}

/// For a query about the past, drops the samples that are too new.
void keep_past(std::vector<Sample>& samples, const Json& query, Time now) {
  if (query.contains("least_age_ns")) {
    const Time until = now - duration_in(query.at("least_age_ns"));
    std::erase_if(samples, [until](const Sample& sample) { return sample.time > until; });
  }
}

bool is_dated(const Sample* sample) { return sample->since != Time{}; }

/// For each key, whether it counts toward the sum of that name.
std::vector<bool> members_of(const std::string& name, const Configuration& configuration) {
  const act::Group* group = configuration.rules.policy.groups.named(name);
  if (group == nullptr) {
    return {};
  }
  std::vector<bool> is_member(configuration.table->keys());
  const auto mark = [&](const auto& prefixes, bool counts) {
    for (const ingest::Prefix& prefix : prefixes) {
      std::ranges::for_each(configuration.table->keys_within(prefix), [&](Key key) { is_member[raw(key)] = counts; });
    }
  };
  mark(group->prefixes, true);
  mark(configuration.rules.policy.allow, false);
  return is_member;
}

/// A query for the packets of a target.
struct Wanted {
  std::size_t place = 0;
  const act::TargetRule* rule = nullptr;
};

/// Finds the queries whose targets a sample counts for. One that only seems to fit loses its time, and proves nothing.
class WantedTargets {
 public:
  explicit WantedTargets(const Configuration& configuration)
      : rules_(&configuration.rules.policy.targets), table_(configuration.table.get()) {}

  void add(std::size_t place, const Json& query) {
    std::string cause;
    const auto prefix = ingest::Prefix::try_parse(query.at("target").get<std::string>(), cause);
    if (const act::TargetRule* const rule = rules_->find(query.at("limit")); prefix && rule != nullptr) {
      wanted_.emplace(*prefix, Wanted{place, rule});
      lengths_.insert(prefix->length());
    }
  }
  void visit(const Sample& sample, const auto& put_in) const {
    if (wanted_.empty() || sample.key == ingest::kNoKey) {
      return;
    }
    const Address destination = sample.destination();
    for (const unsigned length : lengths_) {
      const auto [first, last] = wanted_.equal_range({destination, length});
      for (const Wanted& one : std::ranges::subrange(first, last) | std::views::values) {
        const ingest::KindFit fit = one.rule->match.fit(sample.fields);
        if (fit >= ingest::KindFit::kSeeming && !has_narrower_target(destination, length, one.rule)) {
          put_in(one.place, fit == ingest::KindFit::kSure ? sample.since : Time{});
        }
      }
    }
  }

 private:
  /// A narrower tracked prefix takes its addresses out of a target, and so does a narrower group with its own limit.
  [[nodiscard]] bool has_narrower_target(const Address& address, unsigned length, const act::TargetRule* rule) const {
    if (length == address.width()) {
      return false;
    }
    const std::optional<Key> key = table_->longest_match(address);
    return (key && table_->prefix_of(*key)->length() > length) ||
           std::ranges::count(rules_->applying_to({address, address.width()}), rule) == 0;
  }

  const act::TargetRules* rules_;
  const ingest::PrefixTable* table_;
  std::multimap<ingest::Prefix, Wanted> wanted_;
  std::set<unsigned> lengths_;
};

struct Host {
  Address address;
  act::Load load;
  std::vector<const Sample*> samples;
};

/// Busiest first, by their share of the packets or of the bits.
std::vector<Host> hosts_in(const std::vector<Sample>& samples) {
  std::map<Address, Host> by_address;
  act::Load total;
  for (const Sample& sample : samples | std::views::filter(&Sample::packets)) {
    const Address address = sample.destination();
    Host& host = by_address.try_emplace(address, Host{address}).first->second;
    host.load += act::Load::of(sample);
    host.samples.push_back(&sample);
    total += act::Load::of(sample);
  }
  std::vector<Host> hosts;
  std::ranges::move(std::views::values(by_address), std::back_inserter(hosts));
  std::ranges::sort(hosts, std::greater(),
                    [&](const Host& host) { return host.load.seconds_at({total.bits.sum, total.packets.sum}); });
  return hosts;
}

/// Exact sums of the samples, so that the call adds no noise to the evidence. Samples that waited long are kept apart,
/// or they would stretch the spans of the others.
std::string pack_shares(std::span<const Host> hosts, std::size_t quota, Duration slice, Time now) {
  std::map<std::tuple<std::optional<Address>, Duration::rep, std::uint64_t>, std::pair<act::Span, Time>> spans;
  for (const Host& host : hosts) {
    const std::optional<Address> address = spans.size() < quota ? std::optional(host.address) : std::nullopt;
    for (const Sample* sample : host.samples | std::views::filter(is_dated)) {
      const auto waited = static_cast<std::uint64_t>((sample->time - sample->since) / slice);
      auto& [span, passed] =
          spans
              .try_emplace({address, (now - sample->time) / slice, waited - waited % std::bit_floor(waited / 4 + 1)},
                           act::Span{sample->since, sample->time}, sample->since)
              .first->second;
      span.begin = std::min(span.begin, sample->since);
      span.end = std::max(span.end, sample->time);
      span.load += act::Load::of(*sample);
      passed = std::max<Time>(passed, sample->time - sample->delay);
    }
  }
  std::string bytes;
  for (const auto& [name, sum] : spans) {
    const auto& [span, passed] = sum;
    const std::optional<Address>& address = std::get<0>(name);
    const Address bits = address.value_or(Address{});
    append_bytes(bytes, PackedShare{Ages::of(span.begin, span.end, now), address ? bits.width() : 0,
                                    static_cast<std::uint32_t>((span.end - passed) / milliseconds(1)), bits.high,
                                    bits.low, span.load});
  }
  return absl::Base64Escape(bytes);
}

/// Appends at most `quota` of the samples, which then stand for the others too.
void append_drawn(std::string& bytes, std::span<const Sample* const> samples, std::size_t quota, Time now) {
  // Each is drawn from a stretch of its own, at random, so that no pattern in the traffic can hide a kind.
  thread_local std::minstd_rand random(std::random_device{}());
  const std::size_t kept = std::min(quota, samples.size());
  for (std::size_t i = 0; i < kept; ++i) {
    const std::size_t first = i * samples.size() / kept;
    const std::size_t count = (i + 1) * samples.size() / kept - first;
    const Sample& sample = *samples[first + random() % count];
    append_bytes(bytes, PackedSample{Ages::of(sample.since, sample.time, now), sample.packets * count, sample.ip_bytes,
                                     sample.size, sample.bytes, sample.delay.count(), sample.rest_of_flow,
                                     PackedKind::of(act::TrafficKind::of(sample.fields))});
  }
}

/// One flow record may outweigh thousands of others. So flows of each size are drawn apart, and share the quota by
/// their traffic.
void append_thinned(std::string& bytes, std::span<const Sample* const> samples, std::size_t quota, Time now) {
  std::map<unsigned, std::pair<std::vector<const Sample*>, act::Load>> sizes;
  act::Load all;
  for (const Sample* const sample : samples) {
    auto& [alike, load] = sizes[samples.size() > quota ? std::bit_width(sample->rest_of_flow) / 2 : 0];
    alike.push_back(sample);
    load += act::Load::of(*sample);
    all += act::Load::of(*sample);
  }
  for (const auto& [alike, load] : std::views::values(sizes)) {
    const double share =
        (load.packets.sum / std::max(all.packets.sum, 1.0) + load.bits.sum / std::max(all.bits.sum, 1.0)) / 2;
    append_drawn(bytes, alike, static_cast<std::size_t>(std::ceil(share * static_cast<double>(quota))), now);
  }
}

std::string pack_samples(std::span<const Host> hosts, std::size_t of_all, std::size_t quota, Time now) {
  const auto part_of_quota = [&](std::size_t samples) {
    return 1 + quota * samples / std::max<std::size_t>(of_all, 1);
  };
  const std::size_t apart = std::min(hosts.size(), quota / kSamplesForAddress);
  std::string bytes;
  for (const Host& host : hosts.first(apart)) {
    append_thinned(bytes, host.samples, std::max(quota / apart, part_of_quota(host.samples.size())), now);
  }
  std::vector<const Sample*> rest;
  for (const Host& host : hosts.subspan(apart)) {
    rest.insert(rest.end(), host.samples.begin(), host.samples.end());
  }
  std::ranges::sort(rest);
  append_thinned(bytes, rest, part_of_quota(rest.size()), now);
  return absl::Base64Escape(bytes);
}

// The answer was made between `sent` and `received`. A span must hold its traffic for certain. Curves take the
// earliest date for both of its ends, or a slow answer's traffic would lie on top of the next one's.
act::SampledTraffic traffic_in(const Json& answer, Time sent, Time received) {
  act::SampledTraffic sampled{
      .stride = answer.at("stride"), .has_gap = answer.at("gap"), .has_claims = answer.value("claims", false)};
  for (const auto& [ages, width, delay_ms, high, low, load] : unpack<PackedShare>(answer.at("shares"))) {
    const Address address{width == 32 ? ingest::Family::kIpv4 : ingest::Family::kIpv6, high, low};
    sampled.shares.push_back(
        {width == 0 ? std::nullopt : std::optional(address),
         {sent - microseconds(std::max(ages.begin, ages.end)), received - microseconds(ages.end), load},
         milliseconds(delay_ms) + (received - sent)});
  }
  const Time midway = sent + (received - sent) / 2;
  for (const PackedSample& packed : unpack<PackedSample>(answer.at("samples"))) {
    const Sample sample{.since = midway - microseconds(packed.ages.begin),
                        .time = midway - microseconds(packed.ages.end),
                        .packets = packed.packets,
                        .rest_of_flow = packed.rest_of_flow,
                        .ip_bytes = packed.ip_bytes,
                        .size = packed.size,
                        .bytes = packed.bytes,
                        .fields = packed.kind.fields(),
                        .delay = decltype(Sample::delay)(packed.delay_ms)};
    if (sample.size <= sample.bytes.size() &&
        parse_packet(ingest::Link::kRawIp, sample.captured(), sample.ip_bytes).kind == ingest::Packet::Kind::kIp) {
      sampled.samples.push_back(sample);
    }
  }
  return sampled;
}

}  // namespace

std::optional<SampleReply> LateCallRepeater::ask(const SampleCall& call, const Attempt& attempt,
                                                 const std::function<Time()>& now) {
  Time sent = now();
  std::optional<SampleReply> reply = attempt(kCallTimeout);
  if (!reply) {
    return std::nullopt;
  }
  const bool has_age = std::ranges::any_of(call.queries, [](const SampleQuery& query) { return !query.cursor; });
  if (const Duration took = now() - sent; has_age && took > kSlowCall && sent >= slow_until_) {
    sent = now();
    // An even slower answer would be no better.
    if (std::optional<SampleReply> second = attempt(took)) {
      reply = std::move(second);
    }
  }
  slow_until_ = now() - sent > kSlowCall ? now() + kCallTimeout : Time{};
  return reply;
}

std::optional<SampleReply> SampleFetcher::ask(const SampleCall& call) {
  std::unique_lock lock(mutex_);
  LateCallRepeater& repeater = repeaters_[call.ingress];
  lock.unlock();
  return repeater.ask(call, [&](Duration timeout) { return ask_once(call, timeout); }, [] { return Clock::now(); });
}

std::optional<SampleReply> SampleFetcher::ask_once(const SampleCall& call, Duration timeout) {
  const Time sent = Clock::now();
  const Answer answer = peers_.ask({Role::kReplica, call.ingress}, {.path = std::string(kSamplesPath),
                                                                    .method = Method::kPost,
                                                                    .body = encode_queries(call.queries, sent),
                                                                    .timeout = timeout});
  const Time received = Clock::now();
  const auto clock = answer.body.find("now");
  if (!answer.ok() || clock == answer.body.end() || !clock->is_number_integer()) {
    return std::nullopt;
  }
  // A call may have waited long at the ingress. Its clock tells how much later than the last this answer was made.
  const Time theirs = cursor_in(*clock);
  Time earliest = sent;
  {
    const std::scoped_lock lock(mutex_);
    auto& last = answered_[call.ingress];
    // Any other reading is of a clock that has jumped.
    if (last && theirs >= last->first && theirs - last->first <= received - last->second) {
      const Duration since = theirs - last->first;
      earliest = std::max(sent, last->second + since - (since / kPartOfDrift));
    }
    last.emplace(theirs, earliest);
  }
  return decode_reply(call, answer.body, earliest, received);
}

std::vector<SampleReply> SampleFetcher::fetch(std::vector<SampleCall> calls, Duration patience,
                                              const std::atomic<bool>& hurries) {
  struct Round {
    std::vector<SampleCall> calls;
    std::atomic<std::size_t> next = 0;
    std::size_t done = 0;
  };
  const auto round = std::make_shared<Round>();
  round->calls = std::move(calls);
  for (const SampleCall& call : round->calls) {
    busy_.insert(call.ingress);
  }
  workers_.remove_if([](const auto& worker) { return worker.wait_for(Duration::zero()) == std::future_status::ready; });
  const auto work = [this, round] {
    for (std::size_t i = round->next++; i < round->calls.size(); i = round->next++) {
      std::optional<SampleReply> reply = ask(round->calls[i]);
      const std::scoped_lock lock(mutex_);
      arrived_.emplace_back(round->calls[i].ingress, std::move(reply));
      ++round->done;
      arrival_.notify_one();
    }
  };
  std::size_t started = 0;
  try {
    for (; started < std::min(round->calls.size(), kCallsAtOnce) && (started == 0 || !hurries); ++started) {
      workers_.push_back(std::async(std::launch::async, work));
    }
  } catch (const std::system_error&) {
    // The host has no more threads, so the calls take longer.
    if (started == 0) {
      work();
    }
  }
  std::unique_lock lock(mutex_);
  for (const Time until = Clock::now() + patience;
       round->done < round->calls.size() && !hurries && Clock::now() < until;) {
    arrival_.wait_for(lock, kHurryNoticed);
  }
  std::vector<SampleReply> replies;
  for (auto& [ingress, reply] : std::exchange(arrived_, {})) {
    busy_.erase(ingress);
    if (reply) {
      replies.push_back(std::move(*reply));
    }
  }
  return replies;
}

std::string encode_queries(std::span<const SampleQuery> queries, Time now) {
  Json body{{"version", kVersion}, {"keys", Json::array()}};
  for (const SampleQuery& query : queries) {
    body["keys"].push_back({{"key", raw(query.key)},
                            {"cursor", query.cursor ? Json(*query.cursor) : Json()},
                            {"age_ns", (now - query.since).count()},
                            {"slice_ns", query.slice.count()},
                            {"samples", query.samples},
                            {"shares", query.shares},
                            {"sum", query.sum}});
    if (query.until) {
      body["keys"].back()["least_age_ns"] = (now - *query.until).count();
    }
    if (query.target) {
      body["keys"].back().update(
          {{"limit", query.target.limit}, {"target", ingest::prefix_of(query.target).to_string()}});
    }
  }
  return to_text(body);
}

std::optional<SampleReply> decode_reply(const SampleCall& call, const Json& answer, Time sent, Time received) try {
  SampleReply reply{call.ingress, answer.at("cursor"),
                    answer.at("behind") == true ? std::nullopt : std::optional(sent)};
  for (std::size_t i = 0; i < call.queries.size(); ++i) {
    reply.by_ticket.emplace_back(call.queries[i].ticket, traffic_in(answer.at("keys").at(i), sent, received));
    reply.by_ticket.back().second.ingress = call.ingress;
    reply.by_ticket.back().second.is_past = call.queries[i].until.has_value();
  }
  return reply;
} catch (const Json::exception&) {
  return std::nullopt;
}

Json answer_queries(std::string_view body, const ingest::Sampler* sampler, Time now,
                    const Configuration& configuration) try {
  const Json call = act::parse_json<Json>(body);
  const Json& queries = call.at("keys");
  if (call.value("version", 1U) != kVersion || queries.size() > kMostKeysInCall) {
    throw HttpError(http_status::kMalformed, "the call is of another version, or has too many keys");
  }
  std::vector<std::pair<Time, std::vector<Sample>>> wanted;
  absl::flat_hash_map<Key, std::vector<std::size_t>> places;
  std::vector<std::pair<std::size_t, std::vector<bool>>> places_of_sums;
  WantedTargets targets(configuration);
  Time earliest = now;
  for (const Json& query : queries) {
    // A cursor from the future is from before this host was restarted.
    const Time cursor = cursor_in(query.at("cursor"));
    if (query.contains("target")) {
      targets.add(wanted.size(), query);
    } else if (const std::string sum = query.at("sum"); sum.empty()) {
      places[Key{query.at("key").get<std::uint32_t>()}].push_back(wanted.size());
    } else {
      places_of_sums.emplace_back(wanted.size(), members_of(sum, configuration));
    }
    wanted.emplace_back(cursor <= now ? cursor : now - duration_in(query.at("age_ns")), std::vector<Sample>());
    earliest = std::min(earliest, wanted.back().first);
  }
  std::uint32_t stride = 1;
  const auto collect = [&](const Sample& sample) {
    stride = std::max(stride, sample.stride);
    const auto put_in = [&](std::size_t place, Time since) {
      if (sample.time > wanted[place].first) {
        wanted[place].second.emplace_back(sample).since = since;
      }
    };
    if (const auto found = places.find(sample.key); found != places.end()) {
      std::ranges::for_each(found->second, [&](std::size_t place) { put_in(place, sample.since); });
    }
    targets.visit(sample, put_in);
    for (const auto& [place, is_member] : places_of_sums) {
      if (raw(sample.key) < is_member.size() && is_member[raw(sample.key)]) {
        put_in(place, sample.since);
      }
    }
  };
  const ingest::Sampler::Range kept =
      sampler != nullptr ? sampler->visit(earliest, collect) : ingest::Sampler::Range{Time::min(), now};
  // A tick may have ended since `now` was taken.
  now = std::max(now, kept.until);
  Json answer{{"cursor", kept.until.time_since_epoch().count()},
              {"now", now.time_since_epoch().count()},
              {"behind", kept.behind},
              {"keys", Json::array()}};
  for (std::size_t i = 0; i < wanted.size(); ++i) {
    auto& [after, samples] = wanted[i];
    keep_past(samples, queries[i], now);
    const auto quota = [&](const char* name, std::size_t most) {
      return std::min(queries[i].at(name).get<std::size_t>(), most);
    };
    const std::vector<Host> hosts = hosts_in(samples);
    answer["keys"].push_back(
        {{"stride", stride},
         {"gap", kept.after > std::max(after, Time{}) || std::ranges::count(samples, Time{}, &Sample::since) != 0},
         {"claims", std::ranges::any_of(samples, &Sample::has_claimed_bytes)},
         {"shares", pack_shares(hosts, quota("shares", kMostSharesOfKey), duration_in(queries[i].at("slice_ns")), now)},
         {"samples", pack_samples(hosts, samples.size(), quota("samples", kMostSamplesOfKey), now)}});
  }
  return answer;
} catch (const Json::exception& error) {
  throw HttpError(http_status::kMalformed, error.what());
}

}  // namespace tallycast::service
