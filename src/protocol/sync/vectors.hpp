// Whole vectors, passed directly between nodes.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "protocol/state/ledger.hpp"

namespace tallycast {

/// Another node's vector, captured at one instant after this node started.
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
