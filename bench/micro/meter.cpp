// Signalling and metering a stretch of a scenario on one core, with no network:
// meter_benchmark SCENARIO.toml FROM_TICK TO_TICK [INTERVAL_MS]
// Each line gives the meter's time for a record, with the alerts', beside that of a bare add.
// A signal waits while the core is busy with earlier ones, so the flag times show when the core falls behind.
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <map>

#include "bench/workload/floods.hpp"
#include "detector/alerts/detector.hpp"
#include "protocol/base/pages.hpp"
#include "protocol/fast/ingress/signaller.hpp"
#include "protocol/fast/signal/signal_sink.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{1h};
constexpr std::chrono::duration<double, std::milli> kMillisecond(1);
constexpr Duration kTurn = 250us;
constexpr Duration kLine = 100ms;

struct Sent {
  Time end;
  Buffer frame;
};

class Recorder final : public Network {
 public:
  explicit Recorder(const Cluster& cluster) : cipher_(cluster, Layout(cluster.variables).digest(), {}) {}

  void send(NodeId /*to*/, Bytes datagram) override {
    Buffer plain(datagram.size());
    if (!cipher_.decrypt(Frame(datagram), plain.data())) {
      throw Error("a signal has a wrong signature");
    }
    sent.push_back({now, std::move(plain)});
  }
  void multicast(Fanout /*fanout*/) override {}

  Time now;
  std::vector<Sent> sent;

 private:
  FrameCipher cipher_;
};

Duration processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::vector<Sent> draw(const bench::Scenario& scenario, const Cluster& cluster, const Limits& limits,
                       const std::vector<bench::Attack>& attacks, std::uint32_t from, std::uint32_t to,
                       Duration interval) {
  bench::Traffic traffic(scenario);
  Recorder recorder(cluster);
  std::deque<Context> contexts;
  std::deque<Signaller> signallers;
  const auto end_of = [&](std::uint32_t tick, std::uint16_t replica) {
    return (bench::kTick * tick) + (bench::kTick * replica / scenario.cluster.replicas);
  };
  for (std::uint16_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
    Context& context = contexts.emplace_back(cluster, node_id(Role::kReplica, replica), recorder, Seed{replica});
    KeyLimits own(limits, scenario.cluster.prefixes);
    signallers.emplace_back(context, kStart + end_of(from, replica) - bench::kTick).swap_limits(0, own);
  }
  std::vector<std::vector<bench::Attack>> entering(scenario.cluster.replicas);
  for (std::uint16_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
    std::ranges::copy_if(attacks, std::back_inserter(entering[replica]), [&](const bench::Attack& attack) {
      return attack.begin < bench::kTick * (to + 1) && attack.enters_by(replica);
    });
  }
  Duration busy{};
  for (std::uint32_t tick = from; tick < to; ++tick) {
    for (std::uint16_t replica = 0; replica < scenario.cluster.replicas; ++replica) {
      const Duration end = end_of(tick, replica);
      const std::span<const Entry> drawn = traffic.draw(replica, tick);
      // A tick's ordinary counts pass in its middle, and its floods' with them.
      std::vector<Entry> entries(drawn.begin(), drawn.end());
      for (const bench::Attack& attack : entering[replica]) {
        if (attack.begin < end && attack.end > end - bench::kTick) {
          entries.push_back({attack.key, attack.between(end - bench::kTick, end)});
        }
      }
      const Duration began = processor_time();
      recorder.now = kStart + end;
      const Time passed = recorder.now - (bench::kTick / 2);
      signallers[replica].add(0, entries, {passed - interval, passed});
      signallers[replica].end_tick({.count = 1, .common = {.basis = ClockBasis::kHosts}}, recorder.now);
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

/// The yardstick: one prefetched add for each record, into a cache line of its key's own.
class BareAdd {
 public:
  explicit BareAdd(std::uint32_t keys) : lines_(keys, Touch::kNow) {}

  void add(const Slice& slice) {
    constexpr std::size_t kAhead = 32;
    for (std::size_t index = 0; index < slice.size() + kAhead; ++index) {
      if (index < slice.size()) {
        __builtin_prefetch(&lines_[raw(slice[index].key())], 1);
      }
      if (index >= kAhead) {
        lines_[raw(slice[index - kAhead].key())][0] += slice[index - kAhead].bytes();
      }
    }
  }

 private:
  Pages<std::array<float, 16>> lines_;
};

void run(const bench::Scenario& scenario, std::uint32_t from, std::uint32_t to, Duration interval) {
  const std::vector<bench::Attack> attacks = plan_attacks(scenario, bench::Traffic(scenario));
  Cluster cluster{.replicas = std::vector<NodeSpec>(scenario.cluster.replicas),
                  .variables = {{.keys = scenario.cluster.prefixes}}};
  cluster.aggregators.resize(1);
  const Rate limit{.bits_per_s = scenario.detect.threshold_gbps * 1e9};
  const std::vector<Sent> blocks = draw(scenario, cluster, {limit}, attacks, from, to, interval);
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
  BareAdd bare(scenario.cluster.prefixes);
  Time line_began = now;
  Duration busy{};
  Duration bare_busy{};
  std::uint64_t records = 0;
  std::vector<std::pair<std::uint16_t, Signal>> turn;
  for (auto block = blocks.begin(); block != blocks.end(); turn.clear()) {
    now = std::max(now, block->end + kTurn);
    for (const Time last = std::min(now, block->end + (4 * kTurn)); block != blocks.end() && block->end <= last;
         ++block) {
      // A lane decrypts the frame first, which brings it into the cache.
      const Frame frame(block->frame);
      std::ranges::for_each(block->frame, [](const auto& byte) { __builtin_prefetch(&byte); });
      turn.emplace_back(index_of(frame.sender()), parse<Signal>(frame.body()).value());
    }
    turn_began = processor_time();
    for (const auto& [publisher, signal] : turn) {
      meter.receive(signal, {.publisher = publisher, .now = now, .common = {.basis = ClockBasis::kHosts}});
    }
    meter.poll(now);
    const Duration taken = processor_time() - turn_began;
    now += taken;
    busy += taken;
    for (const auto& [publisher, signal] : turn) {
      for (const Slice& slice : signal.slices) {
        bare.add(slice);
        records += slice.size();
      }
    }
    bare_busy += processor_time() - turn_began - taken;
    if (const Time reached = std::prev(block)->end; reached - line_began >= kLine) {
      fmt::print(
          "{:.2f} s: {:.2f} cores, {:.1f} ns a record against {:.1f}, {} tracks, cuts of {:.4f}, {:.1f} ms behind\n",
          (reached - kStart) / (1000 * kMillisecond), 1.0 * busy / (reached - line_began),
          1.0 * busy / Duration(records), 1.0 * bare_busy / Duration(records), detector.stats().tracks, shortfall,
          (now - reached) / kMillisecond);
      line_began = reached;
      busy = bare_busy = {};
      records = 0;
    }
  }
  print_flags(attacks, flags, blocks.front().end + kLine, blocks.back().end);
}

}  // namespace
}  // namespace tallycast

int main(int argc, char** argv) {
  try {
    if (argc != 4 && argc != 5) {
      throw tallycast::Error("usage: meter_benchmark SCENARIO.toml FROM_TICK TO_TICK [INTERVAL_MS]\n");
    }
    tallycast::run(tallycast::bench::load_scenario(argv[1]), std::stoul(argv[2]), std::stoul(argv[3]),
                   std::chrono::milliseconds(argc == 5 ? std::stoul(argv[4]) : 0));
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}
