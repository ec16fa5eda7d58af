// The packet path: from a parsed packet to a key's counters.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "detector/inputs/early_traffic.hpp"
#include "detector/inputs/exporter_gate.hpp"
#include "detector/inputs/ipfix/ipfix_memo.hpp"
#include "detector/inputs/survey/survey.hpp"
#include "detector/inputs/target_counter.hpp"
#include "detector/packets/packet.hpp"
#include "detector/packets/sampler.hpp"
#include "detector/prefixes/matcher.hpp"
#include "tallycast/adder.hpp"
#include "tallycast/node.hpp"

namespace tallycast::detector {

/// What became of the input. Each field counts frames, samples or flow records, unscaled, unless it says otherwise.
struct TrafficCounters {
  std::uint64_t matched = 0;
  /// Scaled by the sampling rate.
  Counts matched_sum;
  std::uint64_t unmatched = 0;
  /// IP bytes, scaled by the sampling rate.
  std::uint64_t unmatched_bytes = 0;
  std::uint64_t not_ip = 0;
  /// Also datagrams that cannot be read, and a capture file's damaged end.
  std::uint64_t malformed = 0;
  /// Frames or datagrams that the kernel lost because its buffer was full.
  std::uint64_t dropped = 0;
  /// Frames or datagrams from before the source's first pull.
  std::uint64_t skipped = 0;
  /// Datagrams from a router that is not declared.
  std::uint64_t refused = 0;
  /// They were not measured as they entered the network, by their router's declaration.
  std::uint64_t not_entering = 0;
  /// Their IP header states more bytes than the frame had.
  std::uint64_t overstated = 0;
  /// As the fields of Packet: those with bytes that are only claimed, and those that are hearsay.
  std::uint64_t claimed = 0;
  std::uint64_t hearsay = 0;
  /// sFlow datagrams with samples that were counted already, and those that never came.
  std::uint64_t duplicates = 0;
  std::uint64_t missed = 0;
  /// Samples and records of the exporters that another replica owned.
  std::uint64_t left_to_owner = 0;
  /// The packets behind the samples and records that no replica is known to have counted.
  std::uint64_t left_out_packets = 0;
  /// Packets that an old copy of the prefixes has counted, and whose addresses found no room.
  std::uint64_t unplaced_packets = 0;
  /// Samples that an sFlow exporter says it could not take.
  std::uint64_t exporter_drops = 0;
  /// Of IPFIX and NetFlow: datagrams that came again, and sequence numbers that never came.
  std::uint64_t flow_duplicates = 0;
  std::uint64_t flows_missed = 0;
  /// The sets that were given up for lack of their template, and the records for lack of their sampling rate.
  std::uint64_t without_template = 0;
  std::uint64_t without_rate = 0;

  /// Named "traffic_matched" and so on.
  [[nodiscard]] std::vector<Metric> metrics() const;
};

/// Some packets passed at unknown moments between these two times. With both at zero they have no time: they are added
/// to the totals, but to no rate, and prove nothing.
struct Dating {
  Time from;
  Time to;
  friend bool operator==(const Dating&, const Dating&) = default;

  /// For a packet whose time is known.
  static Dating at(Time time) { return {std::chrono::floor<Grain>(time), std::chrono::floor<Grain>(time)}; }
  /// Clock starts with the host, so `from` may be negative. It is kept off zero, which stands for no time.
  static Dating between(Time from, Time to) {
    const Time begin = std::chrono::floor<Grain>(from);
    return {begin == Time{} ? begin - Grain{1} : begin, std::chrono::ceil<Grain>(to)};
  }

 private:
  /// Packets that are this close together share a mark in the adder.
  using Grain = std::chrono::duration<std::int64_t, std::ratio<1, 4000>>;
};

/// Credits packets to the longest prefix of their destination. For one thread at a time; any number of sources
/// may share it. Counting takes no lock and makes no system call. Once the table is confirmed, it allocates nothing.
class TrafficTally {
 public:
  /// `note_sampled` is told how many packets a sample stands for and how large each is, before the adder gets it.
  TrafficTally(Matcher matcher, Adder& traffic, std::function<void(std::uint32_t, std::uint32_t)> note_sampled = {});

