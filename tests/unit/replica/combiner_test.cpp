#include "protocol/fast/ingress/combiner.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

TEST(Combiner, JoinsAddsOnlyWithinABinAndLosesNone) {
  constexpr Duration kSpan = 5ms;
  using ByBin = std::map<std::tuple<std::int64_t, std::int64_t, Key>, Counts>;
  const auto note = [kSpan](ByBin& all, PackedAdds adds, Period passed) {
    for (std::size_t nth = 0; nth < adds.size(); ++nth) {
      all[{passed.from.time_since_epoch() / kSpan, passed.to.time_since_epoch() / kSpan, adds[nth].key}] +=
          adds[nth].counts;
    }
  };
  ByBin added;
  ByBin given;
  const Combiner::Take take = [&](PackedAdds adds, Period passed) { note(given, adds, passed); };
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  const auto below_some_power = [&random](unsigned most_bits) { return random() % (2ULL << (random() % most_bits)); };
  const auto combiner = std::make_unique<Combiner>();
  std::size_t count = 0;
  for (Time now{1s}; now < Time{1050ms}; now += 300us) {
    std::vector<PackedAdds::Word> words(below_some_power(14));
    std::vector<Counts> wide;
    for (PackedAdds::Word& word : words) {
      wide.push_back({1 + below_some_power(23), below_some_power(11)});
      word = PackedAdds::pack(Key{static_cast<std::uint32_t>(below_some_power(20))}, wide.back(), wide.size() - 1);
    }
    const Period passed{now - (random() % 8 == 0 ? 7ms : 0ms), now};
    const Time begin = now - (now.time_since_epoch() % kSpan);
    note(added, {words, wide}, passed);
    combiner->add({words, wide}, passed, {begin, begin + kSpan - 1ns}, take);
    count += words.size();
  }
  EXPECT_LT(combiner->finish(take), count);
  EXPECT_TRUE(given == added);
  EXPECT_EQ(combiner->finish(take), 0U);
}

}  // namespace
}  // namespace tallycast
