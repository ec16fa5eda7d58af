#include "detector/attacks/sample_batch.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <map>
#include <ranges>
#include <tuple>
#include <utility>

#include "detector/attacks/chronicle.hpp"
#include "detector/bans/json_input.hpp"
#include "detector/inputs/target_counter.hpp"
#include "protocol/fast/signal/messages.hpp"

namespace tallycast::detector {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr std::uint16_t kBatchVersion = 9;
/// Each of the busiest addresses gets an even share of the packets, which is at least this many, so that the kind of a
/// small flood is proved beside a large one.
constexpr std::size_t kSamplesForAddress = 16;
constexpr Duration kFineSlice = milliseconds(10);
constexpr Duration kLongestAge = std::chrono::hours(1);

/// In microseconds before the end of its batch.
std::uint32_t age_of(Time time, Time until) {
  return static_cast<std::uint32_t>((until - std::clamp(time, until - kLongestAge, until)) / microseconds(1));
}

/// A batch is this, its heirs, and then each piece with its shares and its samples.
struct PackedBatch {
  std::uint16_t version = kBatchVersion;
  std::uint16_t ingress = 0;
  std::uint32_t era = 0;
  std::uint64_t until_us = 0;
  std::uint64_t run = 0;
  std::uint64_t number = 0;
  std::uint32_t error_us = 0;
  std::uint32_t pieces = 0;
  std::uint64_t heirs = 0;
};

struct PackedPiece {
  enum Mark : std::uint8_t { kLast = 1, kGap = 2, kClaims = 4 };

  std::uint64_t subject = 0;
  /// These five are its RateTarget.
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  std::uint32_t limit = 0;
  std::uint16_t length = 0;
  std::uint16_t is_ipv6 = 0;
  std::uint32_t from = 0;
  std::uint32_t unseen_from = 0;
  std::uint32_t unseen_until = 0;
  std::uint32_t stride = 0;
  std::uint32_t shares = 0;
  std::uint16_t samples = 0;
  std::uint16_t marks = 0;
};

/// As much of a sample's fields as its kind needs.
struct PackedKind {
  enum Mark : std::uint8_t { kProtocol = 1, kSourcePort = 2, kDestinationPort = 4, kFlags = 8, kFragment = 16 };

  std::uint16_t marks = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint8_t protocol = 0;
  std::uint8_t tcp_flags = 0;

