// Something for each key of a variable, which can grow while other threads use it.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

#include "protocol/wire/growth.hpp"

namespace tallycast {

/// Each growth appends a Part for the new keys, so nothing moves, and nobody takes a lock. A Part is made from its
/// number of keys, and any further arguments.
template <typename Part>
class Extents {
 public:
  explicit Extents(std::uint32_t keys, const auto&... more) : first_(0, keys, more...) {}

  /// For one thread at a time.
  void grow(std::uint32_t keys, const auto&... more) {
    if (keys > last_->end) {
      last_->owned = std::make_unique<Extent>(last_->end, room_for(keys), more...);
      last_->next.store(last_->owned.get(), std::memory_order_release);
      last_ = last_->owned.get();
    }
  }

  /// The part that has the key, or null, and the key's place in it.
  [[nodiscard]] std::pair<Part*, std::uint32_t> find(std::uint32_t key) const {
    Extent* extent = &first_;
    while (extent != nullptr && key >= extent->end) [[unlikely]] {
      extent = extent->next.load(std::memory_order_acquire);
    }
    return extent != nullptr ? std::pair(&extent->part, key - extent->begin) : std::pair<Part*, std::uint32_t>();
  }
  /// Calls `visit` with each part and its first key.
  void for_each(const auto& visit) {
    for (Extent* extent = &first_; extent != nullptr; extent = extent->next.load(std::memory_order_acquire)) {
      visit(extent->part, extent->begin);
    }
  }

 private:
  struct Extent {
    Extent(std::uint32_t from, std::uint32_t to, const auto&... more)
        : begin(from), end(to), part(to - from, more...) {}

    std::uint32_t begin;
    std::uint32_t end;
    Part part;
    std::unique_ptr<Extent> owned;
    std::atomic<Extent*> next{nullptr};
  };

  mutable Extent first_;
  Extent* last_ = &first_;
};

}  // namespace tallycast
