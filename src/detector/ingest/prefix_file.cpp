#include "detector/ingest/prefix_file.hpp"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <fstream>
#include <string>
#include <utility>

#include "detector/ingest/lines.hpp"
#include "detector/ingest/prefix_columns.hpp"
#include "detector/ingest/text.hpp"
#include "runtime/cluster_file.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::ingest {
namespace {

class ListReader {
 public:
  void read(std::string_view line) {
    std::string_view rest = line;
    const std::string_view first = take_word(rest);
    // A spreadsheet saves an empty row as commas, and may begin a row with the semicolon after an empty cell.
    if (first.empty() || (is_comment(line) && !lacks_first_cell(line))) {
      return;
    }
    if (!columns_) {
      if (absl::EqualsIgnoreCase(std::string(first), "sep=") || is_heading(line)) {
        heading_ = line;
        return;
      }
      if (heading_.empty() && first.find_first_of(".:") == std::string_view::npos && !has_address(line)) {
        throw Error(
            fmt::format("{} is not a prefix or a heading; if the line is a title, put # before it", quote(first)));
      }
      columns_.emplace(heading_, line);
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
      throw Error(fmt::format("{} holds no prefix", file.string()));
    }
    return std::move(builder_).finish();
  }

 private:
  [[nodiscard]] bool lacks_first_cell(std::string_view line) const {
    return line.starts_with(';') && delimiter_of(heading_) == ';' && has_address(line) &&
           !(columns_ && columns_->is_first_alone());
  }

  std::string heading_;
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

}  // namespace tallycast::ingest
