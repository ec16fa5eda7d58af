// A register with no witnesses behind it, for the tests of its callers.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <utility>

#include "protocol/control/register.hpp"

namespace tallycast {

class MemoryRegister final : public ControlRegister {
 public:
  using Cells = std::map<std::string, Cell, std::less<>>;
  enum class Link : std::uint8_t { kUp, kDown, kLosesAnswersToSwaps };

  std::optional<Cell> read(std::string_view name, const Cell& /*cached*/, Duration /*limit*/) override {
    const std::scoped_lock lock(mutex_);
    return link_ == Link::kDown ? std::nullopt : std::optional(cell(name));
  }

  Swap swap(std::string_view name, const Cell& expected, std::string value, Duration /*limit*/) override {
    const std::scoped_lock lock(mutex_);
    if (link_ == Link::kDown) {
      return {};
    }
    Cell& held = cell(name);
    const bool matches = held.history == expected.history && held.version == expected.version;
    if (matches) {
      held = {history_, held.version + 1, std::move(value)};
    }
    if (link_ == Link::kLosesAnswersToSwaps) {
      return {};
    }
    return {matches ? Swap::Outcome::kDone : Swap::Outcome::kConflict, held};
  }

  void set_link(Link link) {
    const std::scoped_lock lock(mutex_);
    link_ = link;
  }
  [[nodiscard]] Cells back_up() const {
    const std::scoped_lock lock(mutex_);
    return cells_;
  }
  /// Begins another history.
  void restore(Cells cells) {
    const std::scoped_lock lock(mutex_);
    cells_ = std::move(cells);
    history_ = ClusterId{raw(history_) + 1};
  }

 private:
  Cell& cell(std::string_view name) {
    Cell& held = cells_[std::string(name)];
    held.history = history_;
    return held;
  }

  mutable std::mutex mutex_;
  Cells cells_;
  ClusterId history_{1};
  Link link_ = Link::kUp;
};

}  // namespace tallycast
