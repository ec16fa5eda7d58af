// The packet path: from a parsed packet to a key's counters.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "detector/ingest/both_ways.hpp"
#include "detector/ingest/matcher.hpp"
#include "detector/ingest/packet.hpp"
#include "detector/ingest/sampler.hpp"
#include "tallycast/adder.hpp"
#include "tallycast/node.hpp"

namespace tallycast::ingest {

/// What became of the input. Each field counts frames or sFlow samples, unscaled, unless it says otherwise.
struct TrafficCounters {
  std::uint64_t matched = 0;
  /// Scaled by the sampling rate.
  Counts matched_sum;
  std::uint64_t unmatched = 0;
  /// IP bytes, scaled by the sampling rate.
  std::uint64_t unmatched_bytes = 0;
  std::uint64_t not_ip = 0;
  /// Also sFlow datagrams that cannot be read, and a capture file's damaged end.
  std::uint64_t malformed = 0;
  /// Frames or sFlow datagrams that the kernel lost because its buffer was full.
  std::uint64_t dropped = 0;
  /// Frames or sFlow datagrams from before the source's first pull.
  std::uint64_t skipped = 0;
  /// sFlow datagrams from an address that is not a listed exporter.
  std::uint64_t refused = 0;
  /// Their IP header states more bytes than the frame had.
  std::uint64_t overstated = 0;
  /// As the fields of Packet: those with bytes that are only claimed, and those that are hearsay.
  std::uint64_t claimed = 0;
  std::uint64_t hearsay = 0;
  /// sFlow datagrams with samples that were counted already, and those that never came.
  std::uint64_t duplicates = 0;
  std::uint64_t missed = 0;
  /// Samples that an sFlow exporter says it could not take.
  std::uint64_t exporter_drops = 0;

  /// Named "traffic_matched" and so on.
  [[nodiscard]] std::vector<Metric> metrics() const;
};

/// When some packets passed. With all three times at zero that is in doubt: the packets are added to the totals, but to
/// no rate, and prove nothing.
struct Dating {
  /// For rates, they passed evenly between these two.
  Time from;
  Time to;
  /// A ban may rest on their having passed no earlier than this.
  Time since;
  friend bool operator==(const Dating&, const Dating&) = default;

  /// For a packet whose time is known. Those that are close together share a mark in the adder.
  static Dating at(Time time) {
    const Time start = time - time.time_since_epoch() % std::chrono::microseconds(250);
    return {start, start, start};
  }
};

/// Remembers at least the last hundred thousand hashes.
class RecentHashes {
 public:
  [[nodiscard]] bool contains(std::uint64_t hash) const { return newer_.contains(hash) || older_.contains(hash); }
  /// False if it was there.
  bool insert(std::uint64_t hash);

 private:
  absl::flat_hash_set<std::uint64_t> newer_;
  absl::flat_hash_set<std::uint64_t> older_;
};

/// Credits packets to the longest prefix of their destination. For one thread at a time; any number of sources
/// may share it. Counting takes no lock, allocates nothing and makes no system call.
class Tally {
 public:
  /// `note_sampled` is told how many packets a sample stands for, before the adder gets it.
  Tally(Matcher matcher, Adder& traffic, std::function<void(std::uint32_t)> note_sampled = {});

  /// Gives it a second adder, for the addresses that a matcher spares. It must have one before it counts by such a
  /// matcher.
  void spare_in(Adder& adder);
  /// For the packets that are counted from now on.
  void date(const Dating& dating) {
    if (dating != dating_) {
      redate(dating);
    }
  }
  /// Counts one packet that stands for `rate` of them. It reaches the adder by the next flush().
  void count(const Packet& packet, std::uint32_t rate = 1, Print print = 0, Worth worth = {});
  void flush();
  [[nodiscard]] Key key_of(const Address& address) const { return matcher_.match(address); }
  [[nodiscard]] bool tracks(const Address& address) const { return key_of(address) != kNoKey; }
  /// Later packets use `matcher`. Returns the old one, so that the caller can free it off the packet thread.
  Matcher replace(Matcher matcher);

  /// What all sources have seen lately, so that none counts it again.
  [[nodiscard]] RecentHashes& recent() { return recent_; }
  /// Whole sFlow datagrams are fewer than their samples, and so are remembered for longer.
  [[nodiscard]] RecentHashes& recent_datagrams() { return recent_datagrams_; }
  [[nodiscard]] BothWays& both_ways() { return both_ways_; }
  /// Other threads may use its const methods.
  [[nodiscard]] Sampler& sampler() { return sampler_; }
  [[nodiscard]] const Sampler& sampler() const { return sampler_; }
  [[nodiscard]] TrafficCounters& counters() { return counters_; }
  [[nodiscard]] const TrafficCounters& counters() const { return counters_; }

 private:
  struct Batch {
    std::size_t size = 0;
    std::array<Address, Matcher::kBatch> addresses;
    std::array<Counts, Matcher::kBatch> counts;
    /// Null for a packet that is not a sample.
    std::array<Sample*, Matcher::kBatch> samples;
  };
  void redate(const Dating& dating);
  void flush(Batch& batch);

  Matcher matcher_;
  Adder* traffic_;
  Adder* spared_ = nullptr;
  /// One for each family.
  std::array<Batch, 2> batches_;
  TrafficCounters counters_;
  std::function<void(std::uint32_t)> note_sampled_;
  Dating dating_{.since = Time::max()};
  RecentHashes recent_;
  RecentHashes recent_datagrams_;
  BothWays both_ways_;
  Sampler sampler_;
};

}  // namespace tallycast::ingest
