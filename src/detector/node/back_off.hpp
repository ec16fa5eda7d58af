// Slows down a node that keeps failing, since each start of a replica costs every node a record of its life.
#pragma once

#include <filesystem>

#include "tallycast/types.hpp"

namespace tallycast::detector {

/// Counts, in a file, the runs in a row that neither lasted nor stopped cleanly.
class BackOff {
 public:
  /// Counts this run as one of them. With an empty path it never asks for a wait.
  explicit BackOff(std::filesystem::path file);

  /// How long to wait before starting. The first two restarts do not wait.
  [[nodiscard]] Duration wait() const { return wait_; }
  /// Clears the count once this run has lasted.
  void poll();
  void clear();

 private:
  std::filesystem::path file_;
  Duration wait_{};
  Time started_ = Clock::now();
};

}  // namespace tallycast::detector
