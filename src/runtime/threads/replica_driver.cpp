#include "runtime/threads/replica_driver.hpp"

#include <absl/cleanup/cleanup.h>

#include "protocol/base/silence.hpp"
#include "runtime/disk/lineage.hpp"

namespace tallycast {
namespace {

/// A longer read lets ticks pass between its parts.
constexpr std::size_t kKeysReadAtOnce = 16'384;
/// A reader waits this long for the end of a nap that has made the totals stale, and ends none that is shorter.
constexpr Duration kWaitForTurn = std::chrono::microseconds(1500);
/// Under the heaviest load, a rollup has all that was saved 2 s before.
constexpr Duration kLongestWaitForRollup = std::chrono::milliseconds(2500);
constexpr Duration kBetweenLooksAtRollup = std::chrono::milliseconds(2);
/// A reader that loses its core every time gets a stale answer in the end.
constexpr int kMostTriesOfRead = 3;
/// Moving so many counts that are held back takes about 0.1 ms.
constexpr std::size_t kKeysMovedAtOnce = 4096;
/// A rollup of so many can fill much of the queue of pages.
constexpr std::uint32_t kKeysOfLongRollups = 1'000'000;
/// A longer wait would overflow the clock.
constexpr Duration kLongestStop = std::chrono::years(100);
constexpr Duration kBetweenLooksAtDrain = std::chrono::microseconds(500);

std::vector<Context*> pointers_to(std::deque<Context>& contexts) {
  std::vector<Context*> pointers;
  std::ranges::transform(contexts, std::back_inserter(pointers), [](Context& context) { return &context; });
  return pointers;
}

}  // namespace

ReplicaDriver::ReplicaDriver(const Cluster& cluster, std::uint16_t id, const ReplicaOptions& options)
    : Driver(cluster, Role::kReplica, id,
             id < cluster.replicas.size() && !takes_updates(cluster.replicas[id], options.topics)),
      Audience(cluster.shards, fast().publishes(), [this] { wake(); }),
      ticks_(cluster.variables, fast(), loop(), *this),
      replica_(resume(cluster), fast().publishes() ? static_cast<Observer&>(relay_) : *this, options.topics,
               Clock::now()),
      totals_(replica_, pointers_to(contexts()), *this, options.topics) {
  replica_.tell_publishers([&](Publisher& publisher) { publisher.set_paused(options.holds_counts); });
  if (fast().publishes()) {
    ticks_.publish_to(replica_);
    replica_.connect([this] { wake(); }, [this] { fast().wake(); });
  } else {
    socket().time_arrivals();
  }
  if (totals_.takes_sums() && !options.topics && Segments(map().whole()).keys() >= kKeysOfLongRollups) {
    fast().passed().touch();
  }
}

std::vector<Context*> ReplicaDriver::resume(const Cluster& cluster) {
  std::deque<Context>& shards = fast().publishes() ? fast().shards() : contexts();
  if (!spec().data_dir.empty()) {
    const std::uint16_t id = index_of(context().self);
    const Lineage lineage = Lineage::read(cluster.lineage);
    const auto objection = lineage.objection(cluster, id);
    MarkFile& file = mark_file_.emplace(cluster, id, context().layout.digest(), lineage.notes(id));
    file.presume(objection.value_or(ReplicaMark{}));
    for (Context& context : shards) {
      context.marks.resume(file.mark(context.shard()), [this, &file, shard = context.shard()](const ReplicaMark& mark) {
        // Storing takes a lock.
        const auto store = [&file, shard, mark] { file.store(shard, mark); };
        fast().publishes() ? void(fast().leave_for_first(store)) : store();
      });
    }
  }
  return pointers_to(shards);
}

void ReplicaDriver::with_replica(const std::function<void()>& work) { fast().publishes() ? fast().run(work) : work(); }

void ReplicaDriver::grow(std::uint32_t variable, std::uint32_t keys) {
  if (lacks_memory()) {
    throw std::bad_alloc();
  }
  ticks_.grow(variable, keys, [&] { replica_.grow(variable, keys); });
  // To an observer, all that the new keys have had so far is one jump.
  if (totals_.caught_up_in_part()) {
    totals_.takes_sums() ? on_rollup({.changed = true}, Clock::now()) : on_snapshot(Clock::now());
  }
}

void ReplicaDriver::observe(Observer& observer, Overrides overrides) {
  if (totals_.takes_sums() && !observer.works_with_sums()) {
    throw Error(
        R"(this replica takes sums, so on_applied would never be called; give it takes = "updates", or override Observer::works_with_sums)");
  }
  const auto held = lock();
  with_replica([&] { add(observer); });
  if (overrides.on_tick) {
    ticks_.wait_for_first_thread();
  }
  if (totals_.takes_sums() && overrides.on_rates && !std::exchange(observes_rates_, true)) {
    fast().add_listener(fast().on_first_thread([this](const RateReport& report, Time now) { on_rates(report, now); }));
  }
}

bool& ReplicaDriver::last_in_rates() {
  thread_local bool in_rates = false;
  return in_rates;
}

bool ReplicaDriver::publish(std::uint32_t variable, std::span<const Entry> entries, std::optional<Period> passed,
                            std::promise<PublishResult>& promise) {
  const auto held = lock();
  expect_call();
  const absl::Cleanup recount = [this] { recount_calls(); };
  const std::uint8_t shard = entries.empty() ? 0 : map().shard_of(variable, entries.front().key);
  bool in_rates = false;
  const auto commit = [&]() -> std::optional<Waiters::Taken> {
    const std::optional<std::uint64_t> number = replica_.publish(shard, variable, entries);
    if (!number) {
      return std::nullopt;
    }
    if (replica_.take_idle(shard)) {
      fast().publishes() ? fast().wake() : wake();
    }
    in_rates = ticks_.signal(variable, entries, passed, Clock::now());
    return Waiters::Taken{*number, in_rates};
  };
  const bool is_open = !stopping_ && !lacks_memory() && replica_.accepts(shard);
  try {
    if (is_open && entries.empty()) {
      promise.set_value({Outcome::kSaved});
      return false;
    }
    if (is_open && waiters(shard).add(variable, entries, promise, commit)) {
      return in_rates;
    }
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): nothing has been taken, so it is a refusal.
  }
  ticks_.note_omitted(variable);
  promise.set_value({Outcome::kRefused});
  return false;
}

