#include "sim/world/sums_thread.hpp"

#include "protocol/exact/shards/shard_map.hpp"
#include "sim/world/sum_holdings.hpp"

namespace tallycast::sim {
namespace {

/// Coding a rollup takes a turn for each segment, and signing it a few more.
constexpr unsigned kMostSumsSpins = 2000;

}  // namespace

SumsThread::SumsThread(World& world, const Process& process, const LocalClock& clock)
    : world_(&world),
      process_(&process),
      clock_(&clock),
      context_(view_of_shard(world.plan.cluster, process.shard()), world.name_in_shard(process.node()), *this,
               world.dice.seed()),
      machine_(std::in_place, context_),
      lag_(world.dice.pick<Duration>({20us, 20us, 200us, 1ms})) {}

std::unique_ptr<Audit> SumsThread::make_audit() const {
  const SavedTotals& totals = machine_->totals();
  return std::make_unique<Audit>(world_->histories[context_.shard()], context_,
                                 std::make_unique<SumHoldings>(
                                     totals.vector(), [](std::uint32_t, Key) { return true; },
                                     [&totals](std::uint32_t variable, Key key) { return totals.get(variable, key); }));
}

void SumsThread::take(Feed feed) {
  if (const Time now = world_->now(); machine_ && feeds_.empty() && now >= std::max(busy_until_, stalled_until_)) {
    busy_until_ = now;
    if (machine_->answer_at_once(feed, clock_->local(now))) {
      return;
    }
  }
  feeds_.push_back(std::move(feed));
  wake(world_->now());
}

std::size_t SumsThread::backlog() const {
  if (clogged_ && world_->now() < stalled_until_) {
    return SIZE_MAX;
  }
  std::size_t bytes = machine_ ? machine_->backlog() : 0;
  for (const Feed& feed : feeds_) {
    bytes += feed.updates.bytes();
  }
  return bytes;
}

void SumsThread::stall_until(Time end, bool clogged) {
  stalled_until_ = end;
  clogged_ = clogged;
  turn_due_ = kNever;
  wake(end);
}

void SumsThread::kill() {
  machine_.reset();
  feeds_ = {};
}

void SumsThread::prepare_to_read_all() {
  // Searching the entries that wait for each key of a spray would take far longer than the run.
  if (machine_ && world_->plan.inspections_per_read >= 100) {
    std::vector<Key> keys(context_.layout.variables()[0].keys);
    std::ranges::generate(keys, [next = 0U]() mutable { return Key{next++}; });
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): a client's large read does the same.
    const_cast<SavedTotals&>(machine_->totals()).prepare_read(0, keys);
  }
}

void SumsThread::wake(Time when) {
  when = std::max({when, busy_until_, stalled_until_});
  if (turn_due_ <= when + lag_) {
    return;
  }
  turn_due_ = when + world_->dice.between(1us, lag_);
  world_->scheduler.at(turn_due_, [this] {
    if (turn_due_ == world_->now()) {
      turn_due_ = kNever;
      turn();
    }
  });
}

void SumsThread::turn() {
  if (!machine_ || !process_->awake()) {
    return;
  }
  const bool had_input = !feeds_.empty();
  busy_until_ = world_->now();
  for (Feed& feed : std::exchange(feeds_, {})) {
    if (const std::optional<Capacity>& capacity = world_->plan.capacity) {
      for (const Bytes frame : feed.updates.all()) {
        busy_until_ += capacity->node.time_for(frame);
      }
    }
    machine_->take(std::move(feed));
  }
  const Time now = clock_->local(world_->now());
  const Time due = machine_->poll(now);
  if (const SavedTotals& totals = machine_->totals(); std::exchange(checked_, totals.version()) != totals.version()) {
    for (const UpdateId& position : totals.vector().positions()) {
      world_->on_summed(context_.shard(), position);
      world_->histories[context_.shard()].require_whole_calls(position, [](Topic) { return true; });
    }
  }
  spins_ = due <= now + kAtLeisure && !had_input ? spins_ + 1 : 0;
  if (spins_ > kMostSumsSpins) {
    throw Violation("bounds", "the second thread of {} spins", name_of(process_->node()));
  }
  if (due != kNever) {
    wake(clock_->real(std::max(due, now)));
  }
}

void SumsThread::send(NodeId to, Bytes datagram) {
  if (machine_ && Frame(datagram).kind() == Kind::kReply) {
    const SavedTotals& totals = machine_->totals();
    world_->answered.try_emplace({machine_->run(), totals.version()}, totals.vector());
  }
  world_->send(process_->node(), to, datagram);
  if (const std::optional<Capacity>& capacity = world_->plan.capacity) {
    busy_until_ += time_to_send(capacity->node, process_->node(), datagram);
  }
}

void SumsThread::multicast(Fanout /*fanout*/) { throw std::logic_error("only a switch copies frames"); }

}  // namespace tallycast::sim
