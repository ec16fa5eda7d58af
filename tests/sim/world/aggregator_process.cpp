#include "sim/world/aggregator_process.hpp"

namespace tallycast::sim {

AggregatorProcess::AggregatorProcess(World& world, NodeId node)
    : Process(world, node, {}), second(world, *this, clock_), flags_(world, node) {
  Observer& observer = *this;
  auto machine = std::make_unique<AggregatorMachine>(context(), observer, second);
  audit_ledger(context(), machine->subscriber().follower().ledger);
  main_.run(std::move(machine));
  FastLane& lane = run_fast_lane();
  detect::DetectorOptions options = flags_.options(local_now());
  options.on_report = std::bind_front(&FastLane::send_rates, &lane);
  lane.add_meter(*detector_.emplace(std::move(options)).meter());
}

void AggregatorProcess::pause(bool paused) {
  Process::pause(paused);
  second.resume();
}

void AggregatorProcess::kill() {
  Process::kill();
  detector_.reset();
  second.kill();
}

std::vector<const Metrics*> AggregatorProcess::all_metrics() const {
  std::vector<const Metrics*> all = Process::all_metrics();
  all.push_back(&second.metrics());
  return all;
}

void AggregatorProcess::check_totals() {
  Process::check_totals();
  second.check_totals();
}

void AggregatorProcess::check_all_totals() {
  Process::check_all_totals();
  second.check_all_totals();
}

void AggregatorProcess::on_applied(const AppliedUpdate& update, Time /*now*/) {
  audit()->require_saved(started_, "P5");
  audit()->on_applied(update);
}

void AggregatorProcess::on_snapshot(Time /*now*/) {
  world_->tell("{} installs a snapshot", name_of(node()));
  audit()->check_all();
}

}  // namespace tallycast::sim
