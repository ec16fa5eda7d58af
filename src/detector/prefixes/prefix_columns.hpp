// Finds the prefixes among the columns of a list, and refuses a row that could be read in another way.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "detector/prefixes/prefix.hpp"

namespace tallycast::detector {

/// Only by its words, since a first line such as "default" or "any" must not be passed over in silence. Nor must one
/// with anything like an address in it.
bool is_heading(std::string_view line);

bool has_address(std::string_view line);

class PrefixColumns {
 public:
  /// `heading` is empty for a list that has none. Throws Error if several columns could be meant.
  PrefixColumns(std::string_view heading, std::string_view first_row);

  /// Whether only the first column holds prefixes.
  [[nodiscard]] bool is_first_alone() const { return chosen_.empty() || chosen_.back() == 0; }
  /// Sets `prefixes` to the row's. Throws Error with the cause.
  void read(std::string_view row, std::vector<Prefix>& prefixes) const;

 private:
  [[nodiscard]] std::string_view heading_of(std::size_t column) const;
  void read_cell(const std::vector<std::string_view>& cells, std::size_t column, std::vector<Prefix>& prefixes) const;

  char delimiter_;
  /// In lower case.
  std::vector<std::string> headings_;
  /// Empty if each line begins with its prefix.
  std::vector<std::size_t> chosen_;
  /// The list's author has said which columns are meant, by heading them "prefix".
  bool named_ = false;
};

}  // namespace tallycast::detector
