// The threads by which a replica polices.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "detector/drops/drop_book.hpp"
#include "detector/drops/known_orders.hpp"
#include "detector/http/peers.hpp"
#include "detector/intake/inputs.hpp"
#include "protocol/base/handoff.hpp"
#include "protocol/control/register.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

/// It has no threads until some rule has policed. One then gives the interfaces their tables, and two read the
/// exemptions, from the witnesses and from the actors.
class Policing {
 public:
  /// The first two must outlive it.
  Policing(Replica& replica, Inputs& inputs, HttpPeers peers);

  /// For one thread at a time. `rules` are those of the configuration.
  void use(std::shared_ptr<const Configuration> configuration, std::shared_ptr<const RuleTable> rules,
           const Cluster& cluster);
  /// For the thread that gives reports. It never waits.
  void on_present(const RateReport& report);
  /// Counts what the interfaces have dropped. It waits for a pull.
  void poll();
  /// Empty until some rule has policed.
  [[nodiscard]] std::optional<PoliceReport> report() const;

  /// For the replica's next run in this process, which a restore may give older orders.
  [[nodiscard]] KnownOrders orders() const;
  void inherit(const KnownOrders& orders);

 private:
  void renew_tables(const std::stop_token& stop);
  /// Calls `read` again and again. That says whether its source has answered, and may throw Error.
  void follow_orders(const std::stop_token& stop, std::string& trouble, absl::FunctionRef<bool()> read);
  void follow_witnesses(const std::stop_token& stop);
  void follow_actors(const std::stop_token& stop);

  Replica* replica_;
  Inputs* inputs_;
  HttpPeers peers_;
  std::atomic<bool> has_begun_ = false;
  /// When a meter's list last came.
  std::atomic<Time> heard_ = Time::min();
  Handoff readings_;
  Descriptor waker_;
  Time next_count_;
  mutable std::mutex mutex_;
  /// It is under that lock.
  DropBook book_;
  /// Where both locks are held, this one is taken first. The next four are under it.
  mutable std::mutex orders_mutex_;
  KnownOrders orders_;
  std::vector<NodeName> actors_;
  /// Why a copy of the orders cannot be read.
  std::string trouble_of_witnesses_;
  std::string trouble_of_actors_;
  std::jthread tables_;
  std::jthread from_witnesses_;
  std::jthread from_actors_;
};

}  // namespace tallycast::detector
