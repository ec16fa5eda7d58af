// Decodes and dates what one address of a router sends as IPFIX or NetFlow. It has no I/O and no clock.
#pragma once

#include <algorithm>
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
#include "detector/inputs/exporter_source.hpp"
#include "detector/inputs/ipfix/ipfix_decoder.hpp"
#include "detector/inputs/ipfix/ipfix_legibility.hpp"
#include "detector/inputs/ipfix/ipfix_sequence.hpp"
#include "detector/inputs/router_counter.hpp"

namespace tallycast::detector {

/// What all exporters of one input share.
struct FlowMemory {
  /// In bytes. Only declared addresses have an exporter, so the declarations bound what is their own.
  QuotaPool for_templates{.own = FlowDefinitions::kMostBytes};
  QuotaPool for_waiting{.left = std::size_t{64} << 20U, .own = std::size_t{64} << 10U};
  QuotaPool for_spares = for_waiting;
  /// How many more of these they may have, beyond one each.
  QuotaPool domains{.left = std::size_t{1} << 17U, .own = 63};
  QuotaPool sessions{.left = std::size_t{1} << 17U, .own = 127};
};

/// In all its calls, `now` is the time of the pull.
class FlowExporter {
 public:
  /// The arguments must outlive it.
  FlowExporter(const Router& router, RouterCounter& counter, FlowMemory& memory, Unwrapper& unwrapper);

  /// `message` is what the delivery's bytes hold.
  void count(const FlowMessage& message, const RouterDatagram& delivery, Time now, TrafficTally& tally);
  /// Counts the records that need wait no longer, and gives up on what is overdue.
  void sweep(Time now, TrafficTally& tally);
  /// No more datagrams may come, so what still waits goes to the router's estate.
  void close(TrafficTally& tally);

  /// `name` begins each sentence.
  void add_troubles(const std::string& name, Time now, std::vector<InputTrouble>& troubles) const;
  /// The longest that a record's has been lately.
  [[nodiscard]] Duration interval() const { return interval_.value(); }

 private:
  struct Domain {
    ExporterClock clock;
    FlowSequence sequence;
    /// The time in the header of its latest datagram with traffic.
    std::optional<std::uint32_t> previous_ms;
    Time heard;
  };

  /// The part of a datagram that lacks a template or a rate.
  struct Waiting {
    using Sets = std::vector<std::pair<std::uint16_t, std::vector<std::uint8_t>>>;

    FlowOrigin origin;
    Sets sets;
    std::vector<FlowRecord> records;
    Time came;
    DatagramTicket ticket;
    /// Of its datagram.
    std::uint64_t name = 0;
    FlowSenders::Kin kin = 0;
    /// It has gone to the router's estate, which reports what nobody finds. It still counts if it can be read later.
    bool is_left = false;
    /// The router's holder may count these, so they are not read unless it says that it has not had them.
    Sets offered;

    /// As in UnreadSet.
    [[nodiscard]] std::uint64_t name_of(std::uint16_t template_id) const;
    [[nodiscard]] std::size_t bytes() const;
  };

  [[nodiscard]] const Measuring& declared() const { return counter_->declared(); }
  Domain& domain_of(const FlowHeader& header, Time now);
  /// Readies new records to be counted.
  void sift(std::vector<FlowRecord>& records, Time now, const TrafficTally& tally);
  /// Whether only the router's options can say which of the declared rates the record has.
  [[nodiscard]] bool lacks_rate(const FlowRecord& record) const;
  /// Counts the records. Those that lack a rate count at the least for now, and are kept with the unread sets if there
  /// is room. Gives the kin of a sender at another address that had brought some.
  std::optional<FlowSenders::Kin> count_or_keep(const DecodedFlows& flows, Waiting waiting,
                                                const std::function<Dating(const FlowRecord&)>& date_of, Time now,
                                                TrafficTally& tally);
  /// That of a sender at another address of the router, if it has brought the very same record.
  std::optional<FlowSenders::Kin> first_to_bring(const FlowRecord& record, const Waiting& from, RouterCopies& copies,
                                                 Time now) const;
  Dating date(const FlowRecord& record, const ExporterClock::Timing& sent, const Domain& domain, Time now);
  /// `is_likely_heir` says that it may take the last of the room.
  void keep_spare(const FlowMessage& message, Waiting spare, bool is_likely_heir);
  /// Gives its bytes.
  std::size_t drop_spare();
  /// Counts the spare sets that the bequest names, and takes them out of it.
  void inherit(Bequest& bequest, Time now, TrafficTally& tally);
  /// Takes back the offered sets that the holder's answer names, and drops the others.
  void take_back(Bequest& answer);
  /// Those that are left come first.
  std::deque<Waiting>::iterator first_not_left() { return std::ranges::partition_point(waiting_, &Waiting::is_left); }
  void follow_estate(Time now, TrafficTally& tally);
  void retry(Waiting waiting, Time now, TrafficTally& tally);
  void give_up(const Waiting& waiting, TrafficTally& tally) const;

  /// Takes a cause, and the rest of a sentence.
  using AddTrouble = std::function<void(std::string_view cause, std::string_view what, bool blinds)>;
  /// A router may send all its records in one batch for each timeout.
  [[nodiscard]] Duration patience() const { return std::max(2 * interval(), router_->silent_after); }
  void add_losses(Time now, const AddTrouble& add) const;
  void add_untimed(Time now, const AddTrouble& add) const;
  void add_contradictions(Time now, const AddTrouble& add) const;

  const Router* router_;
  RouterCounter* counter_;
  FlowMemory* memory_;
  Unwrapper* unwrapper_;
  FlowDecoder decoder_;
  /// Absent until its first datagram.
  std::optional<Address> address_;
  Time next_memo_;
  /// By version and id.
  std::map<std::pair<std::uint16_t, std::uint32_t>, Domain> domains_;
  Quota domain_quota_;
  /// Oldest first.
  std::deque<Waiting> waiting_;
  Quota waiting_quota_;
  /// The latest answer that it has taken, by when its bequest was made.
  Time answered_;
  /// The latest datagrams, oldest first, in case their holder cannot read them and leaves them to this replica.
  std::deque<Waiting> spares_;
  Quota spare_quota_;
  /// All that waits has been tried at this revision of the decoder, and under these declared rates.
  std::pair<std::uint64_t, Sampling> tried_;

  FlowLegibility legibility_;
  Pulse datagrams_;
  Pulse traffic_;
  RecentMost<Duration> interval_;
  /// When the newest records came that lack one.
  Lately lacks_template_;
  Lately lacks_rate_;
  Lately crowded_;
  Lately undated_;
  Losses skipped_;
  Lately late_;
  Lately untimed_;
  /// The longest that a record has been since one was last too long for the declaration.
  Duration longest_{};
  Lately overdue_;
  Lately joined_;
  Lately surplus_;
};

}  // namespace tallycast::detector
