#include "sim/world/flags.hpp"

#include "protocol/machine/context.hpp"

namespace tallycast::sim {
namespace {

constexpr Duration kLatestFlag = 1s;

}  // namespace

detector::DetectorOptions Flags::options(Time started) {
  const Plan& plan = world_->plan;
  // A short hold lets alerts end within a run.
  detector::Rules rules{.fallback = {.limit = {.bits_per_s = plan.threshold_gbps * 1e9}, .hold = 50ms}};
  if (!plan.summed.empty()) {
    const detector::Rule sum{.name = "sum", .limit = rules.fallback.limit};
    rules.sums.push_back({sum, plan.summed});
  }
  rules.targets = plan.targets.rules;
  const auto note = [this](const detector::Alert& alert) { on_alert(alert); };
  return {.window = plan.window, .rules = std::move(rules), .started = started, .on_alert = note, .on_proof = note};
}

void Flags::on_alert(const detector::Alert& alert) {
  if (alert.of_target) {
    world_->plan.targets.on_alert(role_of(node_), index_of(node_), alert);
    return;
  }
  alerts_ += alert.active() ? 1 : 0;
  if (!alert.key) {
    has_flagged_sum_ = true;
    return;
  }
  const Key key = *alert.key;
  world_->tell("{} {} key {}", name_of(node_), alert.active() ? "flags" : "ends its alert on", raw(key));
  if (!alert.active()) {
    const auto goes_on = [&](const bench::Attack& attack) {
      return attack.key == key && attack.must_be_flagged() && Time(attack.begin) <= flagged_.at(key) &&
             world_->now() < Time(attack.end);
    };
    if (!alert.lost_sight && world_->publishing && std::ranges::any_of(world_->attacks, goes_on)) {
      throw Violation("P8", "{} calls key {} calm during its flood", name_of(node_), raw(key));
    }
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
  if (!popular && std::ranges::none_of(world_->attacks, [&](const bench::Attack& attack) {
        return attack.key == key && world_->now() <= Time(attack.end) + kLatestFlag;
      })) {
    throw Violation("P8", "{} flags key {} more than a second after its traffic", name_of(node_), raw(key));
  }
  flagged_.try_emplace(key, world_->now());
  active_.insert(key);
}

}  // namespace tallycast::sim
