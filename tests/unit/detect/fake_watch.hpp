// A Watch that follows the contract in tallycast/observer.hpp, with no replica.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "tallycast/observer.hpp"

namespace tallycast::detect {

class FakeWatch final : public Watch {
 public:
  explicit FakeWatch(std::uint32_t keys) : keys_(keys) {}

  void set_step(Counts step) override {
    step_ = {std::bit_floor(std::min<std::uint64_t>(step.bytes, 1U << 20U)),
             std::bit_floor(std::min<std::uint64_t>(step.packets, 1U << 10U))};
  }
  void mark(Key key) override { keys_.at(raw(key)).marked = true; }
  void unmark(Key key) override { keys_.at(raw(key)).marked = false; }

  [[nodiscard]] Counts step() const { return step_; }
  [[nodiscard]] bool marked(Key key) const { return keys_.at(raw(key)).marked; }

  /// Fills in the update's entries, which are valid until the next call.
  void filter(std::span<const Entry> entries, AppliedUpdate& update) {
    passed_.clear();
    for (const Entry& entry : entries) {
      update.sum += entry.counts;
      State& state = keys_.at(raw(entry.key));
      state.gathered += entry.counts;
      if (state.marked || state.gathered.bytes >= step_.bytes || state.gathered.packets >= step_.packets) {
        state.gathered = {};
        passed_.push_back(entry);
      }
    }
    update.size = static_cast<std::uint32_t>(entries.size());
    update.entries = passed_;
  }

 private:
  struct State {
    Counts gathered;
    bool marked = false;
  };

  Counts step_;
  std::vector<State> keys_;
  std::vector<Entry> passed_;
};

}  // namespace tallycast::detect
