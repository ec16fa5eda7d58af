#include "detector/prefixes/prefix_columns.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <initializer_list>

#include "detector/prefixes/lines.hpp"
#include "detector/prefixes/text.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {
namespace {

bool has_any(std::string_view text, std::initializer_list<std::string_view> parts) {
  return std::ranges::any_of(parts, [&](std::string_view part) { return text.find(part) != std::string_view::npos; });
}

std::string_view first_word(std::string_view text) { return take_word(text); }

bool speaks_of_addresses(std::string_view heading) {
  return has_any(heading, {"prefix", "net", "cidr", "address", "route", "ip", "v4", "v6", "range"});
}

bool may_head_prefixes(std::string_view heading) {
  return speaks_of_addresses(heading) &&
         !has_any(heading, {"descr", "gateway", "gw", "router", "hop", "peer", "dns", "mask", "broadcast"});
}

bool may_head_lengths(std::string_view heading) {
  return has_any(heading, {"len", "mask", "bits", "size", "count", "prefix", "cidr", "slash"});
}

/// What is left without the family, so that "Prefix IPv4" and "IPv6 prefix" are one name.
std::string name_of(const std::string& heading) {
  std::string name = absl::StrReplaceAll(heading, {{"ipv4", ""}, {"ipv6", ""}, {"v4", ""}, {"v6", ""}});
  std::erase_if(name, [](char c) { return !absl::ascii_isalnum(c); });
  return name;
}

bool is_the_name(const std::string& heading) {
  const std::string name = name_of(heading);
  return name == "prefix" || name == "prefixes" || name == "ipprefix" || name == "cidr";
}

bool has_length(std::string_view word) { return word.find('/') != std::string_view::npos; }

/// Also with a length or a range after it, however wrong.
bool is_address(std::string_view word) {
  std::string cause;
  return word.find_first_of(".:") != std::string_view::npos &&
         Prefix::try_parse(word.substr(0, word.find_first_of("/-")), cause).has_value();
}

/// A word of the row that is not taken for a prefix.
struct Other {
  std::string_view word;
  std::string_view heading;
  /// How many cells or words after the prefix it comes. Negative if before.
  std::ptrdiff_t distance = 0;
  /// Several columns are read, so each family may have its own.
  bool beside_several = false;
  /// It is in the prefix's own cell of a spreadsheet.
  bool shares_cell = false;
};

bool may_start_network(const Prefix& host, unsigned host_bits) {
  return Prefix(host.address(), host.length() - host_bits).address() == host.address();
}

/// Whether it could say that more than the one address is meant.
bool may_widen(const Prefix& host, const Other& other) {
  const std::optional<unsigned> number = parse_number(other.word.substr(other.word.starts_with('/') ? 1 : 0));
  if (number == host.length()) {
    return false;
  }
  if (other.word.starts_with('/') || (may_head_lengths(other.heading) && absl::ascii_isdigit(other.word[0]))) {
    return true;
  }
  // Beside a gateway, a broadcast address or a mask, an even address is likely the start of a network.
  if (is_address(other.word)) {
    return other.heading.empty() || other.distance == 1 || other.word.starts_with("255.") || may_start_network(host, 1);
  }
  if (number && *number < host.length()) {
    return other.distance == 1 || (other.distance > 0 && Prefix(host.address(), *number).address() == host.address());
  }
  // A count of addresses.
  if (number && std::has_single_bit(*number) && other.distance == 1) {
    return may_start_network(host, std::countr_zero(*number));
  }
  return other.distance == 1 &&
         (other.word.starts_with('-') || other.word.starts_with("0x") || other.word == "to" || other.word == "netmask");
}

/// Other words are ignored, but not when the row would then silently mean something that its author did not.
void check(const Prefix& prefix, std::string_view written, const Other& other, bool named) {
  if (other.word.empty() || other.word.starts_with("//")) {
    return;
  }
  if (is_address(other.word) &&
      (has_length(other.word) || may_head_prefixes(other.heading) || (other.shares_cell && has_length(written)))) {
    const bool other_family = has_any(other.word, {":"}) != has_any(written, {":"}) && !other.beside_several;
    const bool competes =
        has_length(other.word) && (other.heading.empty() || has_any(other.heading, {"prefix", "cidr"}) ||
                                   (other_family && may_head_prefixes(other.heading)));
    if (!named || competes || other.shares_cell) {
      throw Error(fmt::format(R"(there is a second prefix, {}; write one on each line, or head each column that is )"
                              R"(to be tracked "prefix", and no other with that word)",
                              quote(other.word)));
    }
  }
  if (!has_length(written) && may_widen(prefix, other)) {
    throw Error(fmt::format("{} with {} looks like a length, mask or range; write it as ADDRESS/LENGTH", quote(written),
                            quote(other.word)));
  }
}

/// Quotation marks join lines into one row, whether they were meant to or not. A ditto mark or one in a comment was
/// not.
void refuse_joined_prefixes(std::string_view row) {
  const std::size_t end = row.find_first_of("\r\n");
  if (end == std::string_view::npos) {
    return;
  }
  const std::string_view first = row.substr(0, row.find_last_not_of(" \t\r\n", end) + 1);
  const std::string_view before = first.substr(0, first.find('"'));
  const bool is_in_comment =
      before.find_first_of(",;\t|", before.rfind('#')) == std::string_view::npos && has_any(before, {"#"});
  for (const std::string_view word : cells_of(row.substr(end), ' ')) {
    if (is_address(word) && (is_in_comment || before.size() + 1 == first.size())) {
      throw Error(fmt::format("a quotation mark opens here, so {} on a later line would be ignored", quote(word)));
    }
  }
}

}  // namespace

