// Signals, taken in a loop instead of in handlers.
#pragma once

#include <csignal>
#include <initializer_list>
#include <optional>

#include "tallycast/types.hpp"

namespace tallycast::detector {

/// Blocks signals for the rest of the process's life. Make it before any thread starts, so that all inherit that.
class Signals {
 public:
  explicit Signals(std::initializer_list<int> numbers);

  /// The next of the signals, or nothing after `limit`.
  [[nodiscard]] std::optional<int> wait(Duration limit) const;

 private:
  sigset_t set_{};
};

}  // namespace tallycast::detector
