// The congestion controller of a publisher's light entries and its drain.
#pragma once

#include <array>
#include <cstddef>

#include "protocol/state/machine.hpp"
#include "protocol/state/recent_least.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast {

/// Sets how many such entries a tick may carry. That number falls by a fixed factor while anything that all updates
/// must pass is behind, and otherwise grows gradually, but only while it is being used.
class Pacer {
 public:
  /// The cluster must outlive it.
  explicit Pacer(const Cluster& cluster);

  /// What a witness's receipt says of its own lag and that of the faster subscribers.
  void on_lag(std::size_t witness, Duration lag, Time now) { lags_[witness] = {lag, now}; }
  /// The replica is stopping, so the allowance may grow steeply.
  void hurry() { hurried_ = true; }

  /// Call for every tick, with how late it is and whether echoes or receipts are overdue. Returns the allowance.
  std::size_t begin_tick(Duration span, Duration late, bool overdue, Time now);
  /// The tick used this much of it, and left so many keys with counts that are held back.
  void end_tick(std::size_t used, std::size_t held, Time now);

  /// The hard cap: no tick has more heavy entries of one variable than this, nor a larger allowance.
  [[nodiscard]] std::size_t cap() const { return static_cast<std::size_t>(most_); }

 private:
  /// This publisher's part of a number of entries that all share in 10 ms, for one of its ticks.
  [[nodiscard]] double part_of(double all) const {
    return all * ticks_ / static_cast<double>(cluster_->replicas.size());
  }

  struct Report {
    Duration lag{};
    Time at = kLongAgo;
  };

  const Cluster* cluster_;
  /// The tick, as a multiple of the usual 10 ms.
  double ticks_;
  double least_;
  double most_;
  double allowance_;
  /// The allowance when the last congestion began.
  double ceiling_ = 0;
  /// How many ticks the present one spans.
  double stretch_ = 1;
  /// The most that a recent tick has used. Zero until one has had entries.
  double peak_ = 0;
  /// An average over the last few ticks.
  Duration lateness_{};
  RecentLeast usual_lateness_;
  std::array<Report, kWitnesses> lags_;
  Time congested_at_ = kLongAgo;
  Time lowered_at_ = kLongAgo;
  /// For how many ticks in a row there have been entries, and none has been held back.
  unsigned whole_ticks_ = 0;
  /// A spray has broken into such ticks, and still brings new keys faster than they drain.
  bool sprayed_ = false;
  std::size_t held_ = 0;
  bool hurried_ = false;
};

}  // namespace tallycast
