#include "detector/ingest/prefix_file.hpp"

#include <absl/strings/ascii.h>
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

/// Only by its words, since a first line such as "default" or "any" must not be passed over in silence.
bool is_heading(std::string_view column) {
  constexpr std::array<std::string_view, 6> kWords{"prefix", "net", "cidr", "address", "route", "ip"};
  const std::string lower = absl::AsciiStrToLower(std::string(column));
  return column.find_first_of(".:") == std::string_view::npos &&
         (lower == "sep=" ||
          std::ranges::any_of(kWords, [&](std::string_view word) { return lower.find(word) != std::string::npos; }));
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

/// A router's "ip route 10.0.0.0/8" starts like a heading.
void check_heading(std::string_view rest) {
  while (!rest.empty() && !rest.starts_with('#')) {
    if (const std::string_view column = take_column(rest); is_prefix(column)) {
      throw Error(fmt::format("{} must be the first word on its line", quote(column)));
    }
  }
}

LineHandler add_to(PrefixList::Builder& builder) {
  return [&builder](std::string_view line) {
    const std::string_view first = take_column(line);
    // A spreadsheet saves an empty row as commas.
    if (first.empty()) {
      return;
    }
    if (builder.size() == 0 && is_heading(first)) {
      check_heading(line);
      return;
    }
    const Prefix prefix = Prefix::parse(first);
    check_second_column(prefix, first, take_column(line));
    if (builder.size() == kMaxKeys) {
      throw Error(fmt::format("the file is over the limit of {} prefixes", kMaxKeys));
    }
    builder.add(prefix);
  };
}

PrefixList finish(PrefixList::Builder builder, std::string_view name) {
  if (builder.size() == 0) {
    throw Error(fmt::format("{} holds no prefix", name));
  }
  return std::move(builder).finish();
}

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
  PrefixList::Builder builder;
  for_each_line_of_file(file, add_to(builder));
  return finish(std::move(builder), file.native());
}

PrefixList parse_prefix_text(std::string_view text, std::string_view name) {
  PrefixList::Builder builder;
  for_each_line(text, name, add_to(builder));
  return finish(std::move(builder), name);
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
