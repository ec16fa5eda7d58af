#include "detector/act/speaker.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tallycast::act {
namespace {

/// Asking needs nothing in ExaBGP's configuration, and works for a bridge that starts after the session did.
constexpr std::string_view kSessionsQuestion = "show neighbor extensive\n";
constexpr std::string_view kLastQuestion = "show neighbor summary\n";
constexpr Duration kSessionsInterval = std::chrono::milliseconds(500);
constexpr Duration kAnswerLimit = std::chrono::seconds(5);
/// They fit into the pipe to ExaBGP, so the bridge never waits for it.
constexpr std::size_t kMostInRound = 100;

}  // namespace

void Speaker::take(std::string_view command, Time now, Duration lease) {
  if (command.starts_with("announce route ") || command.starts_with("announce flow route ")) {
    Lease& held = leases_[route_id(command)];
    if (held.withdrawn || held.command != command) {
      held = {.command = std::string(command), .was_accepted = held.was_accepted};
    }
    held.due = held.due || held.answer == Receipt::kRefused;
    held.end = now + lease;
  } else if (const auto held = leases_.find(route_id(command));
             held != leases_.end() && command.starts_with("withdraw ")) {
    held->second.end = now;
  }
}

std::string Speaker::next_round(Time now) {
  if (round_ && now - round_->began < kAnswerLimit) {
    return {};
  }
  if (round_) {
    for (const std::uint64_t id : round_->routes) {
      leases_.at(id).due = true;
    }
    round_.reset();
    set_sessions({});
  }
  for (auto& [id, lease] : leases_) {
    if (lease.end <= now) {
      // If the withdrawal is refused, it is tried again then.
      lease.end = now + kRenewal;
      lease.answer = std::exchange(lease.withdrawn, true) ? lease.answer : Receipt::kNone;
      lease.due = true;
    }
  }
  Round round{.began = now};
  std::string text = probe(round);
  text = text.empty() ? due_commands(round) : text;
  if (!asked_ || now - *asked_ >= kSessionsInterval) {
    asked_ = now;
    round.sessions.emplace();
    text += kSessionsQuestion;
  }
  if (!text.empty()) {
    round_ = std::move(round);
    text += kLastQuestion;
  }
  return text;
}

std::string Speaker::due_commands(Round& round) {
  std::string announcements;
  std::string withdrawals;
  for (const bool suspects : {false, true}) {
    for (auto& [id, lease] : leases_) {
      if (lease.due && lease.suspect == suspects && round.routes.size() < (suspects ? 1 : kMostInRound)) {
        lease.due = false;
        round.routes.push_back(id);
        (lease.withdrawn ? withdrawals : announcements) +=
            (lease.withdrawn ? withdraw_command(lease.command) : lease.command) + "\n";
      }
    }
  }
  // In this order, traffic is not let in while one route gives way to another.
  return announcements + withdrawals;
}

std::string Speaker::probe(Round& round) const {
  const auto unknown =
      std::ranges::find_if(sessions_, [&](const auto& it) { return !takes_routes_.contains(it.first); });
  const auto held = std::ranges::find_if(
      leases_, [](const auto& it) { return it.second.answer == Receipt::kAccepted && !it.second.withdrawn; });
  if (neighbours_ < 2 || unknown == sessions_.end() || held == leases_.end()) {
    return {};
  }
  round.probed = unknown->first;
  return fmt::format("neighbor {} {}\n", round.probed, held->second.command);
}

void Speaker::hear(std::string_view line) {
  const std::vector<std::string> words = absl::StrSplit(std::string(line), ' ', absl::SkipEmpty());
  if (!round_ || words.empty()) {
    return;
  }
  Round& round = *round_;
  if (words[0] == "error") {
    round.has_error = true;
  } else if (words[0] == "Peer") {
    end_round();
  } else if (!round.sessions || words.size() < 2) {
    return;
  } else if (words[0] == "Neighbor") {
    round.neighbour = words[1];
    ++round.neighbours;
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
  if (!round.probed.empty()) {
    takes_routes_[round.probed] = !round.has_error;
  }
  if (round.sessions) {
    neighbours_ = round.neighbours;
    set_sessions(std::move(*round.sessions));
  }
}

void Speaker::settle(std::uint64_t id, const Round& round) {
  Lease& lease = leases_.at(id);
  if (lease.due) {
    lease.was_accepted = true;
  } else if (round.has_error && round.routes.size() > 1) {
    lease.suspect = lease.due = true;
  } else if (lease.withdrawn && (!round.has_error || !lease.was_accepted)) {
    leases_.erase(id);
  } else {
    lease.suspect = round.has_error;
    lease.was_accepted = lease.was_accepted || !round.has_error;
    lease.answer = round.has_error ? Receipt::kRefused : Receipt::kAccepted;
  }
}

// ExaBGP does not keep a route for a neighbour or a family that it did not have at the time.
void Speaker::set_sessions(Sessions sessions) {
  if (std::exchange(sessions_, std::move(sessions)) != sessions_) {
    takes_routes_.clear();
    for (auto& [id, lease] : leases_) {
      lease.due = true;
    }
  }
}

std::string Speaker::announcements() const {
  std::string text;
  for (const auto& [id, lease] : leases_) {
    text += lease.command + "\n";
  }
  return text;
}

std::map<std::uint64_t, Receipt> Speaker::receipts() const {
  std::set<std::string> families;
  for (const auto& [neighbour, common] : sessions_) {
    if (const auto takes = takes_routes_.find(neighbour); takes == takes_routes_.end() || takes->second) {
      families.insert(common.begin(), common.end());
    }
  }
  std::map<std::uint64_t, Receipt> receipts{{kSpeakerId, families.empty() ? Receipt::kNoSession : Receipt::kAccepted}};
  for (const auto& [id, lease] : leases_) {
    if (lease.answer == Receipt::kNone) {
      continue;
    }
    if (!lease.withdrawn) {
      receipts[id] = families.contains(family_of(lease.command)) ? lease.answer : Receipt::kNoSession;
    } else if (!families.empty()) {
      receipts[kSpeakerId] = Receipt::kRefused;
    }
  }
  return receipts;
}

}  // namespace tallycast::act
