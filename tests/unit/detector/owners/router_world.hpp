// Routers, three replicas and two shards' registers, in simulated time. Every packet has an identity.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "detector/inputs/border.hpp"
#include "detector/owners/grant_fence.hpp"
#include "detector/owners/ownership.hpp"
#include "unit/control/memory_register.hpp"

namespace tallycast::detector::owners_test {

using namespace std::chrono_literals;
using State = ExporterGate::State;

inline constexpr Duration kStep = 50ms;
inline constexpr std::uint16_t kReplicas = 3;
/// Packets enter the network by the first, and pass between routers by the second.
inline constexpr std::uint32_t kBorderPort = 1;
inline constexpr std::uint32_t kCorePort = 2;

/// One replica's way to a shard's witnesses.
class WayToWitnesses final : public ControlRegister {
 public:
  enum class State : std::uint8_t { kUp, kDown, kLosesAnswers, kDelaysSwaps };

  explicit WayToWitnesses(ControlRegister& shard) : shard_(&shard) {}

  std::optional<Cell> read(std::string_view name, const Cell& cached, Duration limit) override {
    std::optional<Cell> cell = state == State::kDown ? std::nullopt : shard_->read(name, cached, limit);
    if (delayed_ && state == State::kUp) {
      std::exchange(delayed_, nullptr)();
    }
    return cell;
  }

  Swap swap(std::string_view name, const Cell& expected, std::string value, Duration limit) override {
    if (state == State::kDelaysSwaps) {
      delayed_ = [=, this, cell = std::string(name)] { std::ignore = shard_->swap(cell, expected, value, limit); };
    }
    if (state == State::kDown || state == State::kDelaysSwaps) {
      return {};
    }
    const Swap done = shard_->swap(name, expected, std::move(value), limit);
    return state == State::kUp ? done : Swap{};
  }

  State state = State::kUp;

 private:
  ControlRegister* shard_;
  /// It takes effect just after the next read has been answered.
  std::function<void()> delayed_;
};

using Way = WayToWitnesses::State;

struct Packet {
  Time sent;
  int counted = 0;
  int signalled = 0;
  /// A replica has reported it as left out.
  bool is_reported = false;
  /// It came to the holder. One that the holder missed shows only as a gap in its numbers.
  bool is_owed = false;
  /// It was kept by a replica that was killed, or a restore has taken it.
  bool is_excused = false;
  /// What became of it at each replica.
  std::string story;
};

/// With one sample.
struct Datagram {
  Sender sender;
  std::uint32_t socket = 0;
  DatagramMark mark;
  std::size_t packet = 0;
  std::uint32_t input = kBorderPort;
};

struct Router {
  struct Card {
    Time start;
    /// By replica. Only the first is used if the router numbers its datagrams once for all.
    std::array<std::uint32_t, kReplicas> numbers{};
  };
  /// How its cards differ: each is a part of its own, or all are probes that share one.
  enum class Cards : std::uint8_t { kParts, kPorts, kAddresses, kBehindRelay };

  void reboot(Time now, Duration uptime = {}) { std::ranges::fill(cards, Card{now - uptime}); }

  detector::Router declared;
  std::set<std::uint16_t> sends_to;
  std::vector<Card> cards{1};
  Cards cards_are = Cards::kParts;
  bool has_port_for_each_replica = false;
  bool has_port_for_each_datagram = false;
  bool has_parts_for_each_replica = false;
  bool numbers_apart = false;
  /// It reads its clock for each replica, a millisecond later each time.
  bool restamps = false;
  std::uint32_t tick_ms = 1;
  /// It sends a batch in one step of so many.
  unsigned period = 1;
  bool is_silent = false;
  /// Its packets then cross this router, which samples them again.
  std::optional<std::size_t> next_hop;
};

class Node final : public Ownership::Host {
 public:
  Node(std::uint16_t id, std::array<MemoryRegister, 2>& shards, std::vector<Packet>& packets, Rumour& lane,
       const Time& now)
      : ways{WayToWitnesses(shards[0]), WayToWitnesses(shards[1])},
        id_(id),
        packets_(&packets),
        lane_(&lane),
        now_(&now) {}

  void start() {
    if (!ownership) {
      gates = {};
      ownership.emplace(id_, std::vector<ControlRegister*>{ways.data(), &ways[1]}, *this);
      fence_.emplace(ways[1], id_);
      is_stopping = false;
      stops_.reset();
      told_ = {};
      gates.declare(routers_, id_, true, *now_);
      gates.note_running(*now_);
    }
  }

  /// As at a signal. Its inputs run for so long yet.
  void stop(Duration courtesy) {
    if (ownership && !stops_) {
      ownership->begin_to_lend();
      stops_ = *now_ + courtesy;
    }
  }

  void kill() {
    gates.each([](const auto&, ExporterGate& gate) { gate.give_up(); });
    take_decided([](Fate, Packet& packet) { packet.is_excused = true; });
    gates = {};
    ownership.reset();
  }

