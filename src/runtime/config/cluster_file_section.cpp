#include "runtime/config/cluster_file_section.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <set>
#include <sstream>

#include "runtime/config/cluster_file.hpp"

namespace tallycast {

struct Section::State {
  std::filesystem::path file;
  std::shared_ptr<const toml::table> root;
  /// Within `root`. Null for a table that the file leaves out.
  const toml::table* table = nullptr;
  std::string name;
  std::set<std::string, std::less<>> known;

  [[nodiscard]] const toml::node* find(std::string_view key) const {
    return table == nullptr ? nullptr : table->get(key);
  }
  const toml::node* take(std::string_view key) {
    known.emplace(key);
    return find(key);
  }
  [[nodiscard]] std::string full_name(std::string_view key) const {
    return name.empty() ? std::string(key) : fmt::format("{}.{}", name, key);
  }
  [[nodiscard]] Section child(std::string_view key, const toml::table* inner) const {
    return Section(std::make_shared<State>(State{file, root, inner, full_name(key), {}}));
  }
};

namespace {

/// Empty unless `node` is a list of `Item` only.
template <typename Item>
std::optional<std::vector<Item>> list_of(const toml::node& node) {
  if (!node.is_array()) {
    return std::nullopt;
  }
  std::vector<Item> items;
  for (const toml::node& element : *node.as_array()) {
    const std::optional<Item> item = element.value<Item>();
    if (!item || element.is_boolean()) {
      return std::nullopt;
    }
    items.push_back(*item);
  }
  return items;
}

/// The length of the string in quotes at the start of `text`.
std::size_t quoted_length(std::string_view text) {
  const char quote = text.front();
  const bool triple = text.starts_with(std::string(3, quote));
  const std::string_view mark = text.substr(0, triple ? 3 : 1);
  std::size_t end = mark.size();
  while (end < text.size() && !text.substr(end).starts_with(mark) && (triple || text[end] != '\n')) {
    end += quote == '"' && text[end] == '\\' ? 2 : 1;
  }
  // A string in triple quotes may end in quotes of its own.
  return std::min(triple ? text.find_first_not_of(quote, end) : end + 1, text.size());
}

/// toml++ recurses once for each part of a dotted key, and limits only the nesting of values.
void refuse_deep_keys(const std::filesystem::path& file, std::string_view text) {
  constexpr unsigned kMostParts = 16;
  constexpr std::string_view kNeverInAKey = "=,/:\n";
  unsigned parts = 1;
  for (std::size_t at = 0; at < text.size();) {
    const char next = text[at];
    if (next == '"' || next == '\'') {
      at += quoted_length(text.substr(at));
    } else if (next == '#') {
      at = text.find('\n', at);
    } else if (next == '.' && ++parts > kMostParts) {
      throw Error(fmt::format("{}:{}: a key may have at most {} dotted parts", file.string(),
                              1 + std::ranges::count(text.substr(0, at), '\n'), kMostParts));
    } else {
      parts = kNeverInAKey.find(next) == std::string_view::npos ? parts : 1;
      ++at;
    }
  }
}

bool reads_back(const std::string& value, std::string_view text) try {
  return toml::parse("value = " + value)["value"] == text;
} catch (const toml::parse_error&) {
  return false;
}

}  // namespace

Section Section::parse(const std::filesystem::path& file) { return parse(file, read_text_file(file)); }

Section Section::parse(const std::filesystem::path& file, std::string_view text) {
  refuse_deep_keys(file, text);
  try {
    auto root = std::make_shared<const toml::table>(toml::parse(text));
    return Section(std::make_shared<State>(State{file, root, root.get(), {}, {}}));
  } catch (const toml::parse_error& error) {
    throw Error(fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  }
}

void Section::read(std::string_view key, bool& value) {
  if (const toml::node* node = state_->take(key)) {
    if (!node->is_boolean()) {
      fail(key, "must be true or false");
    }
    value = node->as_boolean()->get();
  }
}

void Section::read(std::string_view key, double& value) {
  if (const toml::node* node = state_->take(key)) {
    value = node->value_or(-1.0);
    if (!std::isfinite(value) || value < 0) {
      fail(key, node->is_string() ? "must be a number, without quotes" : "must be a number, zero or more");
    }
  }
}

void Section::read(std::string_view key, std::string& value) {
  if (const toml::node* node = state_->take(key)) {
    if (!node->is_string()) {
      fail(key, "must be text in quotes");
    }
    value = node->as_string()->get();
  }
}

void Section::read(std::string_view key, std::vector<std::string>& value) {
  if (const toml::node* node = state_->take(key)) {
    auto items = list_of<std::string>(*node);
    if (!items) {
      fail(key, R"(must be a list of texts, such as ["a", "b"])");
    }
    value = std::move(*items);
  }
}

void Section::read(std::string_view key, std::vector<std::uint32_t>& value) {
  if (const toml::node* node = state_->take(key)) {
    auto items = list_of<std::uint32_t>(*node);
    if (!items) {
      fail(key, "must be a list of whole numbers, such as [0, 1]");
    }
    value = std::move(*items);
  }
}

void Section::read(std::string_view key, std::filesystem::path& value) {
  std::optional<std::string> text;
  read(key, text);
  if (text) {
    if (text->empty()) {
      fail(key, "must not be empty");
    }
    value = std::filesystem::absolute(state_->file).parent_path() / *text;
  }
}

void Section::read(std::string_view key, Duration& value) {
  std::optional<double> milliseconds;
  read(key, milliseconds);
  if (milliseconds) {
    const std::chrono::duration<double, std::milli> span(*milliseconds);
    if (span > std::chrono::years(1)) {
      fail(key, "must be at most a year");
    }
    value = std::chrono::round<Duration>(span);
  }
}

std::optional<std::uint64_t> Section::whole_number(std::string_view key, std::uint64_t most) {
  const toml::node* node = state_->take(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  const std::string digits = node->is_integer() ? std::to_string(node->as_integer()->get()) : node->value_or("");
  const char* const last = std::to_address(digits.end());
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(digits.data(), last, number);
  if (error != std::errc() || end != last || number > most) {
    fail(key, fmt::format("must be a whole number from 0 to {}", most));
  }
  return number;
}

unsigned Section::require_version(unsigned latest) {
  unsigned version = 0;
  require("version", version);
  if (version < 1 || version > latest) {
    fail("version", fmt::format("is {}, and this release reads only {}{}", version, latest > 1 ? "1 to " : "", latest));
  }
  return version;
}

bool Section::has(std::string_view key) const { return state_->find(key) != nullptr; }

std::map<std::string, std::string> Section::canonical() const {
  std::map<std::string, std::string> texts;
  if (state_->table != nullptr) {
    for (const auto& [key, value] : *state_->table) {
      std::ostringstream text;
      text << toml::json_formatter(value);
      texts.emplace(key.str(), text.str());
    }
  }
  return texts;
}

Section Section::table(std::string_view key) {
  const toml::node* node = state_->take(key);
  if (node != nullptr && !node->is_table()) {
    fail(key, fmt::format("must be a table, headed [{}]", state_->full_name(key)));
  }
  return state_->child(key, node == nullptr ? nullptr : node->as_table());
}

std::vector<Section> Section::tables(std::string_view key) {
  std::vector<Section> sections;
  if (const toml::node* node = state_->take(key)) {
    if (!node->is_array_of_tables()) {
      fail(key, fmt::format("must be tables, each headed [[{}]]", state_->full_name(key)));
    }
    for (const toml::node& element : *node->as_array()) {
      sections.push_back(state_->child(key, element.as_table()));
    }
  }
  return sections;
}

void Section::pass_over(std::string_view key) { state_->known.emplace(key); }

void Section::finish() const {
  if (state_->table == nullptr) {
    return;
  }
  for (const auto& [key, node] : *state_->table) {
    if (!state_->known.contains(key.str())) {
      fail(key.str(), fmt::format("is not a known key; the keys here are {}", fmt::join(state_->known, ", ")));
    }
  }
}

void Section::fail(std::string_view key, std::string_view cause) const {
  const toml::node* node = has(key) ? state_->find(key) : state_->table;
  const std::string line = node == nullptr ? "" : fmt::format(":{}", node->source().begin.line);
  throw Error(fmt::format("{}{}: {} {}", state_->file.string(), line, state_->full_name(key), cause));
}

std::string toml_string(std::string_view text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  // The formatter drops or recodes what a TOML file cannot hold.
  if (!reads_back(out.str(), text)) {
    throw Error(fmt::format("{:?} is not in UTF-8, so a cluster file cannot hold it", text));
  }
  return out.str();
}

}  // namespace tallycast
