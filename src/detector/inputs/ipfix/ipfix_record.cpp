#include "detector/inputs/ipfix/ipfix_record.hpp"

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <limits>
#include <utility>

#include "detector/inputs/sflow.hpp"

namespace tallycast::detector {
namespace {

using enum Element;
using std::chrono::milliseconds;

constexpr std::uint64_t kShortestPacket = 20;
constexpr std::uint64_t kLongestPacket = 65'535;
/// More than the headers of any tunnel that a router may add.
constexpr std::uint64_t kMostGrowth = 256;
/// A probability may have only the precision of a float.
constexpr double kRatePrecision = 2e-7;
constexpr std::uint64_t kMoreFragments = 0x20;
/// A header's time is rounded down to a second, and may have been read a little before the last record was made.
constexpr std::int64_t kMostAheadMs = 2000;
/// Keeps a wild time from overflowing.
constexpr std::int64_t kLongestAgeMs = 86'400'000;
constexpr std::uint32_t kNtpSecondsAtUnixZero = 2'208'988'800;

/// The reverse of a biflow has these ends exchanged. It shares the others with its forward half, unless it has its own.
constexpr auto kEnds = std::to_array<std::pair<Element, Element>>(
    {{kSourceV4, kDestinationV4}, {kSourceV6, kDestinationV6}, {kSourcePort, kDestinationPort}});
constexpr std::array kOfBothWays{kProtocol,     kStartUptime, kEndUptime,  kStartSeconds, kEndSeconds,   kStartMs,
                                 kEndMs,        kStartNtp,    kEndNtp,     kStartAgeUs,   kBootMs,       kSampler,
                                 kOneIn,        kTaken,       kSkipped,    kPopulation,   kProbability,  kFlowAlgorithm,
                                 kSamplerOneIn, kAlgorithm,   kSampleSize, kFlowsTaken,   kFlowsSkipped, kLineCard,
                                 kMeter,        kPoint,       kChain};

template <typename Word>
Word saturated(std::uint64_t value) {
  return static_cast<Word>(std::min<std::uint64_t>(value, std::numeric_limits<Word>::max()));
}

std::uint64_t unix_ms_of_ntp(std::uint64_t time) {
  const std::uint32_t seconds = static_cast<std::uint32_t>(time >> 32U) - kNtpSecondsAtUnixZero;
  return (std::uint64_t{seconds} * 1000) + ((time & UINT32_MAX) * 1000 >> 32U);
}

/// Makes the packet one of a flow with these counts, and of their mean size.
void spread(Counts counts, Packet& packet) {
  const std::uint64_t mean = counts.packets == 0 ? 0 : counts.bytes / counts.packets;
  if (mean < kShortestPacket || mean > kLongestPacket) {
    // A flow that has had no packet since its last record may get one more as it ends.
    packet = {.kind = counts == Counts{} ? Packet::Kind::kNotIp : Packet::Kind::kMalformed};
    return;
  }
  packet.ip_bytes = packet.stated_bytes = static_cast<std::uint32_t>(mean);
  packet.claimed_bytes = 0;
  packet.fields.is_of_flow = counts.packets > 1;
  packet.rest_of_flow = {counts.bytes - mean, counts.packets - 1};
}

}  // namespace

bool RecordCursor::next() {
  const Bytes rest = reader_.rest();
  if (rest.size() < layout_->least_bytes || (rest.size() <= kLongestPadding && is_padding(rest))) {
    return false;
  }
  for (const auto& [element, stated, is_reverse] : layout_->fields) {
    std::size_t size = stated;
    if (stated == FlowTemplate::kVariable) {
      size = reader_.byte();
      size = size == UINT8_MAX ? reader_.half() : size;
    }
    (is_reverse ? reverse_values_ : values_).at(raw(element)) = reader_.take(size);
  }
  record_ = rest.first(rest.size() - reader_.rest().size());
  return reader_.ok();
}

std::uint64_t RecordCursor::number(Element element) const {
  std::uint64_t value = 0;
  for (const std::uint8_t byte : bytes(element)) {
    value = value << 8U | byte;
  }
  return value;
}

// The standards want zeros, but a router may leave what its buffer held.
bool RecordCursor::is_whole() const {
  const Bytes rest = reader_.rest();
  return reader_.ok() && (is_padding(rest) || (is_aligned_ && !record_.empty() && rest.size() <= kLongestPadding));
}

double RecordCursor::probability() const {
  const std::uint64_t bits = number(kProbability);
  return bytes(kProbability).size() == sizeof(float) ? double{std::bit_cast<float>(static_cast<std::uint32_t>(bits))}
                                                     : std::bit_cast<double>(bits);
}

StatedRate RecordCursor::rate() const {
  const auto ratio = [](double all, double taken) {
    const double one_in = taken > 0 ? all / taken : 0;
    const double whole = std::round(one_in);
    const double rounded = std::abs(one_in - whole) < one_in * kRatePrecision ? whole : one_in;
    return StatedRate::exactly(rounded >= 1 && rounded <= UINT32_MAX ? rounded : 0);
  };
  const auto real = [this](Element element) { return static_cast<double>(number(element)); };
  const auto in_turn = [&](Element taken, Element skipped) {
    return has(skipped) ? ratio(real(taken) + real(skipped), real(taken)) : StatedRate{};
  };
  const bool of_flows = has(kFlowAlgorithm) || has(kFlowsTaken);
  // The first three are IANA's algorithms 1, 3 and 4. Those by time or by hash give no rate.
  const std::array readings{number(kFlowsTaken) != 0 ? in_turn(kFlowsTaken, kFlowsSkipped) : in_turn(kTaken, kSkipped),
                            ratio(real(kPopulation), real(kSampleSize)), ratio(1, probability()),
                            ratio(real(kOneIn), 1), ratio(real(kSamplerOneIn), 1)};
  constexpr std::array<std::uint64_t, 3> kAlgorithms{1, 3, 4};
  const auto* const named = std::ranges::find(kAlgorithms, number(has(kFlowAlgorithm) ? kFlowAlgorithm : kAlgorithm));
  StatedRate rate = named != kAlgorithms.end() ? readings.at(named - kAlgorithms.begin()) : StatedRate{};
  if (!rate.is_known()) {
    std::ranges::for_each(readings, [&rate](const StatedRate& reading) { rate.include(reading); });
  }
  rate.of_flows = of_flows;
  return rate;
}

// Juniper's routers write 255 unless they are told to give directions.
MeasuredWay RecordCursor::way() const {
  if (!has(kDirection) || number(kDirection) > 1) {
    return MeasuredWay::kUnshown;
  }
  return number(kDirection) == 0 ? MeasuredWay::kArrival : MeasuredWay::kDeparture;
}

FlowParts RecordCursor::parts() const {
  const auto part = [this](Element element) {
    return has(element) ? static_cast<std::uint32_t>(number(element) % UINT32_MAX) + 1 : 0;
  };
  return {part(kLineCard), part(kMeter), part(kPoint), part(kChain), part(kDirection)};
}

FlowRecord RecordCursor::flow(const FlowHeader& header, std::uint64_t boot_ms) const {
  const bool has_section = has(kFrameSection) || has(kIpSection) || has(kLabelledSection);
  const std::optional<Counts> counted = counts();
  FlowRecord record;
  record.packet = has_section ? from_section() : from_fields();
  record.passage = {.way = way(), .input = saturated<std::uint32_t>(number(kInput))};
  record.rate = header.rate != 0 ? StatedRate::exactly(header.rate) : rate();
  record.is_header = has_section && (!counted || counted->packets == 1);
  record.output = saturated<std::uint32_t>(number(kOutput));
  record.sampler = has(kSampler) ? std::optional(number(kSampler)) : std::nullopt;
  record.parts = parts();
  record.hash = hash_of(record_);
  if (counted && record.packet.kind == Packet::Kind::kIp) {
    spread(*counted, record.packet);
  } else if (!has_section) {
    // Counts with no address hide traffic, and so does an address with no counts, or a sample with no header.
    const bool hides = counted || has(kOtherSection) || record.packet.kind == Packet::Kind::kIp;
    record.packet = {.kind = hides ? Packet::Kind::kMalformed : Packet::Kind::kNotIp};
  }
  if (record.packet.kind == Packet::Kind::kMalformed) {
    record.unread_packets = saturated<std::uint32_t>(std::max(number(kPackets), number(kOtherPackets)));
  }
  record.has_surplus =
      has(kPackets) && layout_->reverse_elements == 0 &&
      (number(kPacketsOut) > number(kPackets) || number(kBytesOut) > number(kBytes) + (kMostGrowth * number(kPackets)));

  const std::optional<Ages> known = ages(header, has(kBootMs) ? number(kBootMs) : boot_ms, record.is_header);
  const auto bounded = [](std::int64_t ms) { return milliseconds(std::clamp<std::int64_t>(ms, 0, kLongestAgeMs)); };
  record.length = bounded(known ? known->first - known->last : ms_until(kStartUptime, number(kEndUptime)));
  // A flow that ends after its datagram left was timed by another clock than the header.
  if (known && std::min(known->first, known->last) >= -kMostAheadMs) {
    record.age = std::max<Duration>(bounded(std::max(known->first, known->last)), record.length);
  }
  return record;
}

std::optional<FlowRecord> RecordCursor::reverse_flow(const FlowHeader& header, std::uint64_t boot_ms,
                                                     bool is_in_out_counts) const {
  const bool is_standard = !reverse_values_[raw(kBytes)].empty() || !reverse_values_[raw(kPackets)].empty();
  if (!is_standard && !(is_in_out_counts && has(kPackets) && has(kPacketsOut))) {
    return std::nullopt;
  }
  RecordCursor other = *this;
  other.values_ = reverse_values_;
  if (!is_standard) {
    other.values_[raw(kBytes)] = bytes(kBytesOut);
    other.values_[raw(kPackets)] = bytes(kPacketsOut);
  }
  const auto share = [&](Element reverse, Element forward) {
    other.values_.at(raw(reverse)) = other.has(reverse) ? other.bytes(reverse) : bytes(forward);
  };
  for (const auto& [source, destination] : kEnds) {
    share(source, destination);
    share(destination, source);
  }
  for (const Element element : kOfBothWays) {
    share(element, element);
  }
  // Unless they state their own ports, answers come by the one at which their flow left. A probe names only one.
  for (const Element element : {kInput, kOutput}) {
    other.values_.at(raw(element)) = other.number(element) != 0 ? other.bytes(element) : Bytes{};
  }
  share(kInput, number(kOutput) != 0 ? kOutput : kInput);
  share(kOutput, kInput);
  other.values_[raw(kDirection)] = bytes(kDirection);
  FlowRecord record = other.flow(header, boot_ms);
  record.is_reverse = true;
  // They pass the point of measuring in the other direction.
  if (MeasuredWay& measured = record.passage.way;
      number(kInput) != number(kOutput) && measured != MeasuredWay::kUnshown) {
    measured = measured == MeasuredWay::kArrival ? MeasuredWay::kDeparture : MeasuredWay::kArrival;
  }
  return record.packet.kind == Packet::Kind::kNotIp ? std::nullopt : std::optional(record);
}

Packet RecordCursor::from_section() const {
  if (number(kSectionOffset) != 0) {
    return {.kind = Packet::Kind::kMalformed};
  }
  const bool is_frame = has(kFrameSection);
  const auto size = saturated<std::uint16_t>(number(is_frame ? kFrameSize : kIpSize));
  Packet packet = is_frame ? parse_packet(Link::kEthernet, bytes(kFrameSection), size)
                           : parse_packet(Link::kRawIp, bytes(has(kIpSection) ? kIpSection : kLabelledSection), size);
  if (size == 0) {
    packet.assume_stated_length();
  }
  return packet;
}

Packet RecordCursor::from_fields() const {
  // A template may have the addresses of both families, and leave one pair at zero.
  const bool is_ipv6 = bytes(kDestinationV6).size() == 16 && number(kDestinationV4) == 0;
  const Bytes source = bytes(is_ipv6 ? kSourceV6 : kSourceV4);
  const Bytes destination = bytes(is_ipv6 ? kDestinationV6 : kDestinationV4);
  if (!is_ipv6 && destination.size() != 4) {
    return {.kind = Packet::Kind::kNotIp};
  }
  const auto address_at = is_ipv6 ? ipv6_at : ipv4_at;
  const Address to = address_at(destination, 0);
  const bool has_protocol = has(kProtocol) && number(kProtocol) <= UINT8_MAX;
  return {
      .kind = Packet::Kind::kIp,
      .source = source.size() == destination.size() ? address_at(source, 0) : Address{to.family},
      .destination = to,
      .fields = {.protocol = has_protocol ? std::optional(static_cast<std::uint8_t>(number(kProtocol))) : std::nullopt,
                 .tcp_flags = static_cast<std::uint8_t>(number(kTcpFlags)),
                 .source_port = saturated<std::uint16_t>(number(kSourcePort)),
                 .destination_port = saturated<std::uint16_t>(number(kDestinationPort)),
                 .fragment = number(kFragmentOffset) != 0 || (number(kFragmentFlags) & kMoreFragments) != 0,
                 .lacks = {.tcp_flags = !has(kTcpFlags),
                           .source_port = !has(kSourcePort),
                           .destination_port = !has(kDestinationPort),
                           .fragment = !has(kFragmentOffset) && !has(kFragmentFlags)}}};
}

std::optional<Counts> RecordCursor::counts() const {
  if (has(kBytes) && has(kPackets)) {
    return Counts{number(kBytes), number(kPackets)};
  }
  return has(kBytesOut) && has(kPacketsOut) ? std::optional(Counts{number(kBytesOut), number(kPacketsOut)})
                                            : std::nullopt;
}

std::int64_t RecordCursor::ms_until(Element uptime, std::uint64_t later_ms) const {
  return static_cast<std::int32_t>(later_ms - number(uptime));
}

std::optional<RecordCursor::Ages> RecordCursor::ages(const FlowHeader& header, std::uint64_t boot_ms,
                                                     bool is_header) const {
  const auto both = [this](Element start, Element end, const auto& age_of) {
    return Ages{age_of(start), age_of(has(end) ? end : start)};
  };
  const auto since = [&](std::uint64_t unix_ms) {
    return std::max(header.unix_ms - saturated<std::int64_t>(unix_ms), -(INT64_MAX / 2));
  };
  const bool has_uptimes = has(kStartUptime) && (number(kStartUptime) != 0 || number(kEndUptime) != 0);
  if (has_uptimes && header.uptime_ms) {
    return both(kStartUptime, kEndUptime, [&](Element time) { return ms_until(time, *header.uptime_ms); });
  }
  if (number(kStartMs) != 0) {
    return both(kStartMs, kEndMs, [&](Element time) { return since(number(time)); });
  }
  if (number(kStartNtp) != 0) {
    return both(kStartNtp, kEndNtp, [&](Element time) { return since(unix_ms_of_ntp(number(time))); });
  }
  if (number(kStartSeconds) != 0) {
    return both(kStartSeconds, kEndSeconds, [&](Element time) { return since(number(time) * 1000); });
  }
  // A flow's time of observation may be that of its record.
  if (is_header && (number(kSeenMs) != 0 || number(kSeenNtp) != 0)) {
    const std::int64_t age = since(number(kSeenMs) != 0 ? number(kSeenMs) : unix_ms_of_ntp(number(kSeenNtp)));
    return Ages{age, age};
  }
  if (has(kStartAgeUs)) {
    return Ages{.first = (saturated<std::uint32_t>(number(kStartAgeUs)) / 1000) + 1};
  }
  if (has_uptimes && boot_ms != 0) {
    const std::uint64_t uptime_ms = static_cast<std::uint64_t>(header.unix_ms) - boot_ms;
    return both(kStartUptime, kEndUptime, [&](Element time) { return ms_until(time, uptime_ms); });
  }
  return std::nullopt;
}

}  // namespace tallycast::detector
