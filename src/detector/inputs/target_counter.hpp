// The packet path's part in limits for hosts and for kinds of traffic.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "detector/packets/traffic_match.hpp"
#include "detector/prefixes/prefix_table.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {
class TargetAdder;
}

namespace tallycast::detector {

constexpr RateTarget target_of(const Prefix& prefix, std::uint32_t limit) {
  return {prefix.address().high, prefix.address().low, limit, static_cast<std::uint8_t>(prefix.length()),
          prefix.family() == Family::kIpv6};
}
constexpr Prefix prefix_of(const RateTarget& target) {
  return {{target.is_ipv6 ? Family::kIpv6 : Family::kIpv4, target.high, target.low}, target.length};
}

/// One limit, as it applies to some addresses.
struct Counted {
  TrafficMatch match;
  /// A packet counts for its destination's prefix of this length, or for its tracked prefix if that is longer.
  std::uint8_t length = 0;
  /// For RateTarget::limit. A ban may rest on what counts under the second.
  std::uint32_t limit = 0;
  std::uint32_t proving_limit = 0;
};

/// It is immutable, but only one thread at a time may count.
class TargetCounter {
 public:
  /// What it needs of a packet once the frame has gone.
  struct Noted {
    MatchedFields fields;
    /// Of each packet's bytes, so many are no evidence.
    std::uint32_t claimed_bytes = 0;
    std::uint32_t sampling = 1;
    bool proves = true;
    /// As Packet::weight_in_targets.
    std::uint8_t weight = 1;
  };

  /// An address has the limits of the longest of these prefixes that holds it. The adder must outlive it.
  TargetCounter(const std::map<Prefix, std::vector<Counted>>& limits, const PrefixTable& table, TargetAdder& adder);

  [[nodiscard]] Noted note(const Packet& packet, std::uint32_t sampling, bool proves) const {
    // Without kinds it is cheap to count every packet.
    const std::uint8_t weight = has_kinds_ ? packet.weight_in_targets : 1;
    return {has_kinds_ ? MatchedFields::of(packet) : MatchedFields{}, packet.claimed_bytes, sampling * weight,
            proves && !packet.is_hearsay, weight};
  }
  /// For traffic that is in the rate of this key. The tick has it after the next flush().
  void count(const Address& destination, Key key, const Noted& packet, Counts counts, Period passed) const;
  /// The same for counts of which only their tracked prefix is known. A limit that needs more has them reported.
  void count_whole(const Prefix& tracked, Counts counts, Period passed) const;
  void flush() const;

 private:
  /// From each of these addresses up to the next, the limits are those at the same position in `places_`.
  std::vector<Address> starts_{Address{}};
  std::vector<std::uint32_t> places_{0};
  std::vector<std::vector<Counted>> limits_{1};
  /// Of each key's prefix. Empty if every limit is for single addresses.
  std::vector<std::uint8_t> lengths_;
  bool has_kinds_ = false;
  TargetAdder* adder_;
};

}  // namespace tallycast::detector
