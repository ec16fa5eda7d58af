#include "detector/routes/speaker.hpp"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <span>

#include "detector/routes/exabgp_config.hpp"
#include "protocol/base/invariant.hpp"

namespace tallycast::detector {
namespace {

/// Asking needs nothing in ExaBGP's configuration, and works for a bridge that starts after the session did.
constexpr std::string_view kSessionsQuestion = "show neighbor extensive\n";
constexpr std::string_view kInspection = "show neighbor configuration\nshow adj-rib out extensive\n";
/// No neighbour has this name, so the answer is only a heading, however many there are.
constexpr std::string_view kLastQuestion = "show neighbor none summary\n";
constexpr Duration kSessionsInterval = std::chrono::milliseconds(500);
/// Commands wait behind an inspection, so the next comes only after this many times as long as the last took.
constexpr int kRestPerInspection = 20;
constexpr Duration kLongestRest = std::chrono::seconds(15);
/// The routes of an earlier bridge may have had most of their lease already.
constexpr Duration kInheritedLease = 2 * kRenewal + std::chrono::seconds(1);
/// An ExaBGP that has woken and then says nothing for this long has answered all that it will.
constexpr Duration kDrained = std::chrono::seconds(1);
/// A listed route starts with its neighbour's name, from "neighbor ADDRESS" to "family-allowed FAMILIES".
constexpr std::size_t kNameWords = 12;
/// They fit into the pipe to ExaBGP, so the bridge never waits for it.
constexpr std::size_t kMostInRound = 100;
constexpr std::size_t kMostRoundBytes = 32'768;

/// ExaBGP queues changes by their attributes, and an announcement cancels none that has others. A withdrawal takes the
/// place of the one with its own attributes, and of the change before it, so only the last of these stays queued.
std::string withdrawals_of(const std::set<std::string>& given, const std::string& command,
                           const std::string& selector) {
  std::string text;
  for (const std::string& earlier : given) {
    text += earlier == command ? "" : selector + withdraw_command(earlier) + "\n";
  }
  return text + selector + withdraw_command(command) + "\n";
}

}  // namespace

void Speaker::inherit(std::string_view command, Time now) {
  take(command, now);
  if (const auto found = routes_.find(route_id(command)); found != routes_.end()) {
    Held& route = found->second;
    route.given.insert(route.command);
    route.end = now + kInheritedLease;
    route.inherited = true;
    route.due = false;
  }
}

void Speaker::take(std::string_view command, Time now) {
  if (command.starts_with("announce route ") || command.starts_with("announce flow route ")) {
    Held& route = routes_[route_id(command)];
    if (route.withdrawn || route.inherited || route.command != command) {
      route = {.command = std::string(command), .listing = listing_of(command), .given = route.given};
    }
    route.due = route.due || route.answer == Receipt::kRefused;
    route.end = now + kLease;
    route.ended.reset();
  } else if (const auto found = routes_.find(route_id(command));
             found != routes_.end() && command.starts_with("withdraw ")) {
    found->second.end = now;
  }
}

void Speaker::give_up_round(Time now) {
  for (const std::uint64_t id : round_->routes) {
    routes_.at(id).due = true;
  }
  round_.reset();
  backlog_ = {.ends = 1, .heard = now};
  set_sessions({});
  sessions_due_ = inspection_due_ = now;
}

std::optional<std::string> Speaker::drain(Time now) {
  backlog_.heard = std::exchange(backlog_.has_new_lines, false) ? now : backlog_.heard;
  const bool is_quiet = now - backlog_.heard >= kDrained;
  if (backlog_.ends == 0 || (is_quiet && backlog_.has_answered)) {
    backlog_ = {};
    return std::nullopt;
  }
  if (!is_quiet) {
    return "";
  }
  ++backlog_.ends;
  backlog_.heard = now;
  return std::string(kLastQuestion);
}

std::string Speaker::next_round(Time now) {
  for (auto& [id, route] : routes_) {
    route.ended = route.end <= now ? route.ended.value_or(now) : route.ended;
  }
  if (round_ && std::exchange(round_->has_new_lines, false)) {
    round_->heard = now;
  }
  if (round_ && now - round_->heard < kAnswerLimit) {
    return {};
  }
  if (round_) {
    give_up_round(now);
  }
  if (std::optional<std::string> text = drain(now)) {
    return *text;
  }
  for (auto& [id, route] : routes_) {
    if (route.end <= now && (!route.withdrawn || route.answer != Receipt::kAccepted)) {
      // If the withdrawal is refused, it is tried again then.
      route.end = now + kRenewal;
      route.misses = 0;
      route.answer = std::exchange(route.withdrawn, true) ? route.answer : Receipt::kNone;
      route.due = true;
    }
  }
  // With many neighbours or routes an answer takes long, and commands wait behind it.
  sessions_due_ = sessions_due_.value_or(now + std::max(kSessionsInterval, now - sessions_asked_));
  inspection_due_ =
      inspection_due_.value_or(now + std::clamp(kRestPerInspection * (now - inspected_), kRenewal, kLongestRest));
  Round round{.heard = now, .inspects = now >= inspection_due_};
  std::string text = round.inspects ? std::string(kInspection) : due_commands(round);
  if (round.inspects) {
    inspected_ = now;
    inspection_due_.reset();
  } else if (now >= sessions_due_) {
    sessions_asked_ = now;
    sessions_due_.reset();
    round.sessions.emplace();
    text += kSessionsQuestion;
  }
  if (!text.empty()) {
    round_ = std::move(round);
    text += kLastQuestion;
  }
  return text;
}

std::string Speaker::command_for(Held& route) const {
  TALLYCAST_ASSERT(refusal_.has_value());
  if (route.withdrawn) {
    return route.given.empty() ? "" : withdrawals_of(route.given, route.command, "");
  }
  if (!refusal_->empty()) {
    return {};
  }
  TALLYCAST_ASSERT(!route.inherited);
  route.given.insert(route.command);
  // Two forms of one route would wait together for a neighbour's next session, and leave in either order.
  std::string text;
  for (const auto& [neighbour, families] : sessions_) {
    if (families.empty() && route.given.size() > 1) {
      text += withdrawals_of(route.given, route.command, fmt::format("neighbor {} ", neighbour));
    }
  }
  return text + route.command + "\n";
}

std::string Speaker::due_commands(Round& round) {
  std::string announcements;
  std::string withdrawals;
  for (const bool suspects : {false, true}) {
    for (auto next = routes_.begin(); next != routes_.end();) {
      auto& [id, route] = *next++;
      if (!route.due || route.suspect != suspects || round.routes.size() >= (suspects ? 1 : kMostInRound) ||
          announcements.size() + withdrawals.size() >= kMostRoundBytes) {
        continue;
      }
      if (const std::string command = command_for(route); !command.empty()) {
        route.due = false;
        round.routes.push_back(id);
        (route.withdrawn ? withdrawals : announcements) += command;
      } else if (route.withdrawn) {
        routes_.erase(std::uint64_t{id});
      }
    }
  }
  // In this order, traffic is not let in while one route gives way to another.
  return announcements + withdrawals;
}

void Speaker::hear(std::string_view line) {
  const std::vector<std::string> words = absl::StrSplit(std::string(line), ' ', absl::SkipEmpty());
  if (backlog_.ends != 0 && !words.empty()) {
    backlog_.has_new_lines = true;
    backlog_.has_answered = backlog_.has_answered || words[0] == "Peer";
    backlog_.ends -= words[0] == "Peer" ? 1 : 0;
  }
  if (!round_ || words.empty()) {
    return;
  }
  Round& round = *round_;
  round.has_new_lines = true;
  if (words[0] == "done") {
    round.is_acknowledged = true;
  } else if (words[0] == "error") {
    round.has_error = true;
  } else if (words[0] == "Peer") {
    end_round();
  } else if (round.inspects && words[0] == "neighbor" && words.size() > kNameWords + 2) {
    const std::string route = absl::StrJoin(std::span(words).subspan(kNameWords), " ");
    const RouteListing listing = listing_of(route);
    round.table[listing.key.empty() ? route : listing.key][words[1]] = listing.effect;
  } else if (round.inspects) {
    round.config.emplace_back(line);
  } else if (round.sessions && words.size() >= 2) {
    hear_of_session(words, round);
  }
}

void Speaker::hear_of_session(const std::vector<std::string>& words, Round& round) {
  if (words[0] == "Neighbor") {
    round.neighbour = words[1];
    round.sessions->try_emplace(round.neighbour);
  } else if (words[0] == "state" && words[1] != "ESTABLISHED") {
    round.neighbour.clear();
  } else if (!round.neighbour.empty() && words[0].starts_with("ipv") && words.size() >= 4 && words[3] == "enabled") {
    // As in "ipv4 unicast: enabled enabled disabled", for this end, the other end and add-path.
    (*round.sessions)[round.neighbour].insert(words[0] + " " + words[1].substr(0, words[1].find(':')));
  }
}

void Speaker::end_round() {
  Round round = *std::exchange(round_, std::nullopt);
  for (const std::uint64_t id : round.routes) {
    settle(id, round);
  }
  if (round.inspects) {
    inspect(round);
  }
  if (round.sessions) {
    set_sessions(std::move(*round.sessions));
  }
}

void Speaker::settle(std::uint64_t id, const Round& round) {
  Held& route = routes_.at(id);
  if (route.due) {
    return;
  }
  if (round.has_error && round.routes.size() > 1) {
    route.suspect = route.due = true;
    return;
  }
  route.suspect = round.has_error;
  // ExaBGP would refuse to withdraw a form that it has never taken, too.
  if (round.has_error && !route.withdrawn && route.answer != Receipt::kAccepted && route.given.size() > 1) {
    route.given.erase(route.command);
  }
  route.answer = round.has_error ? Receipt::kRefused : Receipt::kAccepted;
}

// ExaBGP does not keep a route for a neighbour or a family that it did not have at the time.
void Speaker::set_sessions(Sessions sessions) {
  if (std::exchange(sessions_, std::move(sessions)) != sessions_) {
    for (auto& [id, route] : routes_) {
      route.due = route.withdrawn || !route.inherited;
    }
  }
}

void Speaker::inspect(Round& round) {
  const std::string stranger = find_stranger(round.table);
  if (!stranger.empty()) {
    refusal_ = fmt::format("it holds a route for {} that is no ban's", stranger);
  } else if (has_cli_) {
    refusal_ = "it takes routes from exabgpcli";
  } else {
    refusal_ = round.is_acknowledged ? flaw_in_config(round.config) : "its api.ack is off";
  }
  compare(round.table);
}

// A route that has taken the place of a ban's is not withdrawn with that ban.
std::string Speaker::find_stranger(const Table& table) {
  std::map<std::string_view, Held*> by_key;
  for (auto& [id, route] : routes_) {
    by_key[route.listing.key] = &route;
  }
  std::string stranger;
  for (const auto& [key, effects] : table) {
    Held* const route = by_key[key];
    const auto is_given = [route](const std::string& effect) {
      return std::ranges::any_of(route->given, [&](const std::string& it) { return listing_of(it).effect == effect; });
    };
    if (route == nullptr || !std::ranges::all_of(std::views::values(effects), is_given)) {
      stranger = key;
      if (route != nullptr) {
        route->given.clear();
        route->answer = Receipt::kNone;
        route->due = !route->inherited;
      }
    }
  }
  return stranger;
}

// A reload can empty a neighbour's table, and after one that has failed ExaBGP acknowledges commands and ignores them.
void Speaker::compare(Table& table) {
  for (auto next = routes_.begin(); next != routes_.end();) {
    Held& route = next->second;
    const auto& listed = table[route.listing.key];
    const auto lacks_it = [&](const auto& session) {
      return session.second.contains(family_of(route.command)) && !listed.contains(session.first);
    };
    if (!route.due && route.answer == Receipt::kAccepted) {
      route.due = route.withdrawn ? !listed.empty() : std::ranges::any_of(sessions_, lacks_it);
      route.misses = route.due ? route.misses + 1 : 0;
    }
    next = route.withdrawn && !route.due && listed.empty() ? routes_.erase(next) : std::next(next);
  }
}

}  // namespace tallycast::detector
