// The limits on targets, in the form that signals and meters look up.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "protocol/fast/rates/amount.hpp"
#include "protocol/fast/signal/target.hpp"

namespace tallycast {

struct TargetLimit {
  /// For RateTarget::limit: a digest of what is counted, other than zero.
  std::uint32_t id = 0;
  RateLimit limit;
  /// If not zero, the meters also count what they count of a target for the same prefix under this limit.
  std::uint32_t also = 0;
  /// A digest of which addresses count for which targets. Each ingress decides that, so nodes must agree on it too.
  std::uint32_t scope = 0;
};

class TargetTable {
 public:
  struct Row {
    /// Of its lent keys. Rows with equal limits share one.
    std::uint32_t block = 0;
    std::uint32_t also = 0;
    /// In whole bins.
    Duration window{};
    rates::Scale scale;
  };

  TargetTable() = default;
  /// A limit keeps the block that it had `before`, and so its targets keep their counts. Throws Error for a bad limit,
  /// or too many.
  explicit TargetTable(std::span<const TargetLimit> limits, const TargetTable* before = nullptr);

  [[nodiscard]] bool empty() const { return rows_.empty(); }
  /// Null for a limit that this node lacks.
  [[nodiscard]] const Row* find(std::uint32_t id) const {
    const auto found = rows_.find(id);
    return found != rows_.end() ? &found->second : nullptr;
  }
  /// The limit of each block, if it is in use.
  [[nodiscard]] std::span<const std::optional<RateLimit>> blocks() const { return blocks_; }
  /// With a block in place of each key.
  [[nodiscard]] RateQuery query() const;
  [[nodiscard]] std::uint32_t digest() const { return digest_; }

 private:
  std::uint32_t block_for(const RateLimit& limit);

  absl::flat_hash_map<std::uint32_t, Row> rows_;
  std::vector<std::optional<RateLimit>> blocks_;
  std::uint32_t digest_ = 0;
};

}  // namespace tallycast
