// Serving other nodes' requests for updates.
#pragma once

#include <functional>

#include "protocol/state/budget.hpp"
#include "protocol/state/ledger.hpp"
#include "protocol/sync/peers.hpp"
#include "protocol/sync/switch_link.hpp"

namespace tallycast {

/// The most updates, or pages of a snapshot, that a node serves in a second.
inline constexpr double kServedPerSecond = 250'000;
/// Of one stream or topic, in one request.
inline constexpr std::uint16_t kMostAskedAtOnce = 256;

/// Sends what it has, within a rate limit, and then says that it has finished.
class RepairServer {
 public:
  /// Finds this node's unsaved updates.
  using Own = std::function<Bytes(const UpdateId&)>;

  /// For a replica that only publishes.
  explicit RepairServer(Context& context);
  RepairServer(Context& context, Ledger& ledger, const SwitchLink& link, const Peers& peers);

  /// For a frame of kRangeRequest. Only with a ledger.
  void serve_range(NodeId to, const Frame& frame, Time now);
  /// For a frame of kRepairRequest.
  void serve(NodeId to, const Frame& frame, const Own& own, Time now);
  /// Whether this node has promised the update to a neighbour, and still lacks it.
  [[nodiscard]] bool owes(const Mark& id) const;
  /// Call once the ledger has been given an update that was owed. If it was kept, the leaf copies it to all neighbours.
  void pass_on(const Update& update, Time now);

 private:
  struct Reply {
    NodeId to{};
    Answered answered;
    Gone gone;
  };

  /// These two return false at the rate limit.
  bool send(NodeId to, Bytes frame, Time now);
  bool serve(const Run& run, const Own& own, Reply& reply, Time now);
  /// Whether this node has promised the update, and has since found that it needs a snapshot itself.
  [[nodiscard]] bool has_failed_to_fetch(const Stream& stream, std::uint64_t number, NodeId asker) const;
  void promise(Stream& stream, std::uint64_t number, Reply& reply, Time now);

  Context* context_;
  Ledger* ledger_ = nullptr;
  const SwitchLink* link_ = nullptr;
  const Peers* peers_ = nullptr;
  Budget bytes_;
};

}  // namespace tallycast
