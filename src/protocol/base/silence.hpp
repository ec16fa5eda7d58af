// How many publishers' counts a fresh answer may lack.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <span>
#include <string>
#include <vector>

#include "tallycast/cluster.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

/// A publisher that is silent and one that holds counts back are missing alike. One that is both counts once.
inline bool has_enough_publishers(const Cluster& cluster, const Freshness& freshness) {
  std::vector<std::uint16_t> missing;
  std::ranges::set_union(freshness.silent_publishers, freshness.holding_publishers, std::back_inserter(missing));
  if (missing.empty()) {
    return true;
  }
  const auto unlisted = missing.end() - std::ranges::lower_bound(missing, cluster.replicas.size());
  const auto publishers = std::ranges::count(cluster.replicas, false, &NodeSpec::retired) + unlisted;
  return static_cast<double>(missing.size()) <= cluster.tuning.max_silent_share * static_cast<double>(publishers);
}

/// For `problems`. Empty unless these silent publishers alone make every answer stale.
inline std::string describe_silence(const Cluster& cluster, const std::vector<std::uint16_t>& silent) {
  constexpr std::size_t kMostNamed = 10;
  if (has_enough_publishers(cluster, {.silent_publishers = silent})) {
    return "";
  }
  return fmt::format(
      "Every answer is stale, because too many replicas are silent: {}{}. Start them, retire them, or raise "
      "max_silent_share.",
      fmt::join(std::span(silent).first(std::min(silent.size(), kMostNamed)), ", "),
      silent.size() > kMostNamed ? " and more" : "");
}

}  // namespace tallycast
