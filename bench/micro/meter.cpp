// Merging and detecting a stretch of a scenario on one core, with no network:
// meter_benchmark SCENARIO.toml FROM_TICK TO_TICK
// An update waits while the core is busy with earlier ones, so the flag times show when the core falls behind.
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <map>

#include "bench/workload/floods.hpp"
#include "detector/detect/detector.hpp"
#include "protocol/replica/gatherer.hpp"
#include "protocol/state/totals.hpp"
#include "protocol/wire/messages.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{1h};
constexpr std::chrono::duration<double, std::milli> kMillisecond(1);
constexpr Duration kTurn = 250us;
constexpr Duration kLine = 200ms;
constexpr std::size_t kHistory = 4'000'000;

struct Block {
  std::uint16_t replica = 0;
  Time end;
  Buffer bytes;
};

Duration processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::vector<Block> draw(const bench::Scenario& scenario, const std::vector<bench::Attack>& attacks, std::uint32_t from,
                        std::uint32_t to) {
  bench::Traffic traffic(scenario);
  Gatherer gatherer;
  std::vector<Block> blocks;
  for (std::uint32_t tick = from; tick < to; ++tick) {
    for (std::uint16_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
      const Duration end = (bench::kTick * tick) + (bench::kTick * replica / scenario.cluster.replicas);
      std::ranges::for_each(traffic.draw(replica, tick), [&](const Entry& entry) { gatherer.add(entry); });
      for (const bench::Attack& attack : attacks) {
        if (attack.begin < end && attack.end > end - bench::kTick && attack.enters_by(replica)) {
          gatherer.add({attack.key, attack.between(end - bench::kTick, end)});
        }
      }
      for (std::span<const Entry> rest = gatherer.take(); !rest.empty();) {
        Block& block = blocks.emplace_back(Block{replica, kStart + end});
        rest = rest.subspan(encode_block(rest, kMaxBody - UpdateHeader::kMaxBytes, block.bytes));
      }
    }
  }
  return blocks;
}

void print_flags(const std::vector<bench::Attack>& attacks, const std::map<Key, Time>& flags, Time from, Time to) {
  std::vector<double> times;
  for (const bench::Attack& attack : attacks) {
    if (const Time begin = kStart + attack.begin; attack.must_be_flagged() && begin > from && begin + 100ms < to) {
      times.push_back(flags.contains(attack.key) ? (flags.at(attack.key) - begin) / kMillisecond : INFINITY);
    }
  }
  std::ranges::sort(times);
  if (!times.empty()) {
    fmt::print("{} floods flagged after {:.1f} ms at the median, {:.1f} at p99 and {:.1f} at worst\n", times.size(),
               times[times.size() / 2], times[times.size() * 99 / 100], times.back());
  }
}

void run(const bench::Scenario& scenario, std::uint32_t from, std::uint32_t to) {
  const std::vector<bench::Attack> attacks = plan_attacks(scenario, bench::Traffic(scenario));
  const std::vector<Block> blocks = draw(scenario, attacks, from, to);
  const auto totals = std::make_unique<Totals>(scenario.cluster.prefixes, 0, kHistory);
  std::map<Key, Time> flags;
  Time now = blocks.at(0).end;
  Duration turn_began{};
  detect::DetectorOptions options{.window = scenario.detect.window, .survey = true, .reserved_tracks = kReservedTracks};
  options.rules.fallback.limit.bits_per_s = scenario.detect.threshold_gbps * 1e9;
  options.on_report = [](const RateReport&, Time) {};
  options.on_alert = [&](const detect::Alert& alert) {
    flags.try_emplace(alert.key.value_or(Key{}), now + (processor_time() - turn_began));
  };
  detect::Detector detector(*totals, [] { return Freshness{.fresh = true, .age = 1ms}; }, options);
  Time line_began = now;
  Duration busy{};
  for (auto block = blocks.begin(); block != blocks.end();) {
    now = std::max(now, block->end + kTurn);
    turn_began = processor_time();
    for (const Time last = std::min(now, block->end + (4 * kTurn)); block != blocks.end() && block->end <= last;
         ++block) {
      const std::uint32_t size = totals->merge(block->bytes, {0, scenario.cluster.prefixes}).value_or(0);
      const Time begin = block->end - bench::kTick;
      detector.on_applied({.id = {block->replica},
                           .begin = begin,
                           .end = block->end,
                           .unseen_from = begin,
                           .size = size,
                           .sum = totals->sum(),
                           .entries = totals->passed()},
                          now);
    }
    totals->work();
    detector.on_turn(now);
    const Duration taken = processor_time() - turn_began;
    now += taken;
    busy += taken;
    if (const Time reached = std::prev(block)->end; reached - line_began >= kLine) {
      fmt::print("{:.2f} s: {:.2f} cores, {} tracks, {:.1f} ms behind\n", (reached - kStart) / (1000 * kMillisecond),
                 1.0 * std::exchange(busy, {}) / (reached - std::exchange(line_began, reached)),
                 detector.stats().tracks, (now - reached) / kMillisecond);
    }
  }
  fmt::print("{} entries passed the watch\n", detector.stats().entries_seen);
  print_flags(attacks, flags, blocks.front().end + kLine, blocks.back().end);
}

}  // namespace
}  // namespace tallycast

int main(int argc, char** argv) {
  try {
    if (argc != 4) {
      throw tallycast::Error("usage: meter_benchmark SCENARIO.toml FROM_TICK TO_TICK\n");
    }
    tallycast::run(tallycast::bench::load_scenario(argv[1]), std::stoul(argv[2]), std::stoul(argv[3]));
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}
