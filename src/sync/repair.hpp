// Fetching missing updates from peers, and serving theirs.
#pragma once

#include <functional>
#include <map>

#include "state/budget.hpp"
#include "state/ledger.hpp"
#include "sync/peers.hpp"
#include "sync/switch_link.hpp"

namespace tallycast {

/// A gap in a switch's sequence gets one request at once. Whatever is still missing after that is known by identity,
/// from a later update, a receipt or a vector, and is asked for until it comes or nobody has had it for two seconds.
class Repairer {
 public:
  Repairer(Context& context, Ledger& ledger, const SwitchLink& link, const Peers& peers);

  void on_gap(Topic topic, const RangeRequest& gap, Time now);
  void on_gone(NodeId from, const Gone& gone, Time now);
  Time poll(Time now);

  /// Repair would take too long, or the bodies are gone.
  [[nodiscard]] bool needs_snapshot() const { return needs_snapshot_; }
  void on_snapshot(Time now);

 private:
  using Requests = std::map<NodeId, RepairRequest>;

  /// Takes finished and hopeless streams off the list. Returns how many updates the rest lack.
  std::uint64_t review(Time now);
  [[nodiscard]] Time due(const Stream& stream) const;
  [[nodiscard]] NodeId whom_to_ask(const Stream& stream, NodeId peer) const;
  /// Adds the stream's first holes to the request, up to `room` updates. Returns how many it added.
  std::uint64_t ask(Stream& stream, std::uint64_t room, RepairRequest& request, Time now);
  bool may_ask(std::uint64_t updates, Time now);
  [[nodiscard]] Duration foreign_patience() const;

  Context* context_;
  Ledger* ledger_;
  const SwitchLink* link_;
  const Peers* peers_;
  Budget gap_budget_;
  Budget asked_;
  Time gap_seen_ = kLongAgo;
  NodeId gap_peer_{};
  Time gap_answered_by_ = kLongAgo;
  bool needs_snapshot_ = false;
};

/// Answers requests for updates, within a rate limit.
class RepairServer {
 public:
  explicit RepairServer(Context& context);

  void serve(NodeId to, const Retained& retained, Topic topic, const RangeRequest& request, Time now);
  /// `ledger` is null at a replica that only publishes. `own` finds this node's unsaved updates.
  void serve(NodeId to, const Ledger* ledger, const std::function<Bytes(const UpdateId&)>& own,
             const RepairRequest& request, Time now);

 private:
  bool send(NodeId to, Bytes frame, Time now);

  Context* context_;
  Budget bytes_;
};

}  // namespace tallycast
