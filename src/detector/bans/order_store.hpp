// The copy of the orders that the witnesses' register holds. Only it confirms an order, or makes a list fresh.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "detector/bans/order_set.hpp"
#include "protocol/control/register.hpp"

namespace tallycast::detector {

/// How long an actor's call to the register may take.
inline constexpr Duration kRegisterLimit = std::chrono::seconds(2);
inline constexpr std::string_view kOrdersCell = "orders";

/// That cell's value for a `history` that goes on from the end of the cell's own, and so is no restore. Throws Error if
/// it cannot be read.
std::string moved_orders(const Cell& cell, ClusterId history);

class OrderStore {
 public:
  /// `cells` must outlive it.
  explicit OrderStore(ControlRegister& cells) : cells_(&cells) {}

  /// Merges `own` into the register's copy, and returns that. It has every order that was confirmed before the call.
  /// Empty if the witnesses did not answer. `wall` is the time since 1970 at `now`. Throws Error if the register is
  /// full, or its copy cannot be read.
  std::optional<OrderSet> exchange(OrderSet own, Time now, Duration wall);
  /// For a node that only reads. If the witnesses have another copy than at the last call, `take` gets it, with its
  /// times since 1970, and whether it is still as a backup had it. False if they did not answer. Throws as above.
  bool read(const std::function<void(OrderSet, bool is_restored)>& take);

 private:
  ControlRegister* cells_;
  Cell cached_;
  bool has_read_ = false;
};

}  // namespace tallycast::detector
