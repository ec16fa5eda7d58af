// Whole vectors, passed directly between nodes.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "protocol/exact/ledger/ledger.hpp"

namespace tallycast {

/// Another node's vector, captured at one instant after this node started. A replica has no disk, and gives in its
/// place what its totals have, which is saved.
struct PeerVector {
  WitnessState witness;
  std::vector<VectorRow> rows;
  /// It also has this node's retired lives, exactly as far as this node does.
  bool omits_retired = false;
  std::uint16_t pages = 1;
};

class VectorExchange {
 public:
  VectorExchange(Context& context, const Streams& streams);

  /// While an earlier answer from that node lacks pages, this asks for those instead of a new one.
  void request(NodeId to, Life announce = {});
  void serve(NodeId to, const VectorRequest& request, const WitnessState& witness, Time now);
  /// For a node whose totals are not those of its streams. They hold these updates, and it has no others.
  void serve(NodeId to, const VectorRequest& request, const std::vector<UpdateId>& summed, Time now);
  /// Tells a node that these are saved, or some of them if they are very many.
  void tell_summed(NodeId to, std::vector<Mark> marks);
  /// Whether part of an answer from that node has come.
  [[nodiscard]] bool is_assembling(NodeId from) const { return assemblies_.contains(from); }
  /// Returns the vector that this page completes. An answer in hand is finished before another is begun.
  std::optional<PeerVector> on_page(NodeId from, const VectorPage& page);

 private:
  struct Assembly {
    std::uint64_t answer = 0;
    std::uint16_t count = 0;
    /// Requests since the last page came.
    unsigned fruitless = 0;
    std::map<std::uint16_t, std::vector<VectorRow>> pages;
  };
  struct Answer {
    std::uint64_t id = 0;
    PeerVector vector;
    Time made;
    [[nodiscard]] std::uint16_t pages() const {
      return static_cast<std::uint16_t>((vector.rows.size() / VectorPage::kMaxRows) + 1);
    }
  };

  /// Returns whether the request was for pages of an earlier answer.
  bool serve_again(NodeId to, const VectorRequest& request, Time now);
  void send(NodeId to, std::uint64_t token, PeerVector vector, Time now);
  void send_page(NodeId to, std::uint64_t token, const Answer& answer, std::uint16_t page);
  void keep(Answer answer);

  Context* context_;
  const Streams* streams_;
  /// Marks this run's requests, so that an answer to an earlier run is ignored.
  std::uint64_t token_;
  std::map<NodeId, Assembly> assemblies_;
  /// The latest that had several pages, of which one may be asked for again.
  std::deque<Answer> answers_;
  std::size_t rows_kept_ = 0;
};

}  // namespace tallycast
