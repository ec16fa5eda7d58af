#include "protocol/fast/lane/listeners.hpp"

#include <algorithm>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fast/signal/signal.hpp"

namespace tallycast {
namespace {

Role listening_role(const Cluster& cluster) {
  if (!cluster.aggregators.empty()) {
    return Role::kAggregator;
  }
  return cluster.leaves.empty() ? Role::kReplica : Role::kLeaf;
}

}  // namespace

Listeners::Listeners(const Context& context, Time now)
    : cluster_(&context.cluster),
      role_(listening_role(context.cluster)),
      meters_(core_of(context, context.places.region_of(context.self)).meters),
      has_rivals_(role_of(context.self) == Role::kSwitch && has_spare_ways(context)),
      silence_(role_ == Role::kAggregator ? meter_silence(context) : timers::kFastSilence),
      started_(now),
      // They get time to find a switch that has just started.
      listeners_(context.cluster.nodes(role_).size(), {now}) {}

void Listeners::on_hello(NodeId from, const FastHello& hello, Time now) {
  listeners_.resize(cluster_->nodes(role_).size(), {started_});
  if (role_of(from) != role_ || index_of(from) >= listeners_.size() || (hello.feeds & kSignalFeed) == 0) {
    return;
  }
  Listener& listener = listeners_[index_of(from)];
  const bool was_missing = is_missing(listener, now);
  // However quickly a meter has restarted, signals were lost, and the replicas must hear of it.
  const bool has_restarted = role_ == Role::kAggregator && listener.run.value_or(hello.run) != hello.run;
  listener = {(hello.feeds & kIsDeaf) != 0 || has_restarted ? started_ : now, (hello.feeds & kHearsAll) != 0,
              hello.run};
  if (role_ == Role::kAggregator || was_missing != is_missing(listener, now)) {
    recount_due_ = now;
  }
}

Time Listeners::review(Time now) {
  if (has_rivals_ && now >= recount_due_) {
    role_ == Role::kAggregator ? count_meters(now) : count_others(now);
  }
  return has_rivals_ && role_ == Role::kAggregator ? recount_due_ : kNever;
}

void Listeners::count_meters(Time now) {
  missing_ = kNoMeter;
  recount_due_ = kNever;
  std::size_t heard = 0;
  for (std::uint16_t place = 1; const NodeId meter : meters_) {
    if (const Listener& listener = listeners_[index_of(meter)]; !is_missing(listener, now)) {
      missing_ = listener.hears_all || ++heard == meters_.size() ? 0 : std::min(missing_, place);
      recount_due_ = std::min(recount_due_, listener.heard + silence_);
    }
    ++place;
  }
}

void Listeners::count_others(Time now) {
  missing_ = 0;
  for (std::size_t index = 0; index < listeners_.size(); ++index) {
    const NodeSpec& node = cluster_->nodes(role_)[index];
    const bool is_expected = !node.retired && (role_ != Role::kLeaf || !node.leaf);
    missing_ += is_missing(listeners_[index], now) && is_expected ? 1 : 0;
  }
  recount_due_ = now + timers::kNewsBeat;
}

}  // namespace tallycast
