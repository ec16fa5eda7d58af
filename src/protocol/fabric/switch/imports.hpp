// A switch's subscriptions at the switches of other regions.
#pragma once

#include <vector>

#include "protocol/fabric/link/contact.hpp"

namespace tallycast {

/// A frame crosses to each of a region's switches once, however many of their ports want it, and keeps its stamp. A
/// switch also fetches what its ports take from its neighbour, so that they need not wait a round trip when they move.
class Imports {
 public:
  /// The context must outlive it.
  explicit Imports(Context& context);

  /// Whether that node is a switch of another region.
  [[nodiscard]] bool is_source(NodeId node) const;
  void on_welcome(NodeId from, const Welcome& welcome, Time now);
  /// `wanted` is all that the replicas and leaves of this switch take. A change leaves at once.
  Time poll(const Subscription& wanted, Time now);

 private:
  Context* context_;
  std::vector<Contact> sources_;
};

}  // namespace tallycast
