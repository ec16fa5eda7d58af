// Large zeroed arrays, in huge pages where the kernel has them.
#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <new>
#include <span>

namespace tallycast {

enum class Touch : std::uint8_t {
  /// Pages cost nothing until they are used.
  kLater,
  /// The same, but past the first 2 MiB they come in huge pages.
  kInBulk,
  /// Touching fresh memory is slow, so an array on the merge path does it before the node serves.
  kNow,
};

template <typename T>
class Pages {
 public:
  Pages(std::size_t count, Touch touch) {
    // Huge pages need alignment, which mmap does not promise. They must be whole too, or the kernel would put the rest
    // together later, and stop the process meanwhile.
    const std::size_t page = count * sizeof(T) >= kHugePage ? kHugePage : 1;
    const std::size_t bytes = ((count * sizeof(T)) + page - 1) / page * page;
    std::size_t room = mapped_ = bytes + page;
    mapping_ = mmap(nullptr, mapped_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapping_ == MAP_FAILED) {
      throw std::bad_alloc();
    }
    // The first write to a mapping takes a lock of the whole process, so it is not left to a real-time thread.
    *static_cast<volatile char*>(mapping_) = 0;
    madvise(mapping_, mapped_, MADV_DONTNEED);
    void* start = mapping_;
    items_ = {static_cast<T*>(std::align(page, bytes, start, room)), count};
    if (touch == Touch::kNow) {
      if (page == kHugePage) {
        madvise(start, bytes, MADV_HUGEPAGE);
      }
      madvise(start, bytes, MADV_POPULATE_WRITE);
    } else if (touch == Touch::kInBulk && bytes > kHugePage) {
      madvise(static_cast<std::byte*>(start) + kHugePage, bytes - kHugePage, MADV_HUGEPAGE);
    }
  }
  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;
  Pages(Pages&&) = delete;
  Pages& operator=(Pages&&) = delete;
  ~Pages() { munmap(mapping_, mapped_); }

  T& operator[](std::size_t at) const { return items_[at]; }
  [[nodiscard]] std::span<T> all() const { return items_; }
  [[nodiscard]] std::size_t size() const { return items_.size(); }

 private:
  static constexpr std::size_t kHugePage = std::size_t{2} << 20U;

  std::span<T> items_;
  std::size_t mapped_ = 0;
  void* mapping_ = nullptr;
};

}  // namespace tallycast
