#include "detector/intake/template_store.hpp"

#include <gtest/gtest.h>

namespace tallycast::detector {
namespace {

TEST(TemplateStore, GivesBackWhatItHadAndNothingOfADamagedFile) {
  const Address from = Prefix::parse("2001:db8::1").address();
  const FlowMemo memo{4739, {kNetflow9, 7, 500, 1'700'000'000'000, 123}, {{true, {1, 0, 0, 4}, 60'000}}};
  const std::string text = encode_memos({{from, {memo}}});
  const FlowMemo read = decode_memos(text).at(from).at(0);
  EXPECT_EQ(read.last.uptime_ms, 123U);
  EXPECT_EQ(read.templates.at(0).bytes, memo.templates[0].bytes);
  EXPECT_EQ(encode_memos({{from, {read}}}), text);
  for (std::size_t at = 0; at < text.size(); ++at) {
    std::string damaged = text;
    damaged[at] ^= 1;
    EXPECT_TRUE(decode_memos(damaged).empty());
    EXPECT_TRUE(decode_memos(text.substr(0, at)).empty());
  }
}

}  // namespace
}  // namespace tallycast::detector
