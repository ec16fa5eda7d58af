// Whether so many updates arrive that fewer turns are worth the wait.
#pragma once

#include <cstdint>
#include <utility>

#include "protocol/machine/machine.hpp"

namespace tallycast {

class Load {
 public:
  explicit Load(std::uint64_t heavy_per_s) : heavy_in_span_(heavy_per_s / (std::chrono::seconds(1) / kSpan)) {}

  /// `updates` is the count of all so far.
  void note(std::uint64_t updates, Time now) {
    if (now - since_ >= kSpan) {
      const auto spans = static_cast<std::uint64_t>((now - std::exchange(since_, now)) / kSpan);
      is_heavy_ = (updates - std::exchange(updates_, updates)) / spans >= heavy_in_span_;
    }
  }
  [[nodiscard]] bool is_heavy() const { return is_heavy_; }

 private:
  static constexpr Duration kSpan = std::chrono::milliseconds(20);

  std::uint64_t heavy_in_span_;
  Time since_ = kLongAgo;
  std::uint64_t updates_ = 0;
  bool is_heavy_ = false;
};

}  // namespace tallycast
