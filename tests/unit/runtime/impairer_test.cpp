// The damage done on purpose, against what was asked for.
#include "runtime/impairer.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "unit/state/rig.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kDatagrams = 200'000;
constexpr std::size_t kPerTrain = 10;
constexpr Duration kStep = 100us;

struct Outcome {
  /// For each datagram, the delay of each copy.
  std::vector<std::vector<Duration>> copies{kDatagrams};
  Metrics metrics;

  [[nodiscard]] double share(const auto& holds) const {
    return static_cast<double>(std::ranges::count_if(copies, holds)) / kDatagrams;
  }
  [[nodiscard]] double loss() const { return share(std::ranges::empty); }
  [[nodiscard]] double mean_burst() const {
    double bursts = 0;
    for (std::size_t index = 0; index < kDatagrams; ++index) {
      bursts += copies[index].empty() && (index == 0 || !copies[index - 1].empty()) ? 1 : 0;
    }
    return loss() * kDatagrams / bursts;
  }
};

/// Passes numbered datagrams through, one train at each step. Another sender's come between them.
Outcome impair(const Impairment& impairment) {
  Outcome outcome;
  Impairer impairer(impairment, rig::replica(0), outcome.metrics);
  for (std::uint64_t step = 0; step < (kDatagrams / kPerTrain) + 1000; ++step) {
    const Time now = rig::kStart + (kStep * step);
    Buffer train;
    for (std::uint64_t number = step * kPerTrain; number < std::min((step + 1) * kPerTrain, kDatagrams); ++number) {
      Writer{train}(number);
    }
    for (const NodeId from : {rig::kSwitch, rig::witness(0)}) {
      impairer.take(from, {from, train, 8}, now);
    }
    impairer.release(now, [&](const Delivery& delivery) {
      delivery.for_each([&](Bytes datagram) {
        const std::uint64_t number = parse<std::uint64_t>(datagram).value();
        if (delivery.from == rig::kSwitch) {
          outcome.copies.at(number).emplace_back(kStep * (step - (number / kPerTrain)));
        }
      });
    });
  }
  return outcome;
}

TEST(Impairer, ASenderBesideTheNodeHasTheLossAndNoDelay) {
  const auto is_late = [](const std::vector<Duration>& copies) { return !copies.empty() && copies[0] > 0ms; };
  const Outcome beside = impair({.loss = 0.1, .delay = 5ms, .jitter = 1ms, .beside = {Role::kSwitch}});
  EXPECT_NEAR(beside.loss(), 0.1, 0.01);
  EXPECT_EQ(beside.share(is_late), 0);
  EXPECT_EQ(impair({.delay = 5ms, .beside = {Role::kWitness}}).share(is_late), 1);
}

TEST(Impairer, LosesTheShareAskedForInBurstsOfTheMeanLength) {
  for (const auto& [loss, burst] : {std::pair{0.01, 1.0}, {0.05, 4.0}, {0.2, 10.0}, {0.6, 1.0}}) {
    const Outcome outcome = impair({.loss = loss, .loss_burst = burst, .seed = 1});
    EXPECT_NEAR(outcome.loss() / loss, 1, 0.1) << loss;
    EXPECT_NEAR(outcome.mean_burst() / std::max(burst, 1 / (1 - loss)), 1, 0.1) << loss;
    EXPECT_NEAR(static_cast<double>(outcome.metrics.impaired_datagrams) / (2 * loss * kDatagrams), 1, 0.1);
    EXPECT_EQ(outcome.metrics.impaired_bytes, outcome.metrics.impaired_datagrams * (8 + kNetworkOverhead));
  }
  EXPECT_EQ(impair({.loss = 1}).loss(), 1);
  EXPECT_EQ(impair({.loss_burst = 5}).loss(), 0);
}

TEST(Impairer, DuplicatesAndReordersTheSharesAskedFor) {
  EXPECT_NEAR(impair({.duplicate = 0.1}).share([](const auto& copies) { return copies.size() == 2; }), 0.1, 0.005);
  const Outcome reordered = impair({.reorder = 0.1});
  EXPECT_NEAR(reordered.share([](const auto& copies) { return copies.at(0) > 0ms; }), 0.1, 0.005);
  EXPECT_EQ(reordered.share([](const auto& copies) { return copies.size() == 1 && copies[0] <= 2ms; }), 1);
}

TEST(Impairer, DelaysByTheDelayPlusAnEvenJitter) {
  EXPECT_EQ(impair({.delay = 3ms}).share([](const auto& copies) { return copies.at(0) == 3ms; }), 1);
  const Outcome outcome = impair({.delay = 3ms, .jitter = 4ms});
  EXPECT_EQ(outcome.share([](const auto& copies) { return copies.at(0) >= 3ms && copies[0] <= 7ms; }), 1);
  EXPECT_NEAR(outcome.share([](const auto& copies) { return copies.at(0) <= 5ms; }), 0.5, 0.01);
}

TEST(Impairer, TheSeedDecidesWhatIsLost) {
  const Outcome first = impair({.loss = 0.1, .seed = 7});
  EXPECT_TRUE(first.copies == impair({.loss = 0.1, .seed = 7}).copies);
  EXPECT_FALSE(first.copies == impair({.loss = 0.1, .seed = 8}).copies);
}

TEST(Impairer, RefusesSettingsThatMeanNothing) {
  Metrics metrics;
  for (const Impairment& bad : std::vector<Impairment>{{.loss = 1.5},
                                                       {.loss = std::nan("")},
                                                       {.loss_burst = std::nan("")},
                                                       {.duplicate = -0.1},
                                                       {.delay = -1ms},
                                                       {.jitter = Duration::max()}}) {
    EXPECT_THROW(Impairer(bad, rig::kSwitch, metrics), Error);
  }
}

}  // namespace
}  // namespace tallycast
