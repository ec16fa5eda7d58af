#include "detector/service/flood_board.hpp"

#include <algorithm>

#include "tallycast/rates.hpp"

namespace tallycast::service {

void FloodBoard::note(const detect::Alert& alert) {
  const Flood flood{alert.peak, share_of(alert.peak, alert.limit), alert.ended, alert.name};
  const std::pair subject(alert.key, alert.rule);
  // A reload may have moved the prefix's alert to another rule.
  for (auto next = floods_.lower_bound({alert.key, ""});
       alert.key && next != floods_.end() && next->first.first == alert.key; ++next) {
    if (Flood& former = next->second; next->first != subject && !former.ended) {
      former.ended = alert.ended.value_or(Clock::now());
      least_ = std::min(least_, former.rank());
    }
  }
  if (floods_.size() >= kMostFloodSeries && !floods_.contains(subject)) {
    if (flood.rank() <= least_) {
      return;
    }
    const auto least = std::ranges::min_element(floods_, {}, [](const auto& one) { return one.second.rank(); });
    least_ = least->second.rank();
    if (flood.rank() <= least_) {
      return;
    }
    floods_.erase(least);
  }
  floods_[subject] = flood;
  least_ = std::min(least_, flood.rank());
}

std::vector<FloodSeries> FloodBoard::list(const ingest::PrefixTable& table, Time now) {
  std::erase_if(floods_, [&](const auto& one) {
    const std::optional<Key> key = one.first.first;
    return now - one.second.ended.value_or(now) > kFloodSeriesLinger || (key && table.name_of(*key) != one.second.name);
  });
  std::vector<FloodSeries> series;
  for (const auto& [subject, flood] : floods_) {
    const auto& [key, rule] = subject;
    // A prefix that another node has added has no name here, and two of them must not share a series.
    if (const std::optional<ingest::Prefix> prefix = key ? table.prefix_of(*key) : std::nullopt; prefix || !key) {
      series.push_back({prefix, rule, flood.peak, !flood.ended});
    }
  }
  return series;
}

}  // namespace tallycast::service
