// The files that actions write to.
#pragma once

#include <filesystem>
#include <string_view>

namespace tallycast::act {

/// Throws Error as "`what`: " and the text for `code`, an errno value.
[[noreturn]] void fail(std::string_view what, int code);

/// Both open the file for this text alone, so that it can be rotated or its reader restarted. They write it in
/// one piece, never wait for a reader, and throw Error with the cause. The calling thread must block SIGPIPE.
void append_to_file(const std::filesystem::path& file, std::string_view text);
void send_to_pipe(const std::filesystem::path& pipe, std::string_view text);

}  // namespace tallycast::act
