#include "detector/act/record.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/state/invariant.hpp"

namespace tallycast::act {
namespace {

// bytes:   target id or IPv4 address (32), prefix length (8), version (24)
// packets: packets a second, or a filter's port, protocol and flags (32), check (16), the bits below, speaker (2)
// An IPv6 address fills the next slot.
constexpr std::uint64_t kSpeakerMask = 0x03;
/// Without it the record is one of release 0.2.0, which has no higher bits than kPresent and a longer check.
constexpr std::uint64_t kVersion2 = 0x04;
constexpr std::uint64_t kUnsure = 0x08;
constexpr std::uint64_t kIsRoute = 0x10;
constexpr std::uint64_t kIsSum = 0x20;
constexpr std::uint64_t kInForce = 0x40;
constexpr std::uint64_t kPresent = 0x80;
constexpr std::uint64_t kIsIpv6 = 0x100;
constexpr std::uint64_t kIsOrder = 0x200;
constexpr std::uint64_t kIdle = 0x400;
constexpr std::uint64_t kHasFilter = 0x800;
constexpr std::uint64_t kHasPort = 0x1000;
constexpr std::uint64_t kHasFlags = 0x2000;
constexpr std::uint64_t kFragments = 0x4000;
constexpr std::uint64_t kCheckMask = 0xFFFF'0000;
constexpr std::uint64_t kVersion1CheckMask = 0xFFFF'FF00;
constexpr std::uint32_t kVersionMask = 0xFF'FFFF;

/// Not linear, or a sum of valid records would be valid.
std::uint64_t mix(std::uint64_t value) {
  value = (value ^ (value >> 31U)) * 0x9E37'79B9'7F4A'7C15;
  return value ^ (value >> 29U);
}

std::uint64_t check_of(const Counts& head, const Counts& address = {}) {
  return mix(mix(mix(head.bytes + mix(address.bytes + mix(address.packets))) + head.packets));
}

std::uint64_t filter_bits(const TrafficKind& filter) {
  return std::uint64_t{filter.source_port.value_or(0)} << 48U | std::uint64_t{filter.protocol.value_or(0)} << 40U |
         std::uint64_t{filter.tcp_flags.value_or(0)} << 32U | kHasFilter | (filter.source_port ? kHasPort : 0) |
         (filter.tcp_flags ? kHasFlags : 0) | (filter.fragment ? kFragments : 0);
}

TrafficKind filter_in(std::uint64_t bits) {
  TrafficKind filter{.protocol = static_cast<std::uint8_t>(bits >> 40U), .fragment = (bits & kFragments) != 0};
  if ((bits & kHasPort) != 0) {
    filter.source_port = static_cast<std::uint16_t>(bits >> 48U);
  }
  if ((bits & kHasFlags) != 0) {
    filter.tcp_flags = static_cast<std::uint8_t>(bits >> 32U);
  }
  return filter;
}

/// The record that `slots` begin with.
std::optional<Record> decode_first(std::span<const Counts> slots) {
  const bool is_current = (slots[0].packets & kVersion2) != 0;
  const std::uint64_t check_mask = is_current ? kCheckMask : kVersion1CheckMask;
  const auto [first, second] = Counts{slots[0].bytes, slots[0].packets & ~check_mask};
  const auto has = [bits = second](std::uint64_t bit) { return (bits & bit) != 0; };
  const Counts ipv6 = has(kIsIpv6) && slots.size() > 1 ? slots[1] : Counts{};
  const auto id = static_cast<std::uint32_t>(first >> 32U);
  const ingest::Address address =
      has(kIsIpv6) ? ingest::Address::ipv6(ipv6.bytes, ipv6.packets) : ingest::Address::ipv4(id);
  const unsigned length = static_cast<std::uint8_t>(first >> 24U);
  if (!has(kPresent) || ((check_of({first, second}, ipv6) ^ slots[0].packets) & check_mask) != 0 ||
      length > address.width()) {
    return std::nullopt;
  }
  Record record{.subject = {.is_order = has(kIsOrder)},
                .version = static_cast<std::uint32_t>(first) & kVersionMask,
                .in_force = has(kInForce),
                .packets_per_s = has(kHasFilter) ? 0 : static_cast<std::uint32_t>(second >> 32U),
                .unsure = has(kUnsure),
                .idle = has(kIdle)};
  if (has(kIsSum) || !is_current) {
    record.subject.target = {has(kIsSum) ? Target::Type::kSum : Target::Type::kKey, id};
  } else {
    record.subject.target = {.prefix = {address, length},
                             .filter = has(kHasFilter) ? std::optional(filter_in(second)) : std::nullopt};
  }
  if (has(kIsRoute)) {
    record.subject.speaker = static_cast<std::uint8_t>(second & kSpeakerMask);
  }
  return record;
}

}  // namespace

Target sum_target(std::string_view group) {
  std::uint64_t hash = 1;
  for (const unsigned char c : group) {
    hash = mix(hash + c);
  }
  return {Target::Type::kSum, static_cast<std::uint32_t>(hash)};
}

std::uint32_t whole_packets(double per_s) {
  return static_cast<std::uint32_t>(std::llround(std::min<double>(per_s, UINT32_MAX)));
}

std::size_t width_of(const Subject& subject) { return subject.target.prefix.family() == ingest::Family::kIpv6 ? 2 : 1; }

std::vector<Counts> encode(const Record& record) {
  const auto& [target, speaker, is_order] = record.subject;
  TALLYCAST_ASSERT(target.type != Target::Type::kKey);
  const ingest::Address& address = target.prefix.address();
  const bool is_ipv6 = width_of(record.subject) == 2;
  const Counts ipv6 = is_ipv6 ? Counts{address.high, address.low} : Counts{};
  Counts head{std::uint64_t{target.is_prefix() ? address.ipv4_bits() : target.id} << 32U |
                  target.prefix.length() << 24U | (record.version & kVersionMask),
              (target.filter ? filter_bits(*target.filter) : std::uint64_t{record.packets_per_s} << 32U) | kPresent |
                  kVersion2 | (record.in_force ? kInForce : 0) | (target.is_prefix() ? 0 : kIsSum) |
                  (record.unsure ? kUnsure : 0) | (speaker ? kIsRoute | *speaker : 0) | (is_ipv6 ? kIsIpv6 : 0) |
                  (is_order ? kIsOrder : 0) | (record.idle ? kIdle : 0)};
  head.packets |= check_of(head, ipv6) & kCheckMask;
  return is_ipv6 ? std::vector{head, ipv6} : std::vector{head};
}

std::vector<Placed> decode(std::size_t rank, std::span<const Counts> bank) {
  std::vector<Placed> records;
  for (std::size_t slot = 0; slot < bank.size(); ++slot) {
    const std::optional<Record> record = bank[slot] == Counts{} ? std::nullopt : decode_first(bank.subspan(slot));
    if (record && slot + width_of(record->subject) <= bank.size()) {
      records.push_back({.rank = rank, .slot = slot, .record = *record, .width = width_of(record->subject)});
      slot += records.back().width - 1;
    }
  }
  return records;
}

}  // namespace tallycast::act
