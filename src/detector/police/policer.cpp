#include "tallycast/policer.hpp"

#include <algorithm>

#include "detector/police/key_gate.hpp"

namespace tallycast {
namespace {

detector::Rule rule_with(const std::string& name, const RateLimit& limit) {
  return {.name = name, .limit = limit.rate, .window = limit.window, .polices = limit.polices};
}

detector::Rules rules_for(const RateQuery& query) {
  detector::Rules rules{
      .fallback = rule_with("default", query.limit), .min_samples = query.min_samples, .names = query.names};
  for (const auto& [from, to] : {std::pair(&query.each, &rules.each), {&query.sums, &rules.sums}}) {
    std::ranges::transform(*from, std::back_inserter(*to), [](const RateGroup& group) {
      return detector::GroupRule{rule_with(group.name, group.limit), group.keys};
    });
  }
  return rules;
}

}  // namespace

/// The replica's callback shares it, so that either may be destroyed first.
struct Policer::State {
  explicit State(const RateQuery& query) : rules(rules_for(query), query.limit.window), gate(rules.rules().sums) {}

  detector::RuleTable rules;
  detector::KeyGate gate;
};

Policer::Policer(const Cluster& cluster, Replica& replica, std::string_view variable, const RateQuery& query)
    : state_(std::make_shared<State>(query)) {
  const auto polices = [](const RateGroup& group) { return group.limit.polices; };
  if (!query.limit.polices && std::ranges::none_of(query.each, polices) && std::ranges::none_of(query.sums, polices)) {
    throw Error(
        R"(none of the limits polices: give one response = "police" in the cluster file, or RateLimit::polices)");
  }
  const Variable counted = replica.variable(variable);
  counted.set_limits(query.limits());
  RateCallback take = [state = state_, index = counted.index()](const RateReport& report, Time now) {
    if (report.present && report.variable == index) {
      state->gate.take(report, state->rules, now);
    }
  };
  if (!cluster.aggregators.empty()) {
    replica.listen(std::move(take));
    return;
  }
  meter_ = std::make_unique<RateMeter>(
      state_->rules.plan(),
      RateMeterOptions{
          .variable = counted.index(), .reserved_tracks = 0, .on_report = std::move(take), .prompt = true});
  replica.observe(*meter_);
}

bool Policer::admit(Adder& adder, Key key, Counts counts) const noexcept {
  // What the adder refuses is in no rate, and the packet still needs its answer.
  std::ignore = adder.add(key, counts);
  return state_->gate.admits(key);
}

double Policer::passing(Key key) const noexcept { return state_->gate.pass(key, Clock::now()); }

}  // namespace tallycast
