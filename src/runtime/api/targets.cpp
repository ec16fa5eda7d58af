#include "runtime/api/targets.hpp"

#include "runtime/threads/replica_driver.hpp"

namespace tallycast {

TargetSignaller& targets_of(const Replica& replica) {
  return dynamic_cast<ReplicaDriver&>(driver_of(replica)).ticks().targets();
}

}  // namespace tallycast
