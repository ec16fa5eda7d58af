// Aggregators' meters and a replica's detector, joined by senders, a receiver and two scripted switches.
#pragma once

#include <array>
#include <deque>

#include "protocol/rates/receiver.hpp"
#include "protocol/rates/sender.hpp"
#include "unit/detect/rig.hpp"
#include "unit/state/rig.hpp"

namespace tallycast::detect {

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
                 sender.send(report, now);
               }}) {}

    rig::Peer peer;
    SwitchLink link{peer.context, Interest::kAllTopics, {}};
    RateSender sender{peer.context, link};
    Rig rig;
    bool paused = false;
    std::deque<Tick> inbox;
  };

  explicit SumsRig(std::size_t count, const Rules& theirs = rules_with({kLimit}), const std::optional<Rules>& own = {})
      : detector({.rules = own.value_or(theirs),
                  .on_alert = [this](const Alert& alert) { (alert.active() ? started : ended).push_back(alert); }}) {
    for (std::size_t index = 0; index < count; ++index) {
      aggregators.emplace_back(cluster_, index, theirs);
    }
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
      greet(replica_, link_, replica_now());
      for (; !in_flight_.empty() && in_flight_.front().at + delay <= now(); in_flight_.pop_front()) {
        receiver_.receive(Frame(in_flight_.front().frame), replica_now());
      }
      detector.on_turn(replica_now());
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

  /// Answers the node's Hellos, and returns what else it has sent.
  std::vector<rig::Datagram> greet(rig::Peer& peer, SwitchLink& link, Time own_now) {
    link.poll(own_now);
    std::vector<rig::Datagram> datagrams = peer.take();
    for (const rig::Datagram& datagram : datagrams) {
      const std::size_t index = index_of(datagram.to);
      if (Frame(datagram.bytes).kind() == Kind::kHello && switch_is_up.at(index)) {
        const Hello hello = parse<Hello>(Frame(datagram.bytes).body()).value();
        const auto time_us = static_cast<std::uint64_t>((elapsed_ + (index * 90s)) / 1us);
        const Buffer welcome = switch_.frame(Welcome{hello.run, hello.sent_ns, Epoch{1 + index}, time_us});
        link.observe(datagram.to, Frame(welcome), own_now);
      }
    }
    std::erase_if(datagrams, [](const rig::Datagram& other) { return !carries_rates(Frame(other.bytes).kind()); });
    return datagrams;
  }

  void turn(Aggregator& aggregator) {
    if (aggregator.paused) {
      return;
    }
    for (; !aggregator.inbox.empty() && aggregator.inbox.front().arrival <= now(); aggregator.inbox.pop_front()) {
      aggregator.inbox.front().arrival = now();
      aggregator.rig.apply(aggregator.inbox.front());
    }
    aggregator.rig.detector.on_turn(now());
    aggregator.sender.poll(now());
    for (rig::Datagram& datagram : greet(aggregator.peer, aggregator.link, now())) {
      const Sent& frame = sent.emplace_back(
          Sent{index_of(aggregator.peer.context.self), index_of(datagram.to), now(), std::move(datagram.bytes)});
      if (switch_is_up.at(frame.through) && !loses(frame)) {
        in_flight_.push_back(frame);
      }
    }
  }

  Cluster cluster_ = make_cluster();
  Duration elapsed_{};
  rig::Peer switch_{cluster_, rig::kSwitch};
  rig::Peer replica_{cluster_, rig::replica(0)};
  SwitchLink link_{replica_.context, Interest::kSavedOnly, {}};
  RateReceiver receiver_{replica_.context, link_, detector};
  std::deque<Sent> in_flight_;
};

}  // namespace tallycast::detect
