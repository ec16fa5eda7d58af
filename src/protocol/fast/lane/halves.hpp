// Sparing two meters of a large cluster the second copy of each signal.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "protocol/fast/signal/messages.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// A replica's pair has an even switch and an odd one. The first aggregator listens to the even ones, the second to the
/// odd ones, and the third to all. So when any switch and any aggregator die together, a meter still hears everything.
class Halves {
 public:
  /// Below this the copies cost little, and every meter gets both.
  static constexpr std::size_t kFewestReplicas = 128;

  explicit Halves(const Context& context);

  void on_hello(NodeId from, const FastHello& hello, Time now);
  /// The meter that listens to the other half of the switches.
  [[nodiscard]] std::optional<NodeId> spared() const { return spared_; }
  /// That replica and all three meters have lately said that the other copy has a way.
  [[nodiscard]] bool spares_signals_of(NodeId replica, Time now) const;

 private:
  /// The first three of its core.
  std::array<NodeId, 3> meters_{};
  std::optional<NodeId> spared_;
  /// By node id.
  std::vector<Time> agrees_until_ = std::vector<Time>(kNodeIds, kLongAgo);
};

}  // namespace tallycast
