#include "detector/routes/announcer.hpp"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <sys/ioctl.h>

#include <ranges>

#include "detector/bans/file.hpp"

namespace tallycast::detector {
namespace {

/// How often receipts are read once they have come, and how soon a route without one is sent again.
constexpr Duration kRecheck = std::chrono::milliseconds(250);
/// A bridge that leaves the pipe unread for this long, or a route without a receipt, is reported.
constexpr Duration kPatience = std::chrono::seconds(5);

std::string trouble_with(const Route& route, std::string_view command, Receipt receipt) {
  const std::string prefix = route.prefix.to_string();
  if (receipt == Receipt::kRefused) {
    return fmt::format("ExaBGP refuses the route for {}", prefix);
  }
  if (receipt == Receipt::kNoSession) {
    return fmt::format("{} is not announced, as no BGP session has the family {}. Turn it on in ExaBGP and the router",
                       prefix, family_of(command));
  }
  return fmt::format("ExaBGP has not confirmed the route for {}. Check its log", prefix);
}

// A command is shorter than PIPE_BUF, so it goes whole or not at all, whoever else writes.
bool send(const Descriptor& pipe, const std::string& command) {
  const std::string line = command + "\n";
  return ::write(pipe.fd(), line.data(), line.size()) >= 0;
}

}  // namespace

void Announcer::adopt(const ExabgpConfig& config, Time now) {
  if (config.pipe != pipe_) {
    try {
      withdraw_all_but({.shared_serial = UINT64_MAX}, open_pipe(std::exchange(pipe_, config.pipe)), now);
      forget();
    } catch (const Error&) {
      forget();  // A bridge that cannot be told withdraws the routes when their leases end.
    }
  }
  if (has_adopted_ || pipe_.empty()) {
    return;
  }
  try {
    // A bridge with no session gives no receipts for routes.
    const Descriptor pipe = open_pipe(pipe_);
    const Receipt speaker = receipt_for(pipe, kSpeakerId);
    has_adopted_ = speaker == Receipt::kAccepted || speaker == Receipt::kRefused;
    for (const std::uint64_t id : receipted_routes(pipe)) {
      leases_.try_emplace(id);
    }
  } catch (const Error&) {
    return;  // keep() reports that.
  }
}

Announcer::State Announcer::keep(const Wanted& wanted, const ExabgpConfig& config, Time now) {
  adopt(config, now);
  try {
    return pipe_.empty() ? State{} : keep_on_pipe(wanted, config, now);
  } catch (const Error& error) {
    for (auto& [id, lease] : leases_) {
      lease.began = now;
    }
    return {.trouble =
                fmt::format("this actor can announce nothing, as {}. Check that ExaBGP runs and has a BGP session up",
                            error.what())};
  }
}

bool Announcer::withdraw_all_but(const Wanted& wanted, const Descriptor& pipe, Time now) {
  const auto ids = std::views::values(wanted.routes);
  const absl::flat_hash_set<std::uint64_t> kept(ids.begin(), ids.end());
  bool waits = false;
  for (auto next = leases_.begin(); next != leases_.end();) {
    const auto lease = next++;
    const std::string& command = lease->second.command;
    auto& dropped = lease->second.dropped;
    if (kept.contains(lease->first)) {
      dropped.reset();
      continue;
    }
    dropped = dropped.value_or(std::pair(wanted.serial, now));
    if (wanted.shared_serial < dropped->first && now - dropped->second < kRenewal) {
      waits = true;
    } else if (send(pipe, command.empty() ? withdraw_command(lease->first) : withdraw_command(command))) {
      report_->count(Event::kWithdraw);
      leases_.erase(lease);
    }
  }
  return waits;
}

Announcer::State Announcer::keep_on_pipe(const Wanted& wanted, const ExabgpConfig& config, Time now) {
  const Descriptor pipe = open_pipe(config.pipe);
  const bool stuck = is_stuck(pipe, now);
  State state{.speaks = true};
  // New routes go first, so that traffic is not let in while a Flowspec rule gives way to a blackhole.
  for (const auto& [route, id] : wanted.routes) {
    Lease& lease = leases_[id];
    const bool is_new = lease.command.empty();
    const auto own = wanted.responses.find(route.prefix);
    const Response& response = own == wanted.responses.end() ? config.blackhole : own->second;
    if (std::string command = announce_command(route, response); command != lease.command) {
      lease = {.command = std::move(command), .began = now};
    }
    if (is_new) {
      report_->count(Event::kAnnounce);
    }
    renew(pipe, id, lease, now);
    if (lease.receipt == Receipt::kAccepted) {
      state.accepted.insert(id);
    } else if (lease.receipt != Receipt::kNone || now - lease.began > kPatience) {
      state.trouble = trouble_with(route, lease.command, lease.receipt);
    } else {
      state.is_expecting = state.is_expecting || now - lease.began < kRecheck;
    }
  }
  state.is_expecting = withdraw_all_but(wanted, pipe, now) || state.is_expecting;
  const Receipt speaker = receipt_for(pipe, kSpeakerId);
  if (stuck || speaker == Receipt::kNone) {
    throw Error(
        fmt::format("the reader of {} is stuck, or is not this release's `tallycast exabgp`", config.pipe.string()));
  }
  std::string note = note_on(pipe);
  if (receipt_for(pipe, kRivalId) != Receipt::kNone) {
    note += fmt::format(
        "{}a second ExaBGP waits for {}, and its routers get no routes. Put all routers into one "
        "ExaBGP, or give each its own actor",
        note.empty() ? "" : "; ", config.pipe.string());
  }
  if (speaker == Receipt::kNoSession) {
    throw Error(note.empty() ? "its ExaBGP has no session, or does not answer" : note);
  }
  if (speaker == Receipt::kRefused) {
    state.trouble = "ExaBGP refuses to withdraw a route. Its log says why, and restarting it clears its routes";
  }
  state.trouble += state.trouble.empty() || note.empty() ? note : "; " + note;
  return state;
}

void Announcer::renew(const Descriptor& pipe, std::uint64_t id, Lease& lease, Time now) {
  if (lease.receipt == Receipt::kNone || now - lease.checked >= kRecheck) {
    const Receipt before = std::exchange(lease.receipt, receipt_for(pipe, id));
    lease.checked = now;
    // Another actor may have withdrawn it, a moment before this one would.
    lease.sent = lease.receipt != before && lease.receipt == Receipt::kNone ? now : lease.sent;
    if (lease.receipt != before && lease.receipt == Receipt::kRefused) {
      report_->count(Event::kExabgpFailure);
    }
  }
  if (now - lease.sent >= (lease.receipt == Receipt::kNone ? kRecheck : kRenewal) && send(pipe, lease.command)) {
    lease.sent = now;
  }
}

bool Announcer::is_stuck(const Descriptor& pipe, Time now) {
  int unread = 0;
  ::ioctl(pipe.fd(), FIONREAD, &unread);
  unread_since_ = unread == 0 ? std::nullopt : std::optional(unread_since_.value_or(now));
  return now - unread_since_.value_or(now) > kPatience;
}

}  // namespace tallycast::detector
