// Counts what one address sends as IPFIX or NetFlow, and follows what that shows about it. It has no I/O and no clock.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "detector/inputs/exporter_clock.hpp"
#include "detector/inputs/ipfix/ipfix_decoder.hpp"
#include "detector/inputs/ipfix/ipfix_directions.hpp"
#include "detector/inputs/ipfix/ipfix_sequence.hpp"
#include "detector/inputs/source.hpp"

namespace tallycast::ingest {

/// A datagram as it came.
struct FlowArrival {
  FlowMessage message;
  std::uint16_t port = 0;
  /// Of its bytes.
  std::uint64_t hash = 0;
  Time time;
  std::uint64_t sender_hash = 0;
};

/// The bytes that are left to all exporters of one input.
struct FlowMemory {
  std::size_t for_templates = std::size_t{64} << 20U;
  std::size_t for_waiting = std::size_t{64} << 20U;
};

/// In all its calls, `now` is the time of the pull.
class FlowExporter {
 public:
  /// The arguments must outlive it.
  FlowExporter(const ExporterOptions& options, FlowMemory& memory, Unwrapper& unwrapper);

  /// `gate` is called only for a datagram with traffic, and gives null if there is no room.
  void count(const FlowArrival& arrival, Time now, const std::function<ExporterGate*()>& gate, Tally& tally);
  /// Counts the records that need wait no longer, and gives up on what is overdue. `gate` is null if it has none.
  void sweep(Time now, const ExporterGate* gate, Tally& tally);

  /// `name` begins each sentence.
  void add_troubles(const std::string& name, Time now, std::vector<Trouble>& troubles) const;
  /// Another replica owned it at the last sweep, and reports on it.
  [[nodiscard]] bool is_left() const { return is_left_; }
  [[nodiscard]] std::uint32_t sampling() const { return std::max(sampling_.value(), 1U); }
  /// The longest that a record's has been lately.
  [[nodiscard]] Duration interval() const { return interval_.value(); }
  [[nodiscard]] bool forgotten(Time now) const { return datagrams_.quiet_for(now) > kExporterRemembered; }

 private:
  struct Domain {
    ExporterClock clock;
    FlowSequence sequence;
    /// The time in the header of its latest datagram with traffic.
    std::optional<std::uint32_t> previous_ms;
    Time heard;
  };

  /// The part of a datagram that lacks a template or a rate. Its gate has made it this replica's, or will show whether
  /// it is.
  struct Waiting {
    FlowHeader header;
    std::uint16_t port = 0;
    std::vector<std::pair<std::uint16_t, std::vector<std::uint8_t>>> sets;
    std::vector<FlowRecord> records;
    Time came;
    /// As ExporterGate's, while that waits.
    std::optional<std::uint64_t> tenure;

    [[nodiscard]] std::size_t bytes() const;
    void give_up(TrafficCounters& counters) const;
  };

  Domain& domain_of(const FlowHeader& header, Time now);
  /// Readies new records to be counted, and drops those that repeat others.
  void sift(std::vector<FlowRecord>& records, Time came, Time now, const Tally& tally);
  /// Gives the input's rate to a record that has none.
  void settle_rate(FlowRecord& record, Time now);
  /// The exporter has lately stated a lower rate than its input does.
  [[nodiscard]] bool contradicts_input(Time now) const;
  Dating date(const FlowRecord& record, const ExporterClock::Timing& sent, const Domain& domain, Time now);
  /// Adds to `waiting` what of `flows` cannot be counted yet, and keeps it if there is room.
  void keep(Waiting waiting, const DecodedFlows& flows, Tally& tally);
  void retry(Waiting waiting, Time now, Tally& tally);
  void add_losses(Time now, const std::function<void(std::string_view, std::string_view)>& add) const;

  const ExporterOptions* options_;
  Unwrapper* unwrapper_;
  FlowDecoder decoder_;
  /// By version and id.
  std::map<std::pair<std::uint16_t, std::uint32_t>, Domain> domains_;
  std::array<FlowDirections, 2> directions_;
  /// Oldest first.
  std::deque<Waiting> waiting_;
  Quota waiting_quota_;
  /// All that waits has been tried at this revision of the decoder.
  std::uint64_t tried_revision_ = 0;
  bool awaits_gate_ = false;
  bool is_left_ = false;

  Legibility legibility_;
  Pulse datagrams_;
  Pulse traffic_;
  RecentMost<std::uint32_t> sampling_;
  RecentMost<Duration> interval_;
  /// When the newest records came that lack one.
  Lately lacks_template_;
  Lately lacks_rate_;
  /// The last rate that it stated below the input's, and when.
  std::optional<std::pair<std::uint32_t, Time>> lower_rate_;
  Lately doubted_;
  Lately skipped_;
  Lately late_;
  Lately untimed_;
  Lately too_old_;
  Lately counted_half_;
};

}  // namespace tallycast::ingest
