#include "detector/service/traffic_aggregator.hpp"

namespace tallycast::service {

TrafficAggregator::TrafficAggregator(const Settings& settings, const Roster& roster, std::uint16_t id)
    : settings_(&settings),
      roster_(&roster),
      aggregator_(settings.cluster, id),
      detection_(Configuration::load(settings), roster,
                 {.freshness = [this] { return aggregator_.freshness(); },
                  .serving = [this] { return aggregator_.caught_up(); },
                  .peers = {.roster = &roster,
                            .silent_publishers = [this] { return aggregator_.freshness().silent_publishers; }},
                  .make_detector = [this](detect::DetectorOptions some) { return make_detector(std::move(some)); }}) {
  aggregator_.watch(kTrafficVariable).set_step(kNoEntries);
  detection_.detector().attach(aggregator_);
}

std::unique_ptr<detect::Detector> TrafficAggregator::make_detector(detect::DetectorOptions options) {
  options.variable = aggregator_.index_of(kTrafficVariable);
  options.on_report = [this](const RateReport& report, Time now) { aggregator_.send_rates(report, now); };
  return std::make_unique<detect::Detector>(std::move(options));
}

Routes TrafficAggregator::routes() {
  Routes routes;
  detection_.add_to(routes);
  return routes;
}

NodeReport TrafficAggregator::report() const {
  NodeReport report{.status = aggregator_.status()};
  detection_.add_to(report);
  return report;
}

// An aggregator counts nothing and acts on nothing, so it may take any change file.
void TrafficAggregator::reload() { detection_.apply(Configuration::load(settings_->with(roster_->get()->cluster))); }

}  // namespace tallycast::service
