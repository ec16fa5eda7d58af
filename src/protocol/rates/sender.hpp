// Sends an aggregator's reports of rates to the replicas that take sums.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "protocol/state/context.hpp"
#include "protocol/sync/switch_link.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {

/// Nothing here is acknowledged or repaired. What has risen through a limit is sent several times, and each list says
/// again what the last few said.
class RateSender {
 public:
  /// Both must outlive it.
  RateSender(Context& context, const SwitchLink& link) : context_(&context), link_(&link) {}

  /// The next poll() sends it, or starts to.
  void send(const RateReport& report, Time now);
  Time poll(Time now);

 private:
  struct Part {
    Buffer bytes;
    Time made;
    Time due;
    /// For a list or survey: which of the working switches it takes.
    std::size_t way = 0;
  };

  void queue_risen(Time now);
  /// Sends up to `most` of the due parts that have been sent `nth` times. Returns how many it sent.
  std::size_t send_due(std::size_t nth, std::size_t most, Time now);
  /// The `nth` sending of a part goes through the `nth` working switch, counted from this aggregator's own.
  [[nodiscard]] NodeId switch_for(std::size_t nth, Time now) const;
  void transmit(const Part& part, NodeId through, bool is_news);

  Context* context_;
  const SwitchLink* link_;
  /// By variable: the peaks that have risen and have not been sent.
  std::map<std::uint32_t, RateReport> risen_;
  /// The parts of what has risen, by how often they have been sent.
  std::array<std::deque<Part>, 3> urgent_;
  /// The parts of lists and surveys.
  std::deque<Part> regular_;
  /// Lists take the switches in turn, or a replica that is cut off from one would never learn that a flood has ended.
  std::size_t lists_ = 0;
  Time next_urgent_ = kLongAgo;
  Time next_regular_ = kLongAgo;
};

}  // namespace tallycast
