#include "sim/world/flags.hpp"

#include "protocol/state/context.hpp"

namespace tallycast::sim {

detect::DetectorOptions Flags::options() {
  // A short hold lets alerts end within a run.
  return {.window = world_->plan.window,
          .rules = {.fallback = {.limit = {.bits_per_s = world_->plan.threshold_gbps * 1e9}, .hold = 50ms}},
          .on_alert = [this](const detect::Alert& alert) { on_alert(alert); }};
}

void Flags::on_alert(const detect::Alert& alert) {
  const Key key = alert.key.value();
  if (!alert.active()) {
    active_.erase(key);
    return;
  }
  const bool popular = !world_->plan.popular.empty() && world_->plan.popular[raw(key)];
  if (!popular && std::ranges::none_of(world_->attacks, [&](const bench::Attack& attack) {
        return attack.key == key && !attack.must_not_be_flagged() && Time(attack.begin) <= world_->now();
      })) {
    throw Violation("P8", "{} flags innocent key {} at {:.3f} Gbit/s", name_of(node_), raw(key),
                    alert.rate.bits_per_s / 1e9);
  }
  flagged_.insert(key);
  active_.insert(key);
}

}  // namespace tallycast::sim
