// The files that actions write to.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

/// Throws Error as "`what`: " and the text for `code`, an errno value.
[[noreturn]] void fail(std::string_view what, int code);

/// Open a file for one text alone, so that it can be rotated or its reader restarted. Neither opening nor writing
/// waits for a reader. Both throw Error with the cause.
Descriptor open_to_append(const std::filesystem::path& file);
Descriptor open_pipe(const std::filesystem::path& pipe);
/// Why the file could not be opened to append, or empty. It makes no file.
std::string trouble_appending(const std::filesystem::path& file);

/// As a write that a full disk cut short leaves it.
bool ends_in_half_line(const std::filesystem::path& file);

struct Write {
  /// Negative: there is nothing to write to, which is no failure.
  int fd = -1;
  std::string text;
  /// If it fails, the writes after it are not made.
  bool vital = false;
  /// The outcome: an errno value, or zero. ECANCELED if it was not reached.
  int error = 0;
};

/// Makes the writes in order, each in one piece. If this process is killed meanwhile, all are made or none.
/// The calling thread must block SIGPIPE.
void write_together(std::span<Write> writes);

}  // namespace tallycast::detector
