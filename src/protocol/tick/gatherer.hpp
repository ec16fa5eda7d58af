// Adds up one variable's entries by key, and sorts them.
#pragma once

#include <span>
#include <vector>

#include "protocol/tick/add_words.hpp"

namespace tallycast {

/// For entries that usually come summed and sorted already, which then cost only a look.
class Gatherer {
 public:
  void add(const Entry& entry) { adds_.push_back(entry); }
  void add(std::span<const Entry> entries) { adds_.insert(adds_.end(), entries.begin(), entries.end()); }
  [[nodiscard]] bool empty() const { return adds_.empty(); }
  /// In the order in which they were added.
  [[nodiscard]] std::span<const Entry> adds() const { return adds_; }
  void clear() { adds_.clear(); }

  /// Empties it. Returns one entry for each key, in key order, and they stay valid until the next call.
  std::span<const Entry> take();

 private:
  std::vector<Entry> adds_;
  std::vector<Entry> taken_;
  AddWords words_;
};

}  // namespace tallycast
