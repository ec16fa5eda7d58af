#include "detector/act/record.hpp"

#include <algorithm>
#include <cmath>

namespace tallycast::act {
namespace {

// bytes:   target id (32), version (32)
// packets: packets a second (32), check (24), present, in force, is a sum, is a route, unsure, speaker (3)
constexpr std::uint64_t kPresent = 0x80;
constexpr std::uint64_t kInForce = 0x40;
constexpr std::uint64_t kIsSum = 0x20;
constexpr std::uint64_t kIsRoute = 0x10;
constexpr std::uint64_t kUnsure = 0x08;
constexpr std::uint64_t kSpeakerMask = 0x07;
constexpr std::uint64_t kCheckMask = 0xFFFF'FF00;

/// Not linear, or a sum of valid records would be valid.
std::uint64_t mix(std::uint64_t value) {
  value = (value ^ (value >> 31U)) * 0x9E37'79B9'7F4A'7C15;
  return value ^ (value >> 29U);
}

}  // namespace

Target sum_target(std::string_view group) {
  std::uint64_t hash = 1;
  for (const unsigned char c : group) {
    hash = mix(hash + c);
  }
  return {true, static_cast<std::uint32_t>(hash)};
}

std::uint32_t whole_packets(double per_s) {
  return static_cast<std::uint32_t>(std::llround(std::min<double>(per_s, UINT32_MAX)));
}

Counts encode(const Record& record) {
  const auto& [target, speaker] = record.subject;
  const std::uint64_t first = std::uint64_t{target.id} << 32U | record.version;
  const std::uint64_t second = std::uint64_t{record.packets_per_s} << 32U | kPresent |
                               (record.in_force ? kInForce : 0) | (target.is_sum ? kIsSum : 0) |
                               (record.unsure ? kUnsure : 0) | (speaker ? kIsRoute | *speaker : 0);
  return {first, second | (mix(mix(mix(first) + second)) & kCheckMask)};
}

std::optional<Record> decode(const Counts& counts) {
  Record record{.version = static_cast<std::uint32_t>(counts.bytes),
                .in_force = (counts.packets & kInForce) != 0,
                .packets_per_s = static_cast<std::uint32_t>(counts.packets >> 32U),
                .unsure = (counts.packets & kUnsure) != 0};
  record.subject.target = {(counts.packets & kIsSum) != 0, static_cast<std::uint32_t>(counts.bytes >> 32U)};
  if ((counts.packets & kIsRoute) != 0) {
    record.subject.speaker = static_cast<std::uint8_t>(counts.packets & kSpeakerMask);
  }
  return encode(record) == counts ? std::optional(record) : std::nullopt;
}

}  // namespace tallycast::act
