#include "detector/prefixes/prefix_file.hpp"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <string>
#include <utility>

#include "detector/prefixes/lines.hpp"
#include "detector/prefixes/prefix_columns.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/config/cluster_file.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::detector {
namespace {

class ListReader {
 public:
  void read(std::string_view line) {
    std::string_view rest = line;
    const std::string_view first = take_word(rest);
    // A spreadsheet saves an empty row as commas, and may begin a row with the semicolon after an empty cell.
    if (first.empty() || (is_comment(line) && !lacks_first_cell(line))) {
      pass_over(line);
      return;
    }
    if (!columns_) {
      if (absl::EqualsIgnoreCase(std::string(first), "sep=") || is_heading(line)) {
        heading_ = line;
        title_.clear();
        return;
      }
      if (heading_.empty() && first.find_first_of(".:") == std::string_view::npos && !has_address(line)) {
        title_ = first;
        return;
      }
      refuse_title("above this line");
      columns_.emplace(heading_, line);
      pass_over(std::string(possible_row_));
    }
    columns_->read(line, row_);
    for (const Prefix& prefix : row_) {
      if (builder_.size() == kMaxKeys) {
        throw Error(fmt::format("the file is over the limit of {} prefixes", kMaxKeys));
      }
      builder_.add(prefix);
    }
  }

  PrefixList finish(const std::filesystem::path& file) && {
    if (builder_.size() == 0) {
      refuse_title("in " + file.string());
      throw Error(fmt::format("{} holds no prefix", file.string()));
    }
    return std::move(builder_).finish();
  }

 private:
  /// With no headings under it, a word such as "default" may have been meant as a prefix.
  void refuse_title(std::string_view where) const {
    if (!title_.empty()) {
      throw Error(
          fmt::format("{} {} is not a prefix or a heading; if it is a title, put # before it", quote(title_), where));
    }
  }

  /// A first cell such as "#4471" makes a row look like a comment.
  void pass_over(std::string_view line) {
    const std::string_view text = line.substr(std::min(line.find_first_not_of(" \t\"'"), line.size()));
    if (std::ranges::any_of(std::array{"#N/A", "#REF!", "#VALUE!", "#NAME?"},
                            [&](auto mark) { return text.starts_with(mark); })) {
      throw Error(fmt::format("{} begins with a spreadsheet's error; repair or delete the row", quote(line)));
    }
    const std::size_t marks = text.find_first_not_of("#!;/");
    if (heading_.empty() || marks == 0 || marks == std::string_view::npos || text[marks] == ' ' ||
        std::ranges::none_of(cells_of(text.substr(marks), delimiter_of(heading_)), has_address)) {
      return;
    }
    possible_row_ = line;
    if (columns_ && !columns_->is_first_alone()) {
      throw Error(fmt::format(
          "{0} may be a row or a comment; for a row take the {1} away, and for a comment put a space after it",
          quote(line), text.substr(0, marks)));
    }
  }

  [[nodiscard]] bool lacks_first_cell(std::string_view line) const {
    return line.starts_with(';') && delimiter_of(heading_) == ';' && has_address(line) &&
           !(columns_ && columns_->is_first_alone());
  }

  std::string title_;
  std::string heading_;
  std::string possible_row_;
  /// Chosen at the first row.
  std::optional<PrefixColumns> columns_;
  std::vector<Prefix> row_;
  PrefixList::Builder builder_;
};

/// Empty if the file is not a packed list. A pipe is left unread, because it can be read only once.
std::optional<PrefixList> read_packed(const std::filesystem::path& file) {
  std::error_code not_regular;
  const std::uintmax_t size = std::filesystem::file_size(file, not_regular);
  if (not_regular) {
    return std::nullopt;
  }
  std::ifstream in(file, std::ios::binary);
  std::string magic(PrefixList::kPackedMagic.size(), '\0');
  if (!in.read(magic.data(), std::ssize(magic)) || magic != PrefixList::kPackedMagic) {
    return std::nullopt;
  }
  try {
    return PrefixList::unpack(in.seekg(0), size);
  } catch (const Error& error) {
    throw Error(fmt::format("{}: {}", file.string(), error.what()));
  }
}

}  // namespace

PrefixList read_prefix_file(const std::filesystem::path& file) {
  if (std::optional<PrefixList> packed = read_packed(file)) {
    return std::move(*packed);
  }
  ListReader reader;
  for_each_line(file, [&reader](std::string_view line) { reader.read(line); });
  return std::move(reader).finish(file);
}

void write_packed_prefixes(const std::filesystem::path& file, const PrefixList& prefixes) {
  replace_file(file, prefixes.pack());
}

void write_prefix_file(const std::filesystem::path& file, const PrefixList& prefixes) {
  std::string text;
  for (std::size_t index = 0; index < prefixes.size(); ++index) {
    text += prefixes[index].to_string();
    text += '\n';
  }
  replace_file(file, text);
}

}  // namespace tallycast::detector
