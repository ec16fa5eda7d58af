// A scenario's ordinary traffic and its sprays.
#pragma once

#include <absl/random/discrete_distribution.h>

#include <cstdint>
#include <span>
#include <vector>

#include "bench/workload/atlas.hpp"
#include "bench/workload/random.hpp"
#include "bench/workload/scenario.hpp"

namespace tallycast::bench {

/// One occurrence of a spray.
struct Spray {
  SpraySpec spec;
  std::uint32_t first_tick = 0;
  std::uint32_t end_tick = 0;
  /// Chooses the ingresses and the prefixes.
  std::uint64_t salt = 0;
  Pool pool;
};

/// Draws ticks. A tick depends only on the scenario, the replica and its number, so any can be drawn again anywhere.
/// It holds scratch space: give each thread its own copy.
class Traffic {
 public:
  explicit Traffic(const Scenario& scenario);

  /// One replica's tick: distinct keys in no order, and then those of any sprays. Valid until the next call.
  std::span<const Entry> draw(std::uint16_t replica, std::uint32_t tick);

  [[nodiscard]] const std::vector<Spray>& sprays() const { return sprays_; }
  /// How many entries sprays add to a replica's ticks in all.
  [[nodiscard]] std::uint64_t sprayed_entries(std::uint16_t replica) const;

  /// The replica's part of the bytes and of the prefixes. All add up to 1.
  [[nodiscard]] double share(std::uint16_t replica) const { return shares_[replica]; }
  [[nodiscard]] double mean_prefixes(std::uint16_t replica) const;

  /// The key that holds a rank, from 0, in the network-wide ranking and in a replica's own.
  [[nodiscard]] Key shared_key(std::uint32_t rank, std::uint32_t tick) const;
  [[nodiscard]] Key own_key(std::uint16_t replica, std::uint32_t rank, std::uint32_t tick) const;

  /// For each key, whether some ranking gives it a mean rate above `gbps` at some time in the first `ticks`.
  [[nodiscard]] std::vector<bool> popular(double gbps, std::uint32_t ticks) const;

 private:
  [[nodiscard]] Key key_at(std::uint64_t ranking, std::uint32_t rank, std::uint32_t tick) const;
  std::uint32_t draw_rank(Random& random);
  void count(Key key);
  void draw_ordinary(std::uint16_t replica, std::uint32_t tick);
  [[nodiscard]] bool enters_by(const Spray& spray, std::uint16_t replica) const;
  std::uint64_t draw_keys(std::uint16_t replica, std::uint32_t tick, std::size_t wanted, Random& random);

  std::uint64_t seed_;
  std::uint32_t keys_;
  TrafficShape shape_;
  std::vector<Spray> sprays_;
  std::vector<double> shares_;
  /// A salt for each replica's ranking, then the network-wide one's.
  std::vector<std::uint64_t> rankings_;
  /// Ranks are drawn by band, then evenly within it. A band is one rank, or at most 1% of its first.
  std::vector<std::uint32_t> band_starts_;
  absl::discrete_distribution<std::uint32_t> bands_;
  double zipf_sum_ = 0;
  std::vector<Entry> entries_;
  /// A hash table of positions in `entries_`, plus one.
  std::vector<std::uint32_t> slots_;
};

}  // namespace tallycast::bench
