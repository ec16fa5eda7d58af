#include "detector/node/library_aggregator.hpp"

#include "detector/alerts/file_rules.hpp"

namespace tallycast::service {

LibraryAggregator::LibraryAggregator(const Settings& settings, std::uint16_t id)
    : aggregator_(settings.cluster, id),
      limits_(settings, aggregator_, [this](const detect::KnownRules& known) { meter(known.rules); }) {}

void LibraryAggregator::meter(const detect::FileRules& all) {
  std::erase_if(meters_, [&all](const auto& entry) { return !all.contains(entry.first); });
  for (const auto& [variable, rules] : all) {
    const RatePlan plan(rules.query(RateLimit{}.window));
    if (const auto found = meters_.find(variable); found != meters_.end()) {
      found->second->set_plan(plan);
      continue;
    }
    const RateMeterOptions options{
        .variable = variable, .on_report = std::bind_front(&Aggregator::send_rates, &aggregator_), .prompt = true};
    aggregator_.observe(*meters_.emplace(variable, std::make_unique<RateMeter>(plan, options)).first->second);
  }
}

}  // namespace tallycast::service
