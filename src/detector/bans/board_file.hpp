// An actor's copy of the board on disk: the file `bans`, with a line for each batch of changes.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <vector>

#include "detector/bans/file.hpp"
#include "detector/bans/message.hpp"
#include "detector/bans/notification.hpp"

namespace tallycast::detector {

/// With no folder, it keeps nothing. Methods throw Error with the cause.
class BoardFile {
 public:
  explicit BoardFile(const std::filesystem::path& folder) : path_(folder.empty() ? folder : folder / "bans") {}

  struct Contents {
    std::vector<OutputRecord> records;
    Outputs outputs;
    std::optional<OrderSet> orders;
    /// As Coordinator's. It is read back only by the process that wrote it, in which a restore starts the node again.
    bool follows_orders = false;
    std::size_t damaged_lines = 0;
    Leases leases;
    /// Only read.
    std::vector<OldWish> old_wishes;
  };
  /// Empty only if there is no file. It passes over leases whose age cannot be known, and over damaged lines, such as
  /// the half line that a crash can leave. What is left is like an old folder, which the others bring up to date.
  Contents read();
  /// Renames the file if that other one was written after it.
  void set_aside_for(const std::filesystem::path& other);
  /// Whether most of the file is outdated, for a board of this many records, or it has lines that are damaged
  /// or have no checksum, or a sync has failed.
  [[nodiscard]] bool needs_replacing(std::size_t records) const;
  void replace(Contents contents);
  void append(Contents changes);
  /// For a write that must be made together with another: the file, or none if it cannot be opened, and the line that
  /// appends a record. Any thread may call them. The line is ahead of the rest of the file, so it also has the
  /// target's leases, or the spells by which they have run out, without which its reader would undo the action.
  [[nodiscard]] Descriptor open_for_notes() const;
  [[nodiscard]] static std::string note(const Notification& action, const BanBoard& board);
  void remove();
  /// Makes what was written outlast a loss of power.
  void sync();

 private:
  std::filesystem::path path_;
  Descriptor file_;
  std::size_t records_ = 0;
  bool must_replace_ = false;
};

}  // namespace tallycast::detector
