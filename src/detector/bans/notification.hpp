// What an output is told.
#pragma once

#include <filesystem>
#include <string>

#include "detector/bans/board.hpp"

namespace tallycast::detector {

/// A script to run or a line to write, and the record that says it was done.
struct Notification {
  OutputRecord record;
  bool by_hand = false;
  /// As JSON, or empty.
  std::string alert;
  /// The script or the file. Empty if this actor has never known it.
  std::filesystem::path output;
  Duration timeout{};
  /// The rules no longer name the output.
  bool is_former = false;
  /// Of the order that has caused it, if one has.
  Author author;
  /// The stamp at which its ban began, or zero for an unban.
  std::uint64_t banned_since = 0;
};

}  // namespace tallycast::detector
