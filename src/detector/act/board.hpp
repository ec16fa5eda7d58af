// The table that the actors share. Copies converge, because the record with the later stamp wins.
#pragma once

#include <algorithm>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "detector/act/ban.hpp"
#include "detector/act/evidence.hpp"
#include "tallycast/types.hpp"

namespace tallycast::act {

/// The numbers are stored and sent.
enum class RecordKind : std::uint8_t {
  /// An operator's ban. Off: an unban, which also voids the wishes whose floods had begun by then.
  kOrder,
  /// A ban that one actor's evidence calls for.
  kWish,
  /// What the script was last told.
  kScript,
  /// What the JSON lines last said of a ban, and of a route.
  kBanLine,
  kRouteLine,
  /// The board has taken in what the cluster's backup held.
  kRestored,
};

struct Subject {
  RecordKind kind = RecordKind::kOrder;
  Target target;
  /// For the line of a Flowspec route.
  std::optional<TrafficKind> filter;
  /// For a wish: whose it is.
  std::uint16_t actor = 0;
  friend auto operator<=>(const Subject&, const Subject&) = default;
};

struct Record {
  Subject subject;
  std::uint64_t stamp = 0;
  bool on = false;
  /// The stamp at which the ban began.
  std::uint64_t since = 0;
  /// When the order was given, or the wish's flood began.
  Time at;
  /// When a wish lapses.
  Time until;
  /// A wish's Flowspec rules. Empty: a blackhole.
  std::vector<TrafficKind> filters;
  std::uint32_t packets_per_s = 0;
  /// A wish's traffic, and what that was proved to pass. Actors whose rules allow more do not count it.
  double bits_per_s = 0;
  Allowance passed;
  bool lingers = false;
  /// The id of an order's request, or a wish's alert as JSON.
  std::string text;
  /// The actor at which the script has started and not finished, and how often it has been started.
  std::optional<std::uint16_t> runner;
  unsigned runs = 0;
  /// A version vector: for each actor, the stamp of its last run of the script that this record knows of. It is
  /// odd from when the actor starts a ban script until an unban script has ended there.
  std::map<std::uint16_t, std::uint64_t> history;
  /// Two actors told the script opposite things, and neither knew of the other. Stamps cannot say which came last.
  bool in_doubt = false;

  [[nodiscard]] bool has_lapsed(Time now) const { return subject.kind == RecordKind::kWish && until < now; }
  [[nodiscard]] detect::Rate rate() const { return {bits_per_s, static_cast<double>(packets_per_s)}; }
  /// What the script did on that actor's host may still be in force there.
  [[nodiscard]] bool is_held_by(std::uint16_t actor) const {
    return history.contains(actor) && history.at(actor) % 2 == 1;
  }
  /// The output may hold a ban, or its script has yet to finish.
  [[nodiscard]] bool is_told() const { return on || in_doubt || runner; }
  [[nodiscard]] bool is_open() const {
    return is_told() || std::ranges::any_of(history, [this](const auto& run) { return is_held_by(run.first); });
  }
};

class Board {
  struct Slot {
    Record record;
    std::uint64_t serial = 0;
    /// The life of the actor that sent it, which need not be sent it back. Zero if none did.
    std::uint64_t source = 0;
  };

  using Slots = std::map<Subject, Slot>;

  static auto between(Slots::const_iterator first, Slots::const_iterator last) {
    return std::ranges::subrange(first, last) |
           std::views::transform([](const auto& slot) -> const Record& { return slot.second.record; });
  }

 public:
  /// Of each kind, this many records that are off are kept, to overrule an actor that returns with an old board.
  static constexpr std::size_t kMostKeptOff = 10'000;

  void merge(Record record, std::uint64_t source = 0);
  /// Drops the wishes that have lapsed, and the oldest records that are off. True if it dropped a wish.
  bool prune(Time now);
  /// Raises serial(), for news that is no record.
  void touch() { ++serial_; }

  [[nodiscard]] const Record* find(const Subject& subject) const;
  /// In order of subject.
  [[nodiscard]] auto of(RecordKind kind) const {
    return between(slots_.lower_bound({kind}), slots_.lower_bound({static_cast<RecordKind>(raw(kind) + 1)}));
  }
  /// Every actor's wish for the target.
  [[nodiscard]] auto wishes_for(const Target& target) const {
    return between(slots_.lower_bound({RecordKind::kWish, target}),
                   slots_.upper_bound({RecordKind::kWish, target, {}, UINT16_MAX}));
  }
  [[nodiscard]] std::size_t size() const { return slots_.size(); }
  [[nodiscard]] std::uint64_t latest_stamp() const { return latest_stamp_; }
  /// It rises with each change of this copy.
  [[nodiscard]] std::uint64_t serial() const { return serial_; }
  /// Up to `most` records that changed after `serial` and are not from the life `skipped`, and the serial reached.
  [[nodiscard]] std::pair<std::vector<Record>, std::uint64_t> changes(std::uint64_t serial, std::size_t most = SIZE_MAX,
                                                                      std::optional<std::uint64_t> skipped = {}) const;

 private:
  void erase(const Subject& subject);

  Slots slots_;
  std::map<std::uint64_t, Subject> by_serial_;
  /// Records that are off and older than this stamp have been pruned.
  std::map<RecordKind, std::uint64_t> kept_from_;
  std::uint64_t serial_ = 0;
  std::uint64_t latest_stamp_ = 0;
};

}  // namespace tallycast::act
