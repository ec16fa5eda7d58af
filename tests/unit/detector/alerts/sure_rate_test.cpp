// The promises about flags, under seeded rules, windows, packets, samples, intervals and faults.
// TALLYCAST_FIRST_SEED moves the seeds.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdlib>

#include "protocol/fast/rates/frames.hpp"
#include "unit/detector/alerts/site.hpp"

namespace tallycast::detector {
namespace {

constexpr std::uint64_t kShards = 4;
constexpr std::uint64_t kSeedsInShard = 100;

struct Setting {
  explicit Setting(std::uint64_t seed) : random(seed) {
    window = one_in(3) ? 20ms : draw(random, kMinWindow, one_in(10) ? kMaxWindow : 2s) / 1ms * 1ms;
    within = one_in(2) ? kDefaultWithin : draw(random, kDefaultWithin, 30s);
    min_samples = one_in(5) ? 1 + (random() % kMaxMinSamples) : 1;
    limits_packets = one_in(2);
    sampling = one_in(3) ? 4U << (random() % 13) : 1;
    const std::array<std::map<std::uint32_t, double>, 4> mixes{
        {{{64, 1}}, {{1500, 1}}, {{9000, 1}}, {{64, 0.125}, {9000, 0.875}}}};
    packet_sizes = mixes[random() % mixes.size()];
    interval = one_in(2) ? draw(random, 1ms, 5s) : Duration{};
    datings = interval > Duration{} ? any_datings(random, interval) : std::vector<Dating>(1 + (random() % 8), exactly);
    loss = one_in(5) ? 0.001 * static_cast<double>(random() % 100) : 0;
    delay = one_in(5) ? draw(random, 5ms, 1500ms) : Duration{};
  }

  bool one_in(unsigned count) { return random() % count == 0; }
  [[nodiscard]] double packets_per_s() const {
    double sum = 0;
    for (const auto& [size, share] : packet_sizes) {
      sum += bytes_in(1s) * share / size;
    }
    return sum;
  }
  [[nodiscard]] Rules rules() const {
    Rules made = rules_with(limits_packets ? Rate{.packets_per_s = packets_per_s()} : Rate{kLimit});
    made.within = within;
    made.min_samples = min_samples;
    return made;
  }
  /// Of the flood for which a sure rate is stated.
  [[nodiscard]] Duration flood() const { return std::max(window + 10ms, within - 20ms); }
  /// Worked out from the manual alone: a span holds the flood's intervals, and 100 samples prove twice a rate.
  [[nodiscard]] double needless_multiple() const {
    if (sampling == 1 && interval == Duration{} && loss == 0) {
      return 1.151;
    }
    const Duration useful = std::min(std::max(window + 10ms, flood() - interval - delay - 20ms), 4096 * window);
    const double diluted = 1.0 * (useful + (2 * interval) + delay + window + 60ms) / useful;
    const double weighed =
        limits_packets ? packets_per_s() : bytes_in(1s) / std::max(packet_sizes.rbegin()->first, 1500U);
    const double of_samples = 100.0 * sampling / weighed / std::chrono::duration<double>(useful).count();
    return (loss > 0 ? 3 : 1.4) * (sampling > 1 ? (2 * diluted) + of_samples : diluted);
  }
  [[nodiscard]] std::string describe() const {
    return fmt::format(
        "window {} ms, within {} ms, min_samples {}, {}, 1 in {}, {} sizes up to {}, {} ingresses, intervals up to {} "
        "us, loss {}, delay {} ms",
        window / 1ms, within / 1ms, min_samples, limits_packets ? "pps" : "mbps", sampling, packet_sizes.size(),
        packet_sizes.rbegin()->first, datings.size(), interval / 1us, loss, delay / 1ms);
  }

  std::mt19937_64 random;
  Duration window{};
  Duration within{};
  unsigned min_samples = 1;
  bool limits_packets = false;
  std::uint32_t sampling = 1;
  std::map<std::uint32_t, double> packet_sizes;
  /// No ingress has longer ones.
  Duration interval{};
  std::vector<Dating> datings;
  double loss = 0;
  Duration delay{};
};

/// A site's meter, and a replica that has only the frames of its reports.
class Trial {
 public:
  explicit Trial(Setting& setting)
      : replica({.window = setting.window,
                 .rules = setting.rules(),
                 .meters = false,
                 .started = kStart,
                 .on_alert =
                     [this](const Alert& alert) {
                       if (alert.active()) {
                         flags.push_back(alert.started);
                       }
                     }}),
        site(setting.datings,
             {.window = setting.window, .rules = setting.rules(), .on_report = std::bind_front(&Trial::relay, this)}) {
    site.long_step = std::clamp<Duration>(setting.window / 50, 100us, 2ms);
    site.sampling = setting.sampling;
    site.packet_sizes = setting.packet_sizes;
    site.loss = setting.loss;
    site.first_delay = setting.delay;
    site.noise.seed(setting.random());
  }

