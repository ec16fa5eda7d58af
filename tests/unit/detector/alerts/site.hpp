// Real signallers for packets at known times, and a detector that gets their signals.
#pragma once

#include <deque>

#include "protocol/fast/ingress/signaller.hpp"
#include "unit/detector/alerts/rig.hpp"
#include "unit/state/rig.hpp"

namespace tallycast::detector {

/// Gives the interval that an ingress states for a packet. It reports the packet when that ends.
using Dating = std::function<Period(Time)>;

inline double bytes_in(Duration length) { return kLimit / 8 * std::chrono::duration<double>(length).count(); }

/// Every order of magnitude is as likely.
inline Duration draw(std::mt19937_64& random, Duration least, Duration most) {
  const double exponent = std::uniform_real_distribution<double>()(random);
  return std::chrono::duration_cast<Duration>(least * std::pow(1.0 * most / least, exponent));
}

inline Period exactly(Time at) { return {at, at}; }

inline Dating in_batches(Duration period, Duration phase = {}) {
  return [=](Time at) {
    const Time from = at - ((at - kStart + period - phase) % period);
    return Period{from, from + period};
  };
}

/// It holds packets for any part of the time that it states.
inline Dating held(Duration hold, std::uint64_t seed) {
  return [hold, seed, random = std::mt19937_64(seed)](Time at) mutable {
    const Time to = at + (hold * static_cast<int>((seed % 2 == 0 ? random() : seed) % 5) / 4);
    return Period{to - hold, to};
  };
}

inline std::vector<Dating> any_datings(std::mt19937_64& random, Duration longest) {
  std::vector<Dating> datings(1 + (random() % 4), exactly);
  for (Dating& dating : datings) {
    const Duration length = draw(random, 1ms, longest);
    if (const std::uint64_t kind = random() % 5; kind > 0) {
      dating = kind > 2 ? in_batches(length, Duration(random() % length.count())) : held(length, random());
    }
  }
  return datings;
}

/// Ingresses that date their packets each in its own way, and a detector that gets their signals.
class Site {
 public:
  explicit Site(std::vector<Dating> datings, const DetectorOptions& options = {.rules = rules_with({kLimit})})
      : detector(options, {.replicas = std::vector<NodeSpec>(datings.size()), .variables = {{.keys = 1000}}}),
        cluster_(rig::small_cluster(1000, 1, static_cast<std::uint16_t>(datings.size()))) {
    for (Dating& dating : datings) {
      KeyLimits limits(options.rules.limits(), 1000);
      ingresses_.emplace_back(cluster_, ingresses_.size(), std::move(dating)).signaller.swap_limits(0, limits);
    }
  }

  /// A packet passes now.
  void pass(std::size_t ingress, double bytes) {
    Ingress& own = ingresses_[ingress % ingresses_.size()];
    const Period stated = own.dating(now());
    for (const auto& [size, share] : packet_sizes) {
      double packets = bytes * share / size;
      if (sampling > 1) {
        packets = 1.0 * sampling * std::poisson_distribution<int>(packets / sampling)(noise);
      }
      if (packets > 0) {
        DatedSum& sum = own.unreported[{stated.to, stated.from}];
        sum.add({.bits = 8 * packets * size, .packets = packets});
      }
    }
  }
  /// One of the largest packets passes now, to another key than the victim's.
  void pass_elsewhere(std::size_t ingress) {
    const Counts counts{std::uint64_t{sampling} * packet_sizes.rbegin()->first, sampling};
    const Period stated = ingresses_[ingress].dating(now());
    ingresses_[ingress].signaller.add(0, std::array{Entry{Key(100 + ingress), counts}},
                                      {now() - (stated.to - stated.from), now()});
  }
  /// A captured packet passes now, beside whatever is sampled.
  void capture(std::size_t ingress, Key key, double bytes) {
    const Counts counts{static_cast<std::uint64_t>(bytes), static_cast<std::uint64_t>(bytes / 1500)};
    ingresses_[ingress].signaller.add(0, std::array{Entry{key, counts}}, exactly(now()), Lanes::kUnsampled);
  }
  void wait(Duration length) {
    for (detector.elapsed += length; next_tick_ <= now(); next_tick_ += Duration(10ms) / std::ssize(ingresses_)) {
      tick(static_cast<std::uint16_t>(ticks_++ % ingresses_.size()));
    }
  }
  /// A steady multiple of the limit, through all ingresses alike or through one.
  void carry(double times, Duration length, std::optional<std::size_t> only = {}) {
    const Duration step = length > 1s ? long_step : 100us;
    for (const Time end = now() + length; now() < end; wait(step)) {
      for (std::size_t ingress = 0; times > 0 && ingress < ingresses_.size(); ++ingress) {
        pass(only.value_or(ingress), times * bytes_in(step) / static_cast<double>(ingresses_.size()));
      }
    }
  }
  [[nodiscard]] Time now() const { return kStart + detector.elapsed; }
  [[nodiscard]] double sure() const { return sure_multiple_of(detector.detector, now()); }

