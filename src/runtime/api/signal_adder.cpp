#include "runtime/api/signal_adder.hpp"

#include "runtime/threads/replica_driver.hpp"

namespace tallycast {

Adder& make_signal_adder(const Replica& replica, const Variable& variable) {
  constexpr std::size_t kQueue = std::size_t{1} << 16U;
  return dynamic_cast<ReplicaDriver&>(driver_of(replica))
      .ticks()
      .make_adder(variable.index(), kQueue, Lanes::kFastOnly);
}

Adder& make_unsampled_adder(const Replica& replica, const Variable& variable) {
  constexpr std::size_t kQueue = std::size_t{1} << 18U;
  return dynamic_cast<ReplicaDriver&>(driver_of(replica))
      .ticks()
      .make_adder(variable.index(), kQueue, Lanes::kUnsampled);
}

void note_signalled_until(const Replica& replica, Time time) {
  dynamic_cast<ReplicaDriver&>(driver_of(replica)).ticks().note_signalled_until(time);
}

void note_lapse(const Replica& replica, const Variable& variable) {
  dynamic_cast<ReplicaDriver&>(driver_of(replica)).ticks().note_lapse(variable.index());
}

}  // namespace tallycast
