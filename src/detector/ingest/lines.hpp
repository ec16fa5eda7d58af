// Reading text a line at a time, however it was saved.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

namespace tallycast::ingest {

/// Gets each line that is not blank or a comment, from its first word on. May throw Error with a cause alone.
using LineHandler = std::function<void(std::string_view)>;

/// Lines end with LF, CRLF or CR, and hold at most 64 KiB. Errors are thrown as "NAME:LINE: cause".
void for_each_line(std::string_view text, std::string_view name, const LineHandler& handle);

/// The same for a plain or gzipped file, in constant memory.
void for_each_line_of_file(const std::filesystem::path& file, const LineHandler& handle);

/// Removes the first column from `line` and returns it without quotes. Empty at the line's end or at a comment.
std::string_view take_column(std::string_view& line);

}  // namespace tallycast::ingest
