// Where a scenario's nodes are, and what lies between any two at any time.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "bench/workload/roles.hpp"

namespace tallycast::bench {

struct Place {
  std::uint8_t region = 0;
  /// One way, to its region's core site.
  Duration to_core{};
};

/// Replicas are dealt by the seed, and other nodes by their numbers. Leaves, and nodes that an option has added, go to
/// the regions in turn. A scenario with no map is one region, in which nothing takes any time.
Place place_of(const Scenario& scenario, NodeId node);

/// Tells the cluster what an operator would: each node's region, and the paths' round trips. It must have its nodes.
void declare_map(const Scenario& scenario, Cluster& cluster);

/// The replicas of those regions, in order. Null for no regions, which stands for all replicas.
using Pool = std::shared_ptr<const std::vector<std::uint16_t>>;
Pool pool_of(const Scenario& scenario, const std::vector<std::uint8_t>& regions);
/// Whether the replica is among the `count` that the salt chooses from a pool, or from all `replicas`.
bool is_drawn(std::uint16_t replica, std::uint16_t count, const Pool& pool, std::uint16_t replicas, std::uint64_t salt);

/// Times count from the start of the run.
class Atlas {
 public:
  explicit Atlas(const Scenario& scenario);

  [[nodiscard]] std::size_t regions() const { return regions_; }
  [[nodiscard]] const Place& place(NodeId node) const { return places_.at(raw(node.role)).at(node.id); }
  /// These two are the map's, one way, before any lengthening.
  [[nodiscard]] Duration between(std::size_t from, std::size_t to) const { return path(from, to).round_trip / 2; }
  [[nodiscard]] Duration delay(NodeId from, NodeId to) const;
  /// No datagram takes longer, however its path is lengthened.
  [[nodiscard]] Duration longest() const { return longest_; }
  /// Whether a cut lies between two regions at any time from `begin` to `end`.
  [[nodiscard]] bool is_cut(std::size_t from, std::size_t to, Duration begin, Duration end) const;
  /// Whether cuts that never heal leave the node without two witnesses.
  [[nodiscard]] bool is_stranded(NodeId node) const;
  /// What the benchmark does to a datagram that is sent then. A cut also loses what is in flight as it begins.
  [[nodiscard]] Way way(NodeId from, NodeId to, Duration sent) const;

 private:
  struct Change {
    Duration begin{};
    Duration end{};
    FaultSpec spec;
  };

  [[nodiscard]] const LongPath& path(std::size_t from, std::size_t to) const { return paths_[(from * regions_) + to]; }

  std::size_t regions_;
  std::vector<LongPath> paths_;
  bool are_real_;
  /// By role and number.
  std::array<std::vector<Place>, raw(Role::kAggregator) + 1> places_;
  std::vector<Change> cuts_;
  std::vector<Change> lengthenings_;
  Duration longest_{};
};

/// The most that one hop can take, by the map and `[network]` together.
Duration longest_hop(const Scenario& scenario);

}  // namespace tallycast::bench
