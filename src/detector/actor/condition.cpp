#include "detector/actor/condition.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tallycast::detector {
namespace {

std::string describe(const Coordinator::Arrears& arrears, const Plan& plan) {
  const BanTarget& target = arrears.oldest.target;
  const std::string name = target.prefix ? target.prefix->to_string() : target.group;
  const bool is_script = arrears.oldest.kind == RecordKind::kScript;
  std::string text = fmt::format("Actions: the {} of {} has yet to be {}{}.", arrears.on ? "ban" : "unban", name,
                                 is_script ? "finished by the script" : "logged",
                                 arrears.count > 1 ? fmt::format(", and {} more are overdue", arrears.count - 1) : "");
  if (arrears.has_failed) {
    text += " It has failed or was cut short, and is tried again.";
    // The script may be a former one, and an unban would then lift the ban that the present one has made.
    text += plan.bans.contains(target) ? "" : fmt::format(" `tallycast unban {}` makes the next try the last.", name);
  }
  return text;
}

void add_troubles(Coordinator& coordinator, const Troubles& troubles, Time now, Condition& condition) {
  std::vector<std::string>& problems = condition.problems;
  if (!troubles.disk.empty()) {
    problems.push_back(fmt::format("Actions: this actor's bans will not outlast a restart: {}.", troubles.disk));
  }
  for (const std::string& trouble : {troubles.script, troubles.lines}) {
    if (!trouble.empty()) {
      problems.push_back(fmt::format("Actions: {}.", trouble));
    }
  }
  for (const std::string& stall : troubles.stalls) {
    problems.push_back(fmt::format("Actions: {}.", stall));
  }
  const Coordinator::Arrears arrears = coordinator.arrears(now);
  condition.overdue = arrears.count + troubles.stalls.size();
  if (arrears.count != 0) {
    problems.push_back(describe(arrears, coordinator.plan(now)));
  }
  if (const std::string& cause = troubles.orders.empty() ? troubles.script_log : troubles.orders; !cause.empty()) {
    problems.push_back(fmt::format("Actions: orders and bans take effect, but only the actors keep them: {}.", cause));
  }
}

void add_floods(Coordinator& coordinator, Time now, std::vector<std::string>& problems) {
  if (std::string refusal = coordinator.lessor().refusal(now); !refusal.empty()) {
    problems.push_back(std::move(refusal));
  }
  const std::vector<Ban> bans = coordinator.bans(now);
  if (const auto first = std::ranges::find(bans, false, &Ban::is_confirmed); first != bans.end()) {
    problems.push_back(fmt::format(
        "Actions: {} of the bans, such as that of {}, are unconfirmed, as an ingress of the flood is not heard. They "
        "stay until it is, for up to {} minutes more, unless you unban them.",
        std::ranges::count(bans, false, &Ban::is_confirmed), first->prefix.to_string(),
        kLongestUnconfirmed / std::chrono::minutes(1)));
  }
}

void add_orders(Coordinator& coordinator, Time now, std::vector<std::string>& problems) {
  const std::vector<SuspendedBan> suspended = coordinator.suspended(now);
  if (const auto first = std::ranges::find(suspended, false, &SuspendedBan::is_restored); first != suspended.end()) {
    problems.push_back(
        fmt::format("Actions: an actor's rules forbid {} of the bans by hand, such as that of {}. They are out of "
                    "force, and return once they are tracked and allowed, unless you unban them.",
                    std::ranges::count(suspended, false, &SuspendedBan::is_restored), first->prefix.to_string()));
  }
  if (const auto first = std::ranges::find(suspended, true, &SuspendedBan::is_restored); first != suspended.end()) {
    problems.push_back(
        fmt::format("Actions: {} of the bans by hand, such as that of {}, are suspended, as they may have been lifted "
                    "after the restored backup. Start the other actors, or run `tallycast ban --suspended`.",
                    std::ranges::count(suspended, true, &SuspendedBan::is_restored), first->prefix.to_string()));
  }
  std::vector<Exemption> flooded = coordinator.exemptions(now);
  if (const auto first = std::ranges::find_if(flooded, [](const Exemption& it) { return it.spares.has_value(); });
      first != flooded.end()) {
    problems.push_back(
        fmt::format("Actions: {0} is over its limit, but holds {1}, which is exempt since its unban. "
                    "`tallycast unban {1} --for 0` ends that.",
                    first->spares->to_string(), first->prefix.to_string()));
  }
  std::erase_if(flooded, [](const Exemption& it) { return !it.is_over_limit; });
  if (!flooded.empty()) {
    problems.push_back(
        fmt::format("Actions: {0} is over its limit, but is exempt since its unban{1}. `tallycast unban {0} --for 0` "
                    "ends that.",
                    flooded.front().prefix.to_string(),
                    flooded.size() > 1 ? fmt::format(", as are {} more", flooded.size() - 1) : ""));
  }
}

}  // namespace

