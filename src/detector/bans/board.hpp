// What the actors share: the orders, the leases, and records of what the outputs were told.
#pragma once

#include <algorithm>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "detector/bans/ban.hpp"
#include "detector/bans/lease.hpp"
#include "detector/bans/order_set.hpp"
#include "detector/bans/slots.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// The numbers are stored and sent. The old kinds are those of releases before 0.7.0, and no board holds them.
enum class RecordKind : std::uint8_t {
  kOldOrder = 0,
  /// What the script was last told.
  kScript = 2,
  /// What the JSON lines last said of a ban, and of a route.
  kBanLine = 3,
  kRouteLine = 4,
  kOldRequest = 6,
  kOldUnbanOfAll = 7,
};

struct BanSubject {
  RecordKind kind = RecordKind::kScript;
  BanTarget target;
  /// For the line of a Flowspec route.
  std::optional<TrafficKind> filter;
  /// The digest of an output's path. The path itself is not shared, or a message could name a program.
  std::uint64_t name = 0;
  friend auto operator<=>(const BanSubject&, const BanSubject&) = default;
};

/// What one output was last told of one ban or route. The one with the later stamp wins.
struct OutputRecord {
  BanSubject subject;
  std::uint64_t stamp = 0;
  bool on = false;
  /// The stamp of the first of these runs of a script.
  std::uint64_t since = 0;
  Time at;
  /// When a script that runs times out, or one that has failed is run again.
  Time until;
  Handling handling;
  std::uint32_t packets_per_s = 0;
  /// The actor at which the script has started and not finished, and how often it has been started.
  std::optional<std::uint16_t> runner;
  unsigned runs = 0;
  /// Its last run was not seen to exit with 0.
  bool failed = false;
  /// A run that nobody saw end may go on until then, and undo a later one. So the script is run again then.
  std::optional<Time> unseen_until;
  /// A version vector: for each actor, the stamp of its last run of the script that this record knows of. It is
  /// odd from when the actor starts a ban script until an unban script has ended there.
  std::map<std::uint16_t, std::uint64_t> history;
  /// Two actors told the script opposite things, and neither knew of the other. Stamps cannot say which came last.
  bool in_doubt = false;
  /// The id under which the output was told.
  std::uint64_t action = 0;
  /// The orders up to this stamp have had their lines.
  std::uint64_t last_order = 0;

  /// What the script did on that actor's host may still be in force there.
  [[nodiscard]] bool is_held_by(std::uint16_t actor) const {
    return history.contains(actor) && history.at(actor) % 2 == 1;
  }
  /// The output may hold a ban, or its script has yet to finish.
  [[nodiscard]] bool is_told() const { return on || in_doubt || runner || failed || unseen_until; }
  [[nodiscard]] bool is_open() const {
    return is_told() || std::ranges::any_of(history, [this](const auto& run) { return is_held_by(run.first); });
  }
};

class BanBoard {
 public:
  /// Of each kind, this many records that are off are kept, to overrule an actor that returns with an old board.
  static constexpr std::size_t kMostKeptOff = 10'000;
  /// With leases on more targets, a step would take so long that the actor seemed dead. Those of floods that are over
  /// then give way, the smallest first.
  static constexpr std::size_t kMostBanned = 4096;

  struct Changes {
    std::vector<OutputRecord> records;
    Leases leases;
    /// The serial that they reach.
    std::uint64_t up_to = 0;
  };

  void merge(OutputRecord record, std::uint64_t source = 0);
  void merge(Leases offered, Time now, std::uint64_t source = 0);
  /// Drops the oldest records that are off.
  void prune();
  /// Drops the leases that have run out or must make room, and the spells that bear on none.
  void prune_leases(Time now);
  void merge(const OrderSet& orders);
  void change_orders(const std::function<void(OrderSet&)>& change);
  /// Call it once the orders have been merged with the register's, or with those of a board that is caught up.
  void mark_caught_up();
  void mark_behind() { is_caught_up_ = false; }
  /// Raises serial(), for news that is no record.
  void touch() { ++serial_; }

  [[nodiscard]] const OutputRecord* find(const BanSubject& subject) const { return records_.find(subject); }
  /// In order of subject.
  [[nodiscard]] auto of(RecordKind kind) const {
    return records_.between({kind}, {static_cast<RecordKind>(raw(kind) + 1)});
  }
  /// What every script, or every file of lines, was told of the target's ban.
  [[nodiscard]] auto of(RecordKind kind, const BanTarget& target) const {
    return records_.between({kind, target}, {kind, target, TrafficKind{}});
  }
  [[nodiscard]] const Lease* find(const Lease::Key& key) const { return leases_.find(key); }
  /// In order of target.
  [[nodiscard]] auto leases() const { return leases_.all(); }
  [[nodiscard]] auto leases_of(const BanTarget& target) const {
    return leases_.between({target, 0}, {target, kLastStamp});
  }
  [[nodiscard]] auto spells() const { return spells_.all(); }
  [[nodiscard]] const Hearing& hearing() const;
  [[nodiscard]] const OrderSet& orders() const { return orders_; }
  /// Until then its orders may be those of an old folder.
  [[nodiscard]] bool is_caught_up() const { return is_caught_up_; }
  /// The serial at which it last caught up, or zero.
  [[nodiscard]] std::uint64_t caught_up_serial() const { return caught_up_serial_; }
  [[nodiscard]] std::size_t size() const { return records_.size() + leases_.size() + spells_.size() + orders_.size(); }
  [[nodiscard]] std::uint64_t latest_stamp() const { return latest_stamp_; }
  /// It rises with each change of this copy.
  [[nodiscard]] std::uint64_t serial() const { return serial_; }
  /// The serial of the last change in orders(), and a count of the changes that a plan depends on.
  [[nodiscard]] std::uint64_t orders_serial() const { return orders_serial_; }
  [[nodiscard]] std::uint64_t revision() const { return revision_; }
  /// Up to `most` of each kind that changed after `serial`, and are not from the life `skipped`.
  [[nodiscard]] Changes changes(std::uint64_t serial, std::size_t most = SIZE_MAX,
                                std::optional<std::uint64_t> skipped = {}) const;

 private:
  /// Empty unless there are well over kMostKeptOff. Otherwise the oldest stamp among the newest that many.
  [[nodiscard]] std::optional<std::uint64_t> oldest_to_keep(RecordKind kind) const;
  [[nodiscard]] bool is_over(const Lease& lease, Time now) const;
  void make_room(Time now);
  void note_new_orders();

  OrderSet orders_;
  bool is_caught_up_ = false;
  SerialSlots<BanSubject, OutputRecord> records_;
  SerialSlots<Lease::Key, Lease> leases_;
  SerialSlots<std::uint64_t, Spell> spells_;
  /// Of the spells. Empty after each change of those.
  mutable std::optional<Hearing> hearing_;
  /// As of the last pruning, there were leases on kMostBanned targets.
  bool is_full_ = false;
  /// Records that are off and older than this stamp have been pruned.
  std::map<RecordKind, std::uint64_t> kept_from_;
  std::uint64_t serial_ = 0;
  std::uint64_t orders_serial_ = 0;
  std::uint64_t caught_up_serial_ = 0;
  std::uint64_t revision_ = 0;
  std::uint64_t latest_stamp_ = 0;
};

}  // namespace tallycast::detector
