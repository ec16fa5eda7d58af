// Whole vectors, passed directly between nodes.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/state/ledger.hpp"

namespace tallycast {

/// Another node's vector, captured at one instant after this node started.
struct PeerVector {
  WitnessState witness;
  std::vector<VectorRow> rows;
  /// It also has this node's settled streams, exactly as far as this node does.
  bool omits_settled = false;
};

class VectorExchange {
 public:
  VectorExchange(Context& context, const Streams& streams);

  void request(NodeId to, Life announce = {});
  void serve(NodeId to, const VectorRequest& request, const WitnessState& witness);
  /// Returns the vector that this page completes.
  std::optional<PeerVector> on_page(NodeId from, const VectorPage& page);
  /// An earlier life whose updates are all safe. Every restart adds one, so they are kept out of routine answers.
  [[nodiscard]] bool settled(const Stream& stream) const;

 private:
  struct Assembly {
    std::uint64_t answer = 0;
    std::map<std::uint16_t, std::vector<VectorRow>> pages;
  };

  [[nodiscard]] std::uint64_t settled_digest() const;

  Context* context_;
  const Streams* streams_;
  /// Marks this run's requests, so that an answer to an earlier run is ignored.
  std::uint64_t token_;
  std::map<NodeId, Assembly> assemblies_;
};

}  // namespace tallycast
