// Large zeroed arrays, in huge pages where the kernel has them.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <new>
#include <span>
#include <utility>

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
    const std::size_t bytes = bytes_for(count);
    const std::size_t page = bytes >= kHugePage ? kHugePage : 1;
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
    prepare(touch);
  }
  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;
  Pages(Pages&&) = delete;
  Pages& operator=(Pages&& other) noexcept {
    std::swap(items_, other.items_);
    std::swap(mapped_, other.mapped_);
    std::swap(mapping_, other.mapping_);
    return *this;
  }
  ~Pages() { munmap(mapping_, mapped_); }

  /// Makes room for at least `count`. The items get another address, but the kernel moves their pages with no copy.
  /// Not for an array that was made with Touch::kInBulk.
  void grow(std::size_t count, Touch touch) {
    if (count <= size()) {
      return;
    }
    Pages larger(count, Touch::kLater);
    const std::size_t own = bytes_to_end();
    if (mremap(items_.data(), own, larger.bytes_to_end(), MREMAP_MAYMOVE | MREMAP_FIXED, larger.items_.data()) ==
        MAP_FAILED) {
      throw std::bad_alloc();
    }
    mapped_ -= own;
    *this = std::move(larger);
    prepare(touch);
  }
  /// Puts `count` zeroed items before the one at `at`.
  void insert(std::size_t at, std::size_t count, Touch touch) {
    const std::size_t later = size() - at;
    grow(size() + count, touch);
    std::ranges::copy_backward(items_.subspan(at, later), items_.end());
    std::ranges::fill(items_.subspan(at, std::min(count, later)), T{});
  }

  T& operator[](std::size_t at) const { return items_[at]; }
  [[nodiscard]] std::span<T> all() const { return items_; }
  [[nodiscard]] std::size_t size() const { return items_.size(); }

 private:
  static constexpr std::size_t kHugePage = std::size_t{2} << 20U;

  static std::size_t bytes_for(std::size_t count) {
    const std::size_t bytes = count * sizeof(T);
    return bytes < kHugePage ? bytes : (bytes + kHugePage - 1) / kHugePage * kHugePage;
  }
  /// From the first item to the end of the mapping. Advice for less would split that, and mremap takes only one piece.
  [[nodiscard]] std::size_t bytes_to_end() const {
    return mapped_ - (reinterpret_cast<std::uintptr_t>(items_.data()) - reinterpret_cast<std::uintptr_t>(mapping_));
  }
  void prepare(Touch touch) {
    void* const start = items_.data();
    const std::size_t bytes = bytes_for(size());
    if (touch == Touch::kNow) {
      if (bytes >= kHugePage) {
        madvise(start, bytes_to_end(), MADV_HUGEPAGE);
      }
      madvise(start, bytes, MADV_POPULATE_WRITE);
    } else if (touch == Touch::kInBulk && bytes > kHugePage) {
      madvise(static_cast<std::byte*>(start) + kHugePage, bytes - kHugePage, MADV_HUGEPAGE);
    }
  }

  std::span<T> items_;
  std::size_t mapped_ = 0;
  void* mapping_ = nullptr;
};

}  // namespace tallycast
