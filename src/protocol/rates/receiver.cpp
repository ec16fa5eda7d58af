#include "protocol/rates/receiver.hpp"

#include <algorithm>

#include "protocol/rates/frames.hpp"

namespace tallycast {
namespace {

/// The anchors' moment on this node's clock. Each gives a time that is no later, so the latest is the best.
std::optional<Time> place(const std::vector<rates::Anchor>& anchors, const SwitchLink& link, std::size_t switches) {
  std::optional<Time> best;
  for (const rates::Anchor& anchor : anchors) {
    for (std::size_t index = 0; index < switches; ++index) {
      const Stamp latest = link.latest(node_id(Role::kSwitch, index));
      if (const std::optional<Time> shown = link.earliest(latest.epoch, latest.time_us);
          shown && latest.epoch == anchor.epoch) {
        const std::chrono::microseconds later(static_cast<std::int64_t>(anchor.time_us - latest.time_us));
        best = std::max(best, std::optional(*shown + later));
      }
    }
  }
  return best;
}

}  // namespace

void RateReceiver::receive(const Frame& frame, Time now) {
  if (role_of(frame.sender()) != Role::kAggregator || index_of(frame.sender()) >= kMaxAggregators) {
    ++context_->metrics.dropped_foreign;
    return;
  }
  context_->with<rates::RatesFrame>(frame, [&](const rates::RatesFrame& rates) {
    const std::optional<Time> placed = place(rates.anchors, *link_, context_->cluster.switches.size());
    if (!placed) {
      return;
    }
    const Time made = std::min(*placed, now);
    std::optional<RateReport> report = rates::decode(rates.part, made);
    if (!report) {
      ++context_->metrics.dropped_malformed;
      return;
    }
    report->source = index_of(frame.sender());
    if (report->age) {
      *report->age += now - made;
    }
    report->fresh = report->fresh && report->age && *report->age <= context_->cluster.tuning.freshness_bound;
    observer_->on_rates(*report, now);
  });
}

}  // namespace tallycast
