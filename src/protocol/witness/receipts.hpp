// What a witness tells all replicas, through a switch.
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "protocol/state/streams.hpp"
#include "protocol/sync/standing_queue.hpp"
#include "protocol/sync/switch_link.hpp"

namespace tallycast {

/// Receipts leave on the witness's own clock and never in answer, so publishers that are kept waiting cannot add to
/// them.
class Receipts {
 public:
  Receipts(Context& context, SwitchLink& link, const Streams& streams, const KnownLives& lives);

  /// The next receipt will say how far the disk has this publisher's newest life.
  void list(std::uint16_t publisher) { listed_.push_back(publisher); }
  /// Shows it every admitted frame.
  void on_frame(NodeId from, const Frame& frame, Time now);
  void on_detour(NodeId from, const Detour& detour, Time now);
  /// Without `with_progress` it proves no freshness.
  Time poll(bool with_progress, Time now);

 private:
  /// The other switches that have lately been asked for, for this topic.
  [[nodiscard]] std::vector<NodeId> detours(Topic topic, Time now) const;
  [[nodiscard]] std::uint32_t lag_us(Time now) const;
  void send_progress(Time now);
  [[nodiscard]] Topic topic_of(std::uint16_t publisher) const {
    return in_blocks_ ? saved_topic_of(publisher) : kSavedTopic;
  }
  void repeat_saved(Time now);
  /// Sorts the publishers. With `on_detours` the receipts go only through those, and otherwise only through the current
  /// switch.
  void send_saved(std::vector<std::uint16_t>& publishers, bool on_detours, Time now);

  Context* context_;
  SwitchLink* link_;
  const Streams* streams_;
  const KnownLives* lives_;
  /// Whether acknowledgments go to the topics of their blocks, or all to one.
  bool in_blocks_;
  std::vector<std::uint16_t> listed_;
  /// The publishers that a receipt has named since the others were last listed.
  std::bitset<kMaxReplicas> named_;
  Time repeat_due_ = kLongAgo;
  StandingQueue queue_;
  /// By aggregator: when it last said how far it lags, and how far.
  std::vector<std::pair<Time, std::uint32_t>> aggregators_;
  Buffer low_bits_;
  /// By the switch to be avoided, the one to send through, and the topic. Without a topic it is for all receipts.
  std::map<std::tuple<NodeId, NodeId, std::optional<Topic>>, Time> detour_until_;
  /// The last Progress went through the current switch.
  bool went_straight_ = false;
  Time progress_due_ = kLongAgo;
  /// When the oldest receipt that has not been echoed was sent.
  Time unechoed_since_ = kNever;
};

}  // namespace tallycast