bool has_address(std::string_view line) { return std::ranges::any_of(cells_of(line, ' '), is_address); }

bool is_heading(std::string_view line) {
  const auto is_address_like = [](std::string_view word) {
    return absl::ascii_isxdigit(word[0]) && std::ranges::any_of(word, absl::ascii_isdigit) ? has_any(word, {".", ":"})
                                                                                           : has_any(word, {"::"});
  };
  return speaks_of_addresses(absl::AsciiStrToLower(std::string(line))) &&
         std::ranges::none_of(cells_of(line, ' '), is_address_like);
}

PrefixColumns::PrefixColumns(std::string_view heading, std::string_view first_row) : delimiter_(delimiter_of(heading)) {
  // Words with spaces between may be a title as well as headings, so they count only where nothing else would do.
  if (delimiter_ == ' ' && is_address(first_word(first_row))) {
    return;
  }
  for (const std::string_view cell : cells_of(heading, delimiter_)) {
    headings_.push_back(absl::AsciiStrToLower(std::string(cell)));
  }
  const std::vector<std::string_view> cells = cells_of(first_row, delimiter_);
  std::vector<std::string> fitting;
  for (std::size_t i = 0; i < std::min(headings_.size(), cells.size()); ++i) {
    if (may_head_prefixes(headings_[i]) && is_address(first_word(cells[i]))) {
      fitting.push_back(headings_[i]);
    }
  }
  named_ = std::ranges::any_of(fitting, is_the_name) ||
           (!has_address(first_row) && std::ranges::any_of(headings_, is_the_name));
  for (std::size_t i = 0; i < headings_.size(); ++i) {
    const bool fits =
        !fitting.empty() && may_head_prefixes(headings_[i]) && name_of(headings_[i]) == name_of(fitting[0]);
    if (named_ ? is_the_name(headings_[i]) : fits) {
      chosen_.push_back(i);
    }
  }
  const auto rival =
      std::ranges::find_if(fitting, [&](const auto& text) { return name_of(text) != name_of(fitting[0]); });
  if (!named_ && rival != fitting.end()) {
    throw Error(fmt::format(R"(more than one column could hold the prefixes, such as {} and {}; head each one that )"
                            R"(is to be tracked "prefix")",
                            quote(fitting[0]), quote(*rival)));
  }
  if (chosen_.empty() && !is_address(first_word(first_row)) && has_address(first_row)) {
    throw Error(R"(the prefix must be the first word on its line, or in a column with the heading "prefix")");
  }
}

void PrefixColumns::read(std::string_view row, std::vector<Prefix>& prefixes) const {
  prefixes.clear();
  refuse_joined_prefixes(row);
  if (chosen_.empty()) {
    std::string_view rest = row;
    if (const std::string_view word = take_word(rest); rest.empty()) {
      prefixes.push_back(Prefix::parse(word));
      return;
    }
    const char delimiter = delimiter_of(row.substr(0, std::min(row.find('#'), row.find("//"))));
    const std::vector<std::string_view> cells = delimiter == ' ' ? std::vector{row} : cells_of(row, delimiter);
    const auto first = std::ranges::find_if(cells, [](std::string_view cell) { return !first_word(cell).empty(); });
    read_cell(cells, static_cast<std::size_t>(first - cells.begin()), prefixes);
    return;
  }
  const std::vector<std::string_view> cells = cells_of(row, delimiter_);
  for (const std::size_t column : chosen_) {
    read_cell(cells, column, prefixes);
  }
  if (prefixes.empty()) {
    throw Error(fmt::format("column {} holds the prefixes, but is empty on this line", chosen_[0] + 1));
  }
}

std::string_view PrefixColumns::heading_of(std::size_t column) const {
  return column < headings_.size() ? std::string_view(headings_[column]) : std::string_view();
}

void PrefixColumns::read_cell(const std::vector<std::string_view>& cells, std::size_t column,
                              std::vector<Prefix>& prefixes) const {
  std::string_view rest = column < cells.size() ? cells[column] : "";
  const std::string_view written = take_word(rest);
  if (written.empty()) {
    return;
  }
  const Prefix prefix = prefixes.emplace_back(Prefix::parse(written));
  const bool is_quoted = cells[column].find('"') < cells[column].find(written) && !rest.starts_with('"');
  rest = is_quoted ? rest : rest.substr(0, rest.find_first_of("\r\n"));
  std::ptrdiff_t distance = 0;
  for (std::string_view word = take_word(rest); !word.empty() && !word.starts_with("//"); word = take_word(rest)) {
    check(prefix, written, {word, "", ++distance, false, is_quoted}, named_);
  }
  for (std::size_t i = 0; i < cells.size(); ++i) {
    if (i != column && !std::ranges::binary_search(chosen_, i)) {
      const Other other{first_word(cells[i]), heading_of(i), static_cast<std::ptrdiff_t>(i - column),
                        chosen_.size() > 1};
      check(prefix, written, other, named_);
    }
  }
  const auto gives_its_length = [&](std::string_view cell) {
    return parse_number(first_word(cell)) == prefix.length();
  };
  if (!has_length(written) && has_any(heading_of(column), {"net", "range"}) && may_start_network(prefix, 2) &&
      std::ranges::none_of(cells, gives_its_length)) {
    throw Error(fmt::format("{} under {} looks like a network without its length; write it as ADDRESS/LENGTH",
                            quote(written), quote(heading_of(column))));
  }
}

}  // namespace tallycast::detector
