// Fetching missing updates from peers.
#pragma once

#include <map>

#include "protocol/state/budget.hpp"
#include "protocol/state/ledger.hpp"
#include "protocol/sync/peers.hpp"
#include "protocol/sync/repair_window.hpp"

namespace tallycast {

/// A gap in a switch's sequence gets one request at once. Whatever is still missing after that is known by identity,
/// from a later update, a receipt or a vector, and is asked for until it comes or nobody has had it for two seconds.
class Repairer {
 public:
  Repairer(Context& context, Ledger& ledger, const SwitchLink& link, const Peers& peers);

  void on_gap(Topic topic, const RangeRequest& gap, Time now);
  /// An update has come from a peer.
  void on_update(NodeId from, Time now);
  void on_answered(const Answered& answer, Time now);
  void on_gone(NodeId from, const Gone& gone, Time now);
  Time poll(Time now);

  /// Repair would take too long, or the bodies are gone.
  [[nodiscard]] bool needs_snapshot() const { return needs_snapshot_; }
  void on_snapshot(Time now);

 private:
  /// What one turn asks of one node.
  struct Draft {
    RepairRequest request;
    std::vector<Stream*> streams;
    std::uint64_t updates = 0;
  };
  struct Round {
    std::map<NodeId, Draft> drafts;
    std::uint64_t room = 0;
    /// The random peer of this turn, once one is needed.
    std::optional<NodeId> peer;
  };

  /// Takes finished and hopeless streams off the list. Returns whether the rest are too much to repair.
  bool review(Time now);
  [[nodiscard]] Time due(const Stream& stream) const;
  /// Empty if the stream's holes are to be fetched from elsewhere.
  [[nodiscard]] std::optional<NodeId> neighbour_to_ask(Stream& stream, Time now) const;
  [[nodiscard]] NodeId whom_to_ask(const Stream& stream, NodeId peer) const;
  /// Adds the stream's first holes to the request, up to `room` updates. Returns how many it added.
  std::uint64_t add_holes(Stream& stream, std::uint64_t room, RepairRequest& request, Time now);
  /// False if there is nothing to ask for.
  bool ask(Stream& stream, NodeId to, Round& round, Time now);
  /// False if the far window has no room for the stream.
  bool take_turn(Stream& stream, Round& near, Round& far, Time now);
  void send(const Round& round, RepairWindow& window, Time now);
  /// The request has ended, with or without an `answer`. Nothing more of it will come after `over`.
  void settle(const RepairWindow::Request& request, const Answered* answer, Time over);
  [[nodiscard]] Duration foreign_patience() const;

  Context* context_;
  Ledger* ledger_;
  const SwitchLink* link_;
  const Peers* peers_;
  /// For requests to neighbours, and for all others.
  RepairWindow near_;
  RepairWindow far_;
  /// The last turn left a stream without room in the far window.
  bool crowded_ = false;
  Budget gap_budget_;
  Time gap_seen_ = kLongAgo;
  NodeId gap_peer_{};
  std::uint64_t gap_tag_ = 0;
  Time gap_answered_by_ = kLongAgo;
  bool needs_snapshot_ = false;
};

}  // namespace tallycast
