// From a measurement and its router's declared rate to the packets that it stands for. It has no I/O and no clock.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <random>
#include <string>

#include "detector/inputs/measurement.hpp"
#include "detector/inputs/measuring.hpp"
#include "detector/inputs/pulse.hpp"

namespace tallycast::detector {

/// Nothing counts at more than the declared rate, nor at more than the stated one.
class SamplingScale {
 public:
  /// Takes a piece of a measurement, each of whose packets stands for `rate`. One that is not sure is only for totals.
  using Count = absl::FunctionRef<void(const Packet& packet, std::uint32_t rate, bool is_sure)>;

  /// For an IP packet or flow, which is nearly always one piece. Gives how many more packets it may stand for.
  std::uint64_t split(const Measurement& measured, const Measuring& declared, Time now, Count count);

  /// As Border's.
  [[nodiscard]] std::optional<std::string> contradiction(const Measuring& declared, Time now) const;
  /// Some measurements have lately had several rates to choose from, all of them declared.
  [[nodiscard]] bool is_unsure(Time now) const { return unsure_.at(now); }
  [[nodiscard]] bool samples_flows(Time now) const { return of_flows_.at(now); }
  /// A large number that has lately divided all counts, though they are declared to be of every packet. Otherwise zero.
  [[nodiscard]] std::uint64_t hidden_factor() const;

 private:
  void compare(const StatedRate& stated, const Sampling& declared, Time now);
  void follow_multiples(std::uint64_t packets, std::uint64_t rate, const Measuring& declared, Time now);
  /// How many flows this one surely stands for, where one flow in so many is reported.
  double flows_like(const Packet& flow, double one_in, Time now);

  /// All that the router has stated since it began to differ from its declaration.
  StatedRate stated_;
  Lately differs_;
  Lately unsure_;
  Lately of_flows_;
  /// So many counts in a row have been multiples of the factor, each another than the one before.
  std::uint64_t multiples_ = 0;
  std::uint64_t factor_ = 0;
  std::uint64_t last_count_ = 0;
  Lately multiplies_otherwise_;
  /// The recent packets of each sampled flow, and of each of their destinations.
  absl::flat_hash_map<std::uint64_t, double> sums_;
  Time sums_end_;
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): it only rounds.
};

/// The same flow with another number of packets, which is not zero.
Packet resized(Packet flow, std::uint64_t packets);
/// Of its addresses, protocol and ports. It is the same in every process.
std::uint64_t flow_hash(const Packet& flow);

}  // namespace tallycast::detector
