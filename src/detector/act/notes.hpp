// What the actors on this host did last, which the ledger may not know yet.
#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "detector/act/coordinator.hpp"
#include "detector/act/file.hpp"

namespace tallycast::act {

/// A record takes a tick or more to reach the ledger, and a kill in that time would leave an action in doubt. So the
/// same record is also written to a file, together with the action. The file need not outlast the host, whose
/// ExaBGP forgets its routes too, and is never synced.
class Notes {
 public:
  /// `folders` are the actors' data folders by rank, and empty for one that has none or is on another host.
  /// If its own file cannot be made, this actor keeps no notes.
  Notes(const std::vector<std::filesystem::path>& folders, std::size_t rank);

  /// Puts the notes that the ledger lacks before its records, and says whose could be read.
  void add_to(View& view) const;
  /// The write that notes this record.
  [[nodiscard]] Write note(const Placed& done);
  void erase(std::size_t slot);
  void clear();

 private:
  [[nodiscard]] std::optional<std::vector<Counts>> read(std::size_t rank) const;
  [[nodiscard]] Write entry(std::size_t slot, const std::vector<Counts>& counts) const;

  /// The format's version, this boot of the host and the file's identity. Each slot's two counters follow, in the
  /// host's byte order.
  std::string header_;
  std::vector<std::filesystem::path> files_;
  Descriptor own_;
  bool empty_ = false;
};

}  // namespace tallycast::act
