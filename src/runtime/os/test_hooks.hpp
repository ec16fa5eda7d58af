// Faults that tests, benchmarks and the demonstration inflict on a running node. They are no part of the library's API.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "tallycast/node.hpp"

namespace tallycast {

/// What a long path adds to an Impairment.
struct Way {
  Duration delay{};
  double loss = 0;
};

/// Damage done on purpose to what a node receives, for each sender independently.
struct Impairment {
  double loss = 0;
  /// The mean length of a run of lost datagrams.
  double loss_burst = 1;
  double duplicate = 0;
  /// The share held back by up to 2 ms more.
  double reorder = 0;
  Duration delay{};
  Duration jitter{};
  std::uint64_t seed = 0;
  /// Senders of these roles stand beside the node: their datagrams have no delay or jitter.
  std::vector<Role> beside;
  /// If set, it is asked for each train, with its sender, its time of sending, and its bytes with their headers.
  std::function<Way(Role, std::uint16_t, Time, std::size_t)> way;
  /// It gives no shorter delay.
  Duration shortest_way{};
};

struct TestHooks {
  /// Call at most once. Throws Error for an impairment that makes no sense.
  static void impair(Node& node, const Impairment& impairment);
  /// A deaf node receives nothing, and a mute one sends nothing.
  static void cut(Node& node, bool deaf, bool mute);
  /// The node's host carries this many datagrams a second each way, behind a queue of 5 ms. Zero ends that.
  static void throttle(Node& node, double datagrams_per_s);
  /// At a witness, `sees` gets each update with entries as it is applied. At one that serves sums it gets it again, on
  /// another thread, once it is in the totals.
  static void watch_sums(Node& node, std::function<void(const UpdateId&, bool is_summed)> sees);
  /// From now on, every node of this process takes its host's clock for synchronised, and reads it this much ahead.
  static void offset_host_clock(Duration offset);
};

}  // namespace tallycast
