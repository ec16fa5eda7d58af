// Polices one variable's keys for packet threads that take no lock.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>
#include <vector>

#include "detector/alerts/rule_table.hpp"
#include "detector/police/shares.hpp"
#include "protocol/base/pages.hpp"
#include "protocol/fast/signal/sum_groups.hpp"

namespace tallycast::detector {

class KeyGate {
 public:
  /// It polices no other sums than these, by their positions in the rules.
  explicit KeyGate(const std::vector<GroupRule>& sums = {});

  /// For one thread at a time. The report has present rates.
  void take(const RateReport& report, const RuleTable& rules, Time now);

  /// For any thread. It reads the clock only for a key that is policed.
  [[nodiscard]] bool admits(Key key) const noexcept { return !is_used_.load(std::memory_order_relaxed) || draw(key); }
  /// The share of the key's packets that pass.
  [[nodiscard]] double pass(Key key, Time now) const noexcept;

 private:
  [[nodiscard]] bool draw(Key key) const noexcept;

  /// While it is false, packets need not look at their slots.
  alignas(64) std::atomic<bool> is_used_ = false;
  SumGroups sums_;
  /// By key, and then by sum: the end of a share in milliseconds, above the share that passes.
  Pages<std::uint64_t> slots_;

  alignas(64) Shares shares_;
  /// Those that the terms in `shares_` are of.
  std::pair<RateLimit, std::uint64_t> rules_;
  Time next_expiry_;
};

}  // namespace tallycast::detector
