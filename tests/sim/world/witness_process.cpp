#include "sim/world/witness_process.hpp"

namespace tallycast::sim {

WitnessProcess::WitnessProcess(World& world, NodeId node, Medium files)
    : Process(world, node, std::move(files)),
      disk_(medium, world.scheduler, world.dice, world.plan, [this] { main_.wake(world_->now()); }) {
  if (WitnessMachine::serves_sums(world.plan.cluster)) {
    second.emplace(world, *this, clock_);
  }
  // The cluster is founded as the world begins.
  const Founding founding = world.now() == Time{} ? Founding::kSeen : Founding::kRead;
  auto machine = std::make_unique<WitnessMachine>(context(), disk_, medium.is_new ? founding : Founding::kNone,
                                                  local_now(), second ? &*second : nullptr);
  machine_ = machine.get();
  applied_.emplace(world.histories[shard()], context(), std::make_unique<AppliedHoldings>(ledger()));
  if (second) {
    audits_[shard()] = second->make_audit();
  } else {
    audit_ledger(context(), ledger());
  }
  main_.run(std::move(machine));
}

void WitnessProcess::pause(bool paused) {
  Process::pause(paused);
  if (second) {
    second->resume();
  }
}

void WitnessProcess::kill() {
  disk_.crash();
  applied_.reset();
  Process::kill();
  if (second) {
    second->kill();
  }
}

void WitnessProcess::check_totals() {
  if (second) {
    second->prepare_to_read_all();
  }
  Process::check_totals();
}

void WitnessProcess::check_all_totals() {
  if (second) {
    second->prepare_to_read_all();
  }
  Process::check_all_totals();
}

std::vector<const Metrics*> WitnessProcess::all_metrics() const {
  std::vector<const Metrics*> all = Process::all_metrics();
  if (second) {
    all.push_back(&second->metrics());
  }
  return all;
}

void WitnessProcess::on_port_closed(NodeId witness) {
  if (awake()) {
    machine_->on_port_closed(index_of(witness) % kWitnesses);
  }
}

bool WitnessProcess::probes(NodeId witness) const {
  return awake() && machine_->silent_witness() == index_of(witness) % kWitnesses;
}

bool WitnessProcess::has_on_disk(const UpdateId& id) const {
  const Stream* const stream = ledger().streams.find(id);
  return stream != nullptr && stream->on_disk >= id.number;
}

void WitnessProcess::on_sent(const Frame& frame) {
  if (frame.kind() == Kind::kProgress || frame.kind() == Kind::kDigest) {
    applied_->require_saved(started_, "P5");
  }
}

}  // namespace tallycast::sim
