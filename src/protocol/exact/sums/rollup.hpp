// The frames of one rollup, as its sender and its receivers keep them.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/exact/sums/page_pool.hpp"
#include "protocol/wire/sums_messages.hpp"

namespace tallycast {

/// Frames are kept plain, with the witness's header, and any node can pass them on.
class Rollup {
 public:
  /// The pool must outlive it.
  Rollup(PagePool& pool, std::uint64_t id, std::uint32_t pages, std::uint16_t head_pages);

  [[nodiscard]] std::uint64_t id() const { return id_; }
  [[nodiscard]] std::uint32_t pages() const { return static_cast<std::uint32_t>(sizes_.size()); }
  [[nodiscard]] std::uint16_t head_pages() const { return head_pages_; }
  /// How many of the pool's it takes at most.
  [[nodiscard]] std::size_t chunks() const { return chunks_.size(); }
  [[nodiscard]] bool has(std::uint32_t page) const { return page < sizes_.size() && sizes_[page] != 0; }

  /// For a page below pages().
  void keep(std::uint32_t page, Bytes frame);
  /// These two are for a page that it has.
  [[nodiscard]] Bytes frame(std::uint32_t page) const;
  [[nodiscard]] Bytes data(std::uint32_t page) const;
  /// Empty until it has all the pages of its head, or if they are malformed.
  [[nodiscard]] std::optional<RollupHead> read_head() const;

  /// Calls `take` with each requested page that it has, until that returns false.
  void for_each(const PageRequest& request, const auto& take) const {
    for (const PageRun& run : request.runs) {
      for (std::uint32_t page = run.first; page < pages() && page - run.first < run.count; ++page) {
        if (has(page) && !take(page)) {
          return;
        }
      }
    }
  }

 private:
  PagePool* pool_;
  std::uint64_t id_;
  std::uint16_t head_pages_;
  /// Zero for a page that is missing.
  std::vector<std::uint16_t> sizes_;
  std::vector<PagePool::Lease> chunks_;
};

}  // namespace tallycast
