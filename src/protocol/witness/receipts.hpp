// What a witness tells all replicas, through a switch.
#pragma once

#include <absl/container/inlined_vector.h>

#include <bitset>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "protocol/state/streams.hpp"
#include "protocol/sync/switch_link.hpp"

namespace tallycast {

/// Receipts leave on the witness's own clock and never in answer, so publishers that are kept waiting cannot add to
/// them. The publishers of a block tick together, but two syncs may share their updates. So a block's receipt waits a
/// little for any publisher that is due, and most ticks need only one.
class Receipts {
 public:
  Receipts(Context& context, SwitchLink& link, const Streams& streams, const KnownLives& lives);

  /// The next receipt will say how far the disk has this publisher's newest life.
  void list(std::uint16_t publisher, Time now);
  /// Shows it every admitted frame.
  void on_frame(NodeId from, const Frame& frame);
  void on_detour(NodeId from, const Detour& detour, Time now);
  /// Without `with_progress` it proves no freshness.
  Time poll(bool with_progress, Time now);

 private:
  using Publishers = std::bitset<kMaxReplicas>;
  using Switches = absl::InlinedVector<NodeId, 4>;
  /// The publishers whose acknowledgments share a topic.
  struct Block {
    Topic topic{};
    std::vector<std::uint16_t> members;
    /// When its next receipt leaves at the latest.
    Time due = kNever;
    Time sent = kLongAgo;
    /// Its next receipt takes the detours.
    bool owes_detour = false;
    /// Its last one did, so the next goes straight.
    bool was_lent = false;
  };
  /// When a publisher's last tick reached the disk, and whether that followed the one before it at once.
  struct Rhythm {
    Time at = kLongAgo;
    bool steady = false;
  };

  /// The other switches that have lately been asked for, for this topic.
  [[nodiscard]] Switches detours(Topic topic, Time now) const;
  void send_progress(Time now);
  [[nodiscard]] Block& block_of(std::uint16_t publisher);
  [[nodiscard]] bool expects_more(const Block& block, Time now) const;
  [[nodiscard]] bool is_under_repair(const Block& block, Time now) const;
  void repeat_saved(Time now);
  void send_next(Block& block, Time now);
  void send_detoured(Block& block, Time now);
  void send_saved(const Block& block, const Publishers& publishers, const Switches& switches);

  Context* context_;
  SwitchLink* link_;
  const Streams* streams_;
  const KnownLives* lives_;
  /// One for all, unless some replicas hear only their own.
  std::vector<Block> blocks_;
  std::vector<Rhythm> rhythms_{kMaxReplicas};
  Publishers listed_;
  /// The publishers that have been listed since the others last were.
  Publishers named_;
  /// Those that had a life at the last repeat.
  Publishers known_;
  /// By the topic of their last Detour, these need no other block's receipts.
  Publishers reads_own_block_;
  /// Kept for its memory.
  Saved receipt_;
  Time repeat_due_ = kLongAgo;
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
