// How what is saved spreads to and from a replica that takes sums, once the witnesses cannot bring it.
#pragma once

#include <functional>
#include <optional>

#include "protocol/exact/repair/snapshots.hpp"
#include "protocol/exact/repair/vectors.hpp"
#include "protocol/exact/sums/rolled_totals.hpp"

namespace tallycast {

/// Its totals are those of a vector of saved updates, so it serves them as a snapshot. It tells a witness
/// what that does not know to be saved. While no witness is of use, it compares vectors with its peers,
/// and takes the snapshot of one whose totals cover its own.
class PeerTotals {
 public:
  /// The first four must outlive it. `on_replaced` is called when it has taken another node's totals.
  PeerTotals(Context& context, const PathTimes& path, const Segments& segments, RolledTotals& totals,
             std::function<void(Time now)> on_replaced);

  /// It ignores the kinds that do not concern it, and serves only if the replica `has_caught_up`.
  void receive(NodeId from, const Frame& frame, bool has_caught_up, Time now);
  Time poll(bool lacks_witnesses, Time now);
  [[nodiscard]] bool is_busy() const { return client_.busy() || server_.building(); }

 private:
  void on_vector(NodeId from, const PeerVector& vector, Time now);
  void on_image(Bytes image, Time now);
  void on_summed(NodeId witness, std::vector<Mark> marks);
  void ask_peers();
  /// Whether a sorted vector covers this replica's, and has more.
  [[nodiscard]] bool is_further(const std::vector<UpdateId>& vector) const;

  Context* context_;
  const PathTimes* path_;
  RolledTotals* totals_;
  std::function<void(Time)> on_replaced_;
  Peers peers_{*context_};
  /// It stays empty, so that the vectors which come leave out no life.
  Streams no_streams_{0, 0};
  VectorExchange vectors_{*context_, no_streams_};
  SnapshotServer server_;
  SnapshotClient client_;
  /// The last node whose totals were further, and when that was seen.
  NodeId source_{};
  Time source_at_ = kLongAgo;
  Time asked_at_ = kLongAgo;
};

}  // namespace tallycast
