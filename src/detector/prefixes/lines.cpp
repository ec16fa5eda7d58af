#include "detector/prefixes/lines.hpp"

#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <utility>

#include "detector/prefixes/text.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {
namespace {

constexpr std::size_t kMaxLineBytes = std::size_t{64} << 10U;
constexpr unsigned kBlockBytes = 256U << 10U;

/// The byte-order mark, the no-break space and the zero-width space. Joined files and pasted text have them anywhere.
constexpr std::array<std::string_view, 3> kInvisible{"\xEF\xBB\xBF", "\xC2\xA0", "\xE2\x80\x8B"};

/// The length of the space or quote that `text` begins with, or zero.
std::size_t space_at(std::string_view text) {
  const auto first = static_cast<unsigned char>(text.front());
  if (first < 0x80) {
    return first == ' ' || first == '\t' || first == '"' || first == '\'' ? 1 : 0;
  }
  const auto* found = std::ranges::find_if(kInvisible, [&](std::string_view mark) { return text.starts_with(mark); });
  return found == kInvisible.end() ? 0 : found->size();
}

std::size_t separator_at(std::string_view text) {
  return std::string_view(",;|\r\n").find(text.front()) != std::string_view::npos ? 1 : space_at(text);
}

void skip(std::string_view& text, std::size_t (*length_at)(std::string_view)) {
  while (!text.empty() && length_at(text) != 0) {
    text.remove_prefix(length_at(text));
  }
}

constexpr std::string_view kDelimiters = ",;\t|";
constexpr std::size_t kNone = std::string_view::npos;

bool is_line_end(char c) { return c == '\n' || c == '\r'; }

/// If a quoted cell opens at `at`, the place of its closing quote, or the text's size if it has none. Otherwise `at`.
std::size_t skip_quoted(std::string_view text, std::size_t at) {
  if (text[at] != '"' || (at != 0 && text[at - 1] != '"' && separator_at(text.substr(at - 1)) == 0 &&
                          text.substr(0, at) != kInvisible[0])) {
    return at;
  }
  std::size_t close = text.find('"', at + 1);
  while (close != kNone && text.substr(close).starts_with("\"\"")) {
    close = text.find('"', close + 2);
  }
  return std::min(close, text.size());
}

/// The length of the line that `text` begins with, which may be all of it. Throws Error for a stray quote that would
/// swallow the lines after it, though only if `whole` says that no more text can close it.
std::size_t line_length(std::string_view text, bool whole) {
  const auto plain = static_cast<std::size_t>(std::ranges::find_if(text, is_line_end) - text.begin());
  const std::string_view first = text.substr(0, plain);
  // A semicolon may begin a comment or end an empty cell, and in a comment a space usually follows.
  if (first.find('"') == kNone || first.find('#') < first.find_first_of(",;\t|\"") ||
      (is_comment(first) && (first[0] != ';' || first[1] == ' '))) {
    return plain;
  }
  std::size_t at = 0;
  for (; at < text.size() && !is_line_end(text[at]); ++at) {
    const std::size_t open = std::exchange(at, skip_quoted(text, at));
    const bool spans_lines = std::ranges::any_of(text.substr(open, at - open), is_line_end);
    const bool ends_cell = at + 1 >= text.size() ? at < text.size() || !whole
                                                 : is_line_end(text[at + 1]) || separator_at(text.substr(at + 1)) != 0;
    if (spans_lines && !ends_cell && text.find_first_not_of("\r\n", plain) != kNone) {
      throw Error("a quotation mark opens here and is not closed");
    }
  }
  return std::min(at, text.size());
}

class LineSplitter {
 public:
  LineSplitter(std::string_view name, const LineHandler& handle) : name_(name), handle_(&handle) {}

  /// Handles the whole lines at the start of `text` and returns their length. If `last`, that is all of it.
  std::size_t feed(std::string_view text, bool last) {
    try {
      return split(text, last);
    } catch (const Error& error) {
      throw Error(fmt::format("{}:{}: {}", name_, number_, error.what()));
    }
  }

 private:
  std::size_t split(std::string_view text, bool last) {
    std::size_t done = 0;
    while (done < text.size()) {
      const std::string_view rest = text.substr(done);
      const std::size_t length = line_length(rest, last || rest.size() > kMaxLineBytes);
      if (length > kMaxLineBytes) {
        throw Error(fmt::format("the line is over the limit of {} KiB", kMaxLineBytes >> 10U));
      }
      // The next block may hold the rest of this line, or the LF after its CR.
      if (!last && length + 1 >= rest.size()) {
        return done;
      }
      take(rest.substr(0, length));
      done += length + (rest.substr(length).starts_with("\r\n") ? 2 : 1);
      number_ += 1 + std::ranges::count(rest.substr(0, length), '\n');
    }
    return text.size();
  }

  void take(std::string_view line) const {
    if (number_ == 1 && (line.starts_with("\xFF\xFE") || line.starts_with("\xFE\xFF"))) {
      throw Error("the file is in UTF-16; save it as UTF-8");
    }
    std::string_view words = line;
    if (skip(words, space_at); !words.empty()) {
      (*handle_)(line);
    }
  }

  std::string_view name_;
  const LineHandler* handle_;
  std::size_t number_ = 1;
};

}  // namespace

void for_each_line(const std::filesystem::path& file, const LineHandler& handle) {
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> in(gzopen(file.c_str(), "rbe"), &gzclose);
  if (!in) {
    throw Error(fmt::format("cannot read {}: {}", file.string(), last_system_error()));
  }
  LineSplitter splitter(file.native(), handle);
  std::string text;
  for (bool last = false; !last;) {
    const std::size_t kept = text.size();
    text.resize(kept + kBlockBytes);
    const int got = gzread(in.get(), &text[kept], kBlockBytes);
    // A gzip file that is cut short shows only here: gzread reports an ordinary end.
    int status = Z_OK;
    const char* file_and_cause = gzerror(in.get(), &status);
    if (status != Z_OK) {
      throw Error(fmt::format("cannot read {}", file_and_cause));
    }
    text.resize(kept + static_cast<std::size_t>(got));
    last = got == 0;
    text.erase(0, splitter.feed(text, last));
  }
}

bool is_comment(std::string_view line) {
  skip(line, space_at);
  return line.starts_with('#') || line.starts_with(';') || line.starts_with('!') || line.starts_with("//");
}

std::string_view take_word(std::string_view& line) {
  skip(line, separator_at);
  std::size_t length = 0;
  while (length < line.size() && line[length] != '#' && separator_at(line.substr(length)) == 0) {
    ++length;
  }
  const std::string_view word = line.substr(0, length);
  line.remove_prefix(length);
  return word;
}

char delimiter_of(std::string_view line) {
  for (std::size_t at = 0; at < line.size(); at = skip_quoted(line, at) + 1) {
    if (kDelimiters.find(line[at]) != kNone) {
      return line[at];
    }
  }
  return ' ';
}

std::vector<std::string_view> cells_of(std::string_view line, char delimiter) {
  std::vector<std::string_view> cells;
  if (delimiter == ' ') {
    for (std::string_view word = take_word(line); !word.empty(); word = take_word(line)) {
      cells.push_back(word);
    }
    return cells;
  }
  std::size_t begin = 0;
  for (std::size_t at = 0; at < line.size(); at = skip_quoted(line, at) + 1) {
    if (line[at] == delimiter) {
      cells.push_back(line.substr(begin, at - begin));
      begin = at + 1;
    }
  }
  cells.push_back(line.substr(begin));
  return cells;
}

}  // namespace tallycast::detector
