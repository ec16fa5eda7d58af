// What an ingress knows of the operators' orders, for the sake of their exemptions.
#pragma once

#include <optional>
#include <set>

#include "detector/bans/order_set.hpp"

namespace tallycast::detector {

/// It merges every copy that it is given, so an old one takes nothing away. It has no I/O and goes by no wall clock.
class KnownOrders {
 public:
  /// The register's times are of another host's wall clock, so an order counts from now until an actor has dated it.
  /// A copy that is not `current` may lack confirmed orders.
  void take_stored(OrderSet copy, bool is_current, Time now);
  /// This clock is `offset` ahead of the actor's.
  void take_told(OrderSet copy, bool is_current, Duration offset, Time now);

  /// Empty until it has had a current copy.
  [[nodiscard]] std::optional<std::set<Prefix>> exempt_at(Time now) const {
    return is_known_ ? std::optional(orders_.exempt_at(now)) : std::nullopt;
  }

 private:
  OrderSet orders_;
  bool is_known_ = false;
};

}  // namespace tallycast::detector
