// The cells that one witness holds, and which of them are on its disk.
#pragma once

#include <map>
#include <set>
#include <string>

#include "protocol/control/value.hpp"

namespace tallycast {

struct StoredCell {
  Proposal accepted;
  CellValue value;
  /// It was taken from another witness, so it is no vote: a higher ballot may lie on a disk that is hidden.
  bool is_copy = false;
  /// The store's count of changes, when this one was made.
  std::uint64_t change = 0;
};

class CellStore {
 public:
  /// An empty cell if there is none of that name.
  [[nodiscard]] const StoredCell& find(std::string_view name) const;
  /// Whether the cell could take a value of this size, with the register's limits multiplied by `slack`.
  [[nodiscard]] bool has_room(std::string_view name, std::size_t bytes, std::size_t slack = 1) const;
  /// The proposal must not be below the one that the cell has.
  void put(std::string_view name, StoredCell cell);
  [[nodiscard]] const auto& all() const { return cells_; }
  /// Every cell, as a list of ListedCell. With no cells it is empty, and so need not be fetched.
  [[nodiscard]] Buffer list() const;

  /// The store holds the outcome of each witness's votes up to these.
  [[nodiscard]] const Votes& votes() const { return votes_; }
  [[nodiscard]] const Votes& votes_on_disk() const { return synced_votes_; }
  /// Only after the cells that justify it have been put.
  void raise_votes(std::size_t witness, std::uint64_t votes);
  /// For a damaged folder, in which they may have outlasted the cells.
  void forget_votes() { votes_ = written_votes_ = synced_votes_ = {}; }
  /// Whether it may lack a change that was done by these votes. Each took two witnesses, so it may lag behind one.
  [[nodiscard]] bool lacks(const Votes& seen) const;

  /// Takes the payload of a record, in any order. Returns false if it is malformed.
  bool load(Bytes record);
  /// Appends a record for each cell, and then one for the votes, which a torn write thus cannot overstate.
  void write_all(Buffer& file) const;
  [[nodiscard]] bool has_changes() const { return !changed_.empty() || votes_ != written_votes_; }
  /// The same for those that have changed since the last call. Call on_synced() when they are on disk.
  void write_changes(Buffer& file);
  void on_synced();
  [[nodiscard]] bool is_on_disk(const StoredCell& cell) const { return cell.change <= synced_; }

 private:
  void set(std::string_view name, StoredCell cell);

  std::map<std::string, StoredCell, std::less<>> cells_;
  StoredCell empty_;
  std::size_t bytes_ = 0;
  std::set<std::string> changed_;
  /// Counts of changes: all, those handed to the disk, and those on it.
  std::uint64_t made_ = 0;
  std::uint64_t written_ = 0;
  std::uint64_t synced_ = 0;
  Votes votes_{};
  Votes written_votes_{};
  Votes synced_votes_{};
};

}  // namespace tallycast
