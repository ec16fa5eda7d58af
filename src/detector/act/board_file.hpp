// An actor's copy of the board on disk: the file `bans`, with a line for each batch of changes.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <vector>

#include "detector/act/board.hpp"
#include "detector/act/file.hpp"

namespace tallycast::act {

/// With no folder, it keeps nothing. Methods throw Error with the cause.
class BoardFile {
 public:
  explicit BoardFile(const std::filesystem::path& folder) : path_(folder.empty() ? folder : folder / "bans") {}

  /// Empty if there is no file. It passes over damaged lines, such as the half line that a crash can leave.
  std::vector<Record> read();
  /// Whether most of the file is outdated, for a board of this many records.
  [[nodiscard]] bool needs_replacing(std::size_t records) const;
  void replace(std::vector<Record> records);
  void append(std::vector<Record> records);
  /// The write that appends this record. Make it before the next replace().
  [[nodiscard]] Write note(const Record& record) const;
  void remove();
  /// Makes what was written outlast a loss of power. False if it cannot. Any thread may call it.
  [[nodiscard]] bool sync() const;

 private:
  std::filesystem::path path_;
  Descriptor file_;
  std::size_t records_ = 0;
};

}  // namespace tallycast::act
