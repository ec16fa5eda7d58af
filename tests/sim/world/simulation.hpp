// A whole cluster in one thread, with every promise being checked. docs/internals/testing.md describes it.
#pragma once

#include "sim/world/service.hpp"

namespace tallycast::sim {

/// How long the promises give for catching up, and for converging.
inline constexpr Duration kRecoveryBound = 1s;
/// How long a cluster has to drain what it held back, once the load is ordinary again.
inline constexpr Duration kDrainBound = 10s;
/// A node that has just recovered may not have heard from every switch yet.
inline constexpr Duration kSettling = 120ms;

/// Whatever runs simulated time throws Violation.
class Simulation {
 public:
  /// Starts every node.
  explicit Simulation(Plan plan, Telling telling = {});
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;
  Simulation(Simulation&&) = delete;
  Simulation& operator=(Simulation&&) = delete;
  ~Simulation() = default;

  void run_for(Duration length);
  /// Runs until `done`, which is tried every millisecond. False if `limit` passes first.
  bool run_until(const std::function<bool()>& done, Duration limit);

  /// Ends every fault: clears the network, kills zombies, and wakes or restarts all nodes.
  void heal();
  /// Wakes or restarts one node, with a disk that works.
  void mend(NodeId node);
  /// Within a second, every node must be ready, every publisher acknowledged, and every subscriber fresh if `fresh`.
  void await_recovery(bool fresh = true);
  /// Call when the floods have ended. Within a second, so must the alerts of every sound replica.
  void await_end_of_alerts();
  /// Call once the cluster is healthy. No replica may go on saying that its detection is weakened.
  void await_full_detection();
  /// Stops the traffic. Within a second, all running subscribers must have equal totals that hold every saved update.
  /// With `saving`, all that was added must be saved too. With `linger`, the same must hold when the second is over.
  void await_convergence(bool saving, bool linger = false);

  /// Empty if every node is ready and fresh, and all that was added is published and saved promptly.
  [[nodiscard]] std::string abnormal() const;

  /// A flood of `strength` times the threshold, spread over some replicas, on a key of the first variable.
  void flood(Key key, double strength, Duration length, std::size_t ingresses);

  void tell_state() const;

  World world;
  Hosts hosts;
  Service service;

 private:
  void inspect();
  /// Whether two of the shard's witnesses that have recovered both fail the test.
  [[nodiscard]] bool two_lack(std::uint8_t shard, const std::function<bool(WitnessProcess& witness)>& has) const;
  void check_memory(const Process& process, const Metrics& metrics) const;
  /// Each returns what is still wrong, or nothing.
  std::string unrecovered(Time since, bool fresh) const;
  std::string unconverged(bool saving);
  std::string disagreement(std::uint8_t shard);
  void demand(std::string_view promise, const std::function<std::string()>& complaint);

  unsigned inspections_ = 0;
  /// Processes that fail are restarted.
  bool supervising_ = false;
};

}  // namespace tallycast::sim
