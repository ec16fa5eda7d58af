// A detector with a meter, and traffic for it in signals that leave nothing out.
#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "detector/alerts/detector.hpp"
#include "protocol/fast/signal/signal_sink.hpp"

namespace tallycast::detector {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""us;
using std::chrono_literals::operator""s;

inline constexpr Time kStart{std::chrono::hours(1000)};
inline constexpr double kLimit = 2e9;
inline constexpr Key kVictim{7};
inline constexpr Duration kForever = std::chrono::hours(1);

struct Tick {
  std::uint16_t ingress = 0;
  Time begin;
  Time end;
  Time arrival;
  std::vector<Entry> entries;
  Shortfall cut;
  std::uint32_t sampling = 1;
  /// When each entry's packets passed, evenly and each with its own time. If this is empty, that is throughout the
  /// tick.
  std::vector<std::pair<Time, Time>> passed;
  Duration clock_error{};
  std::uint32_t sums_digest = 0;
  /// Of the periods that are at least this long, only the two ends are known.
  Duration coarse_from = kForever;
  bool omits = false;
  std::uint16_t largest_sample = 0;
  std::uint16_t detour = 0;
};

/// Its entries passed at unknown moments of the tick.
inline Tick unmarked(Tick tick) {
  tick.coarse_from = {};
  return tick;
}

/// Steady traffic in packets of 1,000 bytes, divided evenly among the ingresses. Times count from kStart.
struct Flow {
  Key key = kVictim;
  double bits_per_s = 0;
  Duration from{};
  Duration length{};
};

inline constexpr Flow kFlood{kVictim, 2 * kLimit, 0ms, kForever};

struct Network {
  unsigned ingresses = 40;
  bool aligned = false;
  /// The share of ticks that come up to `most_late` late. They hold up their publisher's later ones.
  double late_share = 0;
  Duration most_late = 100ms;
  /// Every tick comes this late.
  Duration delay{};
  std::uint64_t seed = 0;
  /// What each ingress says that it leaves out.
  Shortfall cut;
};

inline std::vector<Entry> entries_of(const std::vector<Flow>& flows, Time begin, Time end, unsigned ingresses,
                                     std::vector<std::pair<Time, Time>>* passed = nullptr) {
  std::vector<Entry> entries;
  for (const Flow& flow : flows) {
    const auto bytes_by = [&](Time time) {
      const std::chrono::duration<double> elapsed = std::clamp(time - kStart - flow.from, Duration{}, flow.length);
      return static_cast<std::uint64_t>(flow.bits_per_s / 8 * elapsed.count() / ingresses);
    };
    if (bytes_by(end) > bytes_by(begin)) {
      entries.push_back({flow.key, {bytes_by(end) - bytes_by(begin), bytes_by(end) / 1000 - bytes_by(begin) / 1000}});
      if (passed != nullptr) {
        passed->emplace_back(std::max(begin, kStart + flow.from), std::min(end, kStart + flow.from + flow.length));
      }
    }
  }
  return entries;
}

/// The 10 ms ticks of every ingress from `from` to `to`, in order of arrival.
inline std::vector<Tick> ticks_of(const Network& network, const std::vector<Flow>& flows, Duration from, Duration to) {
  std::mt19937_64 random(network.seed);
  std::uniform_real_distribution<double> unit;
  std::vector<Tick> ticks;
  for (unsigned ingress = 0; ingress < network.ingresses; ++ingress) {
    const Duration phase = network.aligned ? Duration{} : Duration(10ms) * ingress / network.ingresses;
    Time arrival = kStart;
    for (Time begin = kStart + from + phase; begin < kStart + to; begin += 10ms) {
      const double lateness = unit(random) < network.late_share ? unit(random) : 0;
      const Time end = begin + 10ms;
      arrival =
          std::max(arrival, end + network.delay + std::chrono::duration_cast<Duration>(network.most_late * lateness));
      Tick& tick = ticks.emplace_back(Tick{static_cast<std::uint16_t>(ingress), begin, end, arrival, {}, network.cut});
      tick.entries = entries_of(flows, begin, end, network.ingresses, &tick.passed);
    }
  }
  std::ranges::stable_sort(ticks, {}, &Tick::arrival);
  return ticks;
}

inline Rules rules_with(Rate limit, Duration hold = 200ms) { return {.fallback = {.limit = limit, .hold = hold}}; }

inline std::vector<Key> keys_from(std::uint32_t first, std::uint32_t count) {
  std::vector<Key> keys(count);
  std::ranges::generate(keys, [&] { return Key{first++}; });
  return keys;
}

inline std::vector<Flow> flows_on(const std::vector<Key>& keys, double bits_per_s) {
  std::vector<Flow> flows(keys.size());
  std::ranges::transform(keys, flows.begin(), [&](Key key) { return Flow{key, bits_per_s, 0ms, kForever}; });
  return flows;
}

inline GroupRule group(const char* name, Rate limit, std::vector<Key> keys) {
  Rule rule{.name = name, .limit = limit};
  return {std::move(rule), std::move(keys)};
}

/// The causes of the detector's weaknesses, each with the bits a second from which a flood is still sure to be flagged.
inline std::map<std::string_view, double> weaknesses_of(const Detector& detector, Time now) {
  NodeStatus status{.ready = true};
  detector.add_status(status, now);
  std::map<std::string_view, double> found;
  for (const Weakness& weakness : status.weaknesses) {
    found[weakness.cause] = weakness.unseen ? kLimit + (8 * static_cast<double>(weakness.unseen->bytes)) : INFINITY;
  }
  return found;
}

/// The multiple of the general limit from which the status says that a flood is sure to be flagged.
inline double sure_multiple_of(const Detector& detector, Time now) {
  NodeStatus status{.ready = true};
  detector.add_status(status, now);
  const Rate limit = detector.rules()->general().rate;
  return share_of(sure_rate(status, limit).value_or(Rate{INFINITY, INFINITY}), limit);
}

/// Slice::first_bin and Slice::interval_bins.
using SliceTime = std::pair<std::uint64_t, std::uint16_t>;

/// The tick's records in the order of their keys.
inline std::vector<std::pair<SliceTime, DatedCounts>> records_of(const Tick& tick) {
  constexpr Duration kSlice = kBin * kBinsInSlice;
  std::vector<std::pair<SliceTime, DatedCounts>> records;
  for (std::size_t index = 0; index < tick.entries.size(); ++index) {
    const auto& [key, counts] = tick.entries[index];
    const auto [from, to] = tick.passed.empty() ? std::pair(tick.begin, tick.end) : tick.passed[index];
    if (to - from >= tick.coarse_from) {
      const std::int64_t end = (to.time_since_epoch() + kBin - Duration(1)) / kBin;
      records.emplace_back(
          SliceTime(end - kBinsInSlice, end - (from.time_since_epoch() / kBin)),
          DatedCounts(key, static_cast<float>(counts.bytes), static_cast<float>(counts.packets), 0, 0));
      continue;
    }
    const auto by = [from, to](Time time) { return 1.0 * (std::clamp(time, from, to) - from) / (to - from); };
    for (Time at(std::min(tick.begin, from).time_since_epoch() / kBin * kBin); at < to; at += kSlice) {
      if (const double part = by(at + kSlice) - by(at); part > 0) {
        const auto parts = [&](Time time) { return std::lround((by(time) - by(at)) / part * DatedCounts::kParts); };
        records.emplace_back(SliceTime(at.time_since_epoch() / kBin, 0),
                             DatedCounts(key, static_cast<float>(part * static_cast<double>(counts.bytes)),
                                         static_cast<float>(part * static_cast<double>(counts.packets)),
                                         parts(at + kBin), parts(at + (2 * kBin))));
      }
    }
  }
  std::ranges::stable_sort(records, {}, [](const auto& record) { return record.second.key(); });
  return records;
}

/// Gives `take` the frames of a signal that has all of the tick's entries.
void signal_of(const Tick& tick, std::uint32_t run, std::uint64_t number, const auto& take) {
  constexpr std::size_t kRecordsInFrame = 1000;
  const auto span_us = static_cast<std::uint32_t>(std::max<std::int64_t>((tick.end - tick.begin) / 1us, 1));
  Duration longest =
      tick.passed.empty() && tick.end - tick.begin >= tick.coarse_from ? tick.end - tick.begin : Duration{};
  for (const auto& [from, to] : tick.passed) {
    longest = std::max(longest, to - from >= tick.coarse_from ? to - from : Duration{});
  }
  Signal signal{.run = run,
                .tick = {.number = number,
                         .span_us = span_us,
                         .sampling = tick.sampling,
                         .largest_sample = tick.largest_sample,
                         .detour = tick.detour},
                .clock = {{.time_us = static_cast<std::uint64_t>(tick.end.time_since_epoch() / 1us)},
                          static_cast<std::uint32_t>(tick.clock_error / 1us),
                          ClockBasis::kHosts},
                .interval_us = static_cast<std::uint32_t>(longest / 1us) | (tick.omits ? Signal::kOmits : 0),
                .cut_share = Single::of(tick.cut.share),
                .cut_bits = Single::of(tick.cut.rate.bits_per_s),
                .sums_digest = tick.sums_digest};
  for (const Entry& entry : tick.entries) {
    signal.totals += entry.counts;
  }
  const auto records = records_of(tick);
  for (std::size_t next = 0; signal.rank == 0 || next < records.size(); signal.rank = ++signal.tick.frame) {
    std::map<SliceTime, Buffer> slices;
    for (const std::size_t end = std::min(next + kRecordsInFrame, records.size()); next < end; ++next) {
      Writer{slices[records[next].first]}(records[next].second.word());
    }
    signal.slices.clear();
    for (const auto& [time, bytes] : slices) {
      signal.slices.push_back({time.first, bytes, time.second});
    }
    take(signal);
    signal.totals = {};
  }
}

/// Nobody expects its replicas, so none counts as silent.
inline Cluster any_ingresses() {
  return {.replicas = std::vector<NodeSpec>(1000, {.retired = true}), .variables = {{.keys = 100'000}, {.keys = 10}}};
}

class Rig {
 public:
  explicit Rig(DetectorOptions options = {.rules = rules_with({kLimit})}, Cluster of_cluster = any_ingresses())
      : cluster(std::move(of_cluster)), detector(recording(std::move(options))), meter(detector.meter()->sink()) {
    meter.join(cluster);
    meter.poll(kStart);
  }

  /// A tick takes its ingress's next number, unless it is given one.
  void apply(const Tick& tick, std::optional<std::uint64_t> number = {}, std::uint32_t run = 1) {
    signal_of(tick, run, number.value_or(++numbers_[tick.ingress]), [&](const Signal& signal) {
      if (!loses(signal)) {
        meter.receive(signal,
                      {.publisher = tick.ingress, .backlogged = backlogged, .now = tick.arrival, .common = common});
      }
    });
    while (meter.poll(tick.arrival) <= tick.arrival) {
    }
  }

  /// Carries the flows for `length` more.
  void run(const std::vector<Flow>& flows, Duration length, const Network& network = {}) {
    for (const Tick& tick : ticks_of(network, flows, elapsed, elapsed + length)) {
      apply(tick);
    }
    elapsed += length;
  }

  /// One entry in a tick of its own, 10 ms after the last.
  void send(std::uint16_t ingress, const Entry& entry) {
    const Time begin = kStart + elapsed;
    apply({ingress, begin, begin + 10ms, begin + 10ms, {entry}});
    elapsed += 10ms;
  }

  [[nodiscard]] auto weaknesses() const { return weaknesses_of(detector, kStart + elapsed); }

  Duration elapsed{};
  bool backlogged = false;
  CommonTime common{.basis = ClockBasis::kHosts};
  std::function<bool(const Signal&)> loses = [](const Signal&) { return false; };
  std::vector<Alert> started;
  std::vector<Alert> ended;
  Cluster cluster;
  Detector detector;
  SignalSink& meter;

 private:
  DetectorOptions recording(DetectorOptions options) {
    options.started = kStart;
    options.on_alert = [this](const Alert& alert) { (alert.active() ? started : ended).push_back(alert); };
    return options;
  }

  std::map<std::uint16_t, std::uint64_t> numbers_;
};

}  // namespace tallycast::detector
