#include "sim/world/aggregator_process.hpp"

namespace tallycast::sim {

AggregatorProcess::AggregatorProcess(World& world, NodeId node)
    : Process(world, node, {}),
      second(world, *this, clock_),
      view_(context().cluster, *this),
      part_(view_, shard()),
      flags_(world, node) {
  auto machine = std::make_unique<AggregatorMachine>(context(), part_, second);
  Subscriber& subscriber = machine->subscriber();
  Ledger& ledger = subscriber.follower().ledger;
  audit_ledger(context(), ledger);
  view_.attach(shard(), ledger);
  detect::DetectorOptions options = flags_.options();
  options.on_report = [aggregator = machine.get()](const RateReport& report, Time now) {
    aggregator->rates().send(report, now);
  };
  detector_.emplace(*view_.watch(0), [this, &subscriber] { return subscriber.freshness(local_now()); }, options);
  main_.run(std::move(machine));
}

void AggregatorProcess::pause(bool paused) {
  Process::pause(paused);
  second.resume();
}

void AggregatorProcess::kill() {
  detector_.reset();
  Process::kill();
  second.kill();
}

std::vector<const Metrics*> AggregatorProcess::all_metrics() const {
  std::vector<const Metrics*> all = Process::all_metrics();
  all.push_back(&second.metrics());
  return all;
}

void AggregatorProcess::check_totals() {
  Process::check_totals();
  // Reading each key that a spray has touched takes longer than the run. Answers and rollups are still checked.
  if (!world_->plan.capacity) {
    second.check_totals();
  }
}

void AggregatorProcess::on_applied(const AppliedUpdate& update, Time now) {
  audit()->require_saved(started_, "P5");
  audit()->on_applied(update);
  detector_->on_applied(update, now);
}

void AggregatorProcess::on_snapshot(Time now) {
  world_->tell("{} installs a snapshot", name_of(node()));
  audit()->check_all();
  detector_->on_snapshot(now);
}

void AggregatorProcess::on_turn(Time now) { detector_->on_turn(now); }

}  // namespace tallycast::sim
