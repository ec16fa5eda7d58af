// What an actor gets of an ingress's samples.
#pragma once

#include "detector/attacks/sample_sender.hpp"

namespace tallycast::detector {

inline constexpr CommonTime kExactTime{.basis = ClockBasis::kHosts};

/// All that the sampler has, of the key 0 unless the interest says otherwise.
inline SampledTraffic sent_by(const PacketSampler& sampler, Time now, SampleInterest interest = {},
                              const Configuration& configuration = {}, std::size_t samples = 256) {
  SampleSender sender(3, 1);
  interest.since = now;
  sender.flag(interest, true, now);
  sender.cut({&sampler, &configuration, kExactTime, 1, samples}, now);
  return read_batches(sender.parcel_for(0).bytes, kExactTime).at(0).pieces.back().traffic;
}

}  // namespace tallycast::detector
