// What commands print. A full disk or a closed pipe never stops one half way, and never passes for a success.
#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <functional>

namespace tallycast::cli {

inline constexpr int kFailure = 1;
inline constexpr int kUsageError = 2;
inline constexpr int kOutcomeUnknown = 3;
/// The command has done its work, but some of its standard output is missing.
inline constexpr int kOutputLost = 5;

/// These two throw nothing if the text cannot be written. The stream remembers that.
template <typename... Values>
void tell(fmt::format_string<Values...> text, Values&&... values) {
  std::ignore = std::fputs(fmt::format(text, std::forward<Values>(values)...).c_str(), stdout);
}
template <typename... Values>
void warn(fmt::format_string<Values...> text, Values&&... values) {
  std::ignore = std::fputs(fmt::format(text, std::forward<Values>(values)...).c_str(), stderr);
}

/// Whether all standard output so far has been written.
[[nodiscard]] bool is_output_whole();

/// Runs the program's command, and returns the exit status. An exception is kFailure.
int run_command(const std::function<int()>& command);

/// Runs what follows a change that is made, or may be. An exception is then kOutcomeUnknown.
int after_commit(const std::function<int()>& rest);

}  // namespace tallycast::cli
