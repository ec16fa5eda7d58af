// The counts that a replica has yet to publish.
#pragma once

#include <span>
#include <vector>

#include "protocol/replica/gatherer.hpp"
#include "protocol/state/layout.hpp"

namespace tallycast {

/// Its size is bounded by the number of keys, however long an outage lasts.
class PendingTick {
 public:
  /// The contents of one update.
  struct Piece {
    std::uint32_t variable = 0;
    Topic topic{};
    std::span<const Entry> entries;
    Buffer block;
  };

  explicit PendingTick(const Layout& layout);

  void add(std::uint32_t variable, const Entry& entry) { counts_[variable].add(entry); }
  [[nodiscard]] bool empty() const;

  /// Empties it into pieces, which stay valid until the next cut. The largest come first: a switch sorts each batch
  /// that way, and would otherwise reorder them.
  std::vector<Piece> cut();

 private:
  const Layout* layout_;
  std::vector<Gatherer> counts_;
};

}  // namespace tallycast
