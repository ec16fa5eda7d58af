// Which attacks an actor looks at next. It has no I/O and no clock.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast::detector {

/// Attacks of each stage wait in a line of their own, and the lines take turns. So however many attacks begin, a ban
/// is renewed and a proof that is under way is finished, and however many go on, a new one gets its first look.
class Agenda {
 public:
  enum class Stage : std::uint8_t { kNew, kProved, kUndecided, kCalm };
  struct Slot {
    Stage stage = Stage::kNew;
    Time due;
    /// It may come along with others this much early, so that attacks share their calls.
    Duration slack{};
    /// Of a new attack, as a multiple of its limit.
    double size = 0;
  };

  /// Replaces the attack's slot, if it has one.
  void put(std::uint64_t serial, const Slot& slot);
  void remove(std::uint64_t serial);
  /// The earliest time in any slot.
  [[nodiscard]] std::optional<Time> next_due() const;
  /// Removes and returns the attacks to look at: none, unless one is due. New ones go by size and by age in turn.
  std::vector<std::uint64_t> take(Time now, std::size_t most);

 private:
  std::map<std::uint64_t, Slot> slots_;
  std::array<std::set<std::pair<Time, std::uint64_t>>, raw(Stage::kCalm) + 1> lines_;
  /// The new ones again, largest first.
  std::set<std::pair<double, std::uint64_t>> by_size_;
};

}  // namespace tallycast::detector
