#include "sim/world/replica_process.hpp"

namespace tallycast::sim {
namespace {

constexpr Duration kMostBetweenReads = 12ms;

}  // namespace

ReplicaProcess::ReplicaProcess(World& world, NodeId node, Medium files)
    : Process(world, node, std::move(files)),
      flags_(world, node),
      life_(world.history.latest_life(index_of(node))),
      ticked_(world.now()) {
  const Plan& plan = world.plan;
  medium.spool.resize(plan.spool_bytes);
  Observer& observer = *this;
  auto machine = std::make_unique<ShardedReplica>(std::array{&context_}, observer, plan.topics[index_of(node)],
                                                  medium.spool, local_now());
  replica_ = &machine->shard(0);
  replica_->publisher().set_limits(0, KeyLimits(flags_.options().rules.limits(), plan.cluster.variables[0].keys));
  if (Subscriber* const subscriber = replica_->subscriber()) {
    Ledger& ledger = subscriber->follower().ledger;
    audit_ledger(ledger);
    detector_.emplace(ledger.totals[0], [this] { return ask().value_or(Freshness{}); }, flags_.options());
  } else if (SumsTaker* const taker = replica_->sums()) {
    client_.emplace(world, context_, clock_, *taker);
    if (const auto& topics = plan.topics[index_of(node)]; !topics || !topics->empty()) {
      audit_.emplace(client_->audit_own());
    }
    detector_.emplace(flags_.options());
    world.scheduler.after(0ms, [this] { keep_reading(); });
  }
  run(std::move(machine));
}

void ReplicaProcess::kill() {
  detector_.reset();
  replica_ = nullptr;
  Process::kill();
  client_.reset();
}

void ReplicaProcess::check_totals() {
  Process::check_totals();
  // A key that is read again and again is kept up to date by another path.
  for (const Key key : {Key{0}, Key{kFloodKeys}}) {
    if (audit_ && raw(key) < context_.layout.variables()[0].keys && audit_->subscribed(0, key) &&
        total(key) != audit_->expected(0, key)) {
      throw Violation("P1", "{} gives a client a wrong total for key {}", name_of(node()), raw(key));
    }
  }
}

NodeStatus ReplicaProcess::status() const {
  NodeStatus status = Process::status();
  if (detector_) {
    detector_->add_status(status, local_now());
    // The program's HTTP service, which is not simulated, adds this one from the same list.
    if (!replica_->freshness(local_now()).silent_publishers.empty()) {
      status.weaken("silent_ingress", "Nothing is heard from some ingresses.", Counts{});
    }
  }
  return status;
}

void ReplicaProcess::add(std::uint32_t variable, const Entry& entry) {
  last_complete_ = last_complete();
  unpublished_[{variable, entry.key}] += entry.counts;
  replica_->publisher().add(variable, entry);
}

Counts ReplicaProcess::total(Key key) const { return replica_->read_own(0, {&key, 1}).at(0); }

void ReplicaProcess::on_tick(Time /*due*/, Time /*now*/) {
  const Time before = std::exchange(ticked_, world_->now());
  const std::uint16_t index = index_of(node());
  if (!world_->publishing) {
    return;
  }
  for (const Background* const traffic : {&world_->plan.background, &world_->spray}) {
    if (*traffic) {
      (*traffic)(index, ticked_, [this](std::uint32_t variable, const Entry& entry) { add(variable, entry); });
    }
  }
  for (const bench::Attack& attack : world_->attacks) {
    const Counts counts = attack.between(before.time_since_epoch(), ticked_.time_since_epoch());
    if (counts.bytes > 0 && gets_floods && attack.enters_by(index)) {
      add(0, {attack.key, counts});
    }
  }
}

/// An update may have only a part of a key's counts, while the rest is held back.
void ReplicaProcess::take_unpublished(const PublishedUpdate& update, const Entry& entry) {
  const auto added = unpublished_.find(std::pair(update.variable, entry.key));
  // Only the other variables' counts are large enough to wrap.
  if (added == unpublished_.end() || (update.variable == 0 && (entry.counts.bytes > added->second.bytes ||
                                                               entry.counts.packets > added->second.packets))) {
    throw Violation("P6", "update {} has more than was added to key {}", name_of(update.id), raw(entry.key));
  }
  added->second += {-entry.counts.bytes, -entry.counts.packets};
  if (added->second == Counts{}) {
    unpublished_.erase(added);
  }
}

void ReplicaProcess::on_published(const PublishedUpdate& update) {
  if (world_->history.count_of(update.id.number) == 1) {
    world_->tell("{} publishes as {}", name_of(node()), name_of(update.id));
    if (update.id.life <= std::exchange(life_, update.id.life)) {
      throw Violation("P2", "{} takes a life that is not above those before it", name_of(node()));
    }
    // The outcome of what an earlier life of this process left unsaved is unknown.
    unsaved_.clear();
    with_entries_ = 0;
  }
  for (const Entry& entry : update.entries) {
    take_unpublished(update, entry);
  }
  world_->history.on_published(update);
  unsaved_.push_back({last_published_ = world_->now(), !update.entries.empty()});
  with_entries_ += update.entries.empty() ? 0 : 1;
}

void ReplicaProcess::on_saved(const Ack& ack, Time /*now*/) {
  world_->history.on_saved(ack);
  world_->on_saved(ack.update);
  with_entries_ -= unsaved_.front().has_entries ? 1 : 0;
  unsaved_.pop_front();
  last_saved_ = world_->now();
}

void ReplicaProcess::on_applied(const AppliedUpdate& update, Time now) {
  audit_->require_saved(started_, "P5");
  if (world_->now() >= world_->telling.datagrams_from) {
    const auto ms = [this](Time local) { return to_ms(clock_.real(local).time_since_epoch()); };
    world_->tell("  {} applies {}: {} bytes from {:.3f} to {:.3f} ms, unseen from {:.3f}", name_of(node()),
                 name_of(update.id), update.sum.bytes, ms(update.begin), ms(update.end), ms(update.unseen_from));
  }
  audit_->on_applied(update);
  detector_->on_applied(update, now);
}

void ReplicaProcess::on_snapshot(Time now) {
  world_->tell("{} installs a snapshot", name_of(node()));
  audit_->check_all();
  detector_->on_snapshot(now);
}

void ReplicaProcess::on_rollup(const AppliedRollup& /*rollup*/, Time /*now*/) {
  client_->on_rollup();
  world_->tell("{} takes a rollup to{}", name_of(node()), audit_->describe());
}

void ReplicaProcess::on_rates(const RateReport& report, Time now) {
  if (!replica_->caught_up()) {
    throw Violation("P5", "{} is given rates before it has caught up", name_of(node()));
  }
  if (const auto& list = report.coverage; list && world_->now() >= world_->telling.datagrams_from) {
    world_->tell("  {} gets a list of {} peaks, with a floor of {} and a shortfall of {}, {}proved", name_of(node()),
                 report.peaks.size(), list->floor, list->shortfall, list->current_to ? "" : "not ");
  }
  detector_->on_rates(report, now);
}

void ReplicaProcess::on_turn(Time now) {
  if (replica_->publisher().drained() && !drained()) {
    throw Violation("P6", "{} says that all is saved, and it is not", name_of(node()));
  }
  if (detector_) {
    detector_->on_turn(now);
    ask();
  }
}

std::optional<Freshness> ReplicaProcess::ask() {
  if (!replica_->caught_up()) {
    return std::nullopt;
  }
  Freshness freshness = replica_->freshness(local_now());
  if (audit_) {
    audit_->require_saved(started_, "P5");
    audit_->require_age(*world_, clock_, freshness,
                        client_ ? kStampedBoundWithSums : context_.cluster.tuning.freshness_bound);
  }
  return client_ ? client_->freshness() : freshness;
}

void ReplicaProcess::keep_reading() {
  if (!running()) {
    return;
  }
  if (awake() && replica_->caught_up()) {
    client_->read_at_random();
    wake(world_->now());
  }
  // Some reads overlap.
  world_->scheduler.after(world_->dice.between(0ms, kMostBetweenReads), [this] { keep_reading(); });
}

bool ReplicaProcess::detects(Key key) { return client_ || (audit_ && audit_->subscribed(0, key)); }

}  // namespace tallycast::sim
