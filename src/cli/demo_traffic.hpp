// The demo's traffic: a capture file of light background load with one flood in it.
#pragma once

#include <chrono>
#include <filesystem>
#include <vector>

#include "detector/prefixes/prefix.hpp"
#include "tallycast/types.hpp"

namespace tallycast::cli {

class DemoTraffic {
 public:
  static constexpr auto kFloodStart = std::chrono::milliseconds(1000);
  static constexpr auto kFloodLength = std::chrono::milliseconds(1000);
  static constexpr unsigned kFloodPacketsPerSecond = 100'000;

  DemoTraffic();

  /// Writes the capture, and adds what it holds to totals().
  void write_capture(const std::filesystem::path& file);
  /// Adds counts that reach the cluster by another way.
  void add(std::size_t prefix, Counts counts) { totals_.at(prefix) += counts; }

  [[nodiscard]] const std::vector<detector::Prefix>& prefixes() const { return prefixes_; }
  [[nodiscard]] const detector::Prefix& victim() const { return prefixes_.back(); }
  /// What every replica should end with, for each of prefixes().
  [[nodiscard]] const std::vector<Counts>& totals() const { return totals_; }

 private:
  std::vector<detector::Prefix> prefixes_;
  std::vector<Counts> totals_;
};

}  // namespace tallycast::cli
