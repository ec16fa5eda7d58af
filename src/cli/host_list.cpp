#include "cli/host_list.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <csv.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "runtime/config/cluster_file.hpp"

namespace tallycast::cli {
namespace {

using Cells = std::vector<std::string>;
/// By column. A cell that the file lacks is empty.
using Row = std::map<std::string, std::string>;

Cells cells_of(absl::string_view line, char separator) {
  Cells cells;
  const auto add = [](void* text, std::size_t size, void* to) {
    static_cast<Cells*>(to)->emplace_back(absl::StripAsciiWhitespace({static_cast<const char*>(text), size}));
  };
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI);
  csv_set_delim(&parser, separator);
  csv_set_space_func(&parser, [](unsigned char it) { return static_cast<int>(it == ' '); });
  const bool is_whole = csv_parse(&parser, line.data(), line.size(), add, nullptr, &cells) == line.size() &&
                        csv_fini(&parser, add, nullptr, &cells) == 0;
  csv_free(&parser);
  if (!is_whole) {
    throw Error("a quote is misplaced, or is not closed on this line");
  }
  while (!cells.empty() && cells.back().empty()) {
    cells.pop_back();
  }
  return cells;
}

char separator_in(absl::string_view header) {
  const std::size_t first = header.find_first_of(",;\t");
  return first == absl::string_view::npos ? ',' : header[first];
}

Row row_of(const Cells& cells, const Cells& header, const Cells& needed) {
  if (cells.size() > header.size()) {
    throw Error(fmt::format("it has {} cells, and the first row has {}", cells.size(), header.size()));
  }
  Row row;
  for (std::size_t column = 0; column < cells.size(); ++column) {
    row[header[column]] = cells[column];
  }
  for (const std::string& name : needed) {
    if (row[name].empty()) {
      throw Error(fmt::format("its {:?} is empty", name));
    }
  }
  return row;
}

/// A column that is not known may be a known one, misspelt.
void check_header(const Cells& header, const Cells& needed, const Cells& optional) {
  const auto is_in = [](const Cells& list, const std::string& name) { return std::ranges::count(list, name); };
  for (const std::string& name : header) {
    if (is_in(needed, name) + is_in(optional, name) == 0 || is_in(header, name) > 1) {
      throw Error(fmt::format(
          "the column {:?} is unknown or repeated. The first row must name the columns: {}, and optionally {}", name,
          fmt::join(needed, ", "), fmt::join(optional, ", ")));
    }
  }
  for (const std::string& name : needed) {
    if (is_in(header, name) == 0) {
      throw Error(fmt::format("the column {:?} is missing", name));
    }
  }
}

void for_rows(const std::filesystem::path& file, const Cells& needed, const Cells& optional, const auto& take) {
  const std::string text = read_text_file(file);
  Cells header;
  char separator = ',';
  std::size_t rows = 0;
  std::size_t number = 0;
  for (const absl::string_view line : absl::StrSplit(text, text.find('\n') == std::string::npos ? '\r' : '\n')) {
    try {
      ++number;
      separator = header.empty() ? separator_in(line) : separator;
      Cells cells = absl::StartsWith(line, "#") ? Cells() : cells_of(line, separator);
      if (header.empty() && !cells.empty()) {
        std::ranges::for_each(cells, [](std::string& name) { absl::AsciiStrToLower(&name); });
        check_header(header = std::move(cells), needed, optional);
      } else if (!cells.empty()) {
        Row row = row_of(cells, header, needed);
        take(row);
        ++rows;
      }
    } catch (const Error& error) {
      throw Error(fmt::format("{}, line {}: {}", file.string(), number, error.what()));
    }
  }
  if (rows == 0) {
    throw Error(fmt::format("{} has no rows", file.string()));
  }
}

void add_role(const std::string& word, ListedHost& host) {
  const auto* const role = std::ranges::find(kAllRoles, word, [](Role it) { return name_of(it); });
  if (word == "core") {
    host.is_core = true;
  } else if (word == "ingress" || role != kAllRoles.end()) {
    host.roles.insert(word == "ingress" ? Role::kReplica : *role);
  } else {
    throw Error(fmt::format("the role {:?} is none of ingress, core, switch, leaf, witness and aggregator", word));
  }
}

}  // namespace

std::vector<ListedHost> read_hosts(const std::filesystem::path& file) {
  std::vector<ListedHost> hosts;
  for_rows(file, {"host"}, {"role", "region", "site", "name", "note"}, [&](Row& row) {
    ListedHost host{row["host"], row["name"], absl::AsciiStrToLower(row["region"]), absl::AsciiStrToLower(row["site"])};
    if (std::ranges::count(hosts, host.host, &ListedHost::host) != 0) {
      throw Error(fmt::format("{} is listed twice; give all its roles in one cell, with spaces between", host.host));
    }
    if (!hosts.empty() && host.region.empty() != hosts.front().region.empty()) {
      throw Error("every host must have a region, or none may");
    }
    const std::string roles = row["role"].empty() ? "ingress" : absl::AsciiStrToLower(row["role"]);
    for (const absl::string_view word : absl::StrSplit(roles, absl::ByAnyChar(" ,;+"), absl::SkipEmpty())) {
      add_role(std::string(word), host);
    }
    hosts.push_back(std::move(host));
  });
  return hosts;
}

std::vector<PathSpec> read_paths(const std::filesystem::path& file) {
  constexpr double kLongestMs = 20'000;
  std::vector<PathSpec> paths;
  for_rows(file, {"from", "to", "rtt_ms"}, {"note"}, [&](Row& row) {
    double ms = 0;
    if (!absl::SimpleAtod(row["rtt_ms"], &ms) || std::isnan(ms) || ms < 0 || ms > kLongestMs) {
      throw Error(fmt::format("rtt_ms must be a number such as 74.5, up to {}, not {:?}", kLongestMs, row["rtt_ms"]));
    }
    paths.push_back({{absl::AsciiStrToLower(row["from"]), absl::AsciiStrToLower(row["to"])},
                     std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(ms))});
  });
  return paths;
}

}  // namespace tallycast::cli
