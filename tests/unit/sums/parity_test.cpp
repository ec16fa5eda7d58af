#include "protocol/exact/sums/parity.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "protocol/exact/serving/rollup_sender.hpp"
#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

class Spares : public testing::Test {
 protected:
  /// Its pages have any length.
  Rollup make(std::size_t pages, double loss) {
    RollupDraft draft({}, loss);
    std::vector<Buffer> keys(pages);
    for (Buffer& page : keys) {
      page.resize(random() % 2 == 0 ? draft.room(witness.context) : 1 + (random() % draft.room(witness.context)));
      std::ranges::generate(page, [this] { return static_cast<std::uint8_t>(random()); });
    }
    draft.add(0, std::move(keys));
    std::optional<Rollup> rollup;
    while (!(rollup = draft.sign(witness.context, pool, false))) {
    }
    return std::move(*rollup);
  }

  Rollup empty_like(const Rollup& sent) {
    return {pool, sent.id(), sent.pages(), sent.head_pages(), sent.parity().spares()};
  }

  rig::Peer witness{rig::small_cluster(), node_id(Role::kWitness, 0)};
  PagePool pool{0};
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must repeat.
};

TEST_F(Spares, AGroupIsRebuiltFromAnyAsManyAsItHasPagesAndNoFewer) {
  for (const auto& [pages, loss] :
       {std::pair(0, 0.005), {3, 0.03}, {248, 0.005}, {700, 0.03}, {300, 0.5}, {100, 0.99}}) {
    Rollup sent = make(pages, loss);
    const Parity& parity = sent.parity();
    std::vector<std::uint32_t> order(parity.with_spares());
    std::iota(order.begin(), order.end(), 0U);
    std::ranges::shuffle(order, random);
    Rollup got = empty_like(sent);
    std::vector<std::uint32_t> held(parity.groups());
    std::vector<bool> has_come(order.size());
    for (const std::uint32_t index : order) {
      if (const std::uint32_t group = parity.group_of(index); held[group] < parity.pages_in(group)) {
        EXPECT_EQ(got.has(group), has_come[group]);
        EXPECT_LE(sent.frame(index).size(), kMaxDatagram);
        has_come[index] = got.keep(index, sent.frame(index));
        ++held[group];
      }
    }
    for (std::uint32_t page = 0; page < sent.pages(); ++page) {
      ASSERT_TRUE(got.has(page));
      ASSERT_TRUE(std::ranges::equal(Frame(got.frame(page)).body(), Frame(sent.frame(page)).body()))
          << pages << " " << page;
    }
    EXPECT_TRUE(got.read_head());
  }
}

TEST_F(Spares, MakeUpForTwoLostTrainsOfALargeRollupAtAThirtiethOfItsSize) {
  Rollup sent = make(5000, 0.005);
  EXPECT_LT(sent.parity().with_spares(), 5000 + (5000 / 30));
  Rollup got = empty_like(sent);
  for (std::uint32_t index = 0; index < sent.parity().with_spares(); ++index) {
    if (index / 44 != 20 && index / 44 != 77) {
      got.keep(index, sent.frame(index));
    }
  }
  for (std::uint32_t page = 0; page < sent.pages(); ++page) {
    ASSERT_TRUE(got.has(page) && std::ranges::equal(got.data(page), sent.data(page))) << page;
  }
}

TEST_F(Spares, AreLeftOutWhereNothingNeedBeSurvived) { EXPECT_EQ(make(100, 0).parity().with_spares(), 101); }

TEST_F(Spares, ThatAreSignedButWrongOverrunNothing) {
  Rollup sent = make(3, 0.5);
  for (int round = 0; round < 200; ++round) {
    Rollup got = empty_like(sent);
    for (std::uint32_t index = sent.pages(); index < sent.parity().with_spares(); ++index) {
      Buffer data(random() % 4 * 460);
      std::ranges::generate(data, [this] { return static_cast<std::uint8_t>(random() % 2); });
      Buffer frame;
      Context::begin(frame, rollup_topic(false, 0));
      Writer{frame}(RollupPage{.data = data});
      witness.context.finish(frame, Kind::kRollup);
      got.keep(index, frame);
    }
    EXPECT_TRUE(!got.has(1) || got.frame(1).size() <= kMaxDatagram);
  }
}

}  // namespace
}  // namespace tallycast
