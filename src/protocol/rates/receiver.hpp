// Takes the aggregators' reports of rates at a replica that takes sums.
#pragma once

#include "protocol/state/context.hpp"
#include "protocol/sync/switch_link.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

class RateReceiver {
 public:
  /// All three must outlive it.
  RateReceiver(Context& context, const SwitchLink& link, Observer& observer)
      : context_(&context), link_(&link), observer_(&observer) {}

  /// For an admitted frame that carries rates. Shows its report to the observer, with the times on this node's clock.
  /// A report whose switch's clock is not known here is dropped, since it could be of any age.
  void receive(const Frame& frame, Time now);

 private:
  Context* context_;
  const SwitchLink* link_;
  Observer* observer_;
};

}  // namespace tallycast