std::optional<Reading> ReplicaDriver::read_sums(std::uint32_t variable, std::span<const Key> keys, Duration bound) {
  const Cluster& cluster = context().cluster;
  std::optional<WholeAnswer> answer;
  auto held = lock();
  for (int tries = 1; !lacks_memory(); ++tries) {
    Loop::Awaited read;
    Time came = kNever;
    const auto take = [&](std::optional<WholeAnswer> given) {
      if (given) {
        answer = std::move(given);
        came = Clock::now() - context().waited;
      }
      read.finish();
    };
    const Time overdue = totals_.read_sums(variable, keys, may_wait(held), std::cref(take), Clock::now());
    if (overdue != kNever) {
      loop().await(held, read, overdue);
    }
    if (!answer) {
      return std::nullopt;
    }
    const Time now = Clock::now();
    Freshness freshness = answer->freshness(cluster, bound, now);
    // An answer that came fresh has aged while this thread waited for a core, and a new one takes only a round trip.
    if (freshness.fresh || overdue == kNever || came == kNever || tries == kMostTriesOfRead ||
        !answer->freshness(cluster, bound, came).fresh) {
      return Reading(std::move(freshness), std::move(answer->totals), now);
    }
  }
  return std::nullopt;
}

std::optional<Reading> ReplicaDriver::read_rollup(std::uint32_t variable, std::span<const Key> keys,
                                                  std::optional<Duration> max_age) {
  const Time began = Clock::now();
  const Duration bound = totals_.bound_of(max_age);
  ShardSet shards;
  for (const Key key : keys) {
    shards.set(map().shard_of(variable, key));
  }
  {
    auto held = lock();
    const std::vector<AnswerOrder> before = totals_.orders();
    const auto is_over = [&] {
      const Time now = Clock::now();
      // There is no age until it has caught up.
      const std::optional<Duration> age = totals_.freshness(shards, bound, now).age;
      return !age || !may_wait(held) || now - began > kLongestWaitForRollup ||
             (*age - (now - began) <= max_age.value_or(Duration{}) / 2 && totals_.is_after(before, shards));
    };
    while (!is_over()) {
      turned_.wait_for(held, kBetweenLooksAtRollup);
    }
    if (!totals_.is_after(before, shards)) {
      return std::nullopt;
    }
  }
  return read_own(variable, keys, bound, true);
}

