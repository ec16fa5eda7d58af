// The traffic of each group of the rules, for /metrics.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "detector/config/configuration.hpp"
#include "detector/reports/node_report.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::detector {

/// A plain sum of its members' totals would jump whenever a group gains or loses a prefix, and a plot would show a
/// flood there. So each group has a counter that begins at zero, and grows as its members' totals do. Usable from any
/// thread.
class GroupTraffic {
 public:
  explicit GroupTraffic(const Variable& traffic) : traffic_(traffic) {}

  /// It leaves out a group of which this replica has no recent totals.
  GroupCounts count(const std::shared_ptr<const Configuration>& configuration);
  /// Takes new members at once, so that their traffic before the next scrape counts.
  void follow(const std::shared_ptr<const Configuration>& configuration);

 private:
  struct Counter {
    Counts counted;
    /// What `keys` are the members by, and their sum at the last count.
    std::weak_ptr<const Configuration> configuration;
    std::vector<Prefix> prefixes;
    std::vector<Key> keys;
    Counts sum;
  };

  /// False if the totals cannot be read, and the next call then makes up for it.
  bool advance(Counter& counter) const;
  /// Of their totals, or of a `part` of each.
  [[nodiscard]] std::optional<Counts> sum_of(std::span<const Key> keys,
                                             const std::function<Counts(Key, Counts)>& part = {}) const;
  /// The sum from which the counter goes on with these members.
  [[nodiscard]] std::optional<Counts> base_of(std::span<const Key> keys, const PrefixTable& table,
                                              const Counter& before) const;

  Variable traffic_;
  std::mutex mutex_;
  std::map<std::string, Counter> counters_;
  std::weak_ptr<const Configuration> followed_;
  Time asks_until_;
};

}  // namespace tallycast::detector
