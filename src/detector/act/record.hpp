// What an actor has done, in the form of keys' counters.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "detector/act/traffic_kind.hpp"
#include "detector/ingest/prefix.hpp"
#include "tallycast/types.hpp"

namespace tallycast::act {

/// Each actor has this many keys of claims_variable(), which it alone writes. A record takes one, or two for IPv6.
inline constexpr std::size_t kBankSize = 4096;

/// What is attacked.
struct Target {
  enum class Type : std::uint8_t {
    kPrefix,
    /// `id` is a hash of the name of a group.
    kSum,
    /// `id` is a tracked prefix's key. It names alerts, and the records of release 0.2.0.
    kKey,
  };
  Type type = Type::kPrefix;
  std::uint32_t id = 0;
  ingest::Prefix prefix;
  /// For a Flowspec route: only this traffic to the prefix is dropped.
  std::optional<TrafficKind> filter;

  [[nodiscard]] bool is_prefix() const { return type == Type::kPrefix; }
  friend auto operator<=>(const Target&, const Target&) = default;
};

Target sum_target(std::string_view group);

/// One thing that can be in force: a route, a ban (script and JSON line), or an operator's order.
struct Subject {
  Target target;
  /// For a route: the rank of the first actor on the host whose ExaBGP has it.
  std::optional<std::uint8_t> speaker;
  bool is_order = false;
  friend auto operator<=>(const Subject&, const Subject&) = default;
};

struct Record {
  Subject subject;
  /// Of all actors' records on a subject, the highest version says how things stand.
  std::uint32_t version = 0;
  bool in_force = false;
  /// For a ban: the rate at the time, for the script's arguments when it is lifted.
  std::uint32_t packets_per_s = 0;
  /// Written ahead of the action, and not yet confirmed. It may or may not be in force.
  bool unsure = false;
  /// It has no effect at present: ExaBGP has lost the route, the ban's script has yet to start, or the order is to
  /// leave the prefix alone.
  bool idle = false;
  friend bool operator==(const Record&, const Record&) = default;
};

/// A record, and where it lies.
struct Placed {
  std::size_t rank = 0;
  std::size_t slot = 0;
  Record record;
  /// It is from its actor's notes, and the ledger lacks it.
  bool noted = false;
  std::size_t width = 1;
};

/// Rounds a rate to what a Record holds.
std::uint32_t whole_packets(double per_s);

/// How many slots encode() fills.
std::size_t width_of(const Subject& subject);
std::vector<Counts> encode(const Record& record);
/// Passes over free slots, and those spoilt by a late update from their actor's previous life.
std::vector<Placed> decode(std::size_t rank, std::span<const Counts> bank);

}  // namespace tallycast::act
