// The counts that a replica has yet to publish.
#pragma once

#include <span>
#include <vector>

#include "protocol/replica/gatherer.hpp"
#include "protocol/replica/key_limits.hpp"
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
    std::uint32_t sampling = 1;
  };

  explicit PendingTick(const Layout& layout);

  void add(std::uint32_t variable, const Entry& entry) { counts_[variable].add(entry); }
  void set_limits(std::uint32_t variable, KeyLimits limits) { limits_[variable] = std::move(limits); }
  void note_sampled(std::uint32_t variable, std::uint32_t packets) {
    sampling_[variable] = std::max(sampling_[variable], packets);
  }
  [[nodiscard]] bool empty() const;

  /// Empties it into pieces, which stay valid until the next cut. The largest come first: a switch sorts each batch
  /// that way, and would otherwise reorder them.
  std::vector<Piece> cut();

 private:
  const Layout* layout_;
  std::vector<Gatherer> counts_;
  std::vector<KeyLimits> limits_;
  std::vector<std::uint32_t> sampling_;
};

}  // namespace tallycast
