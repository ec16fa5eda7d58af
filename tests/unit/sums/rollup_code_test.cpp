// The coding of a rollup's keys, and the rule for where a rollup applies.
#include "protocol/exact/sums/rollup_code.hpp"

#include <gmock/gmock.h>

#include <random>

#include "protocol/exact/sums/reads.hpp"
#include "protocol/exact/sums/saved_vector.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRoom = 1300;

bool apply_all(std::vector<Buffer> pages, std::span<Counts> totals, Instructions instructions) {
  return std::ranges::all_of(pages, [&](Buffer& page) {
    const std::size_t size = page.size();
    page.resize(size + 8, 0xFF);
    return size <= kRoom && apply_page(Bytes(page).first(size), totals, instructions);
  });
}

TEST(RollupCode, APageAppliesAnywhereBetweenItsTwoVectors) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    std::mt19937_64 random(seed);
    const std::size_t keys = 1 + (random() % (seed % 10 == 0 ? 32'768 : 700));
    const std::uint64_t one_in = std::uint64_t{1} << (seed % 2 == 0 ? 0 : random() % 12);
    const std::uint64_t usual_bits = random() % 64;
    const auto draw = [&] { return random() >> (random() % 8 == 0 ? random() % 64 : usual_bits); };
    std::vector<Counts> growth(keys);
    std::vector<Counts> totals(keys);
    std::vector<Counts> own(keys);
    for (std::size_t key = 0; key < keys; ++key) {
      growth[key] = random() % one_in == 0 ? Counts{draw(), draw() >> (seed % 11)} : Counts{};
      own[key] = totals[key] = {random(), random()};
      totals[key] += growth[key];
      own[key] += {growth[key].bytes / (1 + (random() % 3)), growth[key].packets * (random() % 2)};
    }
    for (const Instructions instructions : {Instructions::kPlain, best_instructions()}) {
      std::vector<Counts> result = own;
      ASSERT_TRUE(apply_all(encode_segment(totals, growth, kRoom), result, instructions)) << seed;
      ASSERT_EQ(result, totals) << seed;
    }
  }
}

TEST(RollupCode, ASegmentThatHasNotGrownTakesNoPage) {
  const std::vector<Counts> totals(100, {5, 5});
  EXPECT_TRUE(encode_segment(totals, std::vector<Counts>(100), kRoom).empty());
}

TEST(RollupCode, NoiseStaysInsideTheSegmentAndDoesTheSameOnEveryProcessor) {
  std::mt19937_64 random(1);
  unsigned refused = 0;
  for (int round = 0; round < 20'000; ++round) {
    Buffer page(random() % 200);
    std::ranges::generate(page, [&] { return random() % 3 == 0 ? random() : random() % 4; });
    std::vector<Counts> totals(50);
    std::vector<Counts> plain = totals;
    const bool valid = apply_all({page}, totals, best_instructions());
    ASSERT_EQ(valid, apply_all({page}, plain, Instructions::kPlain));
    ASSERT_EQ(totals, plain);
    refused += valid ? 0 : 1;
  }
  EXPECT_GT(refused, 10'000U);
}

SavedVector vector_of(std::initializer_list<std::uint64_t> numbers) {
  SavedVector vector;
  for (std::uint16_t publisher = 0; const std::uint64_t number : numbers) {
    if (const UpdateId id{publisher++, Life{1}, number}; number > 0) {
      vector.advance(id);
    }
  }
  return vector;
}

TEST(SavedVector, ARollupFitsOnlyVectorsBetweenItsTwo) {
  using Fit = SavedVector::Fit;
  RollupHead head;
  SavedVector::Earlier base = vector_of({3, 7, 0}).remember();
  base.moved = {{{0, Life{1}}, 3}, {{2, Life{1}}, 0}};
  vector_of({5, 7, 2}).describe(base, head);
  EXPECT_EQ(vector_of({3, 7, 0}).fit(head), Fit::kWithin);
  EXPECT_EQ(vector_of({4, 7, 1}).fit(head), Fit::kWithin);
  EXPECT_EQ(vector_of({2, 7, 2}).fit(head), Fit::kBehind);
  EXPECT_EQ(vector_of({6, 7, 0}).fit(head), Fit::kBeyond);
  EXPECT_NE(vector_of({4, 6, 1}).fit(head), Fit::kWithin);
  EXPECT_NE(vector_of({4, 8, 1}).fit(head), Fit::kWithin);
  EXPECT_NE(vector_of({4, 7, 1, 1}).fit(head), Fit::kWithin);
}

TEST(AnswerOrder, AnotherSourceMustBeProvedAfterTheLastAnswerCame) {
  AnswerOrder order;
  const Time start{1s};
  EXPECT_TRUE(order.admit({.proven = start, .source = 1, .version = 9, .obtained = start + 5ms}));
  EXPECT_FALSE(order.admit({.proven = start + 9ms, .source = 1, .version = 8, .obtained = start + 9ms}));
  EXPECT_FALSE(order.admit({.proven = start + 4ms, .source = 2, .version = 99, .obtained = start + 9ms}));
  EXPECT_FALSE(order.admit({.proven = start + 5ms, .source = 2, .version = 8, .obtained = start + 9ms}));
  EXPECT_TRUE(order.admit({.proven = start + 5ms, .source = 2, .version = 9, .obtained = start + 9ms}));
  EXPECT_FALSE(order.admit({.proven = start + 8ms, .source = 1, .version = 10, .obtained = start + 12ms}));
}

TEST(AnswerOrder, AnAnswerMustHoldTheOwnTotalsThatWereShownBeforeIt) {
  AnswerOrder order;
  const Time start{1s};
  EXPECT_TRUE(order.admit({.proven = start, .source = 1, .version = 9, .obtained = start + 1ms}));
  EXPECT_FALSE(order.needs_proof(1));
  order.shown({.obtained = start + 5ms});
  EXPECT_TRUE(order.needs_proof(1));
  EXPECT_FALSE(order.admit({.proven = start + 4ms, .source = 1, .version = 10, .obtained = start + 9ms}));
  EXPECT_TRUE(order.admit({.proven = start + 5ms, .source = 1, .version = 11, .obtained = start + 9ms}));
  order.shown({.obtained = start + 5ms});
  EXPECT_FALSE(order.needs_proof(1));
}

}  // namespace
}  // namespace tallycast
