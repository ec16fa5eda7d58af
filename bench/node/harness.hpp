// The application that each of the benchmark's replicas runs.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "bench/node/record.hpp"
#include "bench/node/tape.hpp"
#include "bench/workload/random.hpp"
#include "detector/detect/detector.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::bench {

inline constexpr std::string_view kVariable = "traffic";

/// Feeds a replica its tape, runs the detector, and records what happens, all on the replica's own thread.
/// The public methods that are not an Observer's are for the process's main thread.
class Harness final : public Observer {
 public:
  /// Starts the replica.
  Harness(const Scenario& scenario, const Cluster& cluster, const Impairment& impairment, Record& record);
  Harness(const Harness&) = delete;
  Harness& operator=(const Harness&) = delete;
  Harness(Harness&&) = delete;
  Harness& operator=(Harness&&) = delete;
  ~Harness() override;

  [[nodiscard]] Node& node() { return replica_; }
  [[nodiscard]] bool subscribes() const { return detector_.has_value(); }
  /// Whether it takes traffic and gives totals. After a heal, they must be proved to hold all that was saved by then.
  [[nodiscard]] bool serving(Duration healed) const;
  /// Makes the read that is scheduled for `due`, or records that it is too late for that.
  void read(Duration due);
  void give_positions();
  void compare_totals();

  void on_tick(Time due, Time now) override;
  void on_published(const PublishedUpdate& update) override;
  void on_saved(const Ack& ack, Time now) override;
  void on_applied(const AppliedUpdate& update, Time now) override;
  void on_snapshot(Time now) override;
  void on_turn(Time now) override;

 private:
  void feed(Duration due, Duration now);
  void complain(std::string_view problem);

  const Scenario& scenario_;
  Record& record_;
  Tape tape_;
  Replica replica_;
  Variable variable_;
  Adder& adder_;
  std::optional<detect::Detector> detector_;

  Random random_;
  /// On average one update in this many is timed.
  std::uint32_t sample_gap_;
  std::uint32_t until_sample_ = 0;
  std::uint64_t deliveries_ = 0;
  /// The feed of the last update with entries, and that update's count from 1.
  std::size_t last_cut_ = 0;
  std::size_t must_be_saved_ = 0;
  std::size_t saved_ = 0;
  /// The replica holds counts back while these differ after a tick.
  Counts added_;
  Counts published_;
  Duration last_tick_{};
  bool holding_ = false;

  /// The probes that this replica subscribes to.
  std::vector<std::uint8_t> probes_;
  std::size_t reads_ = 0;
  /// By the last fresh answer, every update that was saved before this time had to be applied.
  std::atomic<Duration> vouched_until_{Duration::min()};
};

}  // namespace tallycast::bench
