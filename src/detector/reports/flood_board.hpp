// The alerts that /metrics names.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "detector/alerts/alert.hpp"
#include "detector/prefixes/prefix_table.hpp"
#include "detector/reports/node_report.hpp"

namespace tallycast::detector {

/// Bounds the series of one node, however many prefixes are attacked.
inline constexpr std::size_t kMostFloodSeries = 100;
/// So that a scrape sees a flood that started and ended after the one before.
inline constexpr Duration kFloodSeriesLinger = std::chrono::minutes(5);

/// Keeps the latest alert of each prefix or sum. When it is full, ended alerts give way first, then the smallest.
/// It has no lock.
class FloodBoard {
 public:
  /// For an alert that has started, grown or ended.
  void note(const Alert& alert);
  /// Drops the alerts that ended long ago, and returns the rest.
  std::vector<FloodSeries> list(const PrefixTable& table, Time now);

 private:
  struct Flood {
    std::optional<Key> key;
    std::string rule;
    Rate peak;
    /// The peak over the limit.
    double size = 0;
    std::optional<Time> ended;
    /// As in the alert.
    std::uint32_t name = 0;
    RateTarget target;

    [[nodiscard]] std::pair<std::optional<Key>, RateTarget> order() const { return {key, target}; }
    [[nodiscard]] std::pair<bool, double> rank() const { return {!ended, size}; }
  };

  /// The one that ranks lowest, or the end if that is not under `flood`.
  std::vector<Flood>::iterator least_under(const Flood& flood);

  /// By order(), and then by rule. They are few and cold, so moving them costs less than a walk through a tree.
  std::vector<Flood> floods_;
  /// No flood on a full board ranks below this, so that thousands of small alerts cost no search.
  std::pair<bool, double> least_;
};

}  // namespace tallycast::detector
