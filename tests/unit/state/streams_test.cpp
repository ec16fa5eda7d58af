// Vectors, their short form in receipts, and the counting of witnesses.
#include "protocol/exact/ledger/streams.hpp"

#include <gtest/gtest.h>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

void reach(Streams& streams, std::size_t publisher, std::uint64_t life, std::uint64_t number) {
  Stream& stream = streams.open({static_cast<std::uint16_t>(publisher), Life{life}, 0});
  streams.advance(stream, stream.on_disk = number);
  streams.sum(stream, number);
}

std::optional<Target> read(const Streams& reader, const Streams& witness, std::vector<Stream*>* behind = nullptr) {
  Progress receipt;
  Buffer storage;
  witness.describe(receipt, storage, kMaxBody);
  const Buffer body = serialize(receipt);
  EXPECT_LE(body.size(), kMaxBody);
  return reader.read(parse<Progress>(body).value(), behind);
}

class Receipt : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Publishers, Receipt, testing::Values(1, 400, 660, 661, kMaxReplicas));

TEST_P(Receipt, FitsADatagramAndGivesTheExactDifference) {
  const std::size_t publishers = GetParam();
  const std::uint64_t reach_of_bits = publishers <= 660 ? 32'767 : 127;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    rig::Random random(seed);
    const std::uint64_t start = random.wide(46);
    Streams witness(start, publishers);
    Streams reader(start, publishers);
    std::map<std::uint16_t, std::uint64_t> ahead;
    std::vector<std::uint16_t> behind;
    for (std::size_t publisher = 0; publisher < publishers; ++publisher) {
      const std::uint64_t ours = start + 40'000 + random.wide(40);
      const std::uint64_t theirs = ours - reach_of_bits + random.below((2 * reach_of_bits) + 1);
      reach(witness, publisher, 1, start + 7);
      reach(witness, publisher, 2, theirs);
      reach(reader, publisher, 2, ours);
      reach(reader, publisher, 1, start + 7);
      if (theirs > ours) {
        ahead[publisher] = theirs;
      } else if (theirs < ours) {
        behind.push_back(publisher);
      }
    }
    std::vector<Stream*> found_behind;
    Target target = read(reader, witness, &found_behind).value();
    EXPECT_TRUE(std::ranges::equal(found_behind, behind, {}, &Stream::publisher));
    ASSERT_EQ(target.needs().size(), ahead.size());
    for (const auto& [publisher, number] : ahead) {
      reach(reader, publisher, 2, number - 1);
      ASSERT_FALSE(Target(target).covered());
      reach(reader, publisher, 2, number);
    }
    EXPECT_TRUE(target.covered());
  }
}

TEST_P(Receipt, IsUnreadableRatherThanWrongWhenTheVectorsDifferInOtherWays) {
  const std::size_t last = GetParam() - 1;
  const std::vector<std::function<void(Streams&)>> changes{
      [&](Streams& streams) { reach(streams, last, 2, 100 + 65'536); },
      [&](Streams& streams) { reach(streams, last, 3, 100); },
      [&](Streams& streams) {
        reach(streams, last, 1, 1);
        streams.lives_of(last).front()->released = 1;
      },
  };
  for (const auto& change : changes) {
    Streams changed(0, GetParam());
    Streams same(0, GetParam());
    reach(changed, last, 2, 100);
    reach(same, last, 2, 100);
    ASSERT_TRUE(read(same, changed));
    change(changed);
    EXPECT_FALSE(read(same, changed));
    EXPECT_FALSE(read(changed, same));
  }
}

TEST_P(Receipt, IsReadByANodeWithMoreOfOneEarlierLifeButNotWithLess) {
  const std::size_t last = GetParam() - 1;
  Streams more(0, GetParam());
  Streams less(0, GetParam());
  for (Streams* const streams : {&more, &less}) {
    reach(*streams, last, 1, streams == &more ? 50 : 47);
    reach(*streams, last, 2, 10);
    reach(*streams, last, 3, streams == &more ? 100 : 102);
  }
  std::vector<Stream*> behind;
  EXPECT_EQ(read(more, less, &behind).value().needs(), (std::vector{std::pair{more.lives_of(last).back(), 102UL}}));
  EXPECT_EQ(behind, std::vector{more.lives_of(last).front()});
  EXPECT_FALSE(read(less, more));
  reach(less, last, 2, 11);
  EXPECT_FALSE(read(more, less));
}

TEST(Streams, AReceiptHasTheDisksVectorAndGivesWhatTheTotalsLack) {
  Streams streams(0, 2);
  reach(streams, 0, 1, 5);
  reach(streams, 0, 2, 5);
  reach(streams, 1, 1, 5);
  std::vector<std::pair<Stream*, std::uint64_t>> expected;
  for (Stream* const stream : {streams.lives_of(0).front(), streams.lives_of(1).front()}) {
    streams.advance(*stream, 9);
    expected.emplace_back(stream, stream->on_disk = 7);
  }
  EXPECT_EQ(read(streams, streams).value().needs(), expected);
}

TEST(Streams, AReceiptIsReadAcrossClustersOfDifferentSizes) {
  Streams small(0, 2);
  Streams large(0, 700);
  reach(small, 1, 1, 5);
  reach(large, 1, 1, 9);
  EXPECT_FALSE(read(small, large).value().covered());
  EXPECT_TRUE(read(large, small).value().covered());
  reach(large, 699, 1, 1);
  EXPECT_FALSE(read(small, large));
}

TEST(Witnesses, TwoOfThreeIsTheMedianAndARestartTakesOneAway) {
  std::array<std::size_t, 3> order{0, 1, 2};
  do {
    Tally<int> tally;
    tally.state(order[0], 30);
    EXPECT_EQ(tally.of_two(), 0);
    tally.state(order[1], 20);
    tally.state(order[2], 10);
    tally.state(order[1], 5);
    EXPECT_EQ(tally.of_two(), 20);
    tally.forget(order[0]);
    EXPECT_EQ(tally.of_two(), 10);
  } while (std::ranges::next_permutation(order).found);
}

TEST(Witnesses, ASupersededLifeDoesNotCount) {
  KnownLives known;
  std::vector<std::size_t> restarted;
  const auto note = [&](std::size_t witness) { restarted.push_back(witness); };
  const Life first = life_after({}, UINT64_MAX);
  const Life second = life_after(first, 0);
  EXPECT_TRUE(known.admit(0, {first, {}, {}}, note));
  EXPECT_TRUE(known.admit(1, {second, first, {}}, note));
  EXPECT_FALSE(known.admit(0, {first, first, {}}, note));
  EXPECT_EQ(restarted, (std::vector<std::size_t>{0, 0, 1}));
}

}  // namespace
}  // namespace tallycast
