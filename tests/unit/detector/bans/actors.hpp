// Coordinators in simulated time, with their detectors, disks, scripts and register.
#pragma once

#include <fmt/format.h>

#include <array>

#include "detector/bans/coordinator.hpp"
#include "detector/bans/order_store.hpp"
#include "unit/control/memory_register.hpp"
#include "unit/detector/bans/support.hpp"

namespace tallycast::detector {

inline constexpr Duration kActorStep = 50ms;
inline constexpr Duration kLinger = 5s;

inline Prefix victim(unsigned number) { return {Address::ipv4(0x0A00'0000 + number), 32}; }

inline unsigned seeds_or(unsigned usual) {
  const char* const seeds = std::getenv("TALLYCAST_ACTOR_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return seeds == nullptr ? usual : static_cast<unsigned>(std::stoul(seeds));
}

/// Three actors, each with a steady clock of its own, over a network that can lose and delay messages.
class World {
 public:
  struct Disk {
    std::vector<OutputRecord> records;
    OrderSet orders;
    Leases leases;
  };
  struct Actor {
    std::unique_ptr<Coordinator> running;
    Disk disk;
    Outputs outputs;
    /// The floods that its detector last saw, and since when that has heard the meters.
    std::map<Prefix, Verdict> verdicts;
    std::optional<Time> hears_from;
    std::vector<BanSubject> scripts;
    /// Its detector sees nothing.
    bool blind = false;
    Allowance allowance;
    bool paused = false;
    /// From the other actors.
    bool cut_off = false;
    /// Its updates reach no replica.
    bool is_silent = false;
    MemoryRegister::Link link = MemoryRegister::Link::kUp;
    bool has_read_script_log = false;
    Time next_poll;
    /// What came while it was paused.
    std::vector<Message> backlog;
  };

  explicit World(Duration wall_clock_skew = {}) : skew(wall_clock_skew) {
    config.linger = kLinger;
    config.script.path = "/notify";
    config.exabgp.pipe = "/pipe";
    for (std::uint16_t id = 0; id < 3; ++id) {
      start(id);
    }
    run(1s);
  }

  [[nodiscard]] Time clock(std::uint16_t id) const { return now_ + id * 1000s; }
  [[nodiscard]] Duration wall(std::uint16_t id) const { return now_.time_since_epoch() + id * skew; }
  Coordinator& at(std::uint16_t id) { return *actors[id].running; }

  void start(std::uint16_t id) {
    actors[id] = {std::make_unique<Coordinator>(id, ++lives_, clock(id), wall(id)), actors[id].disk,
                  actors[id].outputs};
    configure(id);
    at(id).board().merge(actors[id].disk.orders);
    at(id).restore(actors[id].disk.records, actors[id].outputs);
    at(id).restore(actors[id].disk.leases, {}, clock(id));
  }
  void configure(std::uint16_t id) {
    if (rules) {
      at(id).configure(*rules, clock(id));
      return;
    }
    const auto is_unread = [unread = unread](const Prefix& prefix, const Handling& = {}) {
      return unread.contains(prefix);
    };
    const auto veto = [allowed = allowed, retired = retired, is_unread](const Prefix& prefix, const Handling& how) {
      if (is_unread(prefix) || retired.contains(prefix)) {
        return std::optional<std::string>("it is in no tracked prefix");
      }
      return allowed.contains(prefix) && !how.diverts ? std::optional<std::string>("it is allowed") : std::nullopt;
    };
    actors[id].allowance = {{.packets_per_s = limit}, 1s};
    const auto judge = [veto, flowspec = config.exabgp.flowspec, diverted = diverted](const Prefix& prefix,
                                                                                      const std::string&) {
      const Measure measure =
          diverted.contains(prefix) ? Measure{prefix, {"scrub", true}} : Measure{prefix, {}, flowspec};
      return Measures{std::vector(veto(prefix, measure.handling) ? 0 : 1, measure)};
    };
    at(id).configure(
        {config, chosen, veto, [](const Verdict&) { return "{}"; }, judge,
         fmt::format("{} {} {} {}", limit, allowed.size(), config.linger / 1ms, unread.size() + retired.size()),
         unread.empty(), is_unread,
         [allowed = allowed](const Prefix& prefix, const Handling& how) {
           return allowed.contains(prefix) && !how.diverts;
         }},
        clock(id));
  }
  void reload() {
    for (std::uint16_t id = 0; id < 3; ++id) {
      actors[id].running ? configure(id) : void();
    }
  }
  void kill(std::uint16_t id) { actors[id].running.reset(); }
  void heal() {
    for (std::uint16_t id = 0; id < 3; ++id) {
      actors[id].running ? void() : start(id);
      actors[id].paused = actors[id].cut_off = actors[id].blind = actors[id].is_silent = false;
      actors[id].link = MemoryRegister::Link::kUp;
    }
  }
  /// They throw Error for a refusal, and return any warning. With no request, each makes a new one.
  std::string ban(std::uint16_t id, std::optional<Prefix> prefix, const std::string& request = "") {
    return give(id, {true, prefix, request});
  }
  std::string ban(std::uint16_t id, const Prefix& prefix, std::optional<Duration> lasts, const std::string& response) {
    return give(id, {true, prefix, "", lasts, response});
  }
  std::string unban(std::uint16_t id, std::optional<Prefix> prefix, const std::string& request = "") {
    return give(id, {false, prefix, request});
  }
  std::string unban(std::uint16_t id, std::optional<Prefix> prefix, Duration exempt_for) {
    return give(id, {false, prefix, "", exempt_for});
  }
  /// False if the witnesses did not answer.
  bool exchange_orders(std::uint16_t id) {
    cells.set_link(actors[id].link);
    const std::optional<OrderSet> held = OrderStore(cells).exchange(at(id).board().orders(), clock(id), wall(id));
    if (held) {
      at(id).board().merge(*held);
      at(id).note_witnesses(clock(id));
    }
    return held.has_value();
  }

  void run(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += kActorStep) {
      for (std::uint16_t id = 0; id < 3; ++id) {
        if (actors[id].paused || actors[id].blind) {
          actors[id].hears_from.reset();
        }
        if (actors[id].running && !actors[id].paused) {
          detector ? detector(id) : detect(id);
          listen(id);
          step(id);
          for (std::uint16_t peer = 0; peer < 3; ++peer) {
            call(id, peer);
          }
        }
      }
    }
  }

  std::vector<Prefix> routes(std::uint16_t id) {
    std::vector<Prefix> prefixes;
    for (const auto& [route, key] : at(id).plan(clock(id)).routes) {
      prefixes.push_back(route.prefix);
    }
    return prefixes;
  }

  Duration skew;
  MemoryRegister cells;
  /// How far back the traffic reaches that proves a flood.
  Duration proof{};
  ActionConfig config;
  /// Each actor takes these when it starts or is configured.
  std::vector<std::uint16_t> chosen{0, 1, 2};
  double limit = 1000;
  std::set<Prefix> allowed;
  std::set<Prefix> diverted;
  /// In place of all these.
  std::optional<Coordinator::Rules> rules;
  /// Both are missing from its table. With any of the first, it has yet to read the changes of prefixes.
  std::set<Prefix> unread;
  std::set<Prefix> retired;
  /// Other floods have 1,500 packets a second.
  std::map<Prefix, double> rates;
  std::set<Prefix> floods;
  /// Floods come through ingress 3, and are not seen while that is among these.
  std::set<std::uint16_t> unheard;
  std::array<Actor, 3> actors;
  /// What the script was told of each prefix: "b" for a ban and "u" for an unban.
  std::map<Prefix, std::string> told;
  /// The same for each host, and the routes that any has ever announced.
  std::array<std::map<Prefix, std::string>, 3> told_at;
  std::set<Prefix> ever_announced;
  /// Every run, as "/notify b".
  std::vector<std::string> runs;
  std::vector<std::uint64_t> action_ids;
  /// What the last run was told of its ban.
  Handling last_handling;
  bool scripts_end = true;
  bool scripts_fail = false;
  std::vector<TrafficKind> filters;
  /// Gives an actor its verdicts, in place of `floods`.
  std::function<void(std::uint16_t)> detector;

  std::string give(std::uint16_t id, Command command) {
    command.request = command.request.empty() ? std::to_string(++lives_) : command.request;
    const CommandResult result = at(id).carry_out(command, true, clock(id));
    if (result.outcome != CommandResult::Outcome::kDone) {
      throw Error(result.cause);
    }
    return result.cause;
  }

 private:
  void exchange_script_log(std::uint16_t id) {
    Actor& actor = actors[id];
    ScriptLog& log = at(id).script_log();
    cells.set_link(actor.link);
    const auto own = actor.has_read_script_log ? std::optional(log.entries()) : std::nullopt;
    if (const auto all = ScriptLogStore(cells, id).exchange(own)) {
      log.note_saved(own ? log.revision() : 0);
      std::vector<std::uint16_t> silent{0, 1, 2};
      std::erase_if(silent, [this](std::uint16_t it) {
        return actors[it].running && !actors[it].paused && !actors[it].is_silent;
      });
      at(id).recall_scripts(*all, silent, clock(id));
      actor.has_read_script_log = true;
    }
  }

  void listen(std::uint16_t id) {
    if (Actor& actor = actors[id]; !actor.blind) {
      actor.hears_from = actor.hears_from.value_or(clock(id));
      at(id).take({.heard = Heard{*actor.hears_from, clock(id), unheard}}, clock(id));
    }
  }

  void detect(std::uint16_t id) {
    Actor& actor = actors[id];
    for (auto& [prefix, verdict] : actor.verdicts) {
      verdict.flood.lasting = false;
    }
    for (const Prefix& prefix : actor.blind || unheard.contains(3) ? std::set<Prefix>() : floods) {
      const Rate rate{.packets_per_s = rates.contains(prefix) ? rates.at(prefix) : 1500};
      if (exceeds(rate, actor.allowance.limit)) {
        actor.verdicts[prefix].flood = {.prefix = prefix,
                                        .filters = filters,
                                        .rate = rate,
                                        .passed = actor.allowance,
                                        .proved_from = clock(id) - proof,
                                        .last_over = clock(id),
                                        .ingresses = {{3, 1}}};
      }
    }
    const auto verdicts = std::views::values(actor.verdicts);
    at(id).take({{verdicts.begin(), verdicts.end()}}, clock(id));
    std::erase_if(actor.verdicts, [](const auto& it) { return !it.second.flood.lasting; });
  }

  void step(std::uint16_t id) {
    Actor& actor = actors[id];
    const bool polls = now_ >= actor.next_poll && at(id).crew().is_actor();
    if (polls) {
      actor.next_poll = now_ + 500ms;
      exchange_orders(id);
    }
    at(id).step(clock(id));
    if (polls || !at(id).script_log().is_saved()) {
      exchange_script_log(id);
    }
    for (Message& message : std::exchange(actor.backlog, {})) {
      at(id).crew().hear(std::move(message), clock(id));
    }
    for (; scripts_end && !actor.scripts.empty(); actor.scripts.pop_back()) {
      at(id).script_ended(actor.scripts.back(), !scripts_fail, clock(id));
    }
    for (const Notification& notification : at(id).scripts({actor.scripts.begin(), actor.scripts.end()}, clock(id))) {
      const Prefix& prefix = *notification.record.subject.target.prefix;
      told[prefix] += notification.record.on ? "b" : "u";
      told_at[id][prefix] += told[prefix].back();
      runs.push_back(notification.output.string() + " " + told[prefix].back());
      action_ids.push_back(notification.record.action);
      last_handling = notification.record.handling;
      actor.scripts.push_back(notification.record.subject);
      at(id).board().merge(notification.record);
    }
    if (at(id).may_act(clock(id))) {
      std::ranges::copy(routes(id), std::inserter(ever_announced, ever_announced.end()));
    }
    BanBoard::Changes all = at(id).board().changes(0);
    actor.disk = {std::move(all.records), at(id).board().orders(), std::move(all.leases)};
    actor.outputs = at(id).outputs();
  }

  void call(std::uint16_t id, std::uint16_t peer) {
    if (peer == id || !actors[peer].running || actors[id].cut_off || actors[peer].cut_off) {
      return;
    }
    Message message = at(id).crew().message_for(peer, clock(id));
    if (actors[peer].paused) {
      actors[peer].backlog.push_back(std::move(message));
    } else if (at(peer).crew().is_stepping(clock(peer))) {
      at(peer).crew().hear(std::move(message), clock(peer));
      at(id).crew().hear(at(peer).crew().message_for(id, clock(peer)), clock(id), true);
    }
  }

  Time now_ = Time(10'000s);
  std::uint64_t lives_ = 0;
};

}  // namespace tallycast::detector
