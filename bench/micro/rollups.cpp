// Adopting and folding a scenario's rollups on one core, with no network: rollups_benchmark SCENARIO.toml
// Several replicas take turns, so that their totals are as cold as on a machine that has other work.
#include <fmt/format.h>

#include <ctime>
#include <deque>

#include "bench/workload/traffic.hpp"
#include "protocol/exact/sums/rolled_totals.hpp"
#include "protocol/exact/sums/rollup_code.hpp"
#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

constexpr std::size_t kReplicas = 24;
constexpr std::uint32_t kDifferentRollups = 16;
constexpr std::uint32_t kRollups = 96;
constexpr std::uint32_t kTicksInRollup = 40;
constexpr std::size_t kRoom = 1360;

struct Coded {
  RollupHead head;
  std::vector<Buffer> frames;
  std::size_t keys = 0;
};

Coded code(const Segments& segments, std::span<const Counts> totals, std::span<const Counts> growth) {
  Coded coded;
  coded.keys = growth.size() - static_cast<std::size_t>(std::ranges::count(growth, Counts{}));
  for (const Segment& segment : segments.all()) {
    const std::vector<Buffer> pages = encode_segment(totals.subspan(segment.offset, segment.keys),
                                                     growth.subspan(segment.offset, segment.keys), kRoom);
    coded.head.pages.push_back(static_cast<std::uint16_t>(pages.size()));
    for (const Buffer& page : pages) {
      Buffer& frame = coded.frames.emplace_back(kHeaderBytes);
      Writer{frame}(RollupPage{.data = page});
      frame.resize(frame.size() + kSignatureBytes);
      Frame::set_shape(frame.data(), Kind::kRollup, frame.size(), kPlainVersion);
    }
  }
  return coded;
}

std::vector<Coded> make_rollups(const bench::Scenario& scenario, const Segments& segments) {
  bench::Traffic traffic(scenario);
  std::vector<Coded> rollups;
  std::vector<Counts> totals(segments.keys());
  for (std::uint32_t tick = 0; rollups.size() < kDifferentRollups;) {
    std::vector<Counts> growth(totals.size());
    for (const std::uint32_t end = tick + kTicksInRollup; tick < end; ++tick) {
      for (std::uint16_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
        for (const Entry& entry : traffic.draw(replica, tick)) {
          growth[raw(entry.key)] += entry.counts;
          totals[raw(entry.key)] += entry.counts;
        }
      }
    }
    rollups.push_back(code(segments, totals, growth));
  }
  return rollups;
}

void run(const bench::Scenario& scenario) {
  const Layout layout({{.name = "traffic", .keys = scenario.cluster.prefixes}});
  Segments segments(layout);
  std::vector<Coded> rollups = make_rollups(scenario, segments);
  std::deque<RolledTotals> replicas;
  while (replicas.size() < kReplicas) {
    replicas.emplace_back(segments, std::vector(segments.all().size(), true));
  }
  Time now;
  double keys = 0;
  const std::clock_t began = std::clock();
  for (std::uint32_t nth = 0; nth < kRollups; ++nth) {
    Coded& coded = rollups[nth % rollups.size()];
    // Each starts where the last ended, as they do when traffic is sparse.
    coded.head.from_digest = nth;
    for (RolledTotals& replica : replicas) {
      Rollup rollup(replica.pool(), nth, static_cast<std::uint32_t>(coded.frames.size()), 0);
      for (std::uint32_t page = 0; page < coded.frames.size(); ++page) {
        rollup.keep(page, coded.frames[page]);
      }
      replica.adopt(std::move(rollup), coded.head);
      keys += static_cast<double>(coded.keys);
    }
    for (std::uint32_t tick = 0; tick < kTicksInRollup; ++tick, now += sums::kRollupInterval / kTicksInRollup) {
      for (RolledTotals& replica : replicas) {
        replica.work(now);
      }
    }
  }
  // Whatever has been put off is paid for too.
  std::vector<Key> firsts;
  for (const Segment& segment : segments.all()) {
    firsts.push_back(Key{segment.first_key});
  }
  std::vector<Counts> totals(firsts.size());
  for (RolledTotals& replica : replicas) {
    replica.read(0, firsts, totals);
  }
  const double seconds = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
  fmt::print("{} keys and {} pages in a rollup: {:.2f} ns a key, {:.0f} us a rollup\n", rollups[0].keys,
             rollups[0].frames.size(), seconds * 1e9 / keys, seconds * 1e6 / kRollups / kReplicas);
}

}  // namespace
}  // namespace tallycast

int main(int argc, char** argv) try {
  if (argc != 2) {
    throw tallycast::Error("usage: rollups_benchmark SCENARIO.toml");
  }
  tallycast::run(tallycast::bench::load_scenario(argv[1]));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "rollups_benchmark: {}\n", error.what());
  return 2;
}
