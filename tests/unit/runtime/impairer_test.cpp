// The damage done on purpose, against what was asked for.
#include "testing/impairer.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "unit/runtime/support.hpp"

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
  Impairer impairer(rig::replica(0));
  impairer.impair(impairment);
  for (std::uint64_t step = 0; step < (kDatagrams / kPerTrain) + 1000; ++step) {
    const Time now = rig::kStart + (kStep * step);
    Buffer train;
    for (std::uint64_t number = step * kPerTrain; number < std::min((step + 1) * kPerTrain, kDatagrams); ++number) {
      Writer{train}(number);
    }
    const auto deliver = [&](const Delivery& delivery) {
      delivery.for_each([&](Bytes datagram) {
        const std::uint64_t number = parse<std::uint64_t>(datagram).value();
        if (delivery.from == rig::kSwitch) {
          outcome.copies.at(number).emplace_back(kStep * (step - (number / kPerTrain)));
        }
      });
    };
    for (const NodeId from : {rig::kSwitch, rig::witness(0)}) {
      if (const std::optional<Delivery> due = impairer.take({from, train, 8}, now, 0)) {
        deliver(*due);
      }
    }
    impairer.release(now, deliver, 0);
  }
  impairer.report(outcome.metrics);
  return outcome;
}

TEST(Impairer, ASenderBesideTheNodeHasTheLossAndNoDelay) {
  const auto is_late = [](const std::vector<Duration>& copies) { return !copies.empty() && copies[0] > 0ms; };
  const Outcome beside = impair({.loss = 0.1, .delay = 5ms, .jitter = 1ms, .beside = {Role::kSwitch}});
  EXPECT_NEAR(beside.loss(), 0.1, 0.01);
  EXPECT_EQ(beside.share(is_late), 0);
  EXPECT_EQ(impair({.delay = 5ms, .beside = {Role::kWitness}}).share(is_late), 1);
}

TEST(Impairer, EachSendersWayAddsItsOwnDelayAndLoss) {
  std::size_t bytes_from_switch = 0;
  const auto way = [&](Role role, std::uint16_t /*id*/, Time /*sent*/, std::size_t bytes) {
    bytes_from_switch += role == Role::kSwitch ? bytes : 0;
    return role == Role::kSwitch ? Way{37ms, 0.1} : Way{1ms, 1};
  };
  const Outcome far = impair({.delay = 2ms, .way = way});
  EXPECT_NEAR(far.loss(), 0.1, 0.01);
  EXPECT_EQ(far.share([](const std::vector<Duration>& copies) { return copies.empty() || copies[0] == 39ms; }), 1);
  EXPECT_EQ(bytes_from_switch, kDatagrams * (8 + kNetworkOverhead));
}