std::optional<Reading> ReplicaDriver::read_own(std::uint32_t variable, std::span<const Key> keys, Duration bound,
                                               bool is_in_order) {
  std::vector<Counts> totals(keys.size());
  std::unique_lock alone(reading_long_, std::defer_lock);
  auto held = lock();
  const bool is_long = keys.size() > kKeysReadAtOnce && may_wait(held);
  if (is_long) {
    held.unlock();
    alone.lock();
    held.lock();
    // A turn that has let this reader in will go on merging, even while the replica stops.
    turned_.wait(held, [&] { return !loop().is_receiving() && (has_thawed_ || !may_wait(held)); });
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
    // A read that holds no freeze may give way only before it has read any key.
    for (std::span rest = keys.subspan(at, count);
         (is_long || at == 0) && !(rest = totals_.prepare_read(variable, rest)).empty();) {
      loop().give_way(held);
    }
    if (lacks_memory() || !totals_.read_own(variable, keys.subspan(at, count), std::span(totals).subspan(at, count),
                                            shards, is_in_order)) {
      return std::nullopt;
    }
    if (is_long) {
      turned_.wait(held, [&] { return !ticks_.is_due() || !may_wait(held); });
      loop().give_way(held);
    }
  }
  Time now = Clock::now();
  Freshness freshness = totals_.freshness(shards, bound, now);
  if (!is_long && refresh(held, freshness.age, bound, now)) {
    if (lacks_memory() || !totals_.read_own(variable, keys, totals, shards)) {
      return std::nullopt;
    }
    freshness = totals_.freshness(shards, bound, now = Clock::now());
  }
  return Reading(std::move(freshness), std::move(totals), now);
}

/// The reader has a core, which the first thread may lack. But only prompt observers may be called on its thread.
bool ReplicaDriver::refresh(std::unique_lock<std::mutex>& held, std::optional<Duration> age, Duration bound, Time now) {
  const Duration napped = now - turned_at_;
  if (!age || *age <= bound || *age - napped > bound || napped < kWaitForTurn || !naps() || !may_wait(held) ||
      is_frozen_) {
    return false;
  }
  if (are_prompt() && loop().stand_in()) {
    return true;
  }
  wake();
  return turned_.wait_for(held, kWaitForTurn, [&] { return turned_at_ >= now; });
}

