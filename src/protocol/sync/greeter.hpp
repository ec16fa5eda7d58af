// The Hellos of one run of a node, to switches and leaves alike.
#pragma once

#include "protocol/state/context.hpp"

namespace tallycast {

inline constexpr Duration kHelloInterval = std::chrono::milliseconds(100);
inline constexpr Duration kHelloRetry = std::chrono::milliseconds(20);
/// A restarted switch or leaf is left alone until every node has had time to subscribe again.
inline constexpr Duration kResubscribed = std::chrono::milliseconds(300);

struct Greeter {
  Context* context = nullptr;
  std::uint64_t run = 0;
  Subscription subscription;
  /// When the present subscription was first sent. An answer to an earlier Hello does not confirm it.
  Time changed_at = kLongAgo;

  void subscribe(NodeId at, Time now) const {
    context->send(at, Hello{run, now.time_since_epoch().count(), subscription});
  }
  /// Asks only for an answer, and so ends any subscription there.
  void probe(NodeId at, Time now) const { context->send(at, Hello{run, now.time_since_epoch().count(), {}}); }
};

}  // namespace tallycast
