#include "detector/alerts/variable_detectors.hpp"

namespace tallycast::detector {

template <typename Host>
void VariableDetectors::follow(Host& host, const FileRules& all, DetectorOptions options) {
  for (auto next = detectors_.begin(); next != detectors_.end();) {
    if (const auto one = next++; !all.contains(one->first)) {
      decltype(detectors_)::node_type ended;
      host.exclusively([&] { ended = detectors_.extract(one); });
    }
  }
  for (const auto& [variable, rules] : all) {
    if (detectors_.contains(variable)) {
      detectors_.at(variable)->set_rules(rules);
      continue;
    }
    options.variable = variable;
    options.clock = roughly_now;
    options.rules = rules;
    if (listeners_) {
      listeners_(options);
    }
    auto made = std::make_unique<Detector>(options);
    if (RateMeter* const meter = made->meter()) {
      host.observe(*meter);
    }
    host.exclusively([&] { detectors_.emplace(options.variable, std::move(made)); });
  }
}

void VariableDetectors::set_rules(Replica& replica, const KnownRules& known) {
  for (const VariableSpec& spec : replica.variables()) {
    if (const Variable variable = replica.variable(spec.name); known.rules.contains(variable.index())) {
      variable.set_limits(known.limits.at(variable.index()));
    } else if (detectors_.contains(variable.index())) {
      variable.set_limits({});
    }
  }
  DetectorOptions options;
  options.meters = !has_aggregators_;
  follow(replica, known.rules, std::move(options));
  if (!detectors_.empty() && has_aggregators_ && !std::exchange(listens_, true)) {
    replica.listen([this](const RateReport& report, Time now) {
      if (const auto found = detectors_.find(report.variable); found != detectors_.end()) {
        found->second->on_rates(report, now);
      }
    });
  }
}

void VariableDetectors::set_rules(Aggregator& aggregator, const KnownRules& known) {
  DetectorOptions options;
  options.on_report = std::bind_front(&Aggregator::send_rates, &aggregator);
  follow(aggregator, known.rules, std::move(options));
}

}  // namespace tallycast::detector
