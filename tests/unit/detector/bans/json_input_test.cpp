#include "detector/bans/json_input.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tallycast::detector {
namespace {

using Json = nlohmann::ordered_json;

std::string refusal(std::string_view text, std::size_t most_values = kAnyJsonValues) try {
  parse_json<Json>(text, most_values);
  return "";
} catch (const Json::exception& error) {
  return error.what();
}

std::string nested(std::size_t depth) { return std::string(depth, '[') + std::string(depth, ']'); }

std::string object_of(std::size_t fields) {
  std::string text = "{";
  for (std::size_t i = 0; i < fields; ++i) {
    text += fmt::format("\"{}\":0,", i);
  }
  text.back() = '}';
  return text;
}

TEST(JsonInput, TakesWhatIsAtTheLimits) {
  EXPECT_EQ(refusal(nested(kMaxJsonDepth)), "");
  EXPECT_EQ(parse_json<Json>(object_of(kMaxJsonFields)).size(), kMaxJsonFields);
  EXPECT_EQ(parse_json<Json>(R"({"a": {"a": 1}, "b": [{"a": 2}, {"a": 3}]})", 8).at("b").at(1).at("a"), 3);
}

TEST(JsonInput, RefusesWhatIsPastThem) {
  EXPECT_EQ(refusal(nested(kMaxJsonDepth + 1)), "values are nested more than 16 deep");
  EXPECT_EQ(refusal(fmt::format(R"({{"a": {}, "b": 1}})", nested(400'000))), "values are nested more than 16 deep");
  EXPECT_EQ(refusal(object_of(kMaxJsonFields + 1)), "an object has more than 512 fields");
  EXPECT_EQ(refusal("[1, {}, null]", 3), "there are more than 3 values");
}

TEST(JsonInput, RefusesATextOfWhichPartWouldBeDropped) {
  EXPECT_NE(refusal(R"({"a": [1], "b": 2, "\u0061": [3]})").find("is repeated"), std::string::npos);
  EXPECT_NE(refusal(R"([{"a": 1, "a": 1}])").find("is repeated"), std::string::npos);
  EXPECT_EQ(refusal(std::string_view("{}\0{}", 5)), "byte 3 is a NUL");
  EXPECT_NE(refusal("{} {}"), "");
  EXPECT_TRUE(parse_json_or_null<Json>("{").is_null());
}

}  // namespace
}  // namespace tallycast::detector
