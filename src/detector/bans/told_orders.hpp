// An actor's orders, as it tells them to an ingress that polices.
#pragma once

#include <cstdint>

#include "protocol/wire/bytes.hpp"

namespace tallycast::detector {

/// It takes the last ToldOrders::edition that the caller has from that actor. If that still holds, the answer is empty.
inline constexpr const char* kOrdersPath = "/v1/peer/orders";

struct ToldOrders {
  static constexpr std::uint8_t kVersion = 1;
  /// It changes with the orders, and with the actor's run.
  std::uint64_t edition = 0;
  /// By the actor's steady clock, as are the orders' times.
  std::int64_t sent_ns = 0;
  /// It has every confirmed order.
  bool is_current = false;
  /// An OrderSet.
  Bytes orders;
  static void fields(auto& io, auto& self) { io(self.edition, self.sent_ns, self.is_current, self.orders); }
};

}  // namespace tallycast::detector
