// Counts one sFlow exporter's datagrams, and follows what they show about it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "detector/ingest/exporter_clock.hpp"
#include "detector/ingest/pulse.hpp"
#include "detector/ingest/sflow.hpp"
#include "detector/ingest/sharing.hpp"
#include "detector/ingest/source.hpp"

namespace tallycast::ingest {

class SflowExporter {
 public:
  /// All sub-agents of one router have the same `router`.
  SflowExporter(std::uint64_t router, Sharing sharing) : router_(router), sharing_(std::move(sharing)) {}

  /// Counts the samples that have not come before, by this way or another. `now` is the time of the pull.
  void count(SflowDatagram& datagram, Bytes bytes, Time arrival, Time now, Unwrapper& unwrapper, Tally& tally);
  /// Gives up on the datagrams that are overdue.
  void sweep(Time now, Tally& tally);

  void add_prints(Time now, Shown& shown) const;
  void yield_to(const Standing& standing, Time asked);
  [[nodiscard]] bool is_shared() const { return sharing_.is_shared(); }

  /// `name` begins each sentence.
  void add_troubles(const std::string& name, Time now, std::vector<Trouble>& troubles) const;
  [[nodiscard]] std::uint32_t sampling() const { return sampling_; }
  /// One that has stopped sending is reported for that.
  [[nodiscard]] Duration hold(Time now) const { return samples_.overdue(now) ? Duration{} : clock_.hold(now); }
  [[nodiscard]] bool has_sampled() const { return samples_.beaten(); }
  /// It has been silent for so long that it must have been retired.
  [[nodiscard]] bool forgotten(Time now) const { return datagrams_.quiet_for(now) > std::chrono::hours(24); }

 private:
  /// What the samples of one data source have said.
  struct Port {
    std::uint32_t sequence = 0;
    /// The highest count of drops, and when a sample last had it.
    std::uint32_t drops = 0;
    Lately drops_stated;
    /// The pool when the present round began, and what the samples since stand for.
    std::uint32_t round_pool = 0;
    std::uint32_t pool = 0;
    Time round_began;
    std::uint64_t round_packets = 0;
  };

  void follow_sequence(const SflowDatagram& datagram, Time now, Tally& tally);
  Port& port_of(const FlowSample& sample);
  /// True if the port numbers its samples, so that this one's bytes are like no other's.
  bool follow_sample(Port& port, FlowSample& sample, Time now, Tally& tally);
  void follow_pool(Port& port, const FlowSample& sample, Time now);
  void follow_dating(double share, std::size_t samples, Time now);
  void follow_rate(std::uint32_t rate, Time now);
  void correct_length(FlowSample& sample);
  Dating dating_of(const FlowSample& sample, const ExporterClock::Verdict& verdict, Tally& tally);
  Worth worth_of(const FlowSample& sample, Time now, Tally& tally);

  std::uint64_t router_;
  std::optional<std::uint32_t> highest_sequence_;
  std::uint32_t uptime_ms_ = 0;
  /// Skipped numbers that may yet come out of order, and since when.
  std::uint32_t awaited_ = 0;
  Time awaited_since_;
  std::map<std::uint64_t, Port> ports_;
  bool gives_true_lengths_ = false;
  ExporterClock clock_;
  std::minstd_rand random_{std::random_device()()};
  Sharing sharing_;
  Legibility legibility_;
  /// The largest rate in use, and the samples that have it.
  std::uint32_t sampling_ = 1;
  Pulse sparsest_;
  Pulse datagrams_;
  Pulse samples_;
  Lately skipped_;
  Lately dropped_;
  Lately capped_;
  Lately late_;
  Lately caught_up_;
  Lately counted_twice_;
  Lately counted_half_;
  /// By how many samples more than half were dated in the present round, and whether the last round fell short.
  double dated_lead_ = 0;
  Time dating_round_ends_;
  bool dated_poorly_ = false;
  Lately undated_;
};

}  // namespace tallycast::ingest
