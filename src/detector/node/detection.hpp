// The detector of a replica or an aggregator, with its rules and the calls that show its work.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <random>

#include "detector/alerts/detector.hpp"
#include "detector/attacks/attacks_api.hpp"
#include "detector/config/configuration.hpp"
#include "detector/http/http.hpp"
#include "detector/http/turns.hpp"
#include "detector/reports/alert_feed.hpp"
#include "detector/reports/flood_board.hpp"
#include "detector/reports/node_report.hpp"
#include "detector/revisions/transition.hpp"

namespace tallycast::detector {

inline constexpr unsigned kDefaultTopCount = 20;
inline constexpr unsigned kMaxTopCount = 100;

/// Usable from any thread, but only one at a time may change the configuration.
class Detection {
 public:
  /// The node that it runs in.
  struct Host {
    /// Of its totals. Empty at an aggregator, which has none.
    std::function<Freshness()> freshness;
    /// Whether clients may be answered.
    std::function<bool()> serving;
    HttpPeers peers;
    std::function<CommonTime()> common_time;
    /// Completes the options.
    std::function<std::unique_ptr<Detector>(DetectorOptions)> make_detector;
  };

  /// `roster` must outlive it.
  Detection(Configuration first, const Roster& roster, Host host);

  [[nodiscard]] Detector& detector() const { return *detector_; }
  /// Its `compiled` is empty, since the detector has those.
  [[nodiscard]] std::shared_ptr<const Configuration> configuration() const;
  /// Throws HttpError until the host is serving.
  [[nodiscard]] std::shared_ptr<const PrefixTable> serving_table() const;

  void apply(Configuration next);

  /// Call it last, since it judges all the weaknesses in the report.
  void add_to(NodeReport& report, const Coarseness& of_inputs = {}) const;
  /// /v1/top, and the calls on alerts, attacks and bans.
  void add_to(HttpRoutes& routes) const;

 private:
  [[nodiscard]] Json freshness() const;
  [[nodiscard]] HttpResponse alerts(const Request& request) const;
  [[nodiscard]] HttpResponse alerts(std::size_t count, bool by_size) const;
  [[nodiscard]] HttpResponse next_alerts(const Request& request) const;
  [[nodiscard]] HttpResponse top(const Request& request) const;
  [[nodiscard]] HttpResponse peaks(const Request& request) const;

  const Roster* roster_;
  std::vector<std::string> regions_;
  Host host_;
  Time started_ = Clock::now();
  AttacksApi attacks_;
  mutable Turns long_lists_{1};
  /// Use these two inside Detector::hold.
  mutable FloodBoard floods_;
  mutable AlertFeed feed_;
  /// Tells this run's cursors from any other's.
  std::string run_ = std::to_string(std::random_device{}());
  mutable Transition transition_;
  std::unique_ptr<Detector> detector_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Configuration> configuration_;
};

}  // namespace tallycast::detector
