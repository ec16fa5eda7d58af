// Coding and merging a scenario's ticks on one core, with no network: merge_benchmark SCENARIO.toml [SCALE]
// Every count is multiplied by SCALE.
#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <map>

#include "bench/workload/traffic.hpp"
#include "protocol/exact/ledger/totals.hpp"
#include "protocol/fast/ingress/gatherer.hpp"
#include "protocol/wire/messages.hpp"

namespace tallycast {
namespace {

constexpr std::uint32_t kTicks = 25;
constexpr int kRounds = 8;

/// The entropy of the counts, and of the keys for a coder that does not know which are popular.
class Entropy {
 public:
  void add(std::span<const Entry> tick, double keys) {
    key_bits_ +=
        static_cast<double>(tick.size()) * std::log2(std::numbers::e * keys / static_cast<double>(tick.size()));
    for (const Entry& entry : tick) {
      ++classes_[{leading(entry.counts.bytes), leading(entry.counts.packets)}];
    }
  }
  [[nodiscard]] double key_bits() const { return key_bits_; }
  [[nodiscard]] double count_bits(double entries) const {
    double bits = raw_bits_;
    for (const auto& [leading_bits, count] : classes_) {
      bits -= count * std::log2(count / entries);
    }
    return bits;
  }

 private:
  /// All but the five leading bits of a count are taken as noise.
  std::uint64_t leading(std::uint64_t value) {
    const int noise = std::max(0, static_cast<int>(std::bit_width(value)) - 5);
    raw_bits_ += noise;
    return value >> noise << noise;
  }

  double key_bits_ = 0;
  double raw_bits_ = 0;
  std::map<std::pair<std::uint64_t, std::uint64_t>, double> classes_;
};

void run(const bench::Scenario& scenario, std::uint64_t scale) {
  const std::uint32_t keys = scenario.cluster.prefixes;
  bench::Traffic traffic(scenario);
  Gatherer gatherer;
  Entropy entropy;
  std::vector<Buffer> blocks;
  double entries = 0;
  double bytes = 0;
  Duration coding{};
  for (std::uint32_t tick = 0; tick < kTicks; ++tick) {
    for (std::uint32_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
      const std::span<const Entry> drawn = traffic.draw(replica, tick);
      entropy.add(drawn, keys);
      entries += static_cast<double>(drawn.size());
      const Time start = Clock::now();
      for (const Entry& entry : drawn) {
        gatherer.add({entry.key, {entry.counts.bytes * scale, entry.counts.packets * scale}});
      }
      for (std::span<const Entry> rest = gatherer.take(); !rest.empty();) {
        rest = rest.subspan(encode_block(rest, kMaxBody - UpdateHeader::kMaxBytes, blocks.emplace_back()));
        bytes += static_cast<double>(blocks.back().size());
      }
      coding += Clock::now() - start;
    }
  }
  fmt::print("{:.1f} bits an entry in {:.2f} updates a tick; entropy {:.1f} for the key and {:.1f} for the counts\n",
             8 * bytes / entries, static_cast<double>(blocks.size()) / kTicks / scenario.cluster.replicas,
             entropy.key_bits() / entries, entropy.count_bits(entries) / entries);
  fmt::print("{:.1f} ns an entry to gather and code\n", static_cast<double>(coding.count()) / entries);

  const auto totals = std::make_unique<Totals>(keys);
  totals->set_step({UINT64_MAX, UINT64_MAX});
  Duration best = Duration::max();
  for (int round = 0; round < kRounds; ++round) {
    const Time start = Clock::now();
    for (const Buffer& block : blocks) {
      totals->merge(block, {0, keys});
    }
    best = std::min(best, Clock::now() - start);
  }
  fmt::print("{:.2f} ns an entry to merge\n", static_cast<double>(best.count()) / entries);
}

}  // namespace
}  // namespace tallycast

int main(int argc, char** argv) {
  try {
    tallycast::run(tallycast::bench::load_scenario(argc > 1 ? argv[1] : "scenarios/kestrel-sample.toml"),
                   argc > 2 ? std::stoull(argv[2]) : 1);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}
