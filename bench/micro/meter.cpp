// Signalling and metering a stretch of a scenario on one core, with no network:
// meter_benchmark SCENARIO.toml FROM_TICK TO_TICK [INTERVAL_MS] [--all-signals]
// Each line gives the meter's time for a record, with the alerts', beside that of a bare add.
// A signal waits while the core is busy with earlier ones, so the flag times show when the core falls behind.
// On a map each meter has a core, lines are of the busiest, and flag times are less the longest delay. With
// --all-signals each meter takes the world's signals, and shares no sums.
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

/// A meter with a core of its own.
struct Meter {
  /// A signal's frame, or another meter's sums.
  struct Arrival {
    bench::NodeId from;
    std::shared_ptr<const Buffer> sums;
    const Buffer* signal = nullptr;
  };

  bench::NodeId node;
  std::optional<detector::Detector> detector;
  std::multimap<Time, Arrival> inbox;
  Time now;
  Duration turn_began{};
  /// When the last arrival that it has taken came.
  Time reached;
  std::map<Key, Time> flags;
  double shortfall = 0;
  /// These are since the last line.
  Duration busy{};
  Duration bare_busy{};
  std::uint64_t records = 0;
};

class Metering {
 public:
  Metering(const bench::Scenario& scenario, bool shares_sums)
      : scenario_(&scenario), atlas_(scenario), shares_sums_(shares_sums), bare_(scenario.cluster.prefixes) {
    cluster_.replicas.resize(scenario.cluster.replicas);
    cluster_.variables = {{.keys = scenario.cluster.prefixes}};
    cluster_.aggregators.resize(scenario.regions.empty() ? 1 : scenario.cluster.aggregators.value_or(1));
    declare_map(scenario, cluster_);
    for (std::uint16_t id = 0; meters_.size() < cluster_.aggregators.size(); ++id) {
      start(meters_.emplace_back(), id);
    }
  }

  void run(std::uint32_t from, std::uint32_t to, Duration interval) {
    const std::vector<bench::Attack> attacks = plan_attacks(*scenario_, bench::Traffic(*scenario_));
    const std::vector<Sent> blocks = draw(*scenario_, cluster_, {limit()}, attacks, from, to, interval);
    auto block = blocks.begin();
    const Time first = blocks.at(0).end;
    for (Time now = first + kTurn; now < blocks.back().end; now += kTurn) {
      for (; block->end < now; ++block) {
        send({{Role::kReplica, index_of(Frame(block->frame).sender())}, nullptr, &block->frame}, block->end);
      }
      for (Meter& meter : meters_) {
        if (meter.now <= now) {
          take_turn(meter, now);
        }
      }
      if ((now - first) % kLine == Duration{}) {
        print_line(now);
      }
    }
    print_flags(attacks, first + kLine, blocks.back().end - kLine - atlas_.longest());
  }

 private:
  [[nodiscard]] Rate limit() const { return {.bits_per_s = scenario_->detect.threshold_gbps * 1e9}; }
  [[nodiscard]] std::uint8_t region_of(bench::NodeId node) const {
    return scenario_->regions.empty() ? 0 : atlas_.place(node).region;
  }
  [[nodiscard]] Duration delay(bench::NodeId from, const Meter& to) const {
    return scenario_->regions.empty() ? Duration{} : atlas_.delay(from, to.node);
  }

  void start(Meter& meter, std::uint16_t id) {
    meter.node = {Role::kAggregator, id};
    detector::DetectorOptions options{
        .window = scenario_->detect.window, .survey = true, .reserved_tracks = kReservedTracks};
    options.rules.fallback.limit = limit();
    options.on_report = [&meter](const RateReport& report, Time) {
      meter.shortfall = report.coverage ? report.coverage->shortfall : meter.shortfall;
    };
    options.on_alert = [&meter](const detector::Alert& alert) {
      meter.flags.try_emplace(alert.key.value_or(Key{}), meter.now + (processor_time() - meter.turn_began));
    };
    const auto send_sums = [this, &meter](Bytes body) {
      send({meter.node, std::make_shared<const Buffer>(body.begin(), body.end())},
           meter.now + (processor_time() - meter.turn_began));
    };
    SignalSink& sink = meter.detector.emplace(options).meter()->sink();
    sink.set_place(region_of(meter.node), id, shares_sums_ ? std::function<void(Bytes)>(send_sums) : nullptr);
    sink.join(cluster_);
  }

  /// It counts one copy for each other region.
  void send(const Meter::Arrival& arrival, Time sent) {
    const bool crosses = arrival.sums || !shares_sums_;
    for (Meter& meter : meters_) {
      if (meter.node != arrival.from && (crosses || region_of(meter.node) == region_of(arrival.from))) {
        meter.inbox.emplace(sent + delay(arrival.from, meter), arrival);
      }
    }
    crossed_ += crosses ? (arrival.sums ? arrival.sums->size() : arrival.signal->size()) * (atlas_.regions() - 1) : 0;
  }

