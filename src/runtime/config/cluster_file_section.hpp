// Strict reading of TOML: every value is checked, and a key that nobody asked for is an error.
#pragma once

#include <concepts>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <map>
#include "tallycast/types.hpp"

namespace tallycast {

/// One table of a TOML file. Each `read` leaves `value` alone if the key is absent. Errors name the file and line.
class Section {
 public:
  /// The top level of `file`.
  static Section parse(const std::filesystem::path& file);
  /// As if `file` held this text.
  static Section parse(const std::filesystem::path& file, std::string_view text);

  void read(std::string_view key, bool& value);
  /// A finite number, not below zero.
  void read(std::string_view key, double& value);
  void read(std::string_view key, std::string& value);
  void read(std::string_view key, std::vector<std::string>& value);
  void read(std::string_view key, std::vector<std::uint32_t>& value);
  /// A relative path is taken from the file's folder.
  void read(std::string_view key, std::filesystem::path& value);
  /// Written in milliseconds, and at most a year.
  void read(std::string_view key, Duration& value);
  /// TOML's integers end at 2^63, so larger ones are written as strings.
  template <std::unsigned_integral Number>
  void read(std::string_view key, Number& value) {
    value = static_cast<Number>(whole_number(key, std::numeric_limits<Number>::max()).value_or(value));
  }
  template <typename Value>
  void read(std::string_view key, std::optional<Value>& value) {
    pass_over(key);
    if (has(key)) {
      read(key, value.emplace());
    }
  }
  template <typename Value>
  void require(std::string_view key, Value& value) {
    if (!has(key)) {
      fail(key, "is missing");
    }
    read(key, value);
  }

  /// Throws unless the key `version` has this value.
  unsigned require_version(unsigned latest);

  [[nodiscard]] bool has(std::string_view key) const;
  /// Each key's value, in a form that does not depend on layout or comments.
  [[nodiscard]] std::map<std::string, std::string> canonical() const;
  /// `[key]`, or an empty table.
  Section table(std::string_view key);
  /// Every `[[key]]`.
  std::vector<Section> tables(std::string_view key);
  /// Lets `key` be present without being read.
  void pass_over(std::string_view key);
  /// Throws if the table has a key that was neither read nor passed over.
  void finish() const;
  [[noreturn]] void fail(std::string_view key, std::string_view cause) const;

 private:
  struct State;
  explicit Section(std::shared_ptr<State> state) : state_(std::move(state)) {}
  std::optional<std::uint64_t> whole_number(std::string_view key, std::uint64_t most);

  std::shared_ptr<State> state_;
};

/// Runs `work`, and puts the file's name before any Error that it throws.
template <typename Work>
auto naming_file(const std::filesystem::path& file, const Work& work) {
  try {
    return work();
  } catch (const Error& error) {
    throw Error(file.string() + ": " + error.what());
  }
}

/// `text` as a TOML string, with its quotes.
std::string toml_string(std::string_view text);

}  // namespace tallycast