Condition condition_of(Coordinator& coordinator, const ExabgpConfig& exabgp, const Announcer::State& speaker,
                       const Troubles& troubles, Time now) {
  // An actor that restarts is not named.
  constexpr Duration kPatience = std::chrono::seconds(2);
  // ExaBGP's hold time for a file that sets none, and the longest time of a graceful restart.
  constexpr Duration kLongestKept = std::chrono::seconds(180 + 4095);
  const ActorCrew& crew = coordinator.crew();
  Condition condition{.exabgp_wanted = !exabgp.pipe.empty(), .time = now};
  if (!crew.is_actor() || !coordinator.has_work()) {
    return condition;
  }
  const Plan& plan = coordinator.plan(now);
  condition.in_force =
      crew.leads() ? std::ranges::count_if(plan.bans, [](const auto& it) { return it.first.prefix.has_value(); }) : 0;
  condition.routes_missing = coordinator.missing_routes(now);
  condition.exabgp_up = speaker.speaks;
  condition.exabgp_down = condition.exabgp_wanted && !speaker.speaks;
  std::vector<std::string>& problems = condition.problems;
  if (!speaker.trouble.empty()) {
    problems.push_back(fmt::format("Actions: {}.", speaker.trouble));
    if (std::ranges::none_of(crew.standings(now), &ActorState::speaks)) {
      problems.emplace_back("Actions: every actor's ExaBGP is down, so no new ban or unban reaches a router.");
    }
  }
  if (!plan.waiting.empty()) {
    problems.push_back(
        fmt::format("Actions: max_announcements is {}, so routes wait for room: {} in all, and first that for {}. "
                    "Raise it, or lift other bans.",
                    exabgp.max_announcements, plan.waiting.size(), plan.waiting.front().prefix.to_string()));
  }
  if (coordinator.lessor().left_out() != 0) {
    problems.push_back(fmt::format("Actions: {} victims wait to be banned, as an actor bans at most {} at once.",
                                   coordinator.lessor().left_out(), BanBoard::kMostBanned));
  }
  add_floods(coordinator, now, problems);
  add_troubles(coordinator, troubles, now, condition);
  add_orders(coordinator, now, problems);
  for (const std::uint16_t actor : coordinator.dissenters(now)) {
    problems.push_back(
        fmt::format("Actions: replica {} has other rules or prefixes, so only bans that both allow are in force. "
                    "Give every host the same files, and run tallycast reload.",
                    actor));
  }
  for (const std::uint16_t actor : crew.actors()) {
    if (!crew.is_alive(actor, now - kPatience)) {
      problems.push_back(fmt::format(
          "Replica {} does not answer over HTTP, so that actor may have other bans, and scripts may run twice.",
          actor));
      auto [heard, routes] = crew.last_routes(actor);
      std::ranges::for_each(plan.routes, [&, &left = routes](const auto& route) { left.erase(route.second); });
      if (!routes.empty() && now - heard < kLongestKept) {
        problems.push_back(fmt::format(
            "Actions: if the host of replica {} is cut off, routers keep its routes for bans that have ended "
            "until its BGP hold time is over, or with graceful restart its restart time.",
            actor));
      }
    }
  }
  return condition;
}

}  // namespace tallycast::detector
