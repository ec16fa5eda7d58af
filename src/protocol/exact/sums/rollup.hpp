// The frames of one rollup, as its sender and its receivers keep them.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/exact/sums/page_pool.hpp"
#include "protocol/exact/sums/parity.hpp"
#include "protocol/wire/sums_messages.hpp"

namespace tallycast {

inline bool is_for_catching_up(const Frame& page) { return page.topic() >= rollup_topic(true, 0); }

/// Frames are kept plain, with the witness's header, and any node can pass them on. A lost page is rebuilt from
/// the spares only when it is read, which most never are.
class Rollup {
 public:
  /// The pool must outlive it.
  Rollup(PagePool& pool, std::uint64_t id, std::uint32_t pages, std::uint16_t head_pages, std::uint8_t spares = 0);

  [[nodiscard]] std::uint64_t id() const { return id_; }
  [[nodiscard]] std::uint32_t pages() const { return parity_.pages(); }
  [[nodiscard]] const Parity& parity() const { return parity_; }
  [[nodiscard]] std::uint16_t head_pages() const { return head_pages_; }
  /// How many of the pool's it takes at most.
  [[nodiscard]] std::size_t chunks() const { return chunks_.size(); }
  /// It holds the page, or can rebuild it.
  [[nodiscard]] bool has(std::uint32_t page) const {
    return page < pages() && (sizes_[page] != 0 || lacking_[parity_.group_of(page)] <= 0);
  }

  /// For a page or a spare. False if it holds that already, or has no such.
  bool keep(std::uint32_t index, Bytes frame);
  /// These two are for a page that it has, or a spare that it holds.
  [[nodiscard]] Bytes frame(std::uint32_t index);
  [[nodiscard]] Bytes data(std::uint32_t page) { return Frame(frame(page)).body().subspan(RollupPage::kOverhead); }
  /// What the spares cover of a page.
  static Bytes covered(Bytes frame) {
    return Frame(frame).body().subspan(RollupPage::kOverhead - RollupPage::kLengthBytes);
  }
  /// Empty until it has all the pages of its head, or if they are malformed.
  [[nodiscard]] std::optional<RollupHead> read_head();

  /// Calls `take` with each requested page that it has, until that returns false.
  void for_each(const PageRequest& request, const auto& take) {
    for (const PageRun& run : request.runs) {
      for (std::uint32_t page = run.first; page < pages() && page - run.first < run.count; ++page) {
        if (has(page) && !take(page)) {
          return;
        }
      }
    }
  }

 private:
  /// Empty if it is missing.
  [[nodiscard]] Bytes held(std::uint32_t index) const;
  void rebuild(std::uint32_t group);

  PagePool* pool_;
  std::uint64_t id_;
  std::uint16_t head_pages_;
  Parity parity_;
  /// By group: how many more pages or spares it needs.
  std::vector<int> lacking_;
  /// Zero for a page or a spare that is missing.
  std::vector<std::uint16_t> sizes_;
  std::vector<PagePool::Lease> chunks_;
};

}  // namespace tallycast
