// Sends an aggregator's reports of rates to the replicas.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "protocol/fast/lane/link.hpp"
#include "protocol/machine/budget.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {

/// Nothing here is acknowledged or repaired, because a repair would come too late. Rises are repeated instead, and each
/// list says again what the last few said.
class RateSender {
 public:
  /// Both must outlive it.
  RateSender(Context& context, const FastLink& link) : context_(&context), link_(&link) {}

  /// The next poll() sends it, or starts to.
  void send(const RateReport& report, Time now);
  Time poll(Time now);

 private:
  struct Part {
    Buffer bytes;
    Time made;
    /// Lists take the two sides in turn. Anything else goes through both.
    std::optional<std::size_t> list_number;
    /// Of rises that fit one frame: all that decides what a replica does with them. Otherwise empty.
    Buffer gist;
  };
  /// Parts that leave a few at a time, so that a storm stays within a socket's buffer.
  struct Queue {
    std::size_t burst = 0;
    Duration pause{};
    std::deque<Part> parts;
    Time next = kLongAgo;

    void push(std::vector<Part> more);
  };
  /// What has risen through a limit in one variable.
  struct Rises {
    /// With the peaks that have not been sent. A larger flood can still overtake them.
    RateReport waiting;
    /// The largest of those that have, each with the time of its last repeat.
    std::vector<std::pair<RatePeak, Time>> recent;
    /// Every replica reads several copies of each report. So in a storm, rises wait up to 5 ms to share one.
    Budget reports{200, 32};
  };

  static std::vector<Part> parts_of(const RateReport& report, std::optional<std::size_t> list_number, Time now);
  /// See RecentRises.
  [[nodiscard]] Topic name_of(const Part& part, Kind kind, Moment made) const;
  void queue_rises(Rises& rises, Time now);
  void repeat(Rises& rises, Time now);
  Time send_burst(Queue& queue, Time now);
  /// See FastLink::alternate_switches.
  void transmit(std::span<const Part> parts, Kind kind, std::size_t side, Time now);

  Context* context_;
  const FastLink* link_;
  /// By variable.
  std::map<std::uint32_t, Rises> rises_;
  /// A lone flood goes at once, and in a storm the pause lets floods share frames.
  Queue news_{.burst = 32, .pause = std::chrono::microseconds(500)};
  Queue lists_{.burst = 16, .pause = std::chrono::milliseconds(2)};
  Time repeat_due_ = kNever;
  /// By variable, since each must reach a replica that hears only one side.
  std::map<std::uint32_t, std::size_t> lists_made_;
  /// Present rates that keep changing must leave the switches' pace to the rises.
  Budget present_news_{50, 24};
  std::size_t presents_made_ = 0;
};

}  // namespace tallycast
