// Routers in series, replicas and the register under random changes and faults.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <random>

#include "unit/detector/owners/router_world.hpp"

namespace tallycast::detector::owners_test {
namespace {

class SeededWorld : World {
 public:
  SeededWorld(std::uint64_t seed, bool has_faults, bool has_probes)
      : World(3), random_(seed), has_faults_(has_faults), has_probes_(has_probes) {
    for (Node& node : nodes) {
      node.delay = one_in(2) ? 0ms : kStep * below(24);
      node.skew = one_in(2) ? 0ms : 1ms * below(300);
      node.lag = one_in(2) ? 0ms : kStep * below(40);
      note(fmt::format("delay {}, skew {}, lag {}", node.delay / 1ms, node.skew / 1ms, node.lag / 1ms));
    }
    for (std::size_t nth = 0; nth < routers.size(); ++nth) {
      draw_habits(nth);
      if (has_probes) {
        draw_probes(routers[nth]);
      }
    }
    apply();
    if (has_probes) {
      // Until a replica has their addresses, it refuses what they send.
      std::ranges::for_each(routers, [](Router& router) { router.is_silent = true; });
      run(2s);
      std::ranges::for_each(routers, [](Router& router) { router.is_silent = false; });
    }
    if (has_faults && one_in(2)) {
      note("paths are rough");
      roughness = [this](std::uint16_t) {
        return one_in(50) ? std::nullopt : std::optional<Duration>(kStep * (one_in(20) ? below(8) : 0));
      };
    }
  }

  /// Empty if all is well.
  std::string play() {
    run(3s);
    for (int event = 0; event < (has_faults_ ? 40 : 15); ++event) {
      if (has_faults_) {
        one_in(2) ? break_something() : change_something();
      } else {
        plan_something();
      }
      run(kStep * (1 + below(120)));
    }
    const Time mended = has_faults_ ? mend() : Time{};
    finish();
    for (const Packet& packet : packets) {
      const bool may_lack = packet.sent <= mended && (packet.is_reported || packet.is_excused || !packet.is_owed);
      if (packet.counted > 1 || (packet.counted == 0 && !may_lack) || packet.signalled > 1) {
        return fmt::format("{}The packet of {} counts {} times, and is signalled {} times.{}", log_,
                           packet.sent.time_since_epoch() / 1ms, packet.counted, packet.signalled, packet.story);
      }
    }
    return std::ranges::any_of(nodes, [](const Node& node) { return node.gates.hold_counts(); })
               ? log_ + "Counts are still held."
               : "";
  }

 private:
  unsigned below(std::size_t limit) { return static_cast<unsigned>(random_() % limit); }
  bool one_in(unsigned many) { return below(many) == 0; }
  void note(std::string_view what) { log_ += fmt::format("{} {}\n", now.time_since_epoch() / 1ms, what); }

