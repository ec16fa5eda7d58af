// Telling a mirror's tunnel that an input does not open from a flood that looks like one.
#pragma once

#include <algorithm>
#include <cstdint>

#include "detector/inputs/pulse.hpp"
#include "detector/packets/sampler.hpp"

namespace tallycast::detector {

/// A mirror is nearly all that its input gets, while a flood comes beside the usual traffic.
class TunnelWatch {
 public:
  /// The sample is the last of so many packets that have been counted.
  void note(const Sample& sample, std::uint64_t packets) {
    const Tunnel tunnel = tunnel_of(sample.captured());
    const Address destination = sample.destination();
    if (tunnel != tunnel_ || destination != destination_) {
      lead_ -= std::min(lead_, packets * kWeightOfOthers);
    }
    if (lead_ == 0) {
      tunnel_ = tunnel;
      destination_ = destination;
    }
    if (tunnel == tunnel_ && destination == destination_) {
      lead_ = std::min(lead_ + packets, kLongestLead);
    }
  }

  [[nodiscard]] Tunnel tunnel() const { return tunnel_; }
  [[nodiscard]] const Address& destination() const { return destination_; }
  /// Only mirrors use ERSPAN, so that takes less.
  [[nodiscard]] bool is_mirror() const {
    return lead_ >= (tunnel_ == Tunnel::kErspan ? kEnoughToJudge : kLeadOfMirror);
  }

 private:
  static constexpr std::uint64_t kWeightOfOthers = 100;
  static constexpr std::uint64_t kLeadOfMirror = 1000;
  static constexpr std::uint64_t kLongestLead = 10'000;

  Tunnel tunnel_ = Tunnel::kNone;
  Address destination_;
  std::uint64_t lead_ = 0;
};

}  // namespace tallycast::detector
