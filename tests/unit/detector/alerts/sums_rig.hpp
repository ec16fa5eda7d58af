// Aggregators' meters and a replica's detector, joined by their fast lanes and two scripted switches.
#pragma once

#include <array>
#include <deque>

#include "protocol/fast/lane/lane.hpp"
#include "unit/detector/alerts/rig.hpp"
#include "unit/state/rig.hpp"

namespace tallycast::detector {

class SumsRig {
 public:
  static constexpr Duration kStep = 500us;
  /// The replica's clock is this far ahead of the aggregators'.
  static constexpr Duration kSkew = 7777s;

  struct Sent {
    std::size_t aggregator = 0;
    std::size_t through = 0;
    Time at;
    Buffer frame;
  };

  struct Aggregator {
    Aggregator(const Cluster& cluster, std::size_t index, const Rules& rules)
        : peer(cluster, node_id(Role::kAggregator, index)),
          rig({.rules = rules, .survey = true, .on_report = [this](const RateReport& report, Time now) {
                 lane.send_rates(report, now);
               }}) {}

    rig::Peer peer;
    FastLane lane{peer.context, kStart};
    Rig rig;
    bool paused = false;
    bool deaf_to_signals = false;
    std::deque<Tick> inbox;
  };

  explicit SumsRig(std::size_t count, const Rules& theirs = rules_with({kLimit}), const std::optional<Rules>& own = {})
      : detector({.rules = own.value_or(theirs),
                  .meters = false,
                  .started = kStart + kSkew,
                  .on_alert = [this](const Alert& alert) { (alert.active() ? started : ended).push_back(alert); }}) {
    for (std::size_t index = 0; index < count; ++index) {
      aggregators.emplace_back(cluster_, index, theirs);
    }
    lane_.add_listener([this](const RateReport& report, Time now) { detector.on_rates(report, now); });
    lane_.set_open(true);
    run({}, 400ms);
  }

  /// The flows start now, unless they say otherwise.
  void run(std::vector<Flow> flows, Duration length, const Network& network = {.ingresses = 20}) {
    for (Flow& flow : flows) {
      flow.from += elapsed_;
    }
    for (const Tick& tick : ticks_of(network, flows, elapsed_, elapsed_ + length)) {
      for (Aggregator& aggregator : aggregators) {
        aggregator.inbox.push_back(tick);
      }
    }
    for (const Duration end = elapsed_ + length; elapsed_ < end; elapsed_ += kStep) {
      for (Aggregator& aggregator : aggregators) {
        turn(aggregator);
      }
      greet(replica_, lane_, replica_now());
      for (; !in_flight_.empty() && in_flight_.front().at + delay <= now(); in_flight_.pop_front()) {
        lane_.receive(node_id(Role::kSwitch, in_flight_.front().through), in_flight_.front().frame, replica_now());
      }
    }
  }

  [[nodiscard]] Time now() const { return kStart + elapsed_; }
  [[nodiscard]] Time replica_now() const { return now() + kSkew; }
  [[nodiscard]] auto weaknesses() const { return weaknesses_of(detector, replica_now()); }

  std::array<bool, 2> switch_is_up{true, true};
  std::function<bool(const Sent&)> loses = [](const Sent&) { return false; };
  Duration delay{};
  std::vector<Sent> sent;
  std::deque<Aggregator> aggregators;
  std::vector<Alert> started;
  std::vector<Alert> ended;
  Detector detector;

 private:
  static Cluster make_cluster() {
    Cluster cluster = rig::small_cluster();
    cluster.switches.resize(2);
    cluster.aggregators.resize(3);
    return cluster;
  }

  /// Polls the node and answers its Hellos. Returns what else it has sent.
  std::vector<rig::Datagram> greet(rig::Peer& peer, FastLane& lane, Time own_now) {
    lane.poll(own_now);
    std::vector<rig::Datagram> datagrams = peer.take();
    for (const rig::Datagram& datagram : datagrams) {
      const std::size_t index = index_of(datagram.to);
      if (Frame(datagram.bytes).kind() == Kind::kFastHello && switch_is_up.at(index)) {
        const FastHello hello = parse<FastHello>(datagram.frame().body()).value();
        const Time own = kStart + elapsed_ + (index * 90s);
        const Reckoning time{.term = 1, .line = {own, now() - own}};
        const Frame welcome = switches_.at(index).context.send(
            peer.context.self, FastWelcome{hello.run, hello.asked, Epoch{1 + index}, time});
        lane.receive(datagram.to, welcome.bytes(), own_now);
      }
    }
    std::erase_if(datagrams, [](const rig::Datagram& other) { return !is_relayed(Frame(other.bytes).kind()); });
    return datagrams;
  }

  void turn(Aggregator& aggregator) {
    if (aggregator.paused) {
      return;
    }
    for (; !aggregator.inbox.empty() && aggregator.inbox.front().arrival <= now(); aggregator.inbox.pop_front()) {
      aggregator.inbox.front().arrival = now();
      if (!aggregator.deaf_to_signals) {
        aggregator.rig.apply(aggregator.inbox.front());
      }
    }
    aggregator.rig.meter.poll(now());
    for (rig::Datagram& datagram : greet(aggregator.peer, aggregator.lane, now())) {
      const Sent& frame = sent.emplace_back(
          Sent{index_of(aggregator.peer.context.self), index_of(datagram.to), now(), std::move(datagram.bytes)});
      if (switch_is_up.at(frame.through) && !loses(frame)) {
        in_flight_.push_back(frame);
      }
    }
  }

  Cluster cluster_ = make_cluster();
  Duration elapsed_{};
  std::array<rig::Peer, 2> switches_{rig::Peer{cluster_, node_id(Role::kSwitch, 0)},
                                     rig::Peer{cluster_, node_id(Role::kSwitch, 1)}};
  rig::Peer replica_{cluster_, rig::replica(0)};
  FastLane lane_{replica_.context, kStart + kSkew};
  std::deque<Sent> in_flight_;
};

}  // namespace tallycast::detector