  void take_turn(Meter& meter, Time now) {
    std::vector<std::pair<Meter::Arrival, Signal>> turn;
    const Time last = meter.inbox.empty() ? now : std::min(now, meter.inbox.begin()->first + (4 * kTurn));
    for (; !meter.inbox.empty() && meter.inbox.begin()->first <= last; meter.inbox.erase(meter.inbox.begin())) {
      const Meter::Arrival& arrival = meter.inbox.begin()->second;
      // A lane decrypts the frame first, which brings it into the cache.
      std::ranges::for_each(arrival.sums ? *arrival.sums : *arrival.signal,
                            [](const auto& byte) { __builtin_prefetch(&byte); });
      turn.emplace_back(arrival, arrival.sums ? Signal{} : parse<Signal>(Frame(*arrival.signal).body()).value());
    }
    meter.now = now;
    meter.reached = last;
    meter.turn_began = processor_time();
    SignalSink& sink = meter.detector->meter()->sink();
    for (const auto& [it, signal] : turn) {
      const SignalArrival arrival{
          .publisher = it.from.id, .now = now, .common = {.basis = ClockBasis::kHosts}, .region = region_of(it.from)};
      it.sums ? sink.receive_sums(*it.sums, arrival) : sink.receive(signal, arrival);
    }
    sink.poll(now);
    const Duration taken = processor_time() - meter.turn_began;
    meter.now += taken;
    meter.busy += taken;
    for (const auto& [it, signal] : turn) {
      for (const Slice& slice : signal.slices) {
        bare_.add(slice);
        meter.records += slice.size();
      }
    }
    meter.bare_busy += processor_time() - meter.turn_began - taken;
  }

  void print_line(Time now) {
    const Meter& meter = *std::ranges::max_element(meters_, {}, &Meter::busy);
    fmt::print("{:.2f} s: {:.2f} cores, {:.1f} ns a record against {:.1f}, {} tracks, cuts of {:.4f}, {:.1f} ms behind",
               (now - kStart) / (1000 * kMillisecond), 1.0 * meter.busy / kLine,
               1.0 * meter.busy / Duration(meter.records), 1.0 * meter.bare_busy / Duration(meter.records),
               meter.detector->stats().tracks, meter.shortfall, (now - meter.reached) / kMillisecond);
    Duration all{};
    for (Meter& one : meters_) {
      all += std::exchange(one.busy, {});
      one.bare_busy = {};
      one.records = 0;
    }
    const double mbit = static_cast<double>(std::exchange(crossed_, 0)) / 125 / (kLine / kMillisecond);
    fmt::print("{}\n", meters_.size() == 1
                           ? ""
                           : fmt::format("; {:.2f} cores in all, {:.0f} Mbit/s cross", 1.0 * all / kLine, mbit));
  }

  /// At the slowest meter, less the longest delay to it.
  void print_flags(const std::vector<bench::Attack>& attacks, Time from, Time to) const {
    std::vector<double> times;
    for (const bench::Attack& attack : attacks) {
      const Time begin = kStart + attack.begin;
      if (!attack.must_be_flagged() || begin <= from || begin >= to) {
        continue;
      }
      double& time = times.emplace_back(-INFINITY);
      for (const Meter& meter : meters_) {
        Duration light{};
        for (std::uint16_t replica = 0; replica < attack.replicas; ++replica) {
          light = std::max(light, attack.enters_by(replica) ? delay({Role::kReplica, replica}, meter) : Duration{});
        }
        const auto flag = meter.flags.find(attack.key);
        time = std::max(time, flag != meter.flags.end() ? (flag->second - begin - light) / kMillisecond : INFINITY);
      }
    }
    std::ranges::sort(times);
    if (!times.empty()) {
      fmt::print("{} floods flagged after {:.1f} ms at the median, {:.1f} at p99 and {:.1f} at worst\n", times.size(),
                 times[times.size() / 2], times[times.size() * 99 / 100], times.back());
    }
  }

  const bench::Scenario* scenario_;
  bench::Atlas atlas_;
  bool shares_sums_;
  BareAdd bare_;
  Cluster cluster_;
  std::deque<Meter> meters_;
  /// In bytes, since the last line.
  std::uint64_t crossed_ = 0;
};

}  // namespace
}  // namespace tallycast

int main(int argc, char** argv) {
  try {
    const bool all_signals = argc > 1 && std::string_view(argv[argc - 1]) == "--all-signals";
    argc -= all_signals ? 1 : 0;
    if (argc != 4 && argc != 5) {
      throw tallycast::Error("usage: meter_benchmark SCENARIO.toml FROM_TICK TO_TICK [INTERVAL_MS] [--all-signals]\n");
    }
    const tallycast::bench::Scenario scenario = tallycast::bench::load_scenario(argv[1]);
    tallycast::Metering(scenario, scenario.regions.size() > 1 && !all_signals)
        .run(std::stoul(argv[2]), std::stoul(argv[3]), std::chrono::milliseconds(argc == 5 ? std::stoul(argv[4]) : 0));
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}
