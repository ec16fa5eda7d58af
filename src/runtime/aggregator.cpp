#include "tallycast/aggregator.hpp"

#include <vector>

#include "protocol/aggregator/aggregator_machine.hpp"
#include "protocol/shards/whole_view.hpp"
#include "runtime/driver.hpp"
#include "runtime/sums_thread.hpp"

namespace tallycast {

class AggregatorDriver final : public Driver, private Observer {
 public:
  AggregatorDriver(const Cluster& cluster, std::uint16_t id)
      : Driver(cluster, Role::kAggregator, id),
        sums(context(), socket()),
        view(context().cluster, *this),
        part_(view, context().shard()),
        machine_(context(), part_, sums) {
    view.attach(context().shard(), machine_.subscriber().follower().ledger);
  }

  /// Only under the lock.
  AggregatorMachine& machine() override { return machine_; }

  NodeStatus status() override {
    NodeStatus status = Driver::status();
    sums.add_metrics(status.metrics);
    return status;
  }

  SumsThread sums;
  WholeView view;
  std::vector<Observer*> observers;

 private:
  void on_applied(const AppliedUpdate& update, Time now) override {
    for (Observer* const observer : observers) {
      observer->on_applied(update, now);
    }
  }
  void on_snapshot(Time now) override {
    for (Observer* const observer : observers) {
      observer->on_snapshot(now);
    }
  }
  void on_turn(Time now) override {
    for (Observer* const observer : observers) {
      observer->on_turn(now);
    }
  }

  WholeView::Part part_;
  AggregatorMachine machine_;
};

Aggregator::Aggregator(const Cluster& cluster, std::uint16_t id)
    : Node(std::make_unique<AggregatorDriver>(cluster, id)), self_(&dynamic_cast<AggregatorDriver&>(driver())) {}

Aggregator::~Aggregator() {
  if (!self_.is_inherited()) {
    stop();
  }
}

std::uint32_t Aggregator::index_of(std::string_view variable) const {
  return std::as_const(*self_).context().layout.variable_named(variable);
}

Watch& Aggregator::watch(std::string_view variable) const& { return *self_->view.watch(index_of(variable)); }

void Aggregator::observe(Observer& observer) {
  const auto held = self_->lock();
  self_->observers.push_back(&observer);
}

void Aggregator::observe(RateMeter& meter) { self_->add_meter(meter); }

void Aggregator::start() {
  self_->sums.start();
  self_->start();
}

void Aggregator::stop() {
  self_->halt();
  self_->sums.halt();
}

bool Aggregator::caught_up() const {
  const auto held = self_->lock();
  return self_->machine().subscriber().caught_up();
}

Freshness Aggregator::freshness() const {
  const auto held = self_->lock();
  return self_->machine().subscriber().freshness(Clock::now());
}

void Aggregator::send_rates(const RateReport& report, Time now) {
  FastThread& fast = self_->fast();
  fast.run([&] { fast.lane().send_rates(report, now); });
}

void Aggregator::exclusively(const std::function<void()>& work) const { self_->exclusively(work); }

}  // namespace tallycast
