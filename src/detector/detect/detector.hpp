// Flags keys whose network-wide rate passes a limit.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "detector/detect/alert.hpp"
#include "detector/detect/rules.hpp"
#include "tallycast/observer.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detect {

inline constexpr Duration kMinWindow = std::chrono::milliseconds(1);
inline constexpr Duration kMaxWindow = std::chrono::seconds(60);
inline constexpr std::size_t kEndedAlertsKept = 1000;

class RuleTable;

struct DetectorOptions {
  /// Updates of other variables are ignored.
  std::uint32_t variable = 0;
  Duration window = std::chrono::milliseconds(20);
  /// The default limits are `rules.fallback.limit`.
  Rules rules;
  /// Keep the figures behind Detector::busiest.
  bool survey = false;
  /// The most keys followed exactly at once, at about 2 KiB each. Past it the quietest give way.
  std::size_t max_tracks = 32'768;
  /// Called at the instant that an alert starts, and again when it ends, from within the Observer calls.
  /// It must be short, and must not throw or call Detector::set_rules.
  std::function<void(const Alert&)> on_alert;
};

struct DetectorStats {
  std::uint64_t entries_seen = 0;
  std::uint64_t evaluations = 0;
  std::uint64_t tracks = 0;
  std::uint64_t tracks_started = 0;
  /// Tracks given up, or not started, because of DetectorOptions::max_tracks.
  std::uint64_t tracks_dropped = 0;
  std::uint64_t alerts_started = 0;
  std::uint64_t alerts_active = 0;
};

/// Has no clock, thread or lock. With a running Replica, call its methods inside Replica::exclusively.
class Detector final : public Observer {
 public:
  /// `watch` is the variable's and must outlive the detector, which first uses it in an Observer call.
  /// Throws Error for a bad window or rule.
  Detector(Watch& watch, std::function<Freshness()> freshness, DetectorOptions options);
  Detector(const Detector&) = delete;
  Detector& operator=(const Detector&) = delete;
  Detector(Detector&&) = delete;
  Detector& operator=(Detector&&) = delete;
  ~Detector() override;

  void on_applied(const AppliedUpdate& update, Time now) override;
  void on_snapshot(Time now) override;
  void on_turn(Time now) override;

  /// Active alerts go on under the new limits, and end after their hold time if they are now under them.
  /// Throws Error for a bad rule, and then changes nothing.
  void set_rules(Rules rules);
  /// The same with a table for this detector's window. Large rules take long to build and to free, so the caller can do
  /// both while the replica runs on. Returns the old table.
  std::unique_ptr<RuleTable> set_table(std::unique_ptr<RuleTable> table);

  /// The oldest `most`, oldest first.
  [[nodiscard]] std::vector<Alert> active_alerts(std::size_t most = SIZE_MAX) const;
  /// The last kEndedAlertsKept, in the order that they ended.
  [[nodiscard]] std::vector<Alert> ended_alerts() const;

  /// Estimates for the last whole second, by bits and highest first. Empty without DetectorOptions::survey.
  [[nodiscard]] std::vector<KeyRate> busiest(std::size_t count) const;
  /// All keys together, over the last whole second. Zero without DetectorOptions::survey.
  [[nodiscard]] Rate network_rate() const;
  [[nodiscard]] DetectorStats stats() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace tallycast::detect
