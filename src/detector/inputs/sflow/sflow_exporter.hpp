// Counts one sFlow sub-agent's datagrams, and follows what they show about it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "detector/inputs/exporter_clock.hpp"
#include "detector/inputs/exporter_hold.hpp"
#include "detector/inputs/exporter_source.hpp"
#include "detector/inputs/pulse.hpp"
#include "detector/inputs/router_counter.hpp"
#include "detector/inputs/sflow/sflow_port.hpp"
#include "detector/inputs/sflow/sflow_sequence.hpp"

namespace tallycast::detector {

/// A datagram as it came.
struct SflowArrival {
  SflowDatagram datagram;
  ExporterSocket sender;
  /// Of all its bytes. Zero for a datagram with no number, of which an exporter may well send two alike.
  std::uint64_t hash = 0;
  Time time;
  /// Another input of this replica has had these bytes.
  bool is_counted = false;
};

/// In all its calls, `now` is the time of the pull.
class SflowExporter {
 public:
  /// The counter is its router's, and must outlive it. `identity` tells it from all other sub-agents.
  SflowExporter(RouterCounter& counter, std::uint64_t identity) : counter_(&counter), identity_(identity) {}

  /// For a datagram whose bytes have come before.
  void note_copy(Time now);
  /// Counts the samples that have not come by another way.
  void count(SflowArrival arrival, const DatagramTicket& given, RouterCopies& copies, Time now, Unwrapper& unwrapper,
             TrafficTally& tally);
  /// Gives up on the datagrams that are overdue.
  void sweep(Time now, TrafficTally& tally);

  /// `name` begins each sentence. `patience` is absent if its whole router is silent, which its listener reports.
  void add_troubles(const std::string& name, std::optional<Duration> patience, Time now,
                    std::vector<InputTrouble>& troubles) const;
  /// As ExporterClock's, for the runs that still send.
  [[nodiscard]] Duration shortest_interval(Time now) const;
  [[nodiscard]] bool has_sampled() const { return samples_.beaten(); }
  [[nodiscard]] const Pulse& datagrams() const { return datagrams_; }

 private:
  /// What one process sends from its start to its end. Several may run at once under one name.
  struct Run {
    ExporterSocket sender;
    Time began;
    /// Its first arrival, if the uptime then showed that the run before it had ended.
    std::optional<Time> restarted;
    ExporterClock clock;
    std::optional<Time> moved;
    SflowSequence sequence;
    HoldCheck hold_check;
    std::map<std::uint64_t, SflowPort> ports;
    /// Of those that have flow samples.
    Pulse datagrams;
    std::uint64_t datagram_count = 0;
    /// The packets behind the samples of the datagrams that are awaited.
    std::uint64_t awaited_packets = 0;
    /// Gaps up to this one were while another replica counted the router.
    std::uint64_t others_gaps = 0;
    bool was_own = false;

    [[nodiscard]] SflowSequence::Fit fit(const SflowArrival& arrival) const {
      return sequence.fit(arrival.datagram, arrival.time, clock.delay(), sender == arrival.sender);
    }
    [[nodiscard]] bool samples(Time now) const { return datagrams.beaten() && !datagrams.overdue(now); }
  };

  /// Puts the datagram's run first.
  void find_run(const SflowArrival& arrival, Time now);
  /// A run has begun, so one that has just seemed to change its socket may be two senders'.
  void doubt_moves(Time now);
  [[nodiscard]] std::optional<Duration> hold() const { return counter_->declared().timeout; }
  ExporterClock::Timing date(Run& run, const SflowArrival& arrival, std::optional<std::uint32_t> previous_ms, Time now);
  /// True if the sample's bytes are like no other's.
  bool follow_sample(Run& run, FlowSample& sample, bool is_overtaken, Time now, TrafficTally& tally);
  void follow_length(FlowSample& sample, Time now);
  void add_losses(const std::string& name, std::optional<Duration> patience, Time now,
                  std::vector<InputTrouble>& troubles) const;
  void add_doubts(const std::string& name, Time now, std::vector<InputTrouble>& troubles) const;

  RouterCounter* counter_;
  std::uint64_t identity_;
  /// The one that was heard last comes first.
  std::list<Run> runs_;
  /// The most that have sampled side by side, and when there last were as many.
  std::ptrdiff_t most_runs_ = 0;
  Time had_most_runs_;
  bool gives_true_lengths_ = false;
  Legibility legibility_;
  Pulse datagrams_;
  Pulse samples_;
  Losses skipped_;
  Losses dropped_;
  Lately late_;
  /// A fading sum of the time whose samples got no interval.
  Duration undated_for_{};
  Lately undated_;
  Duration needed_hold_{};
  Lately held_longer_;
  Lately merged_;
};

}  // namespace tallycast::detector
