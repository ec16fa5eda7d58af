#include "bench/node/deployed.hpp"

#include <iostream>
#include <memory>
#include <utility>

#include "bench/node/inlet.hpp"
#include "runtime/os/scheduling.hpp"

namespace tallycast::bench {

Deployed::Deployed(const Scenario& scenario, const Cluster& cluster, Node& node, NodeId name)
    : detect_(scenario.detect), node_(&node), name_{name.role, name.id}, roster_(cluster) {}

detector::Configuration Deployed::configuration() const {
  detector::Configuration configuration{.table =
                                            std::make_shared<const detector::PrefixTable>(detector::PrefixTable({}))};
  configuration.rules.window = detect_.window;
  configuration.compiled.fallback.limit.bits_per_s = detect_.threshold_gbps * 1e9;
  if (detect_.hosts) {
    configuration.compiled.targets.push_back({configuration.compiled.fallback, kHostLimit, kHostProof});
  }
  return configuration;
}

void Deployed::set_limits(const Replica& replica) const {
  const detector::Rules rules = configuration().compiled;
  replica.variable(kVariable).set_limits(rules.limits());
  if (detect_.hosts) {
    targets_of(replica).set_limits(limits_of(rules.targets, detect_.window, rules.confirm));
  }
}

void Deployed::detect(Replica& replica, const std::function<void(Key)>& on_flag) {
  const auto make_detector = [this, on_flag](detector::DetectorOptions options) {
    options.on_alert = [on_flag, of_hosts = detect_.hosts](const detector::Alert& alert) {
      if (alert.active() && alert.key && !of_hosts) {
        on_flag(*alert.key);
      } else if (alert.active() && alert.of_target) {
        on_flag(static_cast<Key>(alert.target().high >> kHostBits));
      }
    };
    options.meters = roster_.get()->cluster.aggregators.empty();
    return std::make_unique<detector::Detector>(std::move(options));
  };
  const auto freshness = [&replica, variable = replica.variable(kVariable)] {
    const std::optional<Reading> reading = variable.read({});
    return reading ? reading->freshness() : replica.freshness();
  };
  detector::Detection::Host host;
  host.freshness = freshness;
  host.make_detector = make_detector;
  detection_.emplace(configuration(), roster_, std::move(host));
  detection_->detector().attach(replica);
}

void Deployed::detect(Aggregator& aggregator) {
  const auto make_detector = [&aggregator](detector::DetectorOptions options) {
    options.on_report = [&aggregator](const RateReport& report, Time now) { aggregator.send_rates(report, now); };
    return std::make_unique<detector::Detector>(std::move(options));
  };
  detector::Detection::Host host;
  host.make_detector = make_detector;
  detection_.emplace(configuration(), roster_, std::move(host));
  detection_->detector().attach(aggregator);
}

void Deployed::start_monitor(Record& record) {
  // The monitor would log what the record has anyway, and hide the output of a node that crashes.
  std::cerr.rdbuf(nullptr);
  const auto admit = [this, &record](const detector::NodeReport& report) {
    const std::scoped_lock alone(admitting_);
    for (const Weakness& weakness : report.status.weaknesses) {
      Admission admission{.at = record.now()};
      // The limits for hosts have a sure rate of their own, which only a sentence gives.
      if (report.sure && weakness.cause != "host_limits") {
        admission.sure_bits_per_s = report.sure->bits_per_s;
      }
      weakness.cause.copy(admission.cause.data(), admission.cause.size() - 1);
      record.admissions.push(admission);
    }
  };
  monitor_.emplace(name_, [this, admit] {
    detector::NodeReport report{.status = node_->status()};
    if (detection_) {
      detection_->add_to(report);
    }
    admit(report);
    return report;
  });
  scraper_ = std::jthread([this, admit](const std::stop_token& stop) {
    set_time_slice(kSliceOfReports);
    for (; detection_ && !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(250))) {
      // A report is shown until the next replaces it, or until it is so old that the node counts as stalled.
      admit(*monitor_->last());
    }
  });
}

}  // namespace tallycast::bench
