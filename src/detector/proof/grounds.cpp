#include "detector/proof/grounds.hpp"

#include <algorithm>
#include <utility>

namespace tallycast::act {

void drop_ended_filters(std::vector<TrafficKind>& filters, FilterTimes& seen, Time since) {
  Time last = Time::min();
  for (const auto& [kind, time] : std::exchange(seen, {})) {
    for (const TrafficKind& filter : filters) {
      if (filter.covers(kind)) {
        Time& own = seen.try_emplace(filter, time).first->second;
        own = std::max(own, time);
        last = std::max(last, time);
      }
    }
  }
  since = std::min(since, last);
  std::erase_if(filters, [&](const TrafficKind& it) { return seen.contains(it) && seen.at(it) < since; });
  std::erase_if(seen, [&](const auto& it) { return it.second < since; });
}

}  // namespace tallycast::act
