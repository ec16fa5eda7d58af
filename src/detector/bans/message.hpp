// What actors say to each other, and its text, which the board's file shares.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "detector/bans/board.hpp"
#include "migrations/bans/old_wishes.hpp"

namespace tallycast::detector {

/// Rules that allow a prefix's diversion may forbid its drop, and the reverse, so the two are judged apart.
struct BanSet {
  std::set<Prefix> drops;
  std::set<Prefix> diversions;

  void insert(const Prefix& prefix, const Handling& handling) {
    (handling.diverts ? diversions : drops).insert(prefix);
  }
  [[nodiscard]] bool contains(const Prefix& prefix, const Handling& handling) const {
    return (handling.diverts ? diversions : drops).contains(prefix);
  }
  [[nodiscard]] bool contains(const Prefix& prefix) const {
    return drops.contains(prefix) || diversions.contains(prefix);
  }
  [[nodiscard]] bool empty() const { return drops.empty() && diversions.empty(); }
  friend bool operator==(const BanSet&, const BanSet&) = default;
};

/// How an actor stands. Each message has all of it.
struct ActorState {
  /// It could lead: it is an actor, and is not stopping.
  bool willing = false;
  /// It runs the scripts and writes the JSON lines.
  bool leads = false;
  /// Its speaker has a BGP session.
  bool speaks = false;
  /// The route_id() of each route that its speaker has accepted.
  std::set<std::uint64_t> accepted;
  /// Differs between actors whose rules or prefixes differ.
  std::string rules;
  /// It has read every shard's changes of prefixes.
  bool has_read_prefixes = true;
  /// The bans on its board that its rules uphold, and those that it waits to start. Only an actor that may judge
  /// otherwise is told.
  std::optional<BanSet> upheld;

  [[nodiscard]] bool judges_like(const ActorState& other) const {
    return rules == other.rules && has_read_prefixes == other.has_read_prefixes;
  }
  friend bool operator==(const ActorState&, const ActorState&) = default;
};

/// The paths of scripts and files of JSON lines, by their names on the board.
using Outputs = std::map<std::uint64_t, std::filesystem::path>;

/// A call and its answer both have this form, so one open direction is enough.
struct Message {
  /// The fields that earlier versions lack are optional.
  static constexpr unsigned kVersion = 7;

  std::uint16_t from = 0;
  /// A random number for each run of the sender.
  std::uint64_t life = 0;
  /// By the sender's steady clock, as are the times in the records. No wall clock has to be right.
  Time sent;
  /// The time since 1970 that the sender's stamps follow.
  Duration wall{};
  ActorState standing;
  /// The sender has the board of this life of the receiver, up to this serial.
  std::uint64_t your_life = 0;
  std::uint64_t your_serial = 0;
  /// It had it up to this serial when it last worked out which bans it upholds.
  std::uint64_t your_judged = 0;
  /// The `sent` of the latest message that it had from that life, and so by the receiver's clock.
  std::optional<Time> your_sent;
  /// The sender's rules name the receiver as an actor.
  bool heeds_you = true;
  /// The records and leases are the sender's changes between these serials. With `more`, its board has later ones.
  std::uint64_t after = 0;
  std::uint64_t up_to = 0;
  bool more = false;
  std::vector<OutputRecord> records;
  Leases leases;
  /// Only in the file of an earlier release. They are never written.
  std::vector<OldWish> old_wishes;
  /// All of the sender's, if they have changed after the first of those serials and the receiver may lack some.
  std::optional<OrderSet> orders;
  /// As BanBoard::is_caught_up().
  bool is_caught_up = false;
  /// Only in the file: the boot that `sent` counts from, and the outputs that the records name.
  /// Release 0.4.0 named no boot, and wrote its times by the wall clock.
  std::optional<std::string> boot;
  Outputs outputs;
  unsigned version = kVersion;
};

/// One line, with its end.
std::string encode(const Message& message);
/// Throws Error for a text that is malformed, and UnknownVersion for that of a later release.
Message decode(std::string_view text);

class UnknownVersion : public Error {
 public:
  using Error::Error;
};

/// Restates a record's times for a clock that is `offset` ahead.
void shift(OutputRecord& record, Duration offset);
/// A digest, for BanSubject::name.
std::uint64_t name_of(std::string_view text);

}  // namespace tallycast::detector