TEST(Impairer, PassesATrainThatIsDueUncopiedButNeverBeforeAnEarlierOne) {
  Impairer impairer(rig::replica(0));
  impairer.impair({.delay = 5ms});
  const Buffer train(16);
  const Delivery due = impairer.take({rig::kSwitch, train, 8, 7ms}, rig::kStart, 0).value_or(Delivery{});
  EXPECT_EQ(due.bytes.data(), train.data());
  EXPECT_EQ(due.waited, 2ms);
  EXPECT_FALSE(impairer.take({rig::kSwitch, train, 8, 4ms}, rig::kStart, 0));
  EXPECT_FALSE(impairer.take({rig::kSwitch, train, 8, 6ms}, rig::kStart + 10ms, 0));
  std::vector<Duration> waits;
  impairer.release(rig::kStart + 10ms, [&](const Delivery& one) { waits.push_back(one.waited); }, 0);
  EXPECT_EQ(waits, (std::vector<Duration>{9ms, 1ms}));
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

TEST(Impairer, AReaderThatLooksSeldomGetsJitteredDatagramsInTheSameOrderAndNoneSooner) {
  const auto read_every = [](Duration pause) {
    Impairer impairer(rig::replica(0));
    impairer.impair({.delay = 3ms, .jitter = 1ms});
    for (std::uint64_t first = 0; first < 400; first += kPerTrain) {
      Buffer train;
      for (std::uint64_t number = first; number < first + kPerTrain; ++number) {
        Writer{train}(number);
      }
      EXPECT_FALSE(impairer.take({rig::kSwitch, train, 8}, rig::kStart + (first * 70us), 0));
    }
    std::vector<std::pair<std::uint64_t, Time>> arrivals;
    for (Time now = rig::kStart, next; now != kNever; now = std::max(next, now + pause)) {
      const auto note = [&](const Delivery& train) {
        train.for_each([&](Bytes datagram) { arrivals.emplace_back(load<8>(datagram.data()), now - train.waited); });
      };
      next = impairer.release(now, note, 0);
    }
    return arrivals;
  };
  const auto at_once = read_every(0ms);
  const auto seldom = read_every(10ms);
  EXPECT_EQ(at_once.size(), 400U);
  EXPECT_FALSE(std::ranges::is_sorted(at_once));
  EXPECT_TRUE(std::ranges::equal(at_once, seldom, [](const auto& exact, const auto& late) {
    return late.first == exact.first && late.second >= exact.second && late.second <= exact.second + 1ms;
  }));
}

TEST(Impairer, TheSeedDecidesWhatIsLost) {
  const Outcome first = impair({.loss = 0.1, .seed = 7});
  EXPECT_TRUE(first.copies == impair({.loss = 0.1, .seed = 7}).copies);
  EXPECT_FALSE(first.copies == impair({.loss = 0.1, .seed = 8}).copies);
}

TEST(Throttle, QueuesFiveMillisecondsAndDropsTheRest) {
  Throttle throttle;
  throttle.set_rate(10'000);
  const Throttle::Passage first = throttle.admit(40, rig::kStart);
  EXPECT_EQ(first.datagrams, 40U);
  EXPECT_EQ(first.leaves, rig::kStart + 3900us);
  const Throttle::Passage second = throttle.admit(40, rig::kStart);
  EXPECT_EQ(second.datagrams, 11U);
  EXPECT_EQ(second.leaves, rig::kStart + 5ms);
  EXPECT_EQ(throttle.admit(1, rig::kStart).datagrams, 0U);
  EXPECT_EQ(throttle.admit(40, rig::kStart + 1ms).datagrams, 10U);
  throttle.set_rate(0);
  EXPECT_EQ(throttle.admit(4000, rig::kStart + 1ms).datagrams, 4000U);
}

TEST(Throttle, PassesItsRateOverItsWholeRange) {
  for (const double rate : {1.0, 150.0, 25'000.0, 3e6, 1e9}) {
    Throttle throttle;
    throttle.set_rate(rate);
    double passed = 0;
    for (Duration at{}; at < 100s; at += 1ms) {
      passed += static_cast<double>(throttle.admit(2'000'000, rig::kStart + at).datagrams);
    }
    EXPECT_NEAR(passed, 100 * rate, 1 + (rate / 100)) << rate;
  }
}

TEST(Impairer, ReadersShareOneThrottleHoweverOftenTheyLook) {
  Impairer impairer(rig::kSwitch);
  impairer.throttle(5000);
  rig::Random random(1);
  const Buffer datagram(8);
  std::array<std::vector<Time>, 2> sockets;
  std::array<double, 2> passed{};
  // Each is sent 10,000 a second for 10 s. One looks every 50 us, and the other every 3 ms.
  for (std::int64_t step = 0; step < 200'000; ++step) {
    const Time now = rig::kStart + (50us * step);
    sockets.at(random.below(2)).push_back(now);
    for (std::size_t reader = 0; reader < (step % 60 == 0 ? 2U : 1U); ++reader) {
      for (const Time arrived : std::exchange(sockets.at(reader), {})) {
        impairer.take({rig::replica(0), datagram, 8, now - arrived}, now, reader);
      }
      impairer.release(
          now, [&](const Delivery& delivery) { delivery.for_each([&](Bytes) { ++passed.at(reader); }); }, reader);
    }
  }
  EXPECT_NEAR(passed[0], 25'000, 750);
  EXPECT_NEAR(passed[1], 25'000, 750);
}

TEST(Impairer, SendingThreadsShareOneThrottle) {
  process::Ports ports;
  const Cluster cluster = rig::on_loopback(rig::small_cluster(), ports);
  const Socket from(cluster, rig::kSwitch);
  const Socket to(cluster, rig::replica(0));
  Impairer::of(from).throttle(2000);
  const auto send = [&](Outbox& outbox) {
    for (int count = 0; count < 5000; ++count) {
      outbox.add(rig::replica(0), Buffer(8));
    }
    outbox.flush();
  };
  Outbox first(from);
  Outbox second(from);
  const Time begin = Clock::now();
  std::jthread other([&] { send(first); });
  send(second);
  other.join();
  const double seconds = std::chrono::duration<double>(Clock::now() - begin).count();

  Metrics metrics;
  Impairer::of(from).report(metrics);
  const std::uint64_t passed = from.datagrams_sent() - metrics.impaired_datagrams;
  EXPECT_EQ(from.datagrams_sent(), 10'000U);
  EXPECT_GE(passed, 11U);
  EXPECT_LE(static_cast<double>(passed), 11 + (2000 * seconds));
  Inbox inbox(to);
  std::uint64_t received = 0;
  EXPECT_TRUE(rig::eventually([&] {
    for (const Delivery& delivery : inbox.receive()) {
      received += delivery.bytes.size() / 8;
    }
    return received == passed;
  }));
  EXPECT_GE(Clock::now() - begin, 5ms);
}

TEST(Impairer, RefusesSettingsThatMeanNothing) {
  Impairer impairer(rig::kSwitch);
  EXPECT_THROW(impairer.throttle(-1), Error);
  for (const Impairment& bad : std::vector<Impairment>{{.loss = 1.5},
                                                       {.loss = std::nan("")},
                                                       {.loss_burst = std::nan("")},
                                                       {.duplicate = -0.1},
                                                       {.delay = -1ms},
                                                       {.jitter = Duration::max()}}) {
    EXPECT_THROW(impairer.impair(bad), Error);
  }
}

}  // namespace
}  // namespace tallycast
