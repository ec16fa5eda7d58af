// Finds out whether an unban holds at every actor. It has no I/O and no clock. model/grants.pml checks its rules.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "detector/bans/crew.hpp"

namespace tallycast::detector {

/// An actor that is cut off keeps its bans, so no quorum and no wait can stand in for its own word.
///
/// That word is needed twice. An actor may give it, lose its folder, and catch up from one that has yet to get the
/// order. So once the witnesses and all actors have it, the same life of each must answer again. They then all had it
/// at one moment, and every later life catches up from a copy that has it.
class RollCall {
 public:
  /// For the orders that the board has now. Both must outlive it.
  RollCall(BanBoard& board, const ActorCrew& crew) : board_(&board), crew_(&crew), serial_(board.orders_serial()) {}

  /// The actors whose word is missing. Call it after each message. The unban is confirmed once it returns none with
  /// `is_saved`, which says that the witnesses have it.
  std::vector<std::uint16_t> lacking(bool is_saved);

 private:
  [[nodiscard]] std::vector<std::uint16_t> unheard() const;

  BanBoard* board_;
  const ActorCrew* crew_;
  std::uint64_t serial_;
  /// Empty until the second round.
  std::map<std::uint16_t, std::optional<std::uint64_t>> lives_;
};

}  // namespace tallycast::detector
