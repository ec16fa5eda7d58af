#include "runtime/replica_driver.hpp"

#include <absl/cleanup/cleanup.h>

#include "protocol/state/silence.hpp"

namespace tallycast {
namespace {

/// A longer read lets ticks pass between its parts.
constexpr std::size_t kKeysReadAtOnce = 16'384;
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
      ticks_(cluster.variables, fast(), {[this] { wake(); }, [this](Time due) { return stand_in(due); }}),
      machine_(pointers_to(contexts()), *this, options.topics, Clock::now()) {
  machine_.tell_publishers([&](Publisher& publisher) { publisher.set_paused(options.holds_counts); });
  if (!spec().data_dir.empty()) {
    MarkFile& file = mark_file_.emplace(cluster, id, context().layout.digest());
    for (Context& shard : contexts()) {
      shard.marks.resume(file.mark(shard.shard()), std::bind_front(&MarkFile::store, &file, shard.shard()));
    }
  }
}

void ReplicaDriver::observe(Observer& observer, Overrides overrides) {
  if (machine_.takes_sums() && !observer.works_with_sums()) {
    throw Error(
        R"(this replica takes sums, so on_applied would never be called; give it takes = "updates", or override Observer::works_with_sums)");
  }
  const auto held = lock();
  observers_.push_back(&observer);
  if (overrides.on_tick) {
    ticks_.wait_for_first_thread();
  }
  if (machine_.takes_sums() && overrides.on_rates && !std::exchange(observes_rates_, true)) {
    fast().add_listener(
        fast().on_first_thread([this](const RateReport& report, Time now) { on_rates(report, now); }, false));
  }
}

std::future<PublishResult> ReplicaDriver::publish(std::uint32_t variable, std::span<const Entry> entries,
                                                  std::optional<Period> passed) {
  const auto held = lock();
  const Time now = Clock::now();
  const auto shares = stopping_ ? std::nullopt : machine_.publish(variable, entries, now);
  if (!shares) {
    ticks_.note_omitted(variable);
  }
  if (!shares || shares->empty()) {
    return settled(shares ? Outcome::kSaved : Outcome::kRefused);
  }
  const auto call = std::make_shared<PublishCall>(shares->size(), ticks_.signal(variable, entries, passed, now));
  for (const ShardedReplica::Share& share : *shares) {
    waiters_[share.shard].add(variable, share.entries, share.call, call);
  }
  return call->result();
}

std::optional<WholeAnswer> ReplicaDriver::read_sums(std::uint32_t variable, std::span<const Key> keys) {
  auto held = lock();
  const auto promise = std::make_shared<std::promise<std::optional<WholeAnswer>>>();
  std::future<std::optional<WholeAnswer>> future = promise->get_future();
  const auto is_done = std::make_shared<bool>(false);
  const Time overdue = machine_.read_sums(
      variable, keys, may_wait(),
      [promise, is_done](std::optional<WholeAnswer> answer) {
        *is_done = true;
        promise->set_value(std::move(answer));
      },
      Clock::now());
  if (overdue != kNever) {
    loop().flush();
    const auto has_come = [&future](Time until) {
      return future.wait_for(std::min<Duration>(until - Clock::now(), kLongestStop)) == std::future_status::ready;
    };
    loop().listen(held, [&] { return *is_done; }, overdue);
    if (!*is_done) {
      loop().await_reply(held, has_come, overdue);
    }
  }
  return future.get();
}

std::optional<Reading> ReplicaDriver::read_own(std::uint32_t variable, std::span<const Key> keys) {
  std::vector<Counts> totals(keys.size());
  std::unique_lock alone(reading_long_, std::defer_lock);
  auto held = lock();
  const bool is_long = keys.size() > kKeysReadAtOnce && may_wait();
  if (is_long) {
    held.unlock();
    alone.lock();
    held.lock();
    turned_.wait(held, [this] { return has_thawed_ || stopping_; });
    is_frozen_ = true;
  }
  const absl::Cleanup thaw = [&] {
    if (is_long) {
      is_frozen_ = has_thawed_ = false;
      wake();
    }
  };
  ShardSet shards;
  for (std::size_t at = 0; at == 0 || at < keys.size(); at += kKeysReadAtOnce) {
    const std::size_t count = std::min(kKeysReadAtOnce, keys.size() - at);
    if (!machine_.read_own(variable, keys.subspan(at, count), std::span(totals).subspan(at, count), shards)) {
      return std::nullopt;
    }
    if (is_long) {
      turned_.wait(held, [this] { return !ticks_.is_due() || stopping_; });
    }
  }
  const Time now = Clock::now();
  return Reading(machine_.freshness(shards, now), std::move(totals), now);
}

void ReplicaDriver::revise_held(std::uint32_t variable, const std::function<Entry(const Entry&)>& revise) {
  const auto held = lock();
  ticks_.end_tick();
  collect();
  const ShardMap& map = machine_.map();
  std::vector<Entry> revised;
  for (std::uint8_t shard = 0; shard < map.shards(); ++shard) {
    for (const Entry& entry : machine_.shard(shard).publisher().take_back(variable)) {
      const Entry next = revise({map.whole_key(shard, variable, entry.key), entry.counts});
      if (next.counts != Counts{} && raw(next.key) < map.whole().variables()[variable].keys) {
        revised.push_back(next);
      }
    }
  }
  machine_.add(variable, revised);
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
    // A long read may be waiting for a turn, and there may be no more.
    turned_.notify_all();
    ticks_.end_tick(true);
    collect();
    const auto has_ended = [&] { return !loop().started() || machine_.drained() || machine_.superseded(); };
    most_backlog_ = machine_.backlog();
    turned_.wait_for(held, std::min(limit, kLongestStop), has_ended);
    // A drain that advances is not given up.
    for (std::size_t least = most_backlog_; !has_ended() && machine_.backlog() < least;) {
      least = machine_.backlog();
      turned_.wait_for(held, std::min(limit, kLongestStop), has_ended);
    }
  }
  held.unlock();
  halt();
  held.lock();
  abandon_calls();
  if (mark_file_) {
    std::ranges::for_each(contexts(), &MarkKeeper::store, &Context::marks);
    held.unlock();
    mark_file_->close();
    held.lock();
  }
  // Packet threads may have gone on to the end.
  ticks_.end_tick(true);
  collect();
  return machine_.drained() && !machine_.superseded();
}

bool ReplicaDriver::is_stopping() {
  const auto held = lock();
  return stopping_;
}

NodeStatus ReplicaDriver::status() {
  NodeStatus status = Driver::status();
  const auto held = lock();
  if (stopping_) {
    status.ready = false;
    status.problems.emplace_back(
        "This replica is stopping. It saves what it has counted, and what enters here is in no rate.");
  }
  if (std::string problem = mark_file_ ? mark_file_->problem() : ""; !problem.empty()) {
    status.problems.push_back(std::move(problem));
  }
  // A replica that does not hear itself is the one that is cut off.
  const std::vector<std::uint16_t> silent = machine_.freshness(Clock::now()).silent_publishers;
  if (status.ready && std::ranges::count(silent, index_of(context().self)) == 0) {
    if (std::string text = describe_silence(context().cluster, silent); !text.empty()) {
      status.problems.push_back(std::move(text));
    }
  }
  return status;
}

void ReplicaDriver::collect() {
  ticks_.take_counts(
      [this](std::uint32_t variable, std::span<const Entry> entries) { machine_.add(variable, entries); });
}

bool ReplicaDriver::takes_stand_in() {
  return dozes() && !is_frozen_ && machine_.holds_nothing() && !machine_.superseded() &&
         std::ranges::all_of(observers_, &Observer::is_prompt);
}

bool ReplicaDriver::stand_in(Time due) {
  bool published = false;
  loop().stand_in([&](Time now) {
    // A receipt may just have said that a later run has taken over.
    if (!machine_.superseded()) {
      machine_.expect_tick(due);
      ticks_.with_ending_tick([&] { machine_.poll_ticks(true, now); });
      published = true;
    }
  });
  return published;
}

void ReplicaDriver::before_poll() {
  if (const std::optional<TickSource::Due> tick = ticks_.take_due()) {
    for (Observer* const observer : stopping_ ? std::span<Observer*>{} : observers_) {
      observer->on_tick(tick->due, Clock::now());
    }
    if (tick->waits) {
      ticks_.end_tick();
    }
    machine_.expect_tick(tick->due);
  }
  if (is_frozen_) {
    machine_.poll_ticks(false, Clock::now());
    turned_.notify_all();
  } else {
    Driver::before_poll();
  }
}

void ReplicaDriver::on_tick(Time /*due*/, Time /*now*/) {
  collect();
  ticks_.lend_ending(
      [this](std::uint32_t variable, std::span<const Entry> entries) { machine_.lend(variable, entries); });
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
    most_backlog_ = std::max(most_backlog_, machine_.backlog());
  }
  if (stopping_ || (!is_frozen_ && !std::exchange(has_thawed_, true))) {
    turned_.notify_all();
  }
}

}  // namespace tallycast
