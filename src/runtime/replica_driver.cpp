#include "runtime/replica_driver.hpp"

#include <absl/cleanup/cleanup.h>

namespace tallycast {
namespace {

constexpr std::size_t kSpoolBytes = std::size_t{4} << 20U;
/// A longer wait would overflow the clock.
constexpr Duration kLongestStop = std::chrono::years(100);

std::future<PublishResult> settled(Outcome outcome) {
  std::promise<PublishResult> promise;
  promise.set_value({outcome});
  return promise.get_future();
}

}  // namespace

ReplicaDriver::ReplicaDriver(const Cluster& cluster, std::uint16_t id, const ReplicaOptions& options)
    : Driver(cluster, Role::kReplica, id, options.impairment),
      machine_(context(), *this, options.topics, open_spool(), Clock::now()) {}

std::span<std::uint8_t> ReplicaDriver::open_spool() {
  if (spec().data_dir.empty()) {
    return {};
  }
  return spool_.emplace(folder_.emplace(spec().data_dir), "spool", kSpoolBytes).bytes();
}

void ReplicaDriver::observe(Observer& observer) {
  if (machine_.sums() != nullptr && !observer.works_with_sums()) {
    throw Error(
        R"(this replica takes sums, so on_applied would never be called; give it takes = "updates", or override Observer::works_with_sums)");
  }
  const auto held = lock();
  observers_.push_back(&observer);
}

Adder& ReplicaDriver::make_adder(std::uint32_t variable, std::size_t queue) {
  auto adder = std::make_unique<Adder>(context().layout.variables()[variable].keys, queue);
  const auto held = lock();
  return *adders_.emplace_back(variable, std::move(adder)).second;
}

std::future<PublishResult> ReplicaDriver::publish(std::uint32_t variable, std::span<const Entry> entries) {
  const auto held = lock();
  if (stopping_ || !machine_.publisher().accepting(Clock::now())) {
    return settled(Outcome::kRefused);
  }
  for (const Entry& entry : entries) {
    machine_.publisher().add_in_order(variable, entry);
  }
  return entries.empty() ? settled(Outcome::kSaved) : waiters_.add(variable, entries);
}

std::optional<Answer> ReplicaDriver::read_sums(std::uint32_t variable, std::span<const Key> keys) {
  auto held = lock();
  if (!machine_.caught_up()) {
    return std::nullopt;
  }
  SumsTaker& sums = *machine_.sums();
  if (stopping_ || is_exclusive_ || is_own_thread()) {
    return sums.read_without_waiting(variable, keys);
  }
  const auto promise = std::make_shared<std::promise<std::optional<Answer>>>();
  std::future<std::optional<Answer>> future = promise->get_future();
  const Time overdue = sums.read(
      variable, keys, [promise](std::optional<Answer> answer) { promise->set_value(std::move(answer)); }, Clock::now());
  flush();
  held.unlock();
  // The replica's thread is woken for the read's timer only if that is needed.
  if (future.wait_for(overdue - Clock::now()) == std::future_status::timeout) {
    wake();
  }
  return future.get();
}

void ReplicaDriver::exclusively(const std::function<void()>& work) {
  const auto held = lock();
  const absl::Cleanup restore = [this, before = std::exchange(is_exclusive_, true)] { is_exclusive_ = before; };
  work();
}

void ReplicaDriver::begin() {
  const std::scoped_lock alone(starting_or_stopping_);
  if (!stopping_) {
    start();
  }
}

bool ReplicaDriver::stop(Duration limit) {
  const std::scoped_lock alone(starting_or_stopping_);
  auto held = lock();
  Publisher& publisher = machine_.publisher();
  if (!std::exchange(stopping_, true)) {
    collect();
    publisher.hurry();
    turned_.wait_for(held, std::min(limit, kLongestStop),
                     [&] { return !started() || publisher.drained() || publisher.superseded(); });
  }
  held.unlock();
  halt();
  held.lock();
  waiters_.end_turn();
  waiters_.abandon(true);
  refuse_reads();
  return publisher.drained() && !publisher.superseded();
}

void ReplicaDriver::collect() {
  for (const auto& [variable, adder] : adders_) {
    adder->collect([this, index = variable](const Entry& entry) { machine_.publisher().add(index, entry); });
  }
}

void ReplicaDriver::on_tick(Time due, Time now) {
  if (!stopping_) {
    for (Observer* const observer : observers_) {
      observer->on_tick(due, now);
    }
    collect();
  }
  waiters_.on_tick();
  machine_.publisher().gathered_after(Clock::now() - now);
}

void ReplicaDriver::on_published(const PublishedUpdate& update) {
  waiters_.on_published(update);
  for (Observer* const observer : observers_) {
    observer->on_published(update);
  }
}

void ReplicaDriver::on_saved(const Ack& ack, Time now) {
  for (Observer* const observer : observers_) {
    observer->on_saved(ack, now);
  }
  waiters_.on_saved(ack);
}

void ReplicaDriver::on_applied(const AppliedUpdate& update, Time now) {
  for (Observer* const observer : observers_) {
    observer->on_applied(update, now);
  }
}

void ReplicaDriver::on_snapshot(Time now) {
  for (Observer* const observer : observers_) {
    observer->on_snapshot(now);
  }
}

void ReplicaDriver::on_rollup(const AppliedRollup& rollup, Time now) {
  for (Observer* const observer : observers_) {
    observer->on_rollup(rollup, now);
  }
}

void ReplicaDriver::refuse_reads() {
  if (SumsTaker* const sums = machine_.sums()) {
    sums->refuse_reads();
  }
}

void ReplicaDriver::on_rates(const RateReport& report, Time now) {
  for (Observer* const observer : observers_) {
    observer->on_rates(report, now);
  }
}

void ReplicaDriver::on_turn(Time now) {
  waiters_.end_turn();
  if (machine_.publisher().superseded()) {
    waiters_.abandon(true);
    refuse_reads();
  }
  for (Observer* const observer : observers_) {
    observer->on_turn(now);
  }
  if (stopping_) {
    turned_.notify_all();
  }
}

}  // namespace tallycast