/// The thread that publishes moves the counts in parts, and signals between them. It makes no update meanwhile, which
/// would say that nothing is held back.
void ReplicaDriver::revise_held(std::uint32_t variable, const std::function<Entry(const Entry&)>& revise) {
  const auto work = [&] {
    ticks_.set_suspended(true);
    ticks_.end_tick();
    collect();
    std::vector<Entry> revised;
    for (std::uint8_t shard = 0; shard < map().shards();) {
      std::vector<Entry> part;
      with_replica([&] { part = replica_.shard(shard).publisher().take_back(variable, kKeysMovedAtOnce); });
      for (const Entry& entry : part) {
        const Entry next = revise({map().whole_key(shard, variable, entry.key), entry.counts});
        if (next.counts != Counts{} && raw(next.key) < ticks_.keys(variable)) {
          revised.push_back(next);
        }
      }
      if (part.size() < kKeysMovedAtOnce) {
        ++shard;
      }
    }
    for (std::span<const Entry> rest = revised; !rest.empty();) {
      const std::size_t count = std::min(rest.size(), kKeysMovedAtOnce);
      with_replica([&] { replica_.hold(variable, rest.first(count)); });
      rest = rest.subspan(count);
    }
    ticks_.set_suspended(false);
  };
  loop().call_out([&] { while_memory_lasts(work); });
}

void ReplicaDriver::hold(std::uint32_t variable, std::span<const Entry> entries) {
  const auto held = lock();
  with_replica([&] { replica_.hold(variable, entries); });
}

std::vector<std::vector<Buffer>> ReplicaDriver::unsaved() {
  std::vector<std::vector<Buffer>> updates;
  const auto held = lock();
  with_replica([&] { replica_.tell_publishers([&](const Publisher& one) { updates.push_back(one.unsaved()); }); });
  return updates;
}

void ReplicaDriver::inherit(std::vector<std::vector<Buffer>> updates) {
  const auto held = lock();
  with_replica([&] {
    for (std::uint8_t shard = 0; shard < map().shards() && shard < updates.size(); ++shard) {
      replica_.shard(shard).publisher().inherit(std::move(updates[shard]));
    }
  });
}

bool ReplicaDriver::is_saving(Duration limit) {
  // By shard that is still in doubt: how far it was saved at first.
  std::map<std::uint8_t, std::optional<std::uint64_t>> doubted;
  for (std::uint8_t shard = 0; shard < map().shards(); ++shard) {
    doubted[shard] = std::nullopt;
  }
  for (const Time end = Clock::now() + limit; !doubted.empty() && Clock::now() < end;
       std::this_thread::sleep_for(context().cluster.tuning.tick)) {
    const auto held = lock();
    with_replica([&] {
      for (auto next = doubted.begin(); next != doubted.end();) {
        auto& [shard, first] = *next;
        const Publisher& publisher = replica_.shard(shard).publisher();
        const std::uint64_t saved = publisher.life() == Life{} ? 0 : publisher.extent().second;
        first = first.value_or(saved);
        const bool saves = publisher.drained() || (saved != first && !publisher.is_paused());
        next = saves ? doubted.erase(next) : std::next(next);
      }
    });
  }
  return doubted.empty();
}

void ReplicaDriver::release(std::uint8_t shard) {
  const auto held = lock();
  with_replica([&] { replica_.shard(shard).publisher().set_paused(false); });
}

void ReplicaDriver::begin() {
  const std::scoped_lock alone(starting_or_stopping_);
  if (!stopping_) {
    start();
  }
}

void ReplicaDriver::drain(std::unique_lock<std::mutex>& held, Duration limit) {
  bool has_ended = !loop().started();
  std::size_t backlog = 0;
  // Returns the largest backlog that it has seen. The last counts join that only when they are published.
  const auto wait = [&] {
    std::size_t most = 0;
    for (const Time end = Clock::now() + limit;;) {
      with_replica([&] {
        has_ended = has_ended || replica_.drained() || replica_.superseded();
        backlog = replica_.backlog();
      });
      most = std::max(most, backlog);
      has_ended = has_ended || lacks_memory();
      if (has_ended || Clock::now() >= end) {
        return most;
      }
      held.unlock();
      std::this_thread::sleep_for(kBetweenLooksAtDrain);
      held.lock();
    }
  };
  for (std::size_t least = wait(); !has_ended && backlog < least; wait()) {
    least = backlog;
  }
}

