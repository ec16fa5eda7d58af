// The choice of a signal's entries, against a full sort.
#include "protocol/fast/ingress/choice.hpp"

#include <gtest/gtest.h>

#include <set>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

std::vector<float> sorted_weights(std::span<const Choice::Ranked> items) {
  std::vector<float> weights;
  std::ranges::transform(items, std::back_inserter(weights), &Choice::Ranked::weight);
  std::ranges::sort(weights, std::greater<>());
  return weights;
}

TEST(Choice, TakesTheHeaviestAndStatesTheTrueCutWhateverTheLastTickWas) {
  // A byte weighs 1.
  const KeyLimits limits({.general = {.bits_per_s = 8}}, 1);
  const Choice::Terms terms{.wanted = 1000, .heavy = 6000, .fewest = 16, .most_light = 100, .most = 300};
  rig::Random random(1);
  Choice choice;
  Selector selector;
  float likely_cut = 0;
  for (int tick = 0; tick < 3000; ++tick) {
    std::vector<Entry> entries(random.wide(11));
    std::vector<Choice::Ranked> all;
    const std::uint64_t most_bytes = 1 + random.wide(17);
    for (Entry& entry : entries) {
      entry.counts.bytes = random.below(most_bytes);
      all.push_back({static_cast<float>(entry.counts.bytes)});
    }
    std::vector<float> expected = sorted_weights(all);
    const auto above = [&expected](float level) {
      return static_cast<std::size_t>(std::ranges::count_if(expected, [level](float one) { return one > level; }));
    };
    const std::size_t count = std::min({std::max(above(terms.wanted), terms.fewest),
                                        above(terms.heavy) + terms.most_light, terms.most, entries.size()});

    const auto [chosen, cut] = choice.choose(entries, limits, terms, likely_cut, selector);
    ASSERT_EQ(cut, count < expected.size() ? expected[count] : 0) << tick;
    expected.resize(count);
    ASSERT_EQ(sorted_weights(chosen), expected) << tick;
    std::set<std::uint32_t> positions;
    for (const Choice::Ranked& one : chosen) {
      ASSERT_EQ(one.weight, all.at(one.position).weight);
      ASSERT_TRUE(positions.insert(one.position).second);
    }
  }
}

TEST(Selector, PutsTheLargestFirstAndTheNextAfterThemAmongEqualWeightsToo) {
  constexpr std::uint32_t kSize = 500;
  const std::array<std::uint32_t (*)(std::uint32_t), 5> orders{
      [](std::uint32_t) { return 7U; }, [](std::uint32_t at) { return at % 3; }, [](std::uint32_t at) { return at; },
      [](std::uint32_t at) { return kSize - at; }, [](std::uint32_t at) { return std::min(at, kSize - at); }};
  for (const auto weight_at : orders) {
    for (std::size_t count = 0; count < kSize; ++count) {
      std::vector<Choice::Ranked> items(kSize);
      std::ranges::generate(items,
                            [&, at = 0U]() mutable { return Choice::Ranked{static_cast<float>(weight_at(at++))}; });
      const std::vector<float> expected = sorted_weights(items);
      Selector().put_largest_first(std::span(items), count);
      ASSERT_EQ(sorted_weights(items), expected);
      ASSERT_TRUE(std::ranges::equal(sorted_weights(std::span(items).first(count)), std::span(expected).first(count)));
      ASSERT_EQ(items[count].weight, expected[count]);
    }
  }
}

}  // namespace
}  // namespace tallycast
