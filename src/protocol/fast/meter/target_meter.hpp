// Measures the rates of targets.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "protocol/base/handover.hpp"
#include "protocol/fast/rates/target_table.hpp"
#include "protocol/fast/signal/signal_sink.hpp"

namespace tallycast {

/// Turns the targets in signals into lent keys for a RateMeter of its own, and the keys in that meter's reports back
/// into targets. Until it has limits it takes no memory, and reports nothing.
class TargetMeter {
 public:
  /// Those of the meter that it is a part of. They must outlive it.
  explicit TargetMeter(const RateMeterOptions& options) : options_(&options) {}

  /// For any thread, but one at a time. Throws Error as TargetTable does.
  void set_limits(std::span<const TargetLimit> limits, unsigned min_samples);
  /// For any thread: how many targets have a key.
  [[nodiscard]] std::size_t followed() const { return followed_; }

  /// These four are as in SignalSink. The signals are those of kTargetStream.
  void join(const Cluster& cluster, std::uint8_t region, std::function<void(Bytes)> send_sums) {
    place_ = {&cluster, region, std::move(send_sums)};
  }
  void receive(const Signal& signal, const SignalArrival& arrival);
  void receive_sums(Bytes body, const SignalArrival& arrival);
  Time poll(Time now);

 private:
  class Run;
  struct Place {
    const Cluster* cluster = nullptr;
    std::uint8_t region = 0;
    std::function<void(Bytes)> send_sums;
  };
  struct Plan {
    std::shared_ptr<const TargetTable> table;
    std::shared_ptr<const rates::Table> by_block;
    /// Null while there are no limits. Only the meter's thread uses it.
    std::shared_ptr<Run> run;
  };

  /// Null while there are no limits.
  Run* current();

  const RateMeterOptions* options_;
  Place place_;
  Plan offered_;
  Replacement<Plan> offers_;
  Plan plan_;
  std::atomic<std::size_t> followed_{0};
};

}  // namespace tallycast
