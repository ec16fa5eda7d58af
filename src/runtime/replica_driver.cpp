#include "runtime/replica_driver.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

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

std::vector<Context*> pointers_to(std::deque<Context>& contexts) {
  std::vector<Context*> pointers;
  std::ranges::transform(contexts, std::back_inserter(pointers), [](Context& context) { return &context; });
  return pointers;
}

}  // namespace

ReplicaDriver::ReplicaDriver(const Cluster& cluster, std::uint16_t id, const ReplicaOptions& options)
    : Driver(cluster, Role::kReplica, id),
      waiters_(cluster.shards),
      signals_(cluster, context().self, socket(), fast()),
      machine_(pointers_to(contexts()), signals_.signaller, *this, options.topics, open_spool(), Clock::now()) {}

std::span<std::uint8_t> ReplicaDriver::open_spool() {
  if (spec().data_dir.empty()) {
    return {};
  }
  // No promise rests on the spool, so a full or read-only disk must not keep the replica from running.
  try {
    make_folder(spec().data_dir);
  } catch (const Error& error) {
    spool_failure_ = error.what();
    return {};
  }
  folder_.emplace(spec().data_dir);
  try {
    return spool_.emplace(*folder_, "spool", kSpoolBytes * contexts().size()).bytes();
  } catch (const Error& error) {
    spool_failure_ = error.what();
    return {};
  }
}

NodeStatus ReplicaDriver::status() {
  const auto held = lock();
  NodeStatus status = Driver::status();
  add_up(status.metrics, signals_.context.metrics.list());
  if (!spool_failure_.empty()) {
    status.problems.push_back(
        fmt::format("Running without a spool, so a crash would lose the updates that are not yet saved: {}. Free space "
                    "or mend the folder, then restart.",
                    spool_failure_));
  }
  return status;
}

void ReplicaDriver::observe(Observer& observer) {
  if (machine_.takes_sums() && !observer.works_with_sums()) {
    throw Error(
        R"(this replica takes sums, so on_applied would never be called; give it takes = "updates", or override Observer::works_with_sums)");
  }
  const auto held = lock();
  observers_.push_back(&observer);
  if (machine_.takes_sums() && observers_.size() == 1) {
    fast().add_listener(fast().on_first_thread([this](const RateReport& report, Time now) { on_rates(report, now); }));
  }
}

void ReplicaDriver::set_replicas(const std::vector<NodeSpec>& replicas) {
  const auto held = lock();
  Driver::set_replicas(replicas);
  signals_.context.set_replicas(replicas);
}

Adder& ReplicaDriver::make_adder(std::uint32_t variable, std::size_t queue) {
  // A late tick brings more than the queue holds. The slower table would make the next tick later still.
  const auto collect_if_ticking = [this] {
    const bool ticking = ticking_on_.load(std::memory_order_relaxed) == std::this_thread::get_id();
    if (ticking) {
      collect();
    }
    return ticking;
  };
  auto adder = std::make_unique<Adder>(machine_.map().whole().variables()[variable].keys, queue, collect_if_ticking);
  const auto held = lock();
  return *adders_.emplace_back(variable, std::move(adder)).second;
}

void ReplicaDriver::free_adder(std::uint32_t variable, Adder& adder) {
  // Declared first, so that its memory is given back after the lock.
  std::unique_ptr<Adder> freed;
  const auto held = lock();
  const auto found = std::ranges::find(adders_, &adder, [](const auto& each) { return each.second.get(); });
  if (found == adders_.end() || found->first != variable) {
    throw Error("the adder is not one of this variable's");
  }
  collect();
  freed = std::move(found->second);
  adders_.erase(found);
}

std::future<PublishResult> ReplicaDriver::publish(std::uint32_t variable, std::span<const Entry> entries) {
  const auto held = lock();
  const auto shares = stopping_ ? std::nullopt : machine_.publish(variable, entries, Clock::now());
  if (!shares || shares->empty()) {
    return settled(shares ? Outcome::kSaved : Outcome::kRefused);
  }
  const auto call = std::make_shared<PublishCall>(shares->size());
  for (const ShardedReplica::Share& share : *shares) {
    waiters_[share.shard].add(variable, share.entries, call);
  }
  return call->result();
}

std::optional<WholeAnswer> ReplicaDriver::read_sums(std::uint32_t variable, std::span<const Key> keys) {
  auto held = lock();
  const auto promise = std::make_shared<std::promise<std::optional<WholeAnswer>>>();
  std::future<std::optional<WholeAnswer>> future = promise->get_future();
  const Time overdue = machine_.read_sums(
      variable, keys, !stopping_ && !is_exclusive_ && !loop().is_own_thread(),
      [promise](std::optional<WholeAnswer> answer) { promise->set_value(std::move(answer)); }, Clock::now());
  if (overdue != kNever) {
    loop().flush();
    held.unlock();
    // The replica's thread is woken for the read's timer only if that is needed.
    if (future.wait_for(overdue - Clock::now()) == std::future_status::timeout) {
      wake();
    }
  }
  return future.get();
}

void ReplicaDriver::exclusively(const std::function<void()>& work) {
  const auto held = lock();
  const absl::Cleanup restore = [this, before = std::exchange(is_exclusive_, true)] { is_exclusive_ = before; };
  Driver::exclusively(work);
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
  if (!std::exchange(stopping_, true)) {
    collect();
    turned_.wait_for(held, std::min(limit, kLongestStop),
                     [&] { return !loop().started() || machine_.drained() || machine_.superseded(); });
  }
  held.unlock();
  halt();
  held.lock();
  abandon_calls();
  return machine_.drained() && !machine_.superseded();
}

void ReplicaDriver::collect() {
  for (const auto& [variable, adder] : adders_) {
    adder->collect([this, index = variable](std::span<const Entry> entries) { machine_.add(index, entries); });
  }
}

void ReplicaDriver::on_tick(Time due, Time now) {
  if (!stopping_) {
    ticking_on_.store(std::this_thread::get_id(), std::memory_order_relaxed);
    for (Observer* const observer : observers_) {
      observer->on_tick(due, now);
    }
    ticking_on_.store({}, std::memory_order_relaxed);
    collect();
  }
  machine_.gathered_after(Clock::now() - now);
  std::ranges::for_each(waiters_, &Waiters::on_tick);
}

void ReplicaDriver::on_published(const PublishedUpdate& update) {
  waiters_[update.id.shard].on_published(update);
  for (Observer* const observer : observers_) {
    observer->on_published(update);
  }
}

void ReplicaDriver::on_saved(const Ack& ack, Time now) {
  for (Observer* const observer : observers_) {
    observer->on_saved(ack, now);
  }
  waiters_[ack.update.shard].on_saved(ack);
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

void ReplicaDriver::abandon_calls() {
  for (Waiters& waiters : waiters_) {
    waiters.end_turn();
    waiters.abandon(true);
  }
  machine_.refuse_reads();
}

void ReplicaDriver::on_rates(const RateReport& report, Time now) {
  for (Observer* const observer : observers_) {
    observer->on_rates(report, now);
  }
}

void ReplicaDriver::on_turn(Time now) {
  fast().lane().set_open(machine_.may_flag());
  std::ranges::for_each(waiters_, &Waiters::end_turn);
  if (machine_.superseded()) {
    abandon_calls();
  }
  for (Observer* const observer : observers_) {
    observer->on_turn(now);
  }
  if (stopping_) {
    turned_.notify_all();
  }
}

}  // namespace tallycast
