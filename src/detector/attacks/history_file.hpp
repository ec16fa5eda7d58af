// The file in which an actor keeps its attacks, with a checked line for each change of one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "detector/config/json.hpp"

namespace tallycast::detector {

/// For one thread at a time. Nothing may be written until read() has returned.
class HistoryFile {
 public:
  explicit HistoryFile(std::filesystem::path path) : path_(std::move(path)) {}

  static std::string line_for(std::uint64_t serial, std::string_view attack);

  /// Calls `take` for each sound line, and returns how many were damaged, or made `take` throw a Json::exception.
  /// A missing file is empty. Throws std::system_error if it cannot be read, and Error if it is a later release's.
  std::size_t read(const std::function<void(std::uint64_t serial, Json& attack)>& take);

  /// Both throw Error.
  void append(std::string_view lines);
  void replace(std::string_view lines);

  /// It has more than `most_lines`, or some that are damaged or have no checksum, or it has lost some.
  [[nodiscard]] bool wants_replacing(std::size_t most_lines) const { return has_flaws_ || lines_ > most_lines; }
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  /// Both leave out half a line at the end, which a crash or a full disk can leave.
  std::size_t lines_ = 0;
  std::uintmax_t bytes_ = 0;
  bool has_flaws_ = false;
};

}  // namespace tallycast::detector
