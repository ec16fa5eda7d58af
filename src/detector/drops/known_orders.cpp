#include "detector/drops/known_orders.hpp"

namespace tallycast::detector {

// Of two copies of an order that are dated equally well, a merge keeps its own.

void KnownOrders::take_stored(OrderSet copy, bool is_current, Time now) {
  constexpr Duration kPastAnyClock = Duration::max() / 2;
  copy.shift(kPastAnyClock, Order::Dating::kFromRegister, now);
  orders_.merge(copy);
  is_known_ = is_known_ || is_current;
}

void KnownOrders::take_told(OrderSet copy, bool is_current, Duration offset, Time now) {
  copy.shift(offset, Order::Dating::kSteadyClocks, now);
  copy.merge(orders_);
  orders_ = std::move(copy);
  is_known_ = is_known_ || is_current;
}

}  // namespace tallycast::detector
