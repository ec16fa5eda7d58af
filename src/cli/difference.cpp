#include "cli/difference.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "cli/output.hpp"
#include "cli/text_output.hpp"

namespace tallycast::cli {
namespace {

/// By what stands before them in a line. A list has one for each item, unless it is empty.
using Values = std::map<std::string, std::vector<std::string>>;

std::string text_of(const toml::node& value) {
  std::ostringstream text;
  text << toml::json_formatter(value);
  return std::move(text).str();
}

Values values_in(std::string_view text) try {
  const toml::table root = toml::parse(text);
  Values values;
  std::vector<std::pair<std::string, const toml::table*>> tables{{"", &root}};
  while (!tables.empty()) {
    const auto [path, table] = std::move(tables.back());
    tables.pop_back();
    for (const auto& [key, node] : *table) {
      const std::string name = path + std::string(key.str());
      if (node.is_table()) {
        tables.emplace_back(name + ".", node.as_table());
      } else if (node.is_array_of_tables()) {
        for (std::size_t place = 0; const toml::node& item : *node.as_array()) {
          const std::string label = item.at_path("name").value_or(std::to_string(place++));
          tables.emplace_back(fmt::format("{}[{}].", name, label), item.as_table());
        }
      } else if (node.is_array() && !node.as_array()->empty()) {
        std::ranges::for_each(*node.as_array(), [&](const auto& it) { values[name + ":"].push_back(text_of(it)); });
      } else {
        values[name + " ="].push_back(text_of(node));
      }
    }
  }
  return values;
} catch (const toml::parse_error&) {
  return {};
}

}  // namespace

std::vector<std::string> difference(std::string_view before, std::string_view after) {
  Values old_values = values_in(before);
  Values new_values = values_in(after);
  std::ranges::for_each(old_values, [&](const auto& old) { new_values.try_emplace(old.first); });
  std::vector<std::string> lines;
  for (const auto& [key, items] : new_values) {
    const std::size_t earlier = lines.size();
    const auto add = [&, &name = key](char sign, const auto& these, const auto& others) {
      const std::set<std::string_view> known(others.begin(), others.end());
      for (const std::string& item : these) {
        if (!known.contains(item)) {
          lines.push_back(fmt::format("{} {} {}", sign, name, item));
        }
      }
    };
    add('-', old_values[key], items);
    add('+', items, old_values[key]);
    if (lines.size() == earlier && items != old_values[key]) {
      lines.push_back(fmt::format("~ {} in another order", key));
    }
  }
  return lines;
}

void print_difference(const std::filesystem::path& file, const std::vector<std::string>& lines) {
  constexpr std::size_t kMostLines = 100;
  tell("{}:{}\n", file.filename().string(), lines.empty() ? " no change" : "");
  std::size_t shown = 0;
  for (const std::string_view line : lines) {
    if (const std::string_view key = line.substr(2);
        shown < kMostLines || key.starts_with("token[") || key.starts_with("service.") || key.starts_with("witness[")) {
      tell("  {}\n", line);
      ++shown;
    }
  }
  if (shown < lines.size()) {
    tell("  and {} more\n", grouped(lines.size() - shown));
  }
}

}  // namespace tallycast::cli
