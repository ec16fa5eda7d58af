// Signalling and metering a stretch of a scenario on one core, with no network:
// meter_benchmark SCENARIO.toml FROM_TICK TO_TICK
// A signal waits while the core is busy with earlier ones, so the flag times show when the core falls behind.
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <map>

#include "bench/workload/floods.hpp"
#include "detector/detect/detector.hpp"
#include "protocol/fast/signal_sink.hpp"
#include "protocol/fast/signaller.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{1h};
constexpr std::chrono::duration<double, std::milli> kMillisecond(1);
constexpr Duration kTurn = 250us;
constexpr Duration kLine = 200ms;

struct Sent {
  Time end;
  Buffer frame;
};

class Recorder final : public Network {
 public:
  void send(NodeId /*to*/, Bytes datagram) override { sent.push_back({now, {datagram.begin(), datagram.end()}}); }
  void multicast(Fanout /*fanout*/) override {}

  Time now;
  std::vector<Sent> sent;
};

Duration processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::vector<Sent> draw(const bench::Scenario& scenario, const Cluster& cluster, const Limits& limits,
                       const std::vector<bench::Attack>& attacks, std::uint32_t from, std::uint32_t to) {
  bench::Traffic traffic(scenario);
  Recorder recorder;
  std::deque<Context> contexts;
  std::deque<Signaller> signallers;
  const auto end_of = [&](std::uint32_t tick, std::uint16_t replica) {
    return (bench::kTick * tick) + (bench::kTick * replica / scenario.cluster.replicas);
  };
  for (std::uint16_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
    Context& context = contexts.emplace_back(cluster, node_id(Role::kReplica, replica), recorder, Seed{replica});
    const Signaller::Host host{[] { return Ways{.count = 1}; }};
    signallers.emplace_back(context, host, kStart + end_of(from, replica) - bench::kTick)
        .set_limits(0, KeyLimits(limits, scenario.cluster.prefixes));
  }
  Duration busy{};
  for (std::uint32_t tick = from; tick < to; ++tick) {
    for (std::uint16_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
      const Duration end = end_of(tick, replica);
      const std::span<const Entry> drawn = traffic.draw(replica, tick);
      std::vector<Entry> entries(drawn.begin(), drawn.end());
      for (const bench::Attack& attack : attacks) {
        if (attack.begin < end && attack.end > end - bench::kTick && attack.enters_by(replica)) {
          entries.push_back({attack.key, attack.between(end - bench::kTick, end)});
        }
      }
      const Duration began = processor_time();
      recorder.now = kStart + end;
      signallers[replica].begin_tick(recorder.now);
      signallers[replica].add(0, entries);
      signallers[replica].end_tick(recorder.now, recorder.now);
      busy += processor_time() - began;
    }
  }
  const double signals = 1.0 * (to - from) * scenario.cluster.replicas;
  double bytes = 0;
  for (const Sent& sent : recorder.sent) {
    bytes += static_cast<double>(sent.frame.size());
  }
  fmt::print("A signal has {:.2f} frames and {:.0f} bytes, and takes {:.1f} us to make\n",
             static_cast<double>(recorder.sent.size()) / signals, bytes / signals,
             1000 * busy / kMillisecond / signals);
  return std::move(recorder.sent);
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
  const Cluster cluster{.replicas = std::vector<NodeSpec>(scenario.cluster.replicas),
                        .variables = {{.keys = scenario.cluster.prefixes}}};
  const Rate limit{.bits_per_s = scenario.detect.threshold_gbps * 1e9};
  const std::vector<Sent> blocks = draw(scenario, cluster, {limit}, attacks, from, to);
  std::map<Key, Time> flags;
  Time now = blocks.at(0).end;
  double shortfall = 0;
  Duration turn_began{};
  detect::DetectorOptions options{.window = scenario.detect.window, .survey = true, .reserved_tracks = kReservedTracks};
  options.rules.fallback.limit = limit;
  options.on_report = [&](const RateReport& report, Time) {
    shortfall = report.coverage ? report.coverage->shortfall : shortfall;
  };
  options.on_alert = [&](const detect::Alert& alert) {
    flags.try_emplace(alert.key.value_or(Key{}), now + (processor_time() - turn_began));
  };
  detect::Detector detector(options);
  SignalSink& meter = detector.meter()->sink();
  meter.join(cluster);
  Time line_began = now;
  Duration busy{};
  for (auto block = blocks.begin(); block != blocks.end();) {
    now = std::max(now, block->end + kTurn);
    turn_began = processor_time();
    for (const Time last = std::min(now, block->end + (4 * kTurn)); block != blocks.end() && block->end <= last;
         ++block) {
      const Frame frame(block->frame);
      meter.receive(parse<Signal>(frame.body()).value(), {index_of(frame.sender()), block->end, false, now});
    }
    meter.poll(now);
    const Duration taken = processor_time() - turn_began;
    now += taken;
    busy += taken;
    if (const Time reached = std::prev(block)->end; reached - line_began >= kLine) {
      fmt::print("{:.2f} s: {:.2f} cores, {} tracks, cuts of {:.3f}, {:.1f} ms behind\n",
                 (reached - kStart) / (1000 * kMillisecond),
                 1.0 * std::exchange(busy, {}) / (reached - std::exchange(line_began, reached)),
                 detector.stats().tracks, shortfall, (now - reached) / kMillisecond);
    }
  }
  fmt::print("{} entries passed the sampler\n", detector.stats().entries_seen);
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
