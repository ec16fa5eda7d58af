// The threads by which a replica polices.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "detector/drops/drop_book.hpp"
#include "detector/intake/inputs.hpp"
#include "protocol/base/handoff.hpp"
#include "protocol/control/register.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

/// It has no threads until some rule has policed. One then gives the interfaces their tables, and one reads the
/// exemptions.
class Policing {
 public:
  /// Both must outlive it.
  Policing(Replica& replica, Inputs& inputs);

  /// For one thread at a time. `rules` are those of the configuration.
  void use(std::shared_ptr<const Configuration> configuration, std::shared_ptr<const RuleTable> rules,
           const Cluster& cluster);
  /// For the thread that gives reports. It never waits.
  void on_present(const RateReport& report);
  /// Counts what the interfaces have dropped. It waits for a pull.
  void poll();
  /// Empty until some rule has policed.
  [[nodiscard]] std::optional<PoliceReport> report() const;

 private:
  void renew_tables(const std::stop_token& stop);
  void follow_orders(const std::stop_token& stop);

  Replica* replica_;
  Inputs* inputs_;
  std::atomic<bool> has_begun_ = false;
  /// When a meter's list last came.
  std::atomic<Time> heard_ = Time::min();
  Handoff readings_;
  Descriptor waker_;
  Time next_count_;
  mutable std::mutex mutex_;
  /// These two are under the lock. The second says why the orders cannot be read.
  DropBook book_;
  std::string trouble_;
  std::jthread tables_;
  std::jthread orders_;
};

}  // namespace tallycast::detector
