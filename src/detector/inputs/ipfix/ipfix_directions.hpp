// Counting a flow once that a router measures both as it arrives and as it leaves.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "detector/inputs/ipfix/ipfix_record.hpp"

namespace tallycast::ingest {

/// The two records of one flow can come minutes apart, so their sums cannot be balanced as sFlow's are. But they state
/// their direction. So a departure counts only if the router does not measure arrivals at the port by which it came.
/// For one router and one address family.
class FlowDirections {
 public:
  enum class Outcome : std::uint8_t {
    kCounts,
    kRepeats,
    /// It is left out, though the ports do not show that its traffic is counted in the other direction.
    kMayRepeat,
  };

  /// None of the record's packets passed before `began`.
  Outcome add(const FlowRecord& record, Time began, Time now) {
    const bool is_named = record.input != 0 && (ports_.size() < kMostPorts || ports_.contains(record.input));
    Port& port = is_named ? ports_[record.input] : unnamed_;
    const auto has_other_way = [&](const Port& one) {
      return record.departs ? one.arrival > now - kArrivalsRemembered : one.counted_departure > began;
    };
    Outcome outcome = has_other_way(is_named ? unnamed_ : all_) ? Outcome::kMayRepeat : Outcome::kCounts;
    outcome = is_named && has_other_way(port) ? Outcome::kRepeats : outcome;
    if (!record.departs) {
      port.arrival = all_.arrival = now;
    } else if (outcome == Outcome::kCounts) {
      port.counted_departure = all_.counted_departure = now;
    }
    return outcome;
  }

 private:
  static constexpr std::size_t kMostPorts = 2048;
  /// Over the longest default timeout of a flow, which is Cisco's 30 minutes.
  static constexpr Duration kArrivalsRemembered = std::chrono::minutes(35);

  /// When the last record of each kind came.
  struct Port {
    Time arrival = Time::min();
    Time counted_departure = Time::min();
  };

  absl::flat_hash_map<std::uint32_t, Port> ports_;
  Port unnamed_;
  Port all_;
};

}  // namespace tallycast::ingest
