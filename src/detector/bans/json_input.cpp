#include "detector/bans/json_input.hpp"

#include <fmt/format.h>

#include <set>
#include <vector>

#include "detector/prefixes/text.hpp"

namespace tallycast::detector {
namespace {

class Checker final : public nlohmann::json::json_sax_t {
 public:
  explicit Checker(std::size_t most_values) : most_values_(most_values) {}

  bool null() override { return count(); }
  bool boolean(bool /*value*/) override { return count(); }
  bool number_integer(number_integer_t /*value*/) override { return count(); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return count(); }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return count(); }
  bool string(string_t& /*value*/) override { return count(); }
  bool binary(binary_t& /*value*/) override { return count(); }
  bool start_object(std::size_t /*size*/) override { return open(); }
  bool start_array(std::size_t /*size*/) override { return open(); }
  bool end_object() override { return close(); }
  bool end_array() override { return close(); }

  bool key(string_t& name) override {
    if (!fields_.back().insert(name).second) {
      throw BadJson(fmt::format("the field {} is repeated", quote(name)));
    }
    if (fields_.back().size() > kMaxJsonFields) {
      throw BadJson(fmt::format("an object has more than {} fields", kMaxJsonFields));
    }
    return true;
  }

  bool parse_error(std::size_t /*place*/, const std::string& /*token*/,
                   const nlohmann::json::exception& error) override {
    // The message quotes the text that was being read, which may be most of the input.
    throw BadJson(fmt::format("{:.200}", error.what()));
  }

 private:
  bool count() {
    if (++values_ > most_values_) {
      throw BadJson(fmt::format("there are more than {} values", most_values_));
    }
    return true;
  }

  bool open() {
    if (fields_.size() == kMaxJsonDepth) {
      throw BadJson(fmt::format("values are nested more than {} deep", kMaxJsonDepth));
    }
    fields_.emplace_back();
    return count();
  }

  bool close() {
    fields_.pop_back();
    return true;
  }

  std::size_t most_values_;
  std::size_t values_ = 0;
  /// For each list or object that is open.
  std::vector<std::set<std::string>> fields_;
};

}  // namespace

void check_json(std::string_view text, std::size_t most_values) {
  // The parser would take it for the end of the text.
  if (const std::size_t place = text.find('\0'); place != std::string_view::npos) {
    throw BadJson(fmt::format("byte {} is a NUL", place + 1));
  }
  Checker checker(most_values);
  nlohmann::json::sax_parse(text, &checker);
}

}  // namespace tallycast::detector
