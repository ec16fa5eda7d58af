// Coordinators in simulated time, with their detectors, disks and scripts.
#pragma once

#include <fmt/format.h>

#include <array>

#include "detector/act/coordinator.hpp"
#include "unit/act/support.hpp"

namespace tallycast::act {

using ingest::Prefix;

inline constexpr Duration kStep = 50ms;
inline constexpr Duration kLinger = 5s;

inline Prefix victim(unsigned number) { return {ingest::Address::ipv4(0x0A00'0000 + number), 32}; }

/// Three actors, each with a steady clock of its own, over a network that can lose and delay messages.
class World {
 public:
  struct Actor {
    std::unique_ptr<Coordinator> running;
    std::vector<Record> disk;
    Outputs outputs;
    std::map<Prefix, Verdict> verdicts;
    /// When its detector flagged each flood that goes on.
    std::map<Prefix, Time> alerts;
    std::vector<Subject> scripts;
    /// Its detector sees nothing.
    bool blind = false;
    Allowance allowance;
    bool paused = false;
    bool cut_off = false;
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
  Coordinator& at(std::uint16_t id) { return *actors[id].running; }

  void start(std::uint16_t id) {
    actors[id] = {std::make_unique<Coordinator>(id, ++lives_, clock(id), now_.time_since_epoch() + id * skew),
                  actors[id].disk, actors[id].outputs};
    configure(id);
    at(id).restore(actors[id].disk, actors[id].outputs, clock(id));
  }
  void configure(std::uint16_t id) {
    const auto veto = [allowed = allowed](const Prefix& prefix) {
      return allowed.contains(prefix) ? std::optional<std::string>("it is allowed") : std::nullopt;
    };
    const Allowance allowance = actors[id].allowance = {{.packets_per_s = limit}, 1s};
    at(id).configure({config, chosen, veto, [](const Verdict&) { return "{}"; },
                      [allowance](const Record& wish) { return wish.passed.covers(allowance); },
                      fmt::format("{} {} {}", limit, allowed.size(), config.linger / 1ms),
                      [flowspec = config.exabgp.flowspec](const Record&) { return flowspec; }},
                     clock(id));
  }
  void reload() {
    for (std::uint16_t id = 0; id < 3; ++id) {
      actors[id].running ? configure(id) : void();
    }
  }
  void kill(std::uint16_t id) { actors[id].running.reset(); }
  void ban(std::uint16_t id, const Prefix& prefix) { at(id).ban(prefix, std::to_string(++lives_), clock(id)); }
  void unban(std::uint16_t id, std::optional<Prefix> prefix) {
    at(id).unban(prefix, std::to_string(++lives_), clock(id));
  }

  void run(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += kStep) {
      for (std::uint16_t id = 0; id < 3; ++id) {
        if (actors[id].running && !actors[id].paused) {
          detector ? detector(id) : detect(id);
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
  ActionConfig config;
  /// Each actor takes these when it starts or is configured.
  std::vector<std::uint16_t> chosen{0, 1, 2};
  double limit = 1000;
  std::set<Prefix> allowed;
  /// Other floods have 1,500 packets a second.
  std::map<Prefix, double> rates;
  std::set<Prefix> floods;
  std::array<Actor, 3> actors;
  /// What the script was told of each prefix: "b" for a ban and "u" for an unban.
  std::map<Prefix, std::string> told;
  /// The same for each host, and the routes that any has ever announced.
  std::array<std::map<Prefix, std::string>, 3> told_at;
  std::set<Prefix> ever_announced;
  /// Every run, as "/notify b".
  std::vector<std::string> runs;
  bool scripts_end = true;
  bool scripts_fail = false;
  std::vector<TrafficKind> filters;
  /// Gives an actor its verdicts, in place of `floods`.
  std::function<void(std::uint16_t)> detector;

 private:
  void detect(std::uint16_t id) {
    Actor& actor = actors[id];
    std::erase_if(actor.alerts, [&](const auto& alert) { return actor.blind || !floods.contains(alert.first); });
    for (const Prefix& prefix : actor.blind ? std::set<Prefix>() : floods) {
      const Time started = actor.alerts.try_emplace(prefix, clock(id)).first->second;
      const detect::Rate rate{.packets_per_s = rates.contains(prefix) ? rates.at(prefix) : 1500};
      if (exceeds(rate, actor.allowance.limit)) {
        actor.verdicts[prefix] = {.prefix = prefix,
                                  .filters = filters,
                                  .rate = rate,
                                  .passed = actor.allowance,
                                  .until = clock(id) + config.linger,
                                  .began = started,
                                  .alert = {.started = started}};
      }
    }
    for (auto& [prefix, verdict] : actor.verdicts) {
      verdict.lingers = verdict.until < clock(id) + config.linger - 1s;
    }
    std::erase_if(actor.verdicts, [&](const auto& verdict) { return verdict.second.until < clock(id); });
    const auto verdicts = std::views::values(actor.verdicts);
    at(id).want({verdicts.begin(), verdicts.end()});
  }

  void step(std::uint16_t id) {
    Actor& actor = actors[id];
    at(id).step(clock(id));
    for (Message& message : std::exchange(actor.backlog, {})) {
      at(id).crew().hear(std::move(message), clock(id));
    }
    for (; scripts_end && !actor.scripts.empty(); actor.scripts.pop_back()) {
      at(id).script_ended(actor.scripts.back(), !scripts_fail, clock(id));
    }
    for (const Coordinator::Deed& deed : at(id).scripts({actor.scripts.begin(), actor.scripts.end()}, clock(id))) {
      const Prefix& prefix = *deed.record.subject.target.prefix;
      told[prefix] += deed.record.on ? "b" : "u";
      told_at[id][prefix] += told[prefix].back();
      runs.push_back(deed.output.string() + " " + told[prefix].back());
      actor.scripts.push_back(deed.record.subject);
      at(id).board().merge(deed.record);
    }
    if (at(id).may_act(clock(id))) {
      std::ranges::copy(routes(id), std::inserter(ever_announced, ever_announced.end()));
    }
    at(id).crew().begin_keeping();
    actor.disk = at(id).board().changes(0).first;
    actor.outputs = at(id).outputs();
    at(id).crew().end_keeping();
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

}  // namespace tallycast::act