  void take(std::shared_ptr<const Routers> routers, std::uint64_t revision) {
    routers_ = std::move(routers);
    if (std::exchange(revision_, revision) != revision && ownership) {
      with_gates([this](ExporterGates& own, RevisionId, Time now) { own.declare(routers_, id_, true, now); });
    }
  }

  /// What the replica's threads do.
  void poll() {
    if (is_paused) {
      return;
    }
    if (ownership) {
      gates.note_running(*now_);
    }
    while (!path.empty() && path.begin()->first <= *now_) {
      const auto entry = path.extract(path.begin());
      if (ownership && !is_stopping) {
        hear(entry.mapped(), entry.key());
      }
    }
    if (!ownership) {
      return;
    }
    lane_->merge(hears_switches ? told_ : Rumour{});
    told_ =
        ownership->rivals().turn(hears_switches ? std::optional(*lane_) : std::nullopt, gates, {1, revision_}, *now_);
    is_stopping = is_stopping || (stops_ && *now_ >= *stops_);
    if (is_stopping) {
      ownership->begin_to_stop();
    }
    if (std::exchange(gates.has_question, false) || *now_ >= next_step_) {
      ownership->step(*now_);
      next_step_ = *now_ + ownership->rest();
    }
    if (const auto basis = ownership->basis(); basis && *now_ >= next_look_) {
      next_look_ = *now_ + 500ms;
      if (fence_->allows(*basis)) {
        with_gates([&](ExporterGates& own, RevisionId, Time now) { ownership->renew(own, *basis, now); });
      }
    }
    if (is_stopping && !ownership->owes_routers(gates) && !gates.hold_counts()) {
      ownership.reset();
      gates = {};
    }
  }

  State state_of(const detector::Router& wanted) {
    State state = State::kUnknown;
    gates.each([&](const detector::Router& router, const ExporterGate& gate) {
      state = router.senders.front() == wanted.senders.front() ? gate.state() : state;
    });
    return state;
  }

  void with_gates(const std::function<void(ExporterGates&, RevisionId, Time)>& work) override {
    work(gates, {1, revision_}, *now_);
    take_decided([this](Fate fate, Packet& packet) { settle(fate, packet); });
  }
  [[nodiscard]] Duration unix_offset() const override { return 1'800'000'000s + skew; }

  std::array<WayToWitnesses, 2> ways;
  ExporterGates gates;
  /// Empty while it is dead.
  std::optional<Ownership> ownership;
  std::multimap<Time, Datagram> path;
  Duration delay{};
  Duration skew{};
  /// How long a revision takes to reach it.
  Duration lag{};
  bool hears_switches = true;
  bool is_paused = false;
  bool is_stopping = false;

 private:
  void take_decided(const std::function<void(Fate, Packet&)>& take) {
    while (gates.room().has_decided()) {
      for (const auto& [fate, counts] : gates.take_decided()) {
        std::ranges::for_each(counts, [&, of_all = fate](auto& one) { take(of_all, packets_->at(raw(one.key))); });
      }
    }
  }

  void settle(Fate fate, Packet& packet) const {
    packet.story += fmt::format(" At {}, replica {} gave it fate {}.", now_->time_since_epoch() / 1ms, id_, raw(fate));
    packet.counted += fate == Fate::kCounted ? 1 : 0;
    packet.is_reported = packet.is_reported || fate == Fate::kLeftOut;
  }

  void hear(const Datagram& datagram, Time arrival) {
    const detector::Router* const router = routers_->find(datagram.sender);
    if (router == nullptr) {
      return;
    }
    const State state = state_of(*router);
    const DatagramTicket ticket = gates.hear(datagram.sender, {datagram.mark, arrival, datagram.socket});
    const Passage passage{.way = MeasuredWay::kArrival, .input = datagram.input};
    if (border_.judge(passage, router->measuring, arrival).share == Border::Share::kNone) {
      return;
    }
    Packet& packet = packets_->at(datagram.packet);
    packet.story +=
        fmt::format(" At {}, replica {} in state {} heard number {} of part {} from socket {} of router {}.",
                    arrival.time_since_epoch() / 1ms, id_, raw(state), datagram.mark.number, datagram.mark.part,
                    datagram.socket, router->name);
    packet.signalled += ticket.signals && ticket.is_timed && hears_switches ? 1 : 0;
    packet.is_owed = packet.is_owed || state == State::kForcing ||
                     (state == State::kHolder && (ticket.kept || ticket.fate != Fate::kOthers));
    if (ticket.kept) {
      ticket.kept->add({.key = Key(datagram.packet), .counts = {1, 1}});
    } else {
      settle(ticket.fate, packet);
    }
  }

  std::uint16_t id_;
  std::vector<Packet>* packets_;
  Rumour* lane_;
  Rumour told_;
  const Time* now_;
  std::shared_ptr<const Routers> routers_;
  std::uint64_t revision_ = 0;
  std::optional<FenceWatch> fence_;
  Border border_;
  std::optional<Time> stops_;
  Time next_step_;
  Time next_look_;
};

class World {
 public:
  /// Each router is owned by replica 0, and sends to it.
  explicit World(std::uint32_t count = 1) {
    for (std::uint32_t nth = 0; nth < count; ++nth) {
      Router& router = routers.emplace_back(Router{.declared = {.name = std::to_string(nth),
                                                                .senders = {{Address::ipv4(0xC6336400 + nth)}},
                                                                .measuring = {.border_ports = {{kBorderPort}}}},
                                                   .sends_to = {0}});
      router.reboot(now, 1h);
    }
    apply();
    for (std::uint16_t id = 0; id < kReplicas; ++id) {
      nodes.emplace_back(id, shards, packets, lane, now).take(revisions_.back().second, 1);
      nodes.back().start();
    }
  }