  static PackedKind of(const TrafficKind& kind) {
    const auto mark = [](const auto& field, unsigned bit) { return field ? bit : 0; };
    return {static_cast<std::uint16_t>(mark(kind.protocol, kProtocol) | mark(kind.source_port, kSourcePort) |
                                       mark(kind.destination_port, kDestinationPort) | mark(kind.tcp_flags, kFlags) |
                                       mark(kind.fragment, kFragment)),
            kind.source_port.value_or(0), kind.destination_port.value_or(0), kind.protocol.value_or(0),
            kind.tcp_flags.value_or(0)};
  }
  [[nodiscard]] bool has(Mark mark) const { return (marks & mark) != 0; }
  [[nodiscard]] MatchedFields fields() const {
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
  std::uint32_t since = 0;
  std::uint32_t time = 0;
  std::uint64_t packets = 0;
  std::uint32_t ip_bytes = 0;
  std::uint8_t size = 0;
  decltype(Sample::bytes) bytes{};
  std::uint32_t delay_ms = 0;
  std::uint64_t rest_of_flow = 0;
  PackedKind kind;
};

struct PackedShare {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  /// The width of the address, or zero for the sum of those that are not listed.
  std::uint32_t width = 0;
  std::uint32_t delay_ms = 0;
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  SampledLoad load;
};
static_assert(std::endian::native == std::endian::little && std::has_unique_object_representations_v<PackedBatch> &&
              std::has_unique_object_representations_v<PackedPiece> &&
              std::has_unique_object_representations_v<PackedSample> && sizeof(PackedShare) == 64);

template <typename Plain>
void append_packed(std::string& out, std::span<const Plain> values) {
  out.append(reinterpret_cast<const char*>(values.data()), values.size_bytes());
}

template <typename Plain>
Plain take_packed(std::string_view& bytes) {
  if (bytes.size() < sizeof(Plain)) {
    throw Error("a batch of samples is cut short");
  }
  Plain value;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  bytes.remove_prefix(sizeof value);
  return value;
}

bool is_dated(const Sample* sample) { return sample->since != Time{}; }

struct SampledHost {
  Address address;
  SampledLoad load;
  std::vector<const Sample*> samples;
};

/// Busiest first, by their share of the packets or of the bits.
std::vector<SampledHost> hosts_in(std::span<const Sample> samples) {
  std::map<Address, SampledHost> by_address;
  SampledLoad total;
  for (const Sample& sample : samples | std::views::filter(&Sample::packets)) {
    const Address address = sample.destination();
    SampledHost& host = by_address.try_emplace(address, SampledHost{address}).first->second;
    host.load += SampledLoad::of(sample);
    host.samples.push_back(&sample);
    total += SampledLoad::of(sample);
  }
  std::vector<SampledHost> hosts;
  std::ranges::move(std::views::values(by_address), std::back_inserter(hosts));
  std::ranges::sort(hosts, std::greater(),
                    [&](const SampledHost& host) { return host.load.seconds_at({total.bits.sum, total.packets.sum}); });
  return hosts;
}

/// Exact sums of the samples, so that sending adds no noise to the evidence. Samples are kept apart by when they
/// passed, when they were read and how long they took, or some would stretch the spans of the others.
std::vector<PackedShare> shares_of(std::span<const SampledHost> hosts, const BatchWriter::Quota& quota, Time until) {
  std::map<std::tuple<std::optional<Address>, Duration::rep, Duration::rep, std::uint64_t>, std::pair<Span, Time>>
      spans;
  const Time end = quota.fills_until.value_or(until);
  std::size_t beyond_quota = 0;
  for (const SampledHost& host : hosts) {
    const std::size_t before = spans.size();
    const auto address = before - beyond_quota < quota.shares ? std::optional(host.address) : std::nullopt;
    const bool is_fine = std::cmp_less(&host - hosts.data(), quota.fine_hosts);
    const Duration slice = is_fine ? std::min(quota.slice, kFineSlice) : quota.slice;
    for (const Sample* sample : host.samples | std::views::filter(is_dated)) {
      const auto took =
          static_cast<std::uint64_t>(std::max(sample->time - sample->delay - sample->since, Duration()) / quota.slice);
      const std::uint64_t like = took - (took % std::bit_floor((took / 4) + 1));
      auto& [span, passed] = spans
                                 .try_emplace({address, (end - sample->time + sample->delay) / slice,
                                               (end - sample->time) / quota.slice, like},
                                              Span{sample->since, sample->time}, sample->since)
                                 .first->second;
      span.begin = std::min(span.begin, sample->since);
      span.end = std::max(span.end, sample->time);
      span.load += SampledLoad::of(*sample);
      passed = std::max<Time>(passed, sample->time - sample->delay);
    }
    beyond_quota += is_fine ? spans.size() - before : 0;
  }
  std::vector<PackedShare> shares;
  for (auto& [name, sum] : spans) {
    auto& [span, passed] = sum;
    if (quota.fills_until) {
      passed = end - (std::get<1>(name) * quota.slice);
      span = {std::min(span.begin, passed - quota.slice), std::max(span.end, passed), span.load};
    }
    const std::optional<Address>& address = std::get<0>(name);
    const Address bits = address.value_or(Address{});
    shares.push_back({age_of(span.begin, until), age_of(span.end, until), address ? bits.width() : 0,
                      static_cast<std::uint32_t>((span.end - passed) / milliseconds(1)), bits.high, bits.low,
                      span.load});
  }
  return shares;
}

/// Draws packets, which then stand for the others too.
struct Drawer {
  Time until;
  std::minstd_rand* random = nullptr;
  std::vector<PackedSample> drawn;

  /// Each is drawn from a stretch of its own, at random, so that no pattern in the traffic can hide a kind.
  void draw_evenly(std::span<const Sample* const> samples, std::size_t quota) {
    const std::size_t kept = std::min(quota, samples.size());
    for (std::size_t i = 0; i < kept; ++i) {
      const std::size_t first = i * samples.size() / kept;
      const std::size_t count = ((i + 1) * samples.size() / kept) - first;
      const Sample& sample = *samples[first + ((*random)() % count)];
      drawn.push_back({age_of(sample.since, until), age_of(sample.time, until), sample.packets * count, sample.ip_bytes,
                       sample.size, sample.bytes, sample.delay.count(), sample.rest_of_flow,
                       PackedKind::of(TrafficKind::of(sample.fields))});
    }
  }

