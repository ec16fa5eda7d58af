// The words that every part of Tallycast shares.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <stdexcept>
#include <string_view>
#include <type_traits>

namespace tallycast {

/// A dense id within one variable.
enum class Key : std::uint32_t {};
/// A contiguous range of one variable's keys: the unit of subscription and stamping. Numbered across all variables.
enum class Topic : std::uint32_t {};
/// One run of a switch: 64 random bits. Zero means none.
enum class Epoch : std::uint64_t {};
/// A switch's count of one topic's frames within an epoch, from 1.
enum class Sequence : std::uint64_t {};
/// One run of a replica or witness. A later run has a higher value. Zero means none.
enum class Life : std::uint64_t {};

/// The number behind an identifier.
template <typename Id>
  requires std::is_enum_v<Id>
constexpr std::underlying_type_t<Id> raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

/// Time on this machine. It never steps, no time daemon slews it, and it counts through pauses and suspension.
struct Clock {
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<Clock>;
  static constexpr bool is_steady = true;
  static time_point now() noexcept;
};
using Time = Clock::time_point;
using Duration = Clock::duration;

/// The two counters of one key. They wrap at 2^64 and always travel together.
struct Counts {
  std::uint64_t bytes = 0;
  std::uint64_t packets = 0;

  constexpr Counts& operator+=(const Counts& other) {
    bytes += other.bytes;
    packets += other.packets;
    return *this;
  }
  /// Whether either is 2^63 or more. As an amount to add, that can only be a negative number, and counters only grow.
  [[nodiscard]] constexpr bool negative() const { return ((bytes | packets) >> 63U) != 0; }
  friend bool operator==(const Counts&, const Counts&) = default;
};

struct Entry {
  Key key{};
  Counts counts;
  friend bool operator==(const Entry&, const Entry&) = default;
};

/// When some traffic passed.
struct Period {
  Time from;
  Time to;
  friend bool operator==(const Period&, const Period&) = default;
};

/// Names an update. Each life of a publisher numbers its updates 1, 2, 3, ... across all topics.
struct UpdateId {
  std::uint16_t publisher = 0;
  Life life{};
  std::uint64_t number = 0;
  /// A publisher has separate lives in each shard.
  std::uint8_t shard = 0;
  friend auto operator<=>(const UpdateId&, const UpdateId&) = default;
};

/// Proof that an update is saved, with the stamp that a switch gave it.
struct Ack {
  UpdateId update;
  Topic topic{};
  Epoch epoch{};
  Sequence sequence{};
};

enum class Role : std::uint8_t { kSwitch, kLeaf, kWitness, kReplica, kAggregator };

/// "switch", "leaf", "witness", "replica" or "aggregator".
constexpr std::string_view name_of(Role role) {
  switch (role) {
    case Role::kSwitch:
      return "switch";
    case Role::kLeaf:
      return "leaf";
    case Role::kWitness:
      return "witness";
    case Role::kAggregator:
      return "aggregator";
    case Role::kReplica:
      break;
  }
  return "replica";
}

/// A bad configuration or argument, or a socket or folder that cannot be opened. Network input never throws.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace tallycast
