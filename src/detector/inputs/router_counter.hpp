// Counts one router's measurements as its declaration says, and names what contradicts that. It has no I/O and no
// clock.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "detector/inputs/border.hpp"
#include "detector/inputs/ipfix/ipfix_senders.hpp"
#include "detector/inputs/scale.hpp"
#include "detector/inputs/source.hpp"

namespace tallycast::detector {

class RouterCounter {
 public:
  explicit RouterCounter(Measuring declared) : declared_(std::move(declared)) {}

  /// What contradicted another declaration is forgotten.
  void declare(const Measuring& declared);
  [[nodiscard]] const Measuring& declared() const { return declared_; }
  /// Whether this replica owns the router. Another's decodes it all the same, so that a move finds it ready.
  void set_own(bool is_own) { is_own_ = is_own; }
  [[nodiscard]] bool is_own() const { return is_own_; }

  /// The ticket is that of its datagram. False if it is no traffic that enters the network.
  bool count(const Measurement& measured, const Dating& dating, const DatagramTicket& ticket, Time now,
             TrafficTally& tally);

  /// The same, but with no evidence if the samples may be copies of some that the router's memory has lost.
  DatagramTicket checked(DatagramTicket ticket, const RouterCopies& copies, Time now);
  /// Of a router that sends flows, at all its addresses.
  [[nodiscard]] FlowSenders& senders() { return senders_; }

  /// `name` begins each sentence.
  void add_troubles(const std::string& name, Time now, std::vector<InputTrouble>& troubles) const;
  /// The most packets that one sample stands for.
  [[nodiscard]] std::uint32_t sampling() const { return sampling_; }

 private:
  /// Half of the packets, rounded up and down in turn for each destination. So a packet that was measured twice counts
  /// once, and as no more than one sample.
  std::uint64_t half_of(const Packet& packet);
  void follow_rate(std::uint32_t rate, Time now);

  Measuring declared_;
  bool is_own_ = true;
  Border border_;
  SamplingScale scale_;
  /// By a hash of the destination.
  std::vector<bool> turns_;
  /// The largest rate in use, and the samples that have it.
  std::uint32_t sampling_ = 1;
  Pulse sparsest_;
  FlowSenders senders_;
  Lately forgot_;
};

}  // namespace tallycast::detector
