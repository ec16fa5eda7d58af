// Times the detector alone on the first seconds of a scenario. docs/detection.md has the method and the figures.
#include <fmt/format.h>

#include <algorithm>
#include <iostream>
#include <vector>

#include "bench/workload/floods.hpp"
#include "detect/detector.hpp"
#include "unit/detect/fake_watch.hpp"

namespace tallycast::detect {
namespace {

constexpr std::uint32_t kTicks = 250;
constexpr double kSeconds = bench::to_seconds(bench::kTick * kTicks);
constexpr std::size_t kWakeUpsPerSecond = 700;
/// Larger than one core's own caches.
constexpr std::size_t kEvictionBytes = std::size_t{8} << 20U;
constexpr int kRepeats = 5;

struct Recorded {
  AppliedUpdate update;
  std::vector<Entry> passed;
};

struct IdleWatch final : Watch {
  void set_step(Counts /*step*/) override {}
  void mark(Key /*key*/) override {}
  void unmark(Key /*key*/) override {}
};

Freshness always_fresh() { return {.fresh = true}; }

/// Runs the detector once behind a Watch, and keeps what passed, so that the timed runs do nothing else.
std::vector<Recorded> record(const bench::Scenario& scenario, DetectorOptions options) {
  bench::Traffic traffic(scenario);
  std::vector<bench::Attack> attacks = bench::plan_attacks(scenario, traffic);
  std::erase_if(attacks, [](const bench::Attack& attack) { return attack.begin > bench::kTick * kTicks; });
  Duration slowest{};
  options.on_alert = [&](const Alert& alert) {
    if (const auto attack = std::ranges::find(attacks, alert.key, &bench::Attack::key);
        attack != attacks.end() && alert.active()) {
      slowest = std::max(slowest, alert.started - Time(attack->begin));
    }
  };
  FakeWatch watch(scenario.cluster.prefixes);
  Detector detector(watch, always_fresh, options);
  detector.on_turn({});
  std::vector<Recorded> recorded;
  const std::uint16_t replicas = scenario.cluster.replicas;
  for (std::uint32_t turn = 0; turn < kTicks * replicas; ++turn) {
    const auto replica = static_cast<std::uint16_t>(turn % replicas);
    const Duration begin = bench::kTick * turn / replicas;
    const std::span<const Entry> drawn = traffic.draw(replica, turn / replicas);
    std::vector<Entry> entries(drawn.begin(), drawn.end());
    for (const bench::Attack& attack : attacks) {
      if (const Counts counts = attack.between(begin, begin + bench::kTick);
          counts.bytes > 0 && attack.enters_by(replica)) {
        entries.push_back({attack.key, counts});
      }
    }
    std::ranges::sort(entries, {}, &Entry::key);
    const std::size_t parts = scenario.cluster.topics;
    for (std::size_t part = 0; part < parts; ++part) {
      AppliedUpdate update{
          .id = {replica}, .begin = Time(begin), .end = Time(begin + bench::kTick), .unseen_from = Time(begin)};
      const std::size_t first = entries.size() * part / parts;
      watch.filter(std::span(entries).subspan(first, entries.size() * (part + 1) / parts - first), update);
      detector.on_applied(update, update.end);
      detector.on_turn(update.end);
      recorded.push_back({update, {update.entries.begin(), update.entries.end()}});
    }
  }
  const DetectorStats stats = detector.stats();
  fmt::print(
      "a second: {:.0f} entries passed, {:.0f} evaluations, {:.0f} new tracks; {} tracks; slowest flag {:.2f} ms\n",
      static_cast<double>(stats.entries_seen) / kSeconds, static_cast<double>(stats.evaluations) / kSeconds,
      static_cast<double>(stats.tracks_started) / kSeconds, stats.tracks, bench::to_ms(slowest));
  return recorded;
}

/// Returns the share of a core that the detector took.
double replay(const std::vector<Recorded>& recorded, const DetectorOptions& options, std::size_t eviction_bytes) {
  IdleWatch watch;
  Detector detector(watch, always_fresh, options);
  detector.on_turn({});
  std::vector<std::uint8_t> scratch(eviction_bytes);
  const auto batch_size = std::max<std::size_t>(1, recorded.size() * 100 / kTicks / kWakeUpsPerSecond);
  Duration spent{};
  for (std::size_t first = 0; first + batch_size <= recorded.size(); first += batch_size) {
    for (std::size_t at = 0; at < scratch.size(); at += 64) {
      ++scratch[at];
    }
    // Copied, because a merge hands over entries that are in the cache.
    const auto source = std::span(recorded).subspan(first, batch_size);
    std::vector<Recorded> batch(source.begin(), source.end());
    const Time now = batch.back().update.end;
    const Time started = Clock::now();
    for (auto& [update, passed] : batch) {
      update.entries = passed;
      detector.on_applied(update, now);
    }
    detector.on_turn(now);
    spent += Clock::now() - started;
  }
  return bench::to_seconds(spent) / kSeconds;
}

void run(const bench::Scenario& scenario, bool survey) {
  DetectorOptions options;
  options.window = scenario.detect.window;
  options.rules.fallback.limit.bits_per_s = scenario.detect.threshold_gbps * 1e9;
  options.survey = survey;
  const std::vector<Recorded> recorded = record(scenario, options);
  for (const std::size_t eviction_bytes : {std::size_t{0}, kEvictionBytes}) {
    std::vector<double> cores(kRepeats);
    std::ranges::generate(cores, [&] { return replay(recorded, options, eviction_bytes); });
    std::ranges::sort(cores);
    fmt::print("cores, {} caches: {:.4f}\n", eviction_bytes == 0 ? "warm" : "cold", fmt::join(cores, " "));
  }
}

}  // namespace
}  // namespace tallycast::detect

int main(int argc, char** argv) try {
  if (argc < 2 || argc > 3 || (argc == 3 && std::string_view(argv[2]) != "--survey")) {
    throw tallycast::Error("usage: detect_speed SCENARIO.toml [--survey]");
  }
  tallycast::detect::run(tallycast::bench::load_scenario(argv[1]), argc == 3);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