  Rig detector;
  /// Traffic that lasts over a second passes in such steps.
  Duration long_step = 2ms;
  std::uint32_t sampling = 1;
  /// The share of the bytes that packets of each size carry.
  std::map<std::uint32_t, double> packet_sizes{{1500, 1}};
  /// The share of all signals that are lost, and how late those of the first ingress come.
  double loss = 0;
  Duration first_delay{};
  std::mt19937_64 noise;

 private:
  struct Ingress {
    Ingress(const Cluster& cluster, std::size_t index, Dating of_packets)
        : peer(cluster, rig::replica(index)), dating(std::move(of_packets)) {}

    rig::Peer peer;
    Signaller signaller{peer.context, kStart};
    Dating dating;
    /// By the end of their interval, and its beginning.
    std::map<std::pair<Time, Time>, DatedSum> unreported;
    /// The part of a packet that no count has had yet.
    double owed = 0;
  };

  void tick(std::uint16_t index) {
    auto& [peer, signaller, dating, unreported, owed] = ingresses_[index];
    for (auto due = unreported.begin(); due != unreported.end() && due->first.first <= next_tick_;
         due = unreported.erase(due)) {
      double packets = 0;
      owed = std::modf(owed + due->second.packets, &packets);
      const Counts counts{static_cast<std::uint64_t>(due->second.bits / 8), static_cast<std::uint64_t>(packets)};
      signaller.add(0, std::array{Entry{kVictim, counts}}, {due->first.second, due->first.first});
    }
    signaller.note_sampled(0, sampling, packet_sizes.rbegin()->first);
    signaller.end_tick({.count = 1, .common = detector.common}, next_tick_);
    for (const rig::Datagram& datagram : peer.take()) {
      if (loss == 0 || !std::bernoulli_distribution(loss)(noise)) {
        in_flight_.emplace(next_tick_ + (index == 0 ? first_delay : Duration{}), std::pair(index, datagram));
      }
    }
    for (auto due = in_flight_.begin(); due != in_flight_.end() && due->first <= next_tick_;
         due = in_flight_.erase(due)) {
      detector.meter.receive(parse<Signal>(due->second.second.frame().body()).value(),
                             {.publisher = due->second.first, .now = next_tick_, .common = detector.common});
    }
    while (detector.meter.poll(next_tick_) <= next_tick_) {
    }
  }

  Cluster cluster_;
  std::deque<Ingress> ingresses_;
  /// By arrival, each with its ingress.
  std::multimap<Time, std::pair<std::uint16_t, rig::Datagram>> in_flight_;
  Time next_tick_ = kStart + 1700us;
  std::uint64_t ticks_ = 0;
};

}  // namespace tallycast::detector
