// A replica's tick from its adds to its coded updates, with cold caches and no network:
//   tick_benchmark SCENARIO.toml [SECOND]
// The replicas take turns on one core, and each first walks through memory, as the others' work would. The floods of
// that second of the scenario come in every tick.
#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "bench/workload/floods.hpp"
#include "bench/workload/traffic.hpp"
#include "protocol/base/prefetch.hpp"
#include "protocol/exact/replica/pending_tick.hpp"
#include "protocol/fast/ingress/signaller.hpp"
#include "tallycast/adder.hpp"

namespace tallycast {
namespace {

constexpr Time kStart{std::chrono::hours(1)};
constexpr std::uint32_t kTicks = 21;
constexpr std::size_t kWalkedBytes = 512 << 10U;
constexpr std::array kStages{"add", "collect", "sum and signal", "code"};

class Nowhere final : public Network {
 public:
  void send(NodeId /*to*/, Bytes /*datagram*/) override {}
  void multicast(Fanout /*fanout*/) override {}
};

class TimedReplica {
 public:
  TimedReplica(const bench::Scenario& scenario, const Cluster& cluster, std::uint16_t id, std::size_t adds)
      : context_(cluster, node_id(Role::kReplica, id), network_, Seed{id}),
        adder_(scenario.cluster.prefixes, 2 * adds),
        signaller_(context_, kStart),
        pending_(context_) {
    KeyLimits limits({Rate{.bits_per_s = scenario.detect.threshold_gbps * 1e9}}, scenario.cluster.prefixes);
    signaller_.swap_limits(0, limits);
  }

  /// Each comes in two halves, which lie in different bins.
  std::vector<Entry> floods;

  /// Returns the number of updates.
  std::size_t tick(std::span<const Entry> entries, Time now) {
    for (std::size_t at = 0; at < walked_.size(); at += kCacheLine) {
      ++walked_[at];
    }
    auto end = [this, began = Clock::now(), stage = 0]() mutable {
      const Time ended = Clock::now();
      taken_.at(stage++).push_back(ended - std::exchange(began, ended));
    };
    adder_.mark(now - (bench::kTick / 2));
    for (const auto& [key, counts] : entries) {
      std::ignore = adder_.add(key, counts);
    }
    for (const Duration before : {bench::kTick * 3 / 4, bench::kTick / 4}) {
      adder_.mark(now - before);
      for (const auto& [key, counts] : floods) {
        std::ignore = adder_.add(key, counts);
      }
    }
    end();
    signaller_.anticipate();
    adder_.collect_packed(
        [this](PackedAdds adds, std::optional<Period> passed) { signaller_.add_packed(0, adds, passed.value()); });
    end();
    signaller_.end_tick({.count = 1, .common = {.basis = ClockBasis::kHosts}}, now);
    end();
    pending_.prepare(kMaxBlockEntries);
    pending_.lend(0, signaller_.ended(0));
    const std::size_t updates = pending_.take(now - bench::kTick, now).all.size();
    end();
    return updates;
  }

  /// Of its ticks, so that a preempted one does not count.
  Duration median(std::size_t stage) {
    std::ranges::sort(taken_.at(stage));
    return taken_.at(stage).at(kTicks / 2);
  }

 private:
  Nowhere network_;
  Context context_;
  Adder adder_;
  Signaller signaller_;
  PendingTick pending_;
  Buffer walked_ = Buffer(kWalkedBytes);
  std::array<std::vector<Duration>, kStages.size()> taken_;
};

void run(const bench::Scenario& scenario, Duration at) {
  const std::uint16_t count = scenario.cluster.replicas;
  const Cluster cluster{.replicas = std::vector<NodeSpec>(count, {.takes = Takes::kSums}),
                        .variables = {{.keys = scenario.cluster.prefixes, .topics = scenario.cluster.topics}},
                        .aggregators = std::vector<NodeSpec>(1)};
  bench::Traffic traffic(scenario);
  std::deque<TimedReplica> replicas;
  const std::vector<bench::Attack> attacks = plan_attacks(scenario, traffic);
  for (std::uint16_t id = 0; id < count; ++id) {
    std::vector<Entry> floods;
    for (const bench::Attack& attack : attacks) {
      if (const Counts half = attack.between(at, at + (bench::kTick / 2)); half != Counts{} && attack.enters_by(id)) {
        floods.push_back({attack.key, half});
      }
    }
    replicas.emplace_back(scenario, cluster, id, traffic.draw(id, 0).size() + (2 * floods.size())).floods = floods;
  }
  double updates = 0;
  for (std::uint32_t tick = 1; tick <= kTicks; ++tick) {
    for (std::uint16_t id = 0; id < count; ++id) {
      updates += static_cast<double>(replicas[id].tick(traffic.draw(id, tick), kStart + (bench::kTick * tick)));
    }
  }
  double all = 0;
  for (std::size_t stage = 0; stage < kStages.size(); ++stage) {
    double us = 0;
    for (TimedReplica& replica : replicas) {
      us += static_cast<double>(replica.median(stage).count()) / 1000 / count;
    }
    fmt::print("{} {:.1f}, ", kStages.at(stage), us);
    all += us;
  }
  fmt::print("in all {:.1f} us and {:.2f} updates a tick\n", all, updates / kTicks / count);
}

}  // namespace
}  // namespace tallycast

int main(int argc, char** argv) {
  try {
    tallycast::run(tallycast::bench::load_scenario(argc > 1 ? argv[1] : "scenarios/kestrel.toml"),
                   tallycast::bench::from_seconds(argc > 2 ? std::stod(argv[2]) : 0));
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}