  std::vector<Time> flags;
  Detector replica;
  Site site;

 private:
  void relay(const RateReport& report, Time now) {
    for (const Buffer& part : rates::encode(report, now)) {
      replica.on_rates(rates::decode(part, now).value(), now);
    }
  }
};

class AnySetting : public testing::TestWithParam<std::uint64_t> {
 protected:
  static void for_each_seed(const auto& check) {
    const char* const moved = std::getenv("TALLYCAST_FIRST_SEED");  // NOLINT(concurrency-mt-unsafe)
    const std::uint64_t first = (moved != nullptr ? std::stoull(moved) : 0) + (GetParam() * kSeedsInShard);
    for (std::uint64_t seed = first; seed < first + kSeedsInShard; ++seed) {
      Setting setting(seed);
      SCOPED_TRACE(fmt::format("seed {}: {}", seed, setting.describe()));
      Trial trial(setting);
      check(setting, trial);
    }
  }
};

TEST_P(AnySetting, FlagsAFloodAtTheSureRateInTimeAndNothingElse) {
  std::uint64_t promised = 0;
  for_each_seed([&](Setting& setting, Trial& trial) {
    Site& site = trial.site;
    const double usual = setting.one_in(2) ? 0.9 : 0.05;
    site.carry(usual, (2 * setting.interval) + setting.window + draw(setting.random, 3s, 4s + setting.window));
    // Meters know an ingress's samples and intervals only by its recent traffic, and rare samples may have given none.
    for (std::size_t ingress = 0; setting.sampling > 1 && ingress < setting.datings.size(); ++ingress) {
      site.pass_elsewhere(ingress);
    }
    site.carry(usual, std::min<Duration>(setting.delay, 650ms) + 250ms);
    // Even with samples, the manual's chance of one flag is under 1 in 100 for all of these seeds together.
    ASSERT_THAT(trial.flags, testing::IsEmpty());

    const auto weaknesses = weaknesses_of(trial.replica, site.now());
    const double sure = sure_multiple_of(trial.replica, site.now());
    const bool is_promised = std::isfinite(sure) && !weaknesses.contains("silent_ingress");
    SCOPED_TRACE(fmt::format("usual {}, sure {}, {}", usual, sure, testing::PrintToString(weaknesses)));
    const Time began = site.now();
    site.carry(is_promised ? sure : 100, setting.flood(),
               setting.one_in(2) ? std::optional(setting.random()) : std::nullopt);
    const Time last_interval_ends = site.now() + setting.interval;
    site.carry(setting.window > 500ms ? 0 : usual, setting.interval + 3s);

    for (const Time flag : trial.flags) {
      EXPECT_LT((flag - last_interval_ends) / 1ms, 1000);
    }
    EXPECT_EQ(trial.flags.empty(), site.detector.started.empty());
    if (!is_promised) {
      EXPECT_TRUE(setting.min_samples > 1 || setting.loss > 0 || setting.delay > 500ms) << "no rate is stated";
      return;
    }
    ++promised;
    EXPECT_LT(sure, setting.needless_multiple());
    // A proof that needs the latest of such signals may be too old for an alert, and the replica then says so.
    if (setting.delay > 500ms && std::ranges::any_of(trial.replica.lapses({}, site.now()), &Lapse::blind)) {
      return;
    }
    ASSERT_FALSE(trial.flags.empty());
    if (weaknesses.empty()) {
      EXPECT_LE((trial.flags.front() - began) / 1ms, (setting.flood() + 20ms + setting.delay) / 1ms);
    }
  });
  EXPECT_GT(promised, kSeedsInShard * 3 / 4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AnySetting, testing::Range(std::uint64_t{0}, kShards));

TEST(ShortestWindow, ShortBatchesRaiseNoFalseFlag) {
  Setting setting(101'908);
  Trial trial(setting);
  trial.site.carry(0.9, 5s);
  EXPECT_THAT(trial.flags, testing::IsEmpty());
}

TEST(ShortestWindow, NoLengthOfBatchRaisesAFalseFlag) {
  for (Duration batch = 101us; batch < kMinWindow + 700us; batch += 13us) {
    Site site({in_batches(batch)}, {.window = kMinWindow, .rules = rules_with({kLimit})});
    site.carry(0.9, 1s);
    EXPECT_THAT(site.detector.started, testing::IsEmpty()) << batch / 1us;
  }
}

TEST(ShortestWindow, AShorterOneIsRefused) {
  EXPECT_THAT([] { RateQuery({.limit = {.rate = {kLimit}, .window = 9ms}}).validate(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("from 10 ms")));
}

}  // namespace
}  // namespace tallycast::detector
