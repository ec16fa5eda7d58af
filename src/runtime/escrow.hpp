// Keeps counts out of the totals until it is known what their keys mean. It is no part of the library's API.
#pragma once

#include <span>

#include "tallycast/replica.hpp"

namespace tallycast {

/// What adders count for a held key is in the rates at once, but is not published. Any thread may call it, but no
/// observer.
class Escrow {
 public:
  explicit Escrow(const Variable& variable) : driver_(variable.driver_), variable_(variable.index_) {}

  void hold(std::span<const Key> keys) const;
  /// Publishes what these keys have gathered, and holds them no longer.
  void release(std::span<const Key> keys) const;
  /// Drops all that has been added to these keys so far, and holds them no longer.
  void discard(std::span<const Key> keys) const;
  [[nodiscard]] bool has_counts() const;

 private:
  ReplicaDriver* driver_;
  std::uint32_t variable_;
};

}  // namespace tallycast
