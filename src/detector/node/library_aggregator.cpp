#include "detector/node/library_aggregator.hpp"

#include "detector/alerts/file_rules.hpp"

namespace tallycast::service {

LibraryAggregator::LibraryAggregator(const Settings& settings, std::uint16_t id)
    : settings_(&settings), aggregator_(settings.cluster, id) {
  LibraryAggregator::reload(settings, Fit::kWhole);
}

void LibraryAggregator::reload(const Settings& /*next*/, Fit /*fit*/) {
  const detect::FileRules all = detect::load_file_rules(settings_->file, settings_->cluster);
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