  void apply() {
    auto declared = std::make_shared<Routers>();
    std::ranges::for_each(routers, [&](const Router& router) { declared->add(router.declared); });
    revisions_.emplace_back(now, std::move(declared));
  }
  void move(std::uint16_t owner, std::size_t router = 0) {
    detector::Router& declared = routers.at(router).declared;
    declared.standby = declared.standby == owner ? std::optional(declared.owner) : declared.standby;
    declared.owner = owner;
    declared.standby = declared.standby == owner ? std::nullopt : declared.standby;
    apply();
  }

  void run(Duration length) {
    for (const Time until = now + length; now < until;) {
      now += kStep;
      for (Router& router : routers) {
        const bool is_due = !router.is_silent && (now.time_since_epoch() / kStep) % router.period == 0;
        for (unsigned nth = 0; is_due && nth < std::min(router.period, 20U); ++nth) {
          packets.push_back({now});
          send(router, kBorderPort);
          if (router.next_hop && !routers.at(*router.next_hop).is_silent) {
            send(routers.at(*router.next_hop), kCorePort);
          }
        }
      }
      std::ranges::for_each(nodes, [this](Node& node) { poll(node); });
    }
  }

  /// Lets all that is on its way arrive and settle.
  void finish() {
    std::ranges::for_each(routers, [](Router& router) { router.is_silent = true; });
    run(20s);
  }

  /// How many of the packets that were sent from then on count so often.
  [[nodiscard]] std::size_t counted(int times, Time from = {}) const {
    return static_cast<std::size_t>(
        std::ranges::count_if(packets, [&](const Packet& one) { return one.sent > from && one.counted == times; }));
  }

  Time now{10'000s};
  std::array<MemoryRegister, 2> shards;
  std::vector<Packet> packets;
  /// As the switches have it.
  Rumour lane;
  std::deque<Node> nodes;
  std::vector<Router> routers;
  /// The further delay of a datagram to a replica. Empty if it is lost.
  std::function<std::optional<Duration>(std::uint16_t)> roughness = [](std::uint16_t) { return Duration{}; };

 private:
  void send(Router& router, std::uint32_t input) {
    const std::size_t packet = packets.size() - 1;
    const std::size_t nth = (packet / routers.size()) % router.cards.size();
    Router::Card& card = router.cards[nth];
    card.numbers[0] += router.numbers_apart ? 0 : 1;
    for (const std::uint16_t id : router.sends_to) {
      const auto uptime_ms = static_cast<std::uint32_t>(((now - card.start) / 1ms) + (router.restamps ? id : 0));
      const std::size_t part = (router.cards_are == Router::Cards::kParts ? nth : 0) +
                               (router.has_parts_for_each_replica ? 10'000U * id : 0);
      const bool has_own_socket =
          router.cards_are == Router::Cards::kPorts || router.cards_are == Router::Cards::kAddresses;
      const std::size_t own_port = has_own_socket ? nth : 0;
      const std::size_t port = router.has_port_for_each_datagram ? 100'000 + packet : own_port;
      const auto socket = static_cast<std::uint32_t>((port * 4) + (router.has_port_for_each_replica ? id : 0));
      const DatagramMark mark{part, router.numbers_apart ? ++card.numbers.at(id) : card.numbers[0],
                              uptime_ms / router.tick_ms * router.tick_ms, static_cast<std::uint32_t>(packet)};
      const std::vector<Sender>& senders = router.declared.senders;
      const Sender sender =
          router.cards_are == Router::Cards::kAddresses ? senders[nth % senders.size()] : senders.front();
      if (const std::optional<Duration> more = roughness(id)) {
        nodes[id].path.emplace(now + nodes[id].delay + *more, Datagram{sender, socket, mark, packet, input});
      }
    }
  }

  void poll(Node& node) {
    node.poll();
    // A node that reaches no witness is taken to reach no peer either.
    const bool is_cut_off = node.is_paused || (node.ways[0].state == Way::kDown && node.ways[1].state == Way::kDown);
    for (std::size_t number = revisions_.size(); number > 0 && !is_cut_off; --number) {
      if (const auto& [applied, declared] = revisions_[number - 1]; applied + node.lag <= now) {
        node.take(declared, number);
        break;
      }
    }
  }

  std::vector<std::pair<Time, std::shared_ptr<const Routers>>> revisions_;
};

}  // namespace tallycast::detector::owners_test
