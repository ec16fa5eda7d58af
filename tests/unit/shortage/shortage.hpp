// Makes this program's allocations, mappings and new threads fail on purpose.
#pragma once

#include <cstdint>
#include <functional>

namespace tallycast::rig {

struct Shortage {
  /// Whether all requests after the first failure fail too.
  bool lasts = false;
  /// Whether it strikes the exposed threads as well as the caller.
  bool spreads = false;

  /// Does `work`, and fails the request that follows so many `granted`. Returns whether there was one.
  bool strikes(std::int64_t granted, const std::function<void()>& work) const;
};

/// Exposes the threads that `work` starts, and those that they start.
void expose(const std::function<void()>& work);

}  // namespace tallycast::rig