bool ReplicaDriver::stop(Duration limit) {
  const std::scoped_lock alone(starting_or_stopping_);
  if (auto held = lock(); !std::exchange(stopping_, true)) {
    // A long read may be waiting for a turn, and there may be no more.
    turned_.notify_all();
    while_memory_lasts([&] {
      ticks_.end_tick(true);
      collect();
      drain(held, std::min(limit, kLongestStop));
    });
  }
  halt();
  loop().call_out([this] {
    while_memory_lasts([this] {
      abandon_calls();
      for (std::uint8_t shard = 0; shard < map().shards(); ++shard) {
        with_replica([&] { replica_.shard(shard).marks().store(); });
      }
      fast().run_tasks();
    });
    doubt_calls();
    totals_.refuse_reads();
  });
  if (mark_file_) {
    mark_file_->close();
  }
  // Packet threads may have gone on to the end.
  const auto held = lock();
  ticks_.set_suspended(true);
  bool has_saved_all = false;
  while_memory_lasts([&] {
    ticks_.end_tick(true);
    collect();
    with_replica([&] { has_saved_all = replica_.drained() && !replica_.superseded(); });
  });
  return has_saved_all;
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
  const Freshness freshness = totals_.freshness(Clock::now());
  const std::vector<std::uint16_t>& silent = freshness.silent_publishers;
  if (status.ready && std::ranges::count(silent, index_of(context().self)) == 0) {
    if (std::string text = describe_silence(context().cluster, silent); !text.empty()) {
      status.problems.push_back(std::move(text));
    }
  }
  if (status.ready && status.problems.empty() && !has_enough_publishers(context().cluster, freshness)) {
    status.problems.emplace_back(
        "Every answer is stale, because too many replicas hold counts back or are not heard here. If that lasts, check "
        "their inputs, and the load of their hosts and of this one.");
  }
  return status;
}

void ReplicaDriver::collect() {
  if (!fast().publishes()) {
    const Time until = ticks_.take_counts(
        [this](std::uint32_t variable, std::span<const Entry> entries) { replica_.add(variable, entries); });
    replica_.note_added_until(until, Clock::now());
  }
}

void ReplicaDriver::before_poll() {
  grow_as_asked();
  if (lacks_memory()) {
    on_no_memory();
    return;
  }
  take_events();
  if (const std::optional<TickSource::Due> tick = ticks_.take_due()) {
    if (!stopping_) {
      tell(&Observer::on_tick, tick->due, Clock::now());
    }
    if (tick->waits) {
      ticks_.end_tick();
    }
    if (!fast().publishes()) {
      replica_.expect_tick(tick->due);
    }
    // A thread that lost its core in the merge would send the tick long after it had begun to wait for the answer.
    if (naps() && !is_frozen_) {
      replica_.poll_ticks(Clock::now());
      loop().flush();
    }
  }
  if (is_frozen_) {
    fast().publishes() ? on_turn(Clock::now()) : replica_.poll_ticks(Clock::now());
    turned_.notify_all();
  } else if (fast().has_tasks()) {
    alone([this] { fast().run_tasks(); });
  }
}

/// Its machines may be half changed, so they get no more turns. Nothing here takes memory.
void ReplicaDriver::on_no_memory() {
  if (!fast().has_given_up()) {
    fast().give_up();
  }
  doubt_calls();
  totals_.refuse_reads();
  turned_.notify_all();
}

void ReplicaDriver::on_tick(Time /*due*/, Time /*now*/) { collect(); }

void ReplicaDriver::on_turn(Time now) {
  if (!fast().publishes()) {
    fast().lane().set_open(replica_.may_flag());
    end_publishing();
  }
  if (fast().publishes() ? totals_.keeper(0)->publisher_state().is_superseded : replica_.superseded()) {
    abandon_calls();
  }
  Audience::on_turn(now);
  if (!is_frozen_) {
    has_thawed_ = true;
    turned_at_ = now;
    turned_.notify_all();
  }
}

}  // namespace tallycast
