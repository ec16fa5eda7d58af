// A Watch that follows the contract in tallycast/observer.hpp, with no replica.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <random>
#include <span>
#include <unordered_set>
#include <vector>

#include "tallycast/observer.hpp"

namespace tallycast::detect {

class FakeWatch final : public Watch {
 public:
  explicit FakeWatch(std::uint32_t keys) : marks_(keys) {}

  void set_step(Counts step) override {
    step_ = {std::min<std::uint64_t>(step.bytes, UINT32_MAX), std::min<std::uint64_t>(step.packets, UINT32_MAX)};
  }
  void mark(Key key) override { marks_.at(raw(key)) = true; }
  void unmark(Key key) override { marks_.at(raw(key)) = false; }

  [[nodiscard]] Counts step() const { return step_; }
  [[nodiscard]] bool marked(Key key) const { return marks_.at(raw(key)); }

  void recall(std::span<const Key> keys, std::size_t updates,
              const std::function<void(std::size_t, const Entry&)>& take) const override {
    const std::unordered_set<Key> wanted(keys.begin(), keys.end());
    for (std::size_t distance = std::min(updates, history_.size()); distance-- > 0;) {
      for (const Entry& entry : history_[history_.size() - 1 - distance]) {
        if (wanted.contains(entry.key)) {
          take(distance, entry);
        }
      }
    }
  }

  /// Fills in the update's entries, which are valid until the next call. It samples purely at random, which is
  /// harder on the detector than the library's way.
  void filter(std::span<const Entry> entries, AppliedUpdate& update) {
    history_.emplace_back(entries.begin(), entries.end());
    if (history_.size() > kHistory) {
      history_.pop_front();
    }
    passed_.clear();
    phase_ += 0x9E37'79B9U;
    for (const Entry& entry : entries) {
      update.sum += entry.counts;
      const std::uint64_t bar = even ? phase_ : random_() >> 32U;
      if (marked(entry.key) || entry.counts.bytes > (step_.bytes * bar) >> 32U ||
          entry.counts.packets > (step_.packets * bar) >> 32U) {
        passed_.push_back(entry);
      }
    }
    update.size = static_cast<std::uint32_t>(entries.size());
    update.entries = passed_;
  }

  /// Samples at even intervals instead, as the library does.
  bool even = false;

 private:
  static constexpr std::size_t kHistory = 32'768;

  Counts step_;
  std::uint32_t phase_ = 0;
  std::vector<bool> marks_;
  std::vector<Entry> passed_;
  std::deque<std::vector<Entry>> history_;
  std::mt19937_64 random_;
};

}  // namespace tallycast::detect
