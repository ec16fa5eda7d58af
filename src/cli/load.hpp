// What a load needs of a cluster. Datagrams are the limit, and journal/ordinary-datagrams.md has the measurements.
#pragma once

#include <cstddef>

#include "tallycast/cluster.hpp"

namespace tallycast::cli {

struct PlannedLoad {
  /// How many prefixes the average ingress sees in a tick.
  std::size_t prefixes_per_tick = 0;
  /// What a host carries each way, in datagrams of 1,472 bytes a second. This is an ordinary server with 25 Gbit/s, by
  /// arithmetic and not by measurement. A small virtual machine behind a tunnel carried 130,000.
  std::size_t host_datagrams = 2'000'000;
};

/// What is not chosen by the load.
struct Ingresses {
  std::size_t replicas = 0;
  std::size_t prefixes = 0;
  std::size_t aggregators = 0;
  /// The hosts on which several replicas have a leaf, and the replicas on those.
  std::size_t crowds = 0;
  std::size_t in_crowds = 0;
  /// The replicas of other regions. They add to what the witnesses save and to what each replica takes.
  std::size_t elsewhere = 0;
};

struct Needs {
  std::size_t shards = 1;
  std::size_t switches = 2;
  /// Leaves that feed leaves, and leaves that feed replicas on other hosts.
  std::size_t first_tier = 0;
  std::size_t leaves = 0;
  /// No host has room for two of those nodes, witnesses and aggregators.
  bool are_apart = false;
};

/// It leaves room for the loss of a switch and of a leaf. Throws Error if no cluster of such hosts carries the load.
Needs needs_of(const Ingresses& ingresses, const PlannedLoad& load);

}  // namespace tallycast::cli
