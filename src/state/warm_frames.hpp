// Room for frames that wait behind a hole.
#pragma once

#include <array>
#include <functional>
#include <memory_resource>
#include <vector>

#include "state/pages.hpp"
#include "wire/frame.hpp"

namespace tallycast {

/// After a gap, every replica of a host holds the whole stream until the gap is repaired. Page faults for that memory
/// can take the cores that repair needs, so the first frames go into memory that was touched at the start.
class WarmFrames final : public std::pmr::memory_resource {
 public:
  explicit WarmFrames(std::size_t bytes) : slots_(bytes / sizeof(Slot), Touch::kNow) {
    for (Slot& slot : slots_.all()) {
      free_.push_back(&slot);
    }
  }

 private:
  struct alignas(std::max_align_t) Slot {
    std::array<std::uint8_t, kMaxDatagram> bytes;
  };
  /// Smaller frames would waste a slot, and touch little.
  static constexpr std::size_t kLeastBytes = 256;

  void* do_allocate(std::size_t bytes, std::size_t alignment) override {
    if (free_.empty() || bytes < kLeastBytes || bytes > sizeof(Slot)) {
      return std::pmr::new_delete_resource()->allocate(bytes, alignment);
    }
    void* const slot = free_.back();
    free_.pop_back();
    return slot;
  }

  void do_deallocate(void* frame, std::size_t bytes, std::size_t alignment) override {
    const std::less<const void*> before;
    if (!before(frame, slots_.all().data()) && before(frame, slots_.all().data() + slots_.size())) {
      free_.push_back(frame);
    } else {
      std::pmr::new_delete_resource()->deallocate(frame, bytes, alignment);
    }
  }

  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  Pages<Slot> slots_;
  std::vector<void*> free_;
};

}  // namespace tallycast
