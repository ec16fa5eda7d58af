#include "detector/reports/flood_board.hpp"

#include <algorithm>

#include "detector/inputs/target_counter.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::detector {

void FloodBoard::note(const Alert& alert) {
  Flood flood{alert.key, alert.rule, alert.peak, share_of(alert.peak, alert.limit), alert.ended, alert.name};
  if (alert.of_target) {
    flood.rule = full_name(alert.rule, alert.is_host(), alert.of_target->match);
    flood.target = alert.target();
  }
  const auto same_key = std::ranges::equal_range(floods_, flood.order(), {}, &Flood::order);
  // A reload may have moved the prefix's alert to another rule.
  for (Flood& former : same_key) {
    if (alert.key && former.rule != alert.rule && !former.ended) {
      former.ended = alert.ended.value_or(Clock::now());
      least_ = std::min(least_, former.rank());
    }
  }
  auto place = std::ranges::lower_bound(same_key, flood.rule, {}, &Flood::rule);
  if (place == same_key.end() || place->rule != flood.rule) {
    if (floods_.size() < kMostFloodSeries) {
      place = floods_.emplace(place);
    } else if (const auto least = least_under(flood); least == floods_.end()) {
      return;
    } else if (least < place) {
      place = std::move(least + 1, place, least);
    } else {
      std::move_backward(place, least, least + 1);
    }
  }
  least_ = std::min(least_, flood.rank());
  *place = std::move(flood);
}

std::vector<FloodBoard::Flood>::iterator FloodBoard::least_under(const Flood& flood) {
  if (flood.rank() <= least_) {
    return floods_.end();
  }
  const auto least = std::ranges::min_element(floods_, {}, &Flood::rank);
  least_ = least->rank();
  return flood.rank() <= least_ ? floods_.end() : least;
}

std::vector<FloodSeries> FloodBoard::list(const PrefixTable& table, Time now) {
  std::erase_if(floods_, [&](const Flood& one) {
    return now - one.ended.value_or(now) > kFloodSeriesLinger || (one.key && table.name_of(*one.key) != one.name);
  });
  std::vector<FloodSeries> series;
  for (const Flood& flood : floods_) {
    const std::optional<Key> key = flood.key;
    // A prefix that another node has added has no name here, and two of them must not share a series.
    if (const std::optional<Prefix> prefix = key ? table.prefix_of(*key) : std::nullopt; prefix || !key) {
      series.push_back({flood.target ? prefix_of(flood.target) : prefix, flood.rule, flood.peak, !flood.ended});
    }
  }
  return series;
}

}  // namespace tallycast::detector
