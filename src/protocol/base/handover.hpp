// Passing values to and from a thread that must never wait.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <utility>

namespace tallycast {

/// One thread writes values and others read the latest. The writer never waits, and only it allocates or frees in them.
template <typename T>
class Latest {
 public:
  /// For the writer. It holds some earlier value, so that its memory is used again.
  [[nodiscard]] T& draft() { return values_[draft_]; }
  void publish() { draft_ = middle_.exchange(draft_ | kIsNew, std::memory_order_acq_rel) & ~kIsNew; }

  /// Readers wait only for each other. Returns what `use` does.
  auto read(const auto& use) const {
    const std::scoped_lock held(readers_);
    return use(get());
  }
  /// For one reader at a time. Valid until the next call.
  [[nodiscard]] const T& get() const {
    if ((middle_.load(std::memory_order_relaxed) & kIsNew) != 0) {
      shown_ = middle_.exchange(shown_, std::memory_order_acq_rel) & ~kIsNew;
    }
    return values_[shown_];
  }

 private:
  static constexpr unsigned kIsNew = 4;

  std::array<T, 3> values_{};
  unsigned draft_ = 0;
  mutable std::atomic<unsigned> middle_ = 1;
  mutable unsigned shown_ = 2;
  mutable std::mutex readers_;
};

/// Other threads offer values, and one takes the latest. The taker never waits, and frees none of them.
template <typename T>
class Replacement {
 public:
  void offer(T value) {
    const std::scoped_lock held(givers_);
    values_[draft_] = std::move(value);
    draft_ = middle_.exchange(draft_ | kIsNew, std::memory_order_acq_rel) & ~kIsNew;
    values_[draft_] = T{};
  }

  /// Null unless one has been offered since the last call. Swap with it: what is left there is freed by a later offer.
  [[nodiscard]] T* take() {
    if ((middle_.load(std::memory_order_relaxed) & kIsNew) == 0) {
      return nullptr;
    }
    taken_ = middle_.exchange(taken_, std::memory_order_acq_rel) & ~kIsNew;
    return &values_[taken_];
  }

 private:
  static constexpr unsigned kIsNew = 4;

  std::array<T, 3> values_{};
  unsigned draft_ = 0;
  std::atomic<unsigned> middle_ = 1;
  unsigned taken_ = 2;
  std::mutex givers_;
};

}  // namespace tallycast