  /// Gives it a second adder, for the addresses that a matcher spares. It must have one before it counts by such a
  /// matcher.
  void spare_in(Adder& adder);
  /// Gives it an adder for the packets that stand for several, so that the others are not judged as samples.
  void sample_in(Adder& adder);
  /// Gives it an adder that feeds only the rates. It must have one before its gates are declared.
  void signal_in(Adder& adder);
  /// Later packets also count for their targets by this one, unless it is null. It gets the old one in exchange.
  void swap_targets(std::unique_ptr<TargetCounter>& targets) {
    flush();
    targets_.swap(targets);
  }
  /// For the packets that are counted from now on.
  void date(const Dating& dating) { date(dating, traffic_); }
  /// Counts one packet that stands for `rate` of them. It reaches the adder by the next flush(). Unless it
  /// `proves`, no ban rests on it.
  void count(const Packet& packet, std::uint32_t rate = 1, bool proves = true);
  /// The same for one that was picked from `rate` lost packets. They enter the rates, and no total or counter.
  void estimate(const Dating& dating, const Packet& packet, std::uint32_t rate);
  /// The same for one in a router's datagram, whose ticket may keep it out of the rates or the totals.
  void count_at(const DatagramTicket& ticket, const Dating& dating, const Packet& packet, std::uint32_t rate,
                bool proves = true);
  /// Counts or reports what the gates have kept and now decided. Call it before the keys change.
  void take_decided();
  void flush();
  [[nodiscard]] Key key_of(const Address& address) const { return matcher_.match(address); }
  [[nodiscard]] bool tracks(const Address& address) const { return key_of(address) != kNoKey; }
  /// Later packets use `matcher`. Returns the old one, so that the caller can free it off the packet thread.
  /// It adds the early counts again by their addresses, so withdraw early_counts() from the variable first.
  Matcher replace(Matcher matcher);
  /// Tells it the matcher's table. What it counts for unconfirmed keys, or for none, is *early*.
  void follow(const PrefixTable& table);
  /// What to withdraw before `next` is used: all that replace() will add again, and all that cannot be placed.
  [[nodiscard]] std::vector<Entry> early_counts(const PrefixTable& next);
  /// TrafficCounters::unplaced_packets, for ten minutes from when this is first asked after there are any.
  [[nodiscard]] std::uint64_t lately_unplaced(Time now) {
    unplaced_since_ = counters_.unplaced_packets == 0 ? now : std::min(unplaced_since_, now);
    return now - unplaced_since_ < std::chrono::minutes(10) ? counters_.unplaced_packets : 0;
  }
  /// As KeptDatagrams::move_keys, for every gate. Early counts go by their addresses instead.
  void move_aside(const std::function<std::optional<Key>(Key)>& move);

  [[nodiscard]] ExporterGates& gates() { return gates_; }
  [[nodiscard]] FlowMemos& memos() { return memos_; }
  [[nodiscard]] RouterSurvey& survey() { return survey_; }
  /// Other threads may use its const methods.
  [[nodiscard]] PacketSampler& sampler() { return sampler_; }
  [[nodiscard]] const PacketSampler& sampler() const { return sampler_; }
  [[nodiscard]] TrafficCounters& counters() { return counters_; }
  [[nodiscard]] const TrafficCounters& counters() const { return counters_; }

 private:
  struct Batch {
    std::size_t size = 0;
    std::array<Address, Matcher::kBatch> addresses;
    std::array<Counts, Matcher::kBatch> counts;
    /// One packet in so many was measured.
    std::array<std::uint32_t, Matcher::kBatch> rates;
    /// Null for a packet that is not a sample.
    std::array<Sample*, Matcher::kBatch> samples;
    std::array<TargetCounter::Noted, Matcher::kBatch> noted;
  };
  [[nodiscard]] Adder* adder_for(std::uint32_t rate) const {
    return rate > 1 && adder_ == traffic_ ? sampled_ : adder_;
  }
  void settle(Fate fate, const KeptCount& count);
  void date(const Dating& dating, Adder* adder, bool is_estimate = false) {
    if (dating != dating_ || adder != adder_ || is_estimate != is_estimate_) {
      redate(dating, adder, is_estimate);
    }
  }
  void redate(const Dating& dating, Adder* adder, bool is_estimate);
  void flush(Batch& batch);
  void add_untimed(const Address& address, Counts counts);
  [[nodiscard]] std::optional<Address> address_of(Key key) const;

  Matcher matcher_;
  Adder* traffic_;
  Adder* sampled_ = traffic_;
  Adder* spared_ = nullptr;
  Adder* signals_ = nullptr;
  /// The one that has the dating.
  Adder* adder_ = traffic_;
  bool is_estimate_ = false;
  std::unique_ptr<TargetCounter> targets_;
  /// One for each family.
  std::array<Batch, 2> batches_;
  TrafficCounters counters_;
  std::function<void(std::uint32_t, std::uint32_t)> note_sampled_;
  std::optional<Dating> dating_;
  ExporterGates gates_;
  /// Empty once the whole table is confirmed.
  std::optional<EarlyTraffic> early_;
  Time unplaced_since_ = Time::max();
  FlowMemos memos_;
  RouterSurvey survey_;
  PacketSampler sampler_;
};

}  // namespace tallycast::detector
