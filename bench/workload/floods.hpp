// A scenario's floods.
#pragma once

#include <cstdint>
#include <vector>

#include "bench/workload/atlas.hpp"
#include "bench/workload/traffic.hpp"

namespace tallycast::bench {

/// One flood on one prefix. Times count from the start of the run.
struct Attack {
  Duration begin{};
  Duration end{};
  Key key{};
  std::uint16_t ingresses = 1;
  std::uint16_t replicas = 1;
  /// Chooses the ingresses.
  std::uint64_t salt = 0;
  /// At each ingress.
  double bytes_per_s = 0;
  /// The multiple of the threshold that it reaches over one window.
  double strength = 0;
  /// The replicas that its ingresses are chosen from.
  Pool pool;

  [[nodiscard]] bool enters_by(std::uint16_t replica) const;
  /// What one ingress sees between two times. Neighbouring spans add up exactly.
  [[nodiscard]] Counts between(Duration from, Duration to) const;
  /// When all its ingresses together have passed enough for a flag to be right: 0.9 of what one window may hold.
  [[nodiscard]] Duration earliest_flag(const Detection& detect) const;
  [[nodiscard]] bool must_be_flagged() const;
  [[nodiscard]] bool must_not_be_flagged() const;
};

/// Every flood that finishes within the run, in order of `begin`, each on a prefix of its own.
/// Throws Error if there are too few prefixes for that.
std::vector<Attack> plan_attacks(const Scenario& scenario, const Traffic& traffic);

/// The start of each repeat of something that lasts `length`, as long as it finishes within `run`.
std::vector<Duration> repeats(Duration at, std::optional<Duration> every, Duration length, Duration run);

}  // namespace tallycast::bench