  void draw_habits(std::size_t nth) {
    Router& router = routers[nth];
    router.numbers_apart = has_faults_ && one_in(3);
    router.declared.standby = has_faults_ && one_in(2) ? std::optional<std::uint16_t>(2) : std::nullopt;
    router.declared.same_datagrams = !has_faults_ || (!router.numbers_apart && one_in(2));
    router.restamps = one_in(3);
    router.tick_ms = one_in(3) ? 1000 : 1;
    router.period = one_in(4) ? 100 : 1;
    router.cards.resize(1 + below(4));
    router.next_hop = one_in(2) ? std::optional((nth + 1) % routers.size()) : std::nullopt;
    // Some uptimes are about to wrap.
    router.reboot(now, one_in(2) ? 1ms * (UINT32_MAX - below(60'000)) : 1ms * below(1'000'000'000));
    note(fmt::format("router {}: apart {}, tick {}, period {}, {} cards", nth, router.numbers_apart, router.tick_ms,
                     router.period, router.cards.size()));
  }

  /// Several share a sub-agent, and perhaps their start and nearly their numbers.
  void draw_probes(Router& router) {
    router.cards_are = one_in(2) ? Router::Cards::kPorts : Router::Cards::kAddresses;
    router.has_port_for_each_replica = has_faults_ && one_in(2);
    router.has_parts_for_each_replica = router.numbers_apart && one_in(3);
    router.cards.resize(2 + below(3), router.cards.front());
    for (Router::Card& card : router.cards) {
      card.start -= 1ms * below(one_in(2) ? 2000 : 1'000'000);
      card.numbers[0] = below(one_in(2) ? 1000 : UINT32_MAX);
      router.declared.senders.push_back({Address::ipv4(++addresses_)});
    }
    note(fmt::format("{} probes, with a port for each replica: {}", router.cards.size(),
                     router.has_port_for_each_replica));
  }

  /// Either way of moving that the manual gives, or a change that moves nothing.
  void plan_something() {
    const auto id = static_cast<std::uint16_t>(below(kReplicas));
    const unsigned nth = below(routers.size());
    Router& router = routers[nth];
    const unsigned how = below(5);
    note(fmt::format("plan {} for router {} and replica {}", how, nth, id));
    if (how == 0) {
      router.reboot(now, 1s * below(100));
      run(2s);
      return;
    }
    if (one_in(3)) {
      router.declared.name += "'";
      router.declared.senders.resize(has_probes_ ? router.cards.size() : 1);
      router.declared.senders.push_back({Address::ipv4(++addresses_)});
    }
    if (how <= 2) {
      router.sends_to.insert(id);
    }
    move(id, nth);
    run(2s + (kStep * below(60)));
    if (how == 3 && router.sends_to.size() == 1) {
      router.sends_to = {id};
    }
    router.sends_to.insert(id);
    while (nodes[id].state_of(router.declared) != State::kHolder) {
      run(kStep);
    }
    router.sends_to = one_in(2) ? std::set{id} : router.sends_to;
    run(2s);
  }

  void change_something() {
    const auto id = static_cast<std::uint16_t>(below(kReplicas));
    const unsigned nth = below(routers.size());
    Router& router = routers[nth];
    const unsigned what = below(9);
    note(fmt::format(
        "{} router {} replica {}",
        std::array{"turn", "toggle", "toggle", "reboot", "move", "move", "stop", "start", "start"}.at(what), nth, id));
    if (what == 0) {
      router.sends_to = {id};
    } else if (what <= 2 && !router.sends_to.insert(id).second) {
      router.sends_to.erase(id);
    } else if (what == 3) {
      router.reboot(now, 1s * below(100));
    } else if (what == 4 || what == 5) {
      move(id, nth);
    } else if (what == 6) {
      nodes[id].stop(1s * below(6));
    } else if (what > 6) {
      nodes[id].start();
    }
  }

  void break_something() {
    const unsigned id = below(kReplicas);
    Node& node = nodes[id];
    switch (below(10)) {
      case 0:
        note(fmt::format("kill {}", id));
        node.kill();
        break;
      case 1:
        note(fmt::format("restart {}", id));
        node.kill();
        node.start();
        break;
      case 2:
      case 3:
        node.ways[0].state = std::array{Way::kDown, Way::kDown, Way::kLosesAnswers, Way::kDelaysSwaps}.at(below(4));
        node.ways[1].state = one_in(2) ? Way::kDown : Way::kUp;
        note(fmt::format("ways {} and {} of {}", raw(node.ways[0].state), raw(node.ways[1].state), id));
        break;
      case 4:
        note(fmt::format("pause {}", id));
        node.is_paused = true;
        break;
      case 5:
        if (one_in(2)) {
          restore();
        } else {
          backup_ = shards[0].back_up();
        }
        break;
      default:
        note(fmt::format("mend {}", id));
        node.ways[0].state = node.ways[1].state = Way::kUp;
        node.is_paused = false;
    }
  }

  void restore() {
    note("restore");
    shards[0].restore(backup_);
    shards[1].restore({});
    for (Node& node : nodes) {
      const bool runs = node.ownership.has_value();
      node.kill();
      std::erase_if(node.path, [this](const auto& datagram) { return datagram.first <= now; });
      if (runs) {
        node.start();
      }
    }
    // The backup is older than any datagram that is still on its way.
    for (Packet& packet : packets) {
      if (now - packet.sent < 3s && packet.counted <= 1) {
        packet = {.sent = packet.sent, .is_excused = true};
      }
    }
  }

  /// From the time that it gives, each packet must count whatever has failed before.
  Time mend() {
    note("all is mended");
    roughness = [](std::uint16_t) { return Duration{}; };
    for (Node& node : nodes) {
      node.ways[0].state = node.ways[1].state = Way::kUp;
      node.is_paused = false;
    }
    std::ranges::for_each(routers, [](Router& router) { router.sends_to.insert(router.declared.owner); });
    run(20s);
    for (Node& node : nodes) {
      if (node.is_stopping) {
        node.kill();
      }
      node.start();
    }
    run(45s);
    const Time mended = now;
    run(6s);
    return mended;
  }

  std::mt19937_64 random_;
  bool has_faults_;
  bool has_probes_;
  MemoryRegister::Cells backup_;
  std::uint32_t addresses_ = 0;
  std::string log_;
};

/// TALLYCAST_OWNER_SEEDS gives how many to play in place of the usual number.
void play_seeds(bool has_faults, bool has_probes = false) {
  const char* const wanted = std::getenv("TALLYCAST_OWNER_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  for (std::uint64_t seed = 0; seed < (wanted != nullptr ? std::stoull(wanted) : 40); ++seed) {
    if (const std::string fault = SeededWorld(seed, has_faults, has_probes).play(); !fault.empty()) {
      ADD_FAILURE() << fault << " Seed " << seed;
    }
  }
}

TEST(SeededOwners, UnderPlannedChangesEachPacketCountsExactlyOnce) { play_seeds(false); }

TEST(SeededOwners, UnderFaultsEachPacketCountsOnceOrIsReported) { play_seeds(true); }

TEST(SeededOwners, UnderPlannedChangesEachPacketOfSeveralProbesCountsExactlyOnce) { play_seeds(false, true); }

TEST(SeededOwners, UnderFaultsEachPacketOfSeveralProbesCountsOnceOrIsReported) { play_seeds(true, true); }

TEST(SeededOwners, NorDoTheRareHistoriesWithStaleEndsOrAnUnreadTableDoubleAnything) {
  for (const std::uint64_t seed : {508, 771, 1045, 1143}) {
    EXPECT_EQ(SeededWorld(seed, true, true).play(), "") << seed;
  }
}

}  // namespace
}  // namespace tallycast::detector::owners_test
