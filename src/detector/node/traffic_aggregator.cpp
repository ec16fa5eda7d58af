#include "detector/node/traffic_aggregator.hpp"

#include "detector/config/host_rules.hpp"
#include "detector/config/log.hpp"
#include "runtime/api/common_time.hpp"
#include "runtime/api/control_register.hpp"

namespace tallycast::detector {

TrafficAggregator::TrafficAggregator(const Settings& settings, const Roster& roster, RevisionFollower& revisions,
                                     std::uint16_t id)
    : settings_(&settings),
      roster_(&roster),
      aggregator_(settings.cluster, id),
      prefixes_(settings, starting_prefixes(settings.cluster, {Role::kAggregator, id})),
      detection_(Configuration::of(prefixes_.table(), HostRules::load(settings).rules), roster,
                 {.serving = [this] { return has_prefixes(); },
                  .peers = {.roster = &roster, .silent_publishers = [] { return std::vector<std::uint16_t>(); }},
                  .common_time = [this] { return common_time_of(aggregator_); },
                  .make_detector = [this](DetectorOptions some) { return make_detector(std::move(some)); }}) {
  detection_.detector().attach(aggregator_);
  const NodeName self{Role::kAggregator, id};
  const auto reach = [this](std::uint8_t shard) -> ControlRegister& { return register_of(aggregator_, shard); };
  prefixes_.connect(
      {.register_of = reach,
       .use = std::bind_front(&TrafficAggregator::use, this),
       .log = std::bind_front(log, self),
       .follow_rules = [&revisions, reach](Duration limit) { return revisions.follow(reach(0), limit); },
       .borrow = [&roster,
                  self](std::size_t changes) { return lent_prefixes(roster.get()->cluster, self, changes + 1); }},
      self.in(settings.cluster).data_dir);
}

TrafficAggregator::~TrafficAggregator() {
  aggregator_.stop();
  prefixes_.stop();
}

void TrafficAggregator::start() {
  aggregator_.start();
  prefixes_.start();
}

bool TrafficAggregator::has_prefixes() const {
  bool has_any = false;
  for (std::uint8_t shard = 0; shard < settings_->cluster.shards; ++shard) {
    has_any = has_any || prefixes_.is_confirmed(shard, *prefixes_.table());
  }
  return has_any;
}

std::unique_ptr<Detector> TrafficAggregator::make_detector(DetectorOptions options) {
  options.variable = aggregator_.index_of(kTrafficVariable);
  options.on_report = [this](const RateReport& report, Time now) { aggregator_.send_rates(report, now); };
  return std::make_unique<Detector>(std::move(options));
}

HttpRoutes TrafficAggregator::routes() {
  HttpRoutes routes;
  detection_.add_to(routes);
  add_prefix_routes(routes, prefixes_);
  return routes;
}

NodeReport TrafficAggregator::report() const {
  NodeReport report{.status = aggregator_.status()};
  std::ranges::copy(prefixes_.problems(), std::back_inserter(report.status.problems));
  detection_.add_to(report);
  return report;
}

void TrafficAggregator::use(const PrefixMap::Table& table) {
  const std::scoped_lock lock(changing_);
  detection_.apply(Configuration::of(table, detection_.configuration()->rules));
}

void TrafficAggregator::reload(const Settings& next, Fit fit) {
  HostRules host = HostRules::load(next.with(roster_->get()->cluster));
  const std::scoped_lock lock(changing_);
  detection_.apply(detection_.configuration()->with(std::move(host.rules), fit));
}

void TrafficAggregator::try_out(const Settings& next) const { std::ignore = HostRules::load(next); }

}  // namespace tallycast::detector
