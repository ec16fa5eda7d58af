// The coordinator's dealings with operators' orders.
#include <fmt/format.h>

#include <algorithm>

#include "detector/act/backup.hpp"
#include "detector/act/coordinator.hpp"

namespace tallycast::act {
namespace {

using ingest::Prefix;

Subject order_for(const Prefix& prefix) { return {RecordKind::kOrder, {prefix}}; }

/// One text, such as a ticket's number, may serve different orders.
Subject request_for(bool ban, const std::optional<Prefix>& prefix, const std::string& request) {
  return {
      .kind = RecordKind::kRequest,
      .name = name_of(fmt::format("{} {} {}", ban ? "ban" : "unban", prefix ? prefix->to_string() : "all", request))};
}

}  // namespace

bool Coordinator::is_carried_out(bool ban, const std::optional<Prefix>& prefix, const std::string& request) const {
  const Record* first = board_.find(request_for(ban, prefix, request));
  return first != nullptr && first->text.empty();
}

std::string Coordinator::once(bool ban, const std::optional<Prefix>& prefix, const std::string& request, Time now,
                              const std::function<std::string()>& carry_out) {
  const Subject subject = request_for(ban, prefix, request);
  if (const Record* first = board_.find(subject)) {
    if (!first->text.empty()) {
      throw Error(first->text + ", when this request was first made");
    }
    const Record* opposite = board_.find(request_for(!ban, prefix, request));
    if (opposite != nullptr && opposite->text.empty() && opposite->stamp > first->stamp) {
      throw Error("this request was carried out, and then undone under the same text. A new order needs a new text");
    }
    return !prefix && !plan(now).called_for.empty() ? "there have been new bans since this request was carried out"
                                                    : "";
  }
  if (!has_work()) {
    return prefix ? carry_out() : "";
  }
  try {
    std::string warning = carry_out();
    write({.subject = subject}, now);
    return warning;
  } catch (const Error& error) {
    // An attempt that is still on its way must not take effect either.
    write({.subject = subject, .text = error.what()}, now);
    throw;
  }
}

std::string Coordinator::ban(const Prefix& prefix, const std::string& request, Time now) {
  const auto refuse = [&](std::string_view cause) {
    throw Error(fmt::format("{} cannot be banned, as {}", prefix.to_string(), cause));
  };
  return once(true, prefix, request, now, [&] {
    if (rules_.config.watch_only()) {
      refuse("the rules file names no JSON file, script or ExaBGP pipe under [actions]");
    }
    if (const std::optional<std::string> cause = rules_.veto(prefix)) {
      refuse(*cause);
    }
    const Record* old = board_.find(order_for(prefix));
    const bool is_new = old == nullptr || !old->on;
    if (is_new &&
        std::ranges::count_if(board_.of(RecordKind::kOrder), &Record::on) >= std::ptrdiff_t{kMostBansByHand}) {
      refuse(fmt::format("there are {} bans by hand already", kMostBansByHand));
    }
    write({.subject = order_for(prefix), .on = true, .since = is_new ? first_wished({prefix}) : old->since, .at = now},
          now);
    return "";
  });
}

std::string Coordinator::unban(const std::optional<Prefix>& prefix, const std::string& request, Time now) {
  return once(false, prefix, request, now, [&]() -> std::string {
    if (prefix) {
      return lift(*prefix, now);
    }
    // The sweep also lifts the bans that this actor has not heard of.
    const std::set<Prefix> banned = plan(now).called_for;
    write({.subject = {RecordKind::kSweep}, .at = now}, now);
    for (const Prefix& it : banned) {
      if (first_wished({it}) != 0) {
        write({.subject = order_for(it), .at = now}, now);
      }
    }
    return "";
  });
}

std::string Coordinator::lift(const Prefix& prefix, Time now) {
  // A ban by hand needs no plan, which would be made anew for each of a thousand orders. An actor with other rules may
  // enforce a ban that this one does not.
  const Record* order = board_.find(order_for(prefix));
  if ((order != nullptr && order->on) || plan(now).called_for.contains(prefix)) {
    write({.subject = order_for(prefix), .at = now}, now);
    return "";
  }
  const auto keeps_failing = [](const Record& told) {
    return !told.on && (told.failed || (told.runner && told.runs > 1));
  };
  if (std::ranges::any_of(board_.of(RecordKind::kScript, {prefix}), keeps_failing)) {
    write({.subject = order_for(prefix), .at = order == nullptr ? kLongAgo : order->at}, now);
    return "its unban script has failed, and is now run for the last time";
  }
  const auto near = std::ranges::find_if(
      plan_.called_for, [&](const Prefix& other) { return other.contains(prefix) || prefix.contains(other); });
  throw Error(fmt::format("{} is not banned{}", prefix.to_string(),
                          near == plan_.called_for.end() ? "" : ", but " + near->to_string() + " is"));
}

std::vector<Prefix> Coordinator::suspended(Time now) {
  std::vector<Prefix> prefixes;
  const std::set<Prefix>& upheld = plan(now).upheld;
  for (const Record& order : board_.of(RecordKind::kOrder)) {
    if (order.on && !upheld.contains(*order.subject.target.prefix)) {
      prefixes.push_back(*order.subject.target.prefix);
    }
  }
  return prefixes;
}

// Otherwise a ban would come back unasked, whenever the rules allowed it again. But rules that not all actors have may
// be older than the ban, and so may those of an actor that knows the ban only from the backup.
std::vector<std::string> Coordinator::lift_forbidden(Time now) {
  std::vector<std::string> lifted;
  if (!crew_.leads() || !crew_.is_unanimous(now) || rules_.config.watch_only()) {
    return lifted;
  }
  const std::set<Prefix>& upheld = plan(now).upheld;
  for (const Record& order : board_.of(RecordKind::kOrder)) {
    const Prefix& prefix = *order.subject.target.prefix;
    if (!order.on) {
      continue;
    }
    if (upheld.contains(prefix)) {
      if (is_from_backup(order)) {
        once_upheld_.insert(prefix);
      }
    } else if (!is_from_backup(order) || once_upheld_.contains(prefix)) {
      lifted.push_back(fmt::format("the ban of {} was lifted, as {}", prefix.to_string(), *rules_.veto(prefix)));
      board_.merge(lifting(order));
    }
  }
  return lifted;
}

std::optional<std::string> Coordinator::shortfall(const Prefix& prefix, bool ban, Time now) {
  const Plan& present = plan(now);
  if (!ban) {
    for (unsigned length = 0; length < prefix.length(); ++length) {
      if (const Prefix wider(prefix.address(), length); present.bans.contains({wider})) {
        return fmt::format("the ban of {} still covers it", wider.to_string());
      }
    }
    return present.bans.contains({prefix}) ? "it has been banned again since" : "";
  }
  if (!present.bans.contains({prefix})) {
    return dissent_.empty() ? "it has been lifted since"
                            : "nothing is done, as an actor has other rules, which forbid it";
  }
  const auto route = present.routes.find({prefix});
  if (route == present.routes.end()) {
    return rules_.config.exabgp.pipe.empty()
               ? ""
               : fmt::format("it has no route until there is room, as max_announcements is {}",
                             rules_.config.exabgp.max_announcements);
  }
  return is_accepted(route->second, now) ? std::optional("") : std::nullopt;
}

}  // namespace tallycast::act
