#include "detector/node/template_store.hpp"

#include <gtest/gtest.h>

namespace tallycast::service {
namespace {

TEST(TemplateStore, GivesBackWhatItHadAndNothingOfADamagedFile) {
  const ingest::Address from = ingest::Prefix::parse("2001:db8::1").address();
  const ingest::FlowMemo memo{
      4739, {ingest::kNetflow9, 7, 500, 1'700'000'000'000, 123}, {{true, {1, 0, 0, 4}, 60'000}}};
  const std::string text = encode_memos({{from, {memo}}});
  const ingest::FlowMemo read = decode_memos(text).at(from).at(0);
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
}  // namespace tallycast::service