  /// One flow record may outweigh thousands of others. So flows of each size are drawn apart, and share the quota by
  /// their traffic.
  void draw_by_size(std::span<const Sample* const> samples, std::size_t quota) {
    std::map<unsigned, std::pair<std::vector<const Sample*>, SampledLoad>> sizes;
    SampledLoad all;
    for (const Sample* const sample : samples) {
      auto& [alike, load] = sizes[samples.size() > quota ? std::bit_width(sample->rest_of_flow) / 2 : 0];
      alike.push_back(sample);
      load += SampledLoad::of(*sample);
      all += SampledLoad::of(*sample);
    }
    for (const auto& [alike, load] : std::views::values(sizes)) {
      const double share =
          ((load.packets.sum / std::max(all.packets.sum, 1.0)) + (load.bits.sum / std::max(all.bits.sum, 1.0))) / 2;
      draw_evenly(alike, static_cast<std::size_t>(std::ceil(share * static_cast<double>(quota))));
    }
  }

  void draw(std::span<const SampledHost> hosts, std::size_t of_all, std::size_t quota) {
    const auto part_of_quota = [&](std::size_t samples) {
      return 1 + (quota * samples / std::max<std::size_t>(of_all, 1));
    };
    const std::size_t apart = std::min(hosts.size(), quota / kSamplesForAddress);
    for (const SampledHost& host : hosts.first(apart)) {
      draw_by_size(host.samples, std::max(quota / apart, part_of_quota(host.samples.size())));
    }
    std::vector<const Sample*> rest;
    for (const SampledHost& host : hosts.subspan(apart)) {
      rest.insert(rest.end(), host.samples.begin(), host.samples.end());
    }
    std::ranges::sort(rest);
    draw_by_size(rest, part_of_quota(rest.size()));
  }
};

SamplePiece take_piece(std::string_view& bytes, const BatchHead& batch) {
  const auto time_of = [&](std::uint32_t age) { return batch.until - microseconds(age); };
  const auto head = take_packed<PackedPiece>(bytes);
  const RateTarget target{head.high, head.low, head.limit, static_cast<std::uint8_t>(head.length), head.is_ipv6 != 0};
  SamplePiece piece{{Subject{head.subject}, target},
                    time_of(head.from),
                    (head.marks & PackedPiece::kLast) != 0,
                    {.stride = head.stride,
                     .has_gap = (head.marks & PackedPiece::kGap) != 0,
                     .has_claims = (head.marks & PackedPiece::kClaims) != 0,
                     .ingress = batch.ingress},
                    {time_of(head.unseen_from), time_of(head.unseen_until)}};
  for (std::uint32_t i = 0; i < head.shares; ++i) {
    const auto [begin, end, width, delay_ms, high, low, load] = take_packed<PackedShare>(bytes);
    const Address address{width == 32 ? Family::kIpv4 : Family::kIpv6, high, low};
    piece.traffic.shares.push_back({width == 0 ? std::nullopt : std::optional(address),
                                    {time_of(std::max(begin, end)), time_of(end), load},
                                    milliseconds(delay_ms)});
  }
  for (std::uint32_t i = 0; i < head.samples; ++i) {
    const auto packed = take_packed<PackedSample>(bytes);
    const Sample sample{.since = time_of(packed.since),
                        .time = time_of(packed.time),
                        .packets = packed.packets,
                        .rest_of_flow = packed.rest_of_flow,
                        .ip_bytes = packed.ip_bytes,
                        .size = packed.size,
                        .bytes = packed.bytes,
                        .fields = packed.kind.fields(),
                        .delay = decltype(Sample::delay)(packed.delay_ms)};
    if (sample.size <= sample.bytes.size() &&
        parse_packet(Link::kRawIp, sample.captured(), sample.ip_bytes).kind == Packet::Kind::kIp) {
      piece.traffic.samples.push_back(sample);
    }
  }
  return piece;
}

}  // namespace

SampleInterest SampleInterest::of(const Alert& alert, std::uint16_t ingress) {
  return {alert.subject(), alert.key.value_or(Key{}), alert.is_sum() ? alert.rule : "", raised_at(alert),
          std::ranges::count(alert.ingresses, ingress, &IngressShare::replica) != 0};
}

BatchWriter::BatchWriter(const BatchHead& head, const CommonTime& common)
    : until_(head.until), random_(head.run + head.number) {
  const Moment until = Moment::of(head.until, common);
  const PackedBatch packed{.ingress = head.ingress,
                           .era = until.era,
                           .until_us = until.time_us,
                           .run = head.run,
                           .number = head.number,
                           .error_us = age_of(head.until - common.error, head.until),
                           .heirs = head.heirs.size()};
  append_packed(bytes_, std::span(&packed, 1));
  append_packed(bytes_, std::span(head.heirs));
}

void BatchWriter::add(const SamplePiece& piece, std::span<const Sample> samples, const Quota& quota) {
  const std::vector<SampledHost> hosts = hosts_in(samples);
  const std::vector<PackedShare> shares = shares_of(hosts, quota, until_);
  Drawer drawer{until_, &random_};
  drawer.draw(hosts, samples.size(), quota.samples);
  const bool has_gap = piece.traffic.has_gap || std::ranges::count(samples, Time{}, &Sample::since) != 0;
  const bool has_claims = std::ranges::any_of(samples, &Sample::has_claimed_bytes);
  const auto& [digest, target] = piece.subject;
  const PackedPiece head{
      raw(digest),
      target.high,
      target.low,
      target.limit,
      target.length,
      static_cast<std::uint16_t>(target.is_ipv6),
      age_of(piece.from, until_),
      age_of(piece.unseen.first, until_),
      age_of(piece.unseen.second, until_),
      piece.traffic.stride,
      static_cast<std::uint32_t>(shares.size()),
      static_cast<std::uint16_t>(drawer.drawn.size()),
      static_cast<std::uint16_t>((piece.is_last ? PackedPiece::kLast : 0) | (has_gap ? PackedPiece::kGap : 0) |
                                 (has_claims ? PackedPiece::kClaims : 0))};
  append_packed(bytes_, std::span(&head, 1));
  append_packed(bytes_, std::span(shares));
  append_packed<PackedSample>(bytes_, drawer.drawn);
  std::string_view start = bytes_;
  auto batch = take_packed<PackedBatch>(start);
  ++batch.pieces;
  std::memcpy(bytes_.data(), &batch, sizeof batch);
}

std::vector<Batch> read_batches(std::string_view bytes, const CommonTime& common) {
  std::vector<Batch> batches;
  while (!bytes.empty()) {
    const auto head = take_packed<PackedBatch>(bytes);
    if (head.version != kBatchVersion || head.ingress >= kMaxReplicas) {
      throw Error("a batch of samples is of another version, or of no replica");
    }
    const std::optional<Time> until = Moment{head.era, head.until_us}.local(common);
    Batch batch{{head.ingress, head.run, head.number, until.value_or(Time{})},
                microseconds(head.error_us) + common.error};
    while (batch.heirs.size() < head.heirs) {
      batch.heirs.push_back(take_packed<std::uint16_t>(bytes));
    }
    for (std::uint32_t i = 0; i < head.pieces; ++i) {
      batch.pieces.push_back(take_piece(bytes, batch));
    }
    if (until) {
      batches.push_back(std::move(batch));
    }
  }
  return batches;
}

Json subject_json(const WholeSubject& subject) {
  return {raw(subject.digest), subject.target.limit, subject.target ? prefix_of(subject.target).to_string() : ""};
}

WholeSubject subject_in(const Json& json) {
  const std::uint32_t limit = json.at(1);
  return {Subject{json.at(0).get<std::uint64_t>()},
          limit == 0 ? RateTarget{} : target_of(Prefix::parse(json.at(2).get<std::string>()), limit)};
}

std::string write_wishes(std::span<const SampleInterest> wishes, const CommonTime& common) {
  Json list = Json::array();
  for (const auto& [subject, key, sum, since, is_large, more_shares] : wishes) {
    list.push_back({subject_json(subject), raw(key), sum, Moment::of(since, common).time_us, is_large, more_shares});
  }
  return to_text(Json{{"version", kBatchVersion}, {"era", common.era}, {"wishes", std::move(list)}});
}

std::vector<SampleInterest> read_wishes(std::string_view text, const CommonTime& common, Time now) try {
  const Json call = parse_json<Json>(text);
  if (call.at("version") != kBatchVersion) {
    throw Error("the wishes are of another version");
  }
  std::vector<SampleInterest> wishes;
  for (const Json& wish : call.at("wishes")) {
    wishes.push_back({subject_in(wish.at(0)), Key{wish.at(1).get<std::uint32_t>()}, wish.at(2),
                      std::min(Moment{call.at("era"), wish.at(3)}.local(common).value_or(now), now), wish.at(4),
                      wish.at(5)});
  }
  return wishes;
} catch (const Json::exception& error) {
  throw Error(error.what());
}

}  // namespace tallycast::detector
