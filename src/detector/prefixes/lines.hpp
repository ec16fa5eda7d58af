// Reading text a line at a time, however it was saved.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>
#include <vector>

namespace tallycast::detector {

/// Gets each line that is not blank. May throw Error with a cause alone.
using LineHandler = std::function<void(std::string_view)>;

/// Reads a plain or gzipped file in constant memory. Lines end with LF, CRLF or CR, except inside a quoted cell, and
/// hold at most 64 KiB. Errors are thrown as "FILE:LINE: cause".
void for_each_line(const std::filesystem::path& file, const LineHandler& handle);

bool is_comment(std::string_view line);

/// Removes the first word from `line` and returns it without quotes. Empty at the line's end or at a comment.
std::string_view take_word(std::string_view& line);

/// The first comma, semicolon, tab or bar outside quotes, or a space if there is none.
char delimiter_of(std::string_view line);

/// A spreadsheet's cells, with their quotes. With a space for the delimiter, the line's words.
std::vector<std::string_view> cells_of(std::string_view line, char delimiter);

}  // namespace tallycast::detector
