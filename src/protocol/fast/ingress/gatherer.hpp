// Adds up one variable's entries by key, and sorts them.
#pragma once

#include <span>
#include <vector>

#include "protocol/fast/ingress/add_words.hpp"

namespace tallycast {

/// For entries that usually come summed and sorted already, which then cost only a look.
class Gatherer {
 public:
  void add(const Entry& entry) { add(std::span(&entry, 1)); }
  void add(std::span<const Entry> entries);
  /// The same for entries whose keys rise, and which stay valid for as long as what take() returns is used. If they are
  /// all that it gets, they are neither copied nor looked at.
  void lend(std::span<const Entry> entries);
  [[nodiscard]] bool empty() const { return adds().empty(); }
  /// In the order in which they were added.
  [[nodiscard]] std::span<const Entry> adds() const { return lent_.empty() ? adds_ : lent_; }
  void clear() {
    adds_.clear();
    lent_ = {};
  }

  /// Empties it. Returns one entry for each key, in key order, and they stay valid until the next call.
  std::span<const Entry> take();

 private:
  /// One of these two is empty.
  std::span<const Entry> lent_;
  std::vector<Entry> adds_;
  std::vector<Entry> taken_;
  AddWords words_;
};

}  // namespace tallycast
