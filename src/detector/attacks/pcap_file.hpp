// The pcap files of attacks, which are of raw IP and have at most 500 packets.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "detector/attacks/attack_parts.hpp"
#include "detector/packets/sampler.hpp"

namespace tallycast::detector {

/// Each part of the attack has packets in proportion to its traffic, and some however weak it is. `samples` are in
/// order of time, and their times become those of the wall clock when `to_wall` is added.
std::string to_pcap(std::span<const Sample> samples, Duration to_wall);

struct PcapPart {
  std::string_view file;
  Stretch stretch;
  double share = 0;
};
/// One file in which the packets of each stretch have its share.
std::string join_pcaps(std::span<const PcapPart> parts);

}  // namespace tallycast::detector
