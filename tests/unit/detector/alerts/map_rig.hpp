// The meters of three regions, which pass their sums straight to each other.
#pragma once

#include <deque>
#include <map>

#include "protocol/fast/signal/target.hpp"
#include "unit/detector/alerts/rig.hpp"

namespace tallycast::detector {

/// Ingresses 0 to 3 and meters 0 and 1 are in the first region. Each other has the next four, and one meter.
class MapRig {
 public:
  static constexpr std::uint16_t kInRegion = 4;
  static constexpr std::uint16_t kIngresses = 3 * kInRegion;
  static constexpr std::array<std::uint8_t, 4> kRegionOfMeter{0, 0, 1, 2};
  static constexpr std::array kNames{"west", "middle", "east"};

  /// Its bits are divided evenly among the ingresses from `first` to `last`, and `from` counts from when it is added.
  struct Stream {
    Flow flow;
    std::uint16_t first = 0;
    std::uint16_t last = kIngresses - 1;
  };
  struct Meter {
    std::optional<Detector> detector;
    std::vector<Alert> started;
    std::vector<Alert> ended;
    std::vector<Alert> proved;
    /// Its latest list of keys.
    RateCoverage coverage;
    std::size_t bytes_sent = 0;
  };

  explicit MapRig(std::uint64_t seed, const DetectorOptions& options = {.rules = rules_with({kLimit})})
      : random(seed), meters(kRegionOfMeter.size()) {
    cluster_.variables = {{.keys = 100'000}};
    for (std::uint16_t ingress = 0; ingress < kIngresses; ++ingress) {
      cluster_.replicas.push_back({.region = kNames.at(ingress / kInRegion)});
      phases_.emplace_back(kStep * (random() % (10ms / kStep)));
    }
    for (const std::uint8_t region : kRegionOfMeter) {
      cluster_.aggregators.push_back({.region = kNames.at(region)});
    }
    cluster_.paths = {{{"west", "middle"}, 80ms}, {{"west", "east"}, 400ms}, {{"middle", "east"}, 340ms}};
    for (std::size_t meter = 0; meter < meters.size(); ++meter) {
      start(meter, options);
    }
    run(600ms + (kStep * (random() % 100)));
  }

  static Duration path(std::size_t one, std::size_t other) {
    return one == other ? 0ms : std::array{40ms, 200ms, 170ms}.at(one + other - 1);
  }

  /// Or restarts it.
  void start(std::size_t nth, DetectorOptions options = {.rules = rules_with({kLimit})}) {
    Meter& meter = meters[nth];
    options.started = now;
    options.on_alert = [&meter](const Alert& it) { (it.active() ? meter.started : meter.ended).push_back(it); };
    options.on_proof = [&meter](const Alert& it) { meter.proved.push_back(it); };
    options.on_report = [&meter](const RateReport& report, Time) {
      meter.coverage = report.coverage && report.variable == 0 ? *report.coverage : meter.coverage;
    };
    meter.detector.emplace(std::move(options));
    sink(nth).set_place(kRegionOfMeter.at(nth), static_cast<std::uint16_t>(nth),
                        [this, nth](Bytes body) { send(nth, body); });
    sink(nth).join(cluster_);
  }

  void add(Stream stream) {
    stream.flow.from += now - kStart;
    streams_.push_back(stream);
  }

  void run(Duration length) {
    for (const Time end = now + length; now < end;) {
      now += kStep;
      for (std::uint16_t ingress = 0; ingress < kIngresses; ++ingress) {
        if ((now - kStart) % 10ms == phases_[ingress]) {
          end_tick(ingress);
        }
      }
      while (!events_.empty() && events_.begin()->first <= now) {
        events_.extract(events_.begin()).mapped()();
      }
      for (std::size_t meter = 0; meter < meters.size(); ++meter) {
        while (sink(meter).poll(now) <= now) {
        }
      }
    }
  }

  [[nodiscard]] auto weaknesses(std::size_t meter) const { return weaknesses_of(*meters[meter].detector, now); }
  [[nodiscard]] bool has_flagged(std::size_t meter, Key key = kVictim) const {
    return std::ranges::count(meters[meter].started, key, &Alert::key) > 0;
  }

  Time now = kStart;
  std::mt19937_64 random;
  std::deque<Meter> meters;
  /// Whether the meter gets the ingress's signal.
  std::function<bool(std::size_t meter, std::uint16_t ingress)> hears = [](std::size_t meter, std::uint16_t ingress) {
    return kRegionOfMeter.at(meter) == ingress / kInRegion;
  };
  /// By meter: what its signals take beyond their path.
  std::array<Duration, kRegionOfMeter.size()> lags{};
  /// For each copy of a frame that arrives, what it takes beyond the path.
  std::function<std::vector<Duration>(std::size_t from, std::size_t to)> copies = [](std::size_t, std::size_t) {
    return std::vector{Duration{}};
  };
  std::function<void(Tick&)> change = [](Tick&) {};
  std::function<void(Buffer&)> spoil = [](Buffer&) {};
  /// If not zero, each key's traffic is signalled as that of a host, under this limit.
  std::uint32_t host_limit = 0;

 private:
  static constexpr Duration kStep = 500us;

  SignalSink& sink(std::size_t meter) { return meters[meter].detector->meter()->sink(); }
  [[nodiscard]] SignalArrival arrival(std::size_t publisher, std::size_t region) const {
    return {.publisher = static_cast<std::uint16_t>(publisher),
            .now = now,
            .common = {.basis = ClockBasis::kHosts},
            .region = static_cast<std::uint8_t>(region)};
  }

  void send(std::size_t from, Bytes body) {
    meters[from].bytes_sent += body.size();
    for (std::size_t to = 0; to < meters.size(); ++to) {
      for (const Duration more : to == from ? std::vector<Duration>{} : copies(from, to)) {
        events_.emplace(now + path(kRegionOfMeter.at(from), kRegionOfMeter.at(to)) + more,
                        [this, from, to, copy = Buffer(body.begin(), body.end())]() mutable {
                          spoil(copy);
                          sink(to).receive_sums(copy, arrival(from, kRegionOfMeter.at(from)));
                        });
      }
    }
  }

  void end_tick(std::uint16_t ingress) {
    std::vector<Flow> flows;
    for (auto [flow, first, last] : streams_) {
      flow.bits_per_s /= last - first + 1;
      if (ingress >= first && ingress <= last) {
        flows.push_back(flow);
      }
    }
    Tick tick{ingress, now - 10ms, now, now};
    tick.entries = entries_of(flows, tick.begin, tick.end, 1, &tick.passed);
    change(tick);
    const auto number = static_cast<std::uint64_t>(1 + ((now - kStart) / 10ms));
    for (std::size_t meter = 0; meter < meters.size(); ++meter) {
      if (hears(meter, ingress)) {
        const Duration way = path(ingress / kInRegion, kRegionOfMeter.at(meter)) + lags.at(meter);
        events_.emplace(now + way, [this, meter, tick, number] {
          signal_of(tick, 1, number, [&](const Signal& signal) { deliver(meter, tick, signal); });
        });
      }
    }
  }

  void deliver(std::size_t meter, const Tick& tick, Signal signal) {
    const std::size_t home = tick.ingress / kInRegion;
    signal.region = digest_of_region(kNames.at(home));
    signal.tick.clock_class = class_of(tick.clock_error);
    if (host_limit != 0) {
      signal.variable = kTargetStream;
    }
    std::deque<Buffer> labels;
    for (Slice& slice : host_limit != 0 ? std::span(signal.slices) : std::span<Slice>{}) {
      Writer write(labels.emplace_back());
      for (std::size_t index = 0; index < slice.size(); ++index) {
        write_label(write, {std::uint64_t{raw(slice[index].key())} << 32U, 0, host_limit, 32});
      }
      slice.labels = labels.back();
    }
    sink(meter).receive(signal, arrival(tick.ingress, home));
  }

  Cluster cluster_;
  /// By ingress.
  std::vector<Duration> phases_;
  std::vector<Stream> streams_;
  std::multimap<Time, std::function<void()>> events_;
};

}  // namespace tallycast::detector
