// How far behind the stream nodes are, which is what publishers slow down for.
#pragma once

#include <cstdint>
#include <map>

#include "protocol/state/context.hpp"
#include "protocol/state/recent_least.hpp"

namespace tallycast {

/// A node that lags by more than this is behind.
inline constexpr Duration kMostLag = std::chrono::milliseconds(3);

/// One node's queueing delay: the mean age of the frames that it has just taken in, beyond what is usual on its path.
class LagMeter {
 public:
  explicit LagMeter(Context& context);

  /// A frame has come from a switch or leaf, `age` later than the fastest do.
  void on_frame(Duration age, Time now) {
    sum_ += age;
    ++frames_;
    if (now >= period_end_) {
      end_period(now);
    }
  }
  [[nodiscard]] Duration lag() const { return lag_; }
  /// Tells the witnesses, if that is due: seldom while all is well. A `clogged` node is behind whatever its lag.
  void report(bool clogged, Time now);

 private:
  void end_period(Time now);

  Context* context_;
  Duration sum_{};
  std::int64_t frames_ = 0;
  Time period_end_ = kLongAgo;
  RecentLeast usual_;
  Duration lag_{};
  /// The more subscribers there are, the less often each reports.
  Duration least_gap_;
  Time reported_at_ = kLongAgo;
  bool reported_behind_ = false;
};

/// At a witness: the lag that the faster half of the subscribers stay within. The slowest hold nobody up.
class SubscriberLags {
 public:
  void on_report(NodeId from, const Lag& report, Time now) {
    reports_[from] = {std::chrono::microseconds(report.lag_us), now};
  }
  Duration median(Time now);

 private:
  struct Report {
    Duration lag{};
    Time at;
  };

  std::map<NodeId, Report> reports_;
  Duration median_{};
  Time computed_at_ = kLongAgo;
};

/// As messages carry it.
inline std::uint32_t lag_in_us(Duration lag) {
  return static_cast<std::uint32_t>(std::min<std::int64_t>(lag / std::chrono::microseconds(1), UINT32_MAX));
}

}  // namespace tallycast
