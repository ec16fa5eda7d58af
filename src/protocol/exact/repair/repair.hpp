// Fetching missing updates from peers.
#pragma once

#include <deque>
#include <map>

#include "protocol/exact/ledger/ledger.hpp"
#include "protocol/exact/repair/repair_window.hpp"
#include "protocol/fabric/link/peers.hpp"
#include "protocol/machine/budget.hpp"

namespace tallycast {

/// A gap in a switch's sequence gets one request at once. Whatever is still missing after that is known by identity,
/// from a later update, a receipt or a vector, and is asked for until it comes or nobody has had it for two seconds.
///
/// Neighbours lose the same frames and share the link that repairs come by, so they suppress each other's requests, as
/// in reliable multicast. Each asks its neighbours at once, but anyone else only after a wait that grows with its rank.
/// What it fetches from afar it hands to the leaf, whose copies fill the others' holes and start their waits again.
class Repairer {
 public:
  Repairer(Context& context, Ledger& ledger, const SwitchLink& link, const Peers& peers);

  void on_gap(Topic topic, const RangeRequest& gap, Time now);
  /// Call before the ledger is given an update that has come as a repair.
  void on_repair(NodeId from, const Update& update, Time now);
  void on_answered(const Answered& answer, Time now);
  void on_gone(NodeId from, const Gone& gone, Time now);
  /// It leaves alone what a snapshot has promised. While one comes from `image_server` it gives nothing up, since even
  /// a life that the image lacks may be waiting for it.
  Time poll(Time now, std::optional<NodeId> image_server = {});

  /// Holes have waited for room in the window for as long as an answer takes.
  [[nodiscard]] bool is_starved(Time now) const { return now - had_room_ > link_->timeout(); }
  /// Some update that is known to exist has been lacking for longer than a repair should take.
  [[nodiscard]] bool is_behind(Time now) const;

  /// Repair would take too long, or the bodies are gone.
  [[nodiscard]] bool needs_snapshot() const { return needs_snapshot_; }
  /// A snapshot is coming, or the holes behind one are being filled.
  [[nodiscard]] bool follows_image() const { return keeper_.has_value(); }
  /// Only the streams that it has advanced get more time before they are given up.
  void on_snapshot();
  /// Its server had nothing that this node lacks, so the others' word that an update is gone need not wait for its.
  void on_useless_snapshot() {
    keeper_.reset();
    on_snapshot();
  }

 private:
  /// What one turn asks of one node.
  struct Draft {
    RepairRequest request;
    std::vector<Stream*> streams;
    std::uint64_t updates = 0;
  };
  /// A request that waits for its turn. The streams await its answer.
  struct Piece {
    NodeId to{};
    Draft draft;
  };
  struct Round {
    std::map<NodeId, Draft> drafts;
    std::uint64_t room = 0;
    /// The random peer of this turn, once one is needed.
    std::optional<NodeId> peer;
  };
  /// The server of the last snapshot, which keeps its Sequel when no ring has that any more.
  struct Keeper {
    NodeId node{};
    /// When it last brought something new.
    Time helped;
    /// What was known to exist when the snapshot came.
    Target behind;
  };

  /// Takes finished and hopeless streams off the list. Returns whether the rest are too much to repair.
  bool review(Time now);
  void note_image(std::optional<NodeId> server, Time now);
  [[nodiscard]] bool is_witness_in_need() const;
  [[nodiscard]] Time due(const Stream& stream) const;
  [[nodiscard]] bool is_among_neighbours() const { return peers_->has_neighbours() && link_->shared_leaf(); }
  /// Until then the stream's holes are left to the neighbours.
  [[nodiscard]] Time suppressed_until(const Stream& stream) const;
  [[nodiscard]] Duration queue_on_shared_link(Time now) const;
  Time ask_neighbour(Time now);
  [[nodiscard]] NodeId whom_to_ask(const Stream& stream, NodeId peer) const;
  /// Adds the stream's first holes to the request, up to `room` updates. Returns how many it added.
  std::uint64_t add_holes(const Stream& stream, std::uint64_t room, RepairRequest& request, Time now) const;
  void ask(Stream& stream, Round& round, Time now);
  void enqueue(Round& round);
  Time send(Time now);
  /// Zero, or the time over which a far node spreads a window's requests, since its link's queue holds far less.
  [[nodiscard]] Duration spread() const;
  /// The quickest round trip, in steps of timers::kMostFirstRoundTrip. One for a node that is near.
  [[nodiscard]] std::uint64_t distance() const;
  /// The request has ended, with or without an answer. Nothing more of it will come after `over`.
  void settle(const RepairWindow::Request& request, Time over);
  [[nodiscard]] Duration foreign_patience() const;

  Context* context_;
  Ledger* ledger_;
  const SwitchLink* link_;
  const Peers* peers_;
  RepairWindow window_;
  std::deque<Piece> pieces_;
  std::uint64_t updates_in_pieces_ = 0;
  Time piece_due_ = kLongAgo;
  Budget gap_budget_;
  Time gap_seen_ = kLongAgo;
  NodeId gap_peer_{};
  std::uint64_t gap_tag_ = 0;
  Time gap_answered_by_ = kLongAgo;
  /// One request at a time goes to a neighbour, outside the window.
  std::uint64_t neighbour_tag_ = 0;
  Time neighbour_due_ = kLongAgo;
  /// Updates, since one last answered in time.
  std::uint64_t asked_of_neighbours_ = 0;
  /// When the leaf last brought a repair that was new here.
  Time shared_repair_at_ = kLongAgo;
  bool needs_snapshot_ = false;
  bool image_coming_ = false;
  std::optional<Keeper> keeper_;
  /// The first early update of each stream when the image began to come.
  std::map<const Stream*, std::uint64_t> first_held_;
  Time had_room_ = kLongAgo;
};

}  // namespace tallycast
