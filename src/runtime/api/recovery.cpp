#include "runtime/api/recovery.hpp"

#include <algorithm>

#include "runtime/threads/witness_driver.hpp"

namespace tallycast {
namespace {

WitnessMachine& machine_of(const Node& witness) { return dynamic_cast<WitnessDriver&>(driver_of(witness)).machine(); }

WitnessStanding::Wait wait_of(const WitnessMachine& machine) {
  using enum WitnessStanding::Wait;
  if (machine.lost_updates().waits()) {
    return machine.identity().is_blank() ? kFolders : kUpdates;
  }
  return machine.lost_updates().needs_replicas() ? kReplicas : kNothing;
}

}  // namespace

WitnessStanding standing_of(const Node& witness) {
  const auto held = driver_of(witness).lock();
  const WitnessMachine& machine = machine_of(witness);
  return {machine.identity().history(), machine.identity().is_lost(), wait_of(machine),
          dynamic_cast<WitnessDriver&>(driver_of(witness)).has_copied_folder()};
}

bool accept_loss_after(const Node& witness, std::uint64_t generation) {
  return dynamic_cast<WitnessDriver&>(driver_of(witness)).accept_loss(generation + 1);
}

bool excuse_replicas(const Node& witness) {
  const auto held = driver_of(witness).lock();
  return machine_of(witness).excuse_replicas();
}

std::vector<Mark> streams_of(const Node& witness) {
  const auto held = driver_of(witness).lock();
  const Streams& streams = machine_of(witness).ledger().streams;
  std::vector<Mark> marks;
  for (const Stream& stream : streams.all()) {
    if (stream.through > streams.start()) {
      marks.push_back(stream.at(stream.through));
    }
  }
  return marks;
}

std::uint64_t highest_generation(const Node& node) {
  Driver& driver = driver_of(node);
  const auto held = driver.lock();
  if (auto* const witness = dynamic_cast<WitnessDriver*>(&driver)) {
    const WitnessMachine& machine = witness->machine();
    return std::max(machine.identity().history().generation, machine.lost_updates().highest_generation());
  }
  std::uint64_t highest = 0;
  for (const Context& shard : driver.exact_lane().contexts()) {
    highest = std::max({highest, shard.history.generation, shard.marks.mark().generation});
  }
  return highest;
}

}  // namespace tallycast
