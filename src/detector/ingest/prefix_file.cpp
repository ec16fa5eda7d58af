#include "detector/ingest/prefix_file.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <string>
#include <utility>

#include "detector/ingest/lines.hpp"
#include "detector/ingest/text.hpp"
#include "runtime/cluster_file.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::ingest {
namespace {

bool has_length(std::string_view column) { return column.find('/') != std::string_view::npos; }

bool is_prefix(std::string_view column) {
  std::string cause;
  return column.find_first_of(".:") != std::string_view::npos && Prefix::try_parse(column, cause).has_value();
}

std::string_view first_word(std::string_view text) { return take_word(text); }

bool names_prefixes(std::string_view heading) {
  constexpr std::array<std::string_view, 6> kWords{"prefix", "net", "cidr", "address", "route", "ip"};
  return std::ranges::any_of(kWords, [&](std::string_view word) { return heading.find(word) != std::string::npos; });
}

/// Only by its words, since a first line such as "default" or "any" must not be passed over in silence. Nor must one
/// with anything like an address in it.
bool is_heading(std::string_view line) {
  const auto is_address_like = [](std::string_view word) {
    return absl::ascii_isxdigit(word[0]) && std::ranges::any_of(word, absl::ascii_isdigit)
               ? word.find_first_of(".:") != std::string_view::npos
               : word.find("::") != std::string_view::npos;
  };
  return names_prefixes(absl::AsciiStrToLower(std::string(line))) &&
         std::ranges::none_of(cells_of(line, ' '), is_address_like);
}

/// Later columns are ignored, but not when the line would then silently mean something that its author did not.
void check_second_column(const Prefix& prefix, std::string_view first, std::string_view second) {
  if (has_length(second) && is_prefix(second)) {
    throw Error(fmt::format("there is a second prefix, {}; write one on each line", quote(second)));
  }
  if (has_length(first) || second.empty() || second.starts_with("//")) {
    return;
  }
  if (second.starts_with('/') || second.starts_with('-') || is_prefix(second) ||
      parse_number(second).value_or(prefix.length()) < prefix.length()) {
    throw Error(fmt::format("{} followed by {} looks like a length, mask or range; write it as ADDRESS/LENGTH",
                            quote(first), quote(second)));
  }
}

class ListReader {
 public:
  void read(std::string_view line) {
    // A spreadsheet saves an empty row as commas, and may begin a row with the semicolon after an empty cell.
    const bool may_lack_first_cell = delimiter_ == ';' && column_ != 0 && line.starts_with(';') && has_prefix(line);
    if ((is_comment(line) && !may_lack_first_cell) || first_word(line).empty()) {
      return;
    }
    if (!column_) {
      if (absl::EqualsIgnoreCase(std::string(first_word(line)), "sep=") || is_heading(line)) {
        heading_ = absl::AsciiStrToLower(std::string(line));
        delimiter_ = delimiter_of(line);
        return;
      }
      column_ = choose_column(line);
    }
    if (column_ == 0) {
      const std::string_view first = take_word(line);
      add(first, take_word(line));
      return;
    }
    std::vector<std::string_view> cells = cells_of(line, delimiter_);
    cells.resize(*column_ + 2);
    const std::string_view first = take_word(cells[*column_]);
    if (first.empty()) {
      throw Error(fmt::format("column {} holds the prefixes, but is empty on this line", *column_ + 1));
    }
    const std::string_view more = take_word(cells[*column_]);
    add(first, more.empty() && !has_length(first) ? first_word(cells.back()) : more);
  }

  PrefixList finish(const std::filesystem::path& file) && {
    if (builder_.size() == 0) {
      throw Error(fmt::format("{} holds no prefix", file.string()));
    }
    return std::move(builder_).finish();
  }

 private:
  static bool has_prefix(std::string_view line) { return std::ranges::any_of(cells_of(line, ' '), is_prefix); }

  /// The column whose heading speaks of prefixes and whose first row has one.
  [[nodiscard]] std::size_t choose_column(std::string_view row) const {
    const std::vector<std::string_view> headings = cells_of(heading_, delimiter_);
    const std::vector<std::string_view> cells = cells_of(row, delimiter_);
    std::vector<std::size_t> fitting;
    for (std::size_t i = 0; i < std::min(headings.size(), cells.size()); ++i) {
      if (names_prefixes(headings[i]) && is_prefix(first_word(cells[i]))) {
        if (const std::string_view word = first_word(headings[i]); word == "prefix" || word == "cidr") {
          return i;
        }
        fitting.push_back(i);
      }
    }
    if (fitting.size() > 1 && fitting[0] != 0) {
      throw Error("more than one column could hold the prefixes; give the right one the heading \"prefix\"");
    }
    if (fitting.empty() && !is_prefix(first_word(row)) && has_prefix(row)) {
      throw Error("the prefix must be the first word on its line, or in a column with the heading \"prefix\"");
    }
    return fitting.empty() ? 0 : fitting[0];
  }

  void add(std::string_view first, std::string_view second) {
    const Prefix prefix = Prefix::parse(first);
    check_second_column(prefix, first, second);
    if (builder_.size() == kMaxKeys) {
      throw Error(fmt::format("the file is over the limit of {} prefixes", kMaxKeys));
    }
    builder_.add(prefix);
  }

  std::string heading_;
  char delimiter_ = ' ';
  /// Chosen at the first row.
  std::optional<std::size_t> column_;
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

}  // namespace tallycast::ingest
