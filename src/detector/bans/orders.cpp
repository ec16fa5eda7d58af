// The coordinator's dealings with operators' orders.
#include <fmt/format.h>

#include <algorithm>

#include "detector/bans/coordinator.hpp"
#include "detector/policy/prefix_search.hpp"

namespace tallycast::act {
namespace {

using ingest::Prefix;
using enum CommandResult::Outcome;

/// An actor may be this late with a proof, so an exemption is kept for this long after its end and a linger.
constexpr Duration kLatestProof = std::chrono::minutes(1);

/// One text, such as a ticket's number, may serve different orders.
std::uint64_t digest_of(const Command& command, bool ban) {
  return name_of(fmt::format("{} {} {}", ban ? "ban" : "unban", command.prefix ? command.prefix->to_string() : "all",
                             command.request));
}

std::uint64_t digest_of(const Command& command) { return digest_of(command, command.ban); }

bool is_exempt(const Order* order, Time now) { return order != nullptr && !order->is_ban() && order->end() > now; }

}  // namespace

CommandResult Coordinator::carry_out(const Command& command, bool knows_all, Time now) {
  if (const OrderSet::Request* first = board_.orders().request(digest_of(command))) {
    return repeat(command, *first, now);
  }
  plan(now);
  // An order would make actors that only watch call each other from then on.
  const bool is_moot = !has_work() && (knows_all || command.ban);
  CommandResult result;
  if (command.prefix) {
    result = command.ban ? ban(command, now) : unban(command, knows_all, now);
  } else if (command.ban) {
    board_.change_orders([](OrderSet& orders) { orders.resume_bans(); });
  } else if (!is_moot) {
    result = unban_all(command, now);
  }
  // A refusal is noted too, since an attempt that is still on its way must not take effect.
  if (!is_moot && result.outcome != kUnavailable) {
    const OrderSet::Request request{digest_of(command), result.outcome != kDone, stamp(now)};
    board_.change_orders([&](OrderSet& orders) { orders.add({request}); });
  }
  return result;
}

CommandResult Coordinator::repeat(const Command& command, const OrderSet::Request& first, Time now) {
  if (first.was_refused) {
    return {command.ban ? kRefused : kNotBanned, "the order was refused, when this request was first made"};
  }
  const OrderSet& orders = board_.orders();
  const OrderSet::Request* opposite = orders.request(digest_of(command, !command.ban));
  if (opposite != nullptr && !opposite->was_refused && opposite->stamp > first.stamp) {
    return {kRefused,
            "this request was carried out, and then undone under the same text. A new order needs a new text"};
  }
  const std::vector<Prefix> prefixes = prefixes_of(command);
  const Order* order = prefixes.empty() ? orders.last_unban_of_all() : orders.find(prefixes.front());
  if (command.ban && order != nullptr && order->request == first.digest &&
      (order->lasts != command.lasts.value_or(Duration::zero()) || order->handling.response != command.response)) {
    return {kRefused, "this request was carried out with another time or response. A new order needs a new text"};
  }
  std::optional<Time> exempt_until;
  if (!command.ban && order != nullptr) {
    if (order->request == first.digest && order->lasts != command.lasts.value_or(kDefaultExemption)) {
      return {kRefused, "this request was carried out with another time. A new order needs a new text"};
    }
    exempt_until = is_exempt(order, now) ? std::optional(order->end()) : std::nullopt;
  }
  const bool is_outdated = !command.ban && !command.prefix && !plan(now).called_for.empty();
  return {kDone, is_outdated ? "there have been new bans since this request was carried out" : "", exempt_until};
}

std::vector<Prefix> Coordinator::prefixes_of(const Command& command) const {
  const ExabgpConfig& exabgp = rules_.config.exabgp;
  const Response* const named = exabgp.response(command.response);
  const Response& response = named != nullptr ? *named : exabgp.blackhole;
  return command.prefix ? response.announced_for(*command.prefix, exabgp.max_announcements) : std::vector<Prefix>();
}

bool Coordinator::stands(const Command& command) const {
  const OrderSet& orders = board_.orders();
  if (command.prefix) {
    return std::ranges::all_of(prefixes_of(command), [&](const Prefix& prefix) {
      const Order* order = orders.find(prefix);
      return order != nullptr && order->request == digest_of(command);
    });
  }
  return std::ranges::none_of(std::views::values(orders.live()),
                              [&](const Order& it) { return command.ban ? orders.is_suspended(it) : it.is_ban(); });
}

void Coordinator::give(const std::vector<std::optional<Prefix>>& prefixes, Order order) {
  board_.change_orders([&](OrderSet& orders) {
    std::size_t bytes = 0;
    for (const Order& one : std::views::values(orders.live())) {
      bytes += one.extensions.size();
    }
    for (const std::optional<Prefix>& prefix : prefixes) {
      // No order is refused for lack of room for its author.
      if (bytes += order.extensions.size(); bytes > kMostBytesOfAuthors) {
        order.extensions.clear();
      }
      order.id = {life_, ++orders_given_};
      orders.add(prefix, order);
    }
  });
}

void Coordinator::drop_orders(const std::vector<Prefix>& prefixes) {
  if (!prefixes.empty()) {
    board_.change_orders(
        [&](OrderSet& orders) { std::ranges::for_each(prefixes, [&](const Prefix& it) { orders.lift(it); }); });
  }
}

CommandResult Coordinator::ban(const Command& command, Time now) {
  const auto refuse = [](const Prefix& prefix, const std::string& cause) {
    return CommandResult{kRefused, fmt::format("{} cannot be banned, as {}", prefix.to_string(), cause)};
  };
  const Response* const response = rules_.config.exabgp.response(command.response);
  const Handling handling{command.response, response != nullptr && response->diverts};
  const std::vector<Prefix> prefixes = prefixes_of(command);
  const OrderSet& orders = board_.orders();
  const auto is_new = [&](const Prefix& prefix) {
    return orders.find(prefix) == nullptr || !orders.find(prefix)->is_ban();
  };
  if (rules_.config.watch_only()) {
    return refuse(*command.prefix, "the rules file names no JSON file, script or ExaBGP pipe under [actions]");
  }
  if (prefixes.empty()) {
    return refuse(*command.prefix, "its response would need more routes than max_announcements");
  }
  if (const auto more = std::ranges::count_if(prefixes, is_new);
      more != 0 && more + std::ranges::count_if(std::views::values(orders.live()), &Order::is_ban) >
                       std::ptrdiff_t{kMostBansByHand}) {
    return refuse(*command.prefix, fmt::format("there are {} bans by hand already", kMostBansByHand));
  }
  for (const Prefix& prefix : prefixes) {
    if (const std::optional<std::string> cause = rules_.veto(prefix, handling)) {
      return rules_.is_undecided(prefix, handling)
                 ? CommandResult{kUnavailable, "it has yet to read the changes of prefixes"}
                 : refuse(prefix, *cause);
    }
  }
  const Order order{.request = digest_of(command),
                    .stamp = stamp(now),
                    .given = now,
                    .lasts = command.lasts.value_or(Duration::zero()),
                    .handling = handling,
                    .extensions = command.author.encode()};
  for (const Prefix& prefix : prefixes) {
    give({prefix}, ban_order(prefix, order));
  }
  return {};
}

Order Coordinator::ban_order(const Prefix& prefix, Order order) const {
  const Record* wish = first_wish({prefix});
  order.since = wish == nullptr ? order.stamp : wish->since;
  if (const Order* old = board_.orders().find(prefix); old != nullptr && old->is_ban()) {
    order.earlier_request = old->request;
    order.earlier_stamp = old->stamp;
    order.since = old->since;
  }
  return order;
}

CommandResult Coordinator::unban(const Command& command, bool knows_all, Time now) {
  const Prefix& prefix = *command.prefix;
  // A response may have divided it.
  bool has_parts = false;
  std::vector<std::optional<Prefix>> parts_by_hand;
  for (auto inner = plan_.bans.upper_bound({prefix});
       inner != plan_.bans.end() && prefix.contains(*inner->first.prefix); ++inner) {
    has_parts = has_parts || inner->second.handling.diverts;
    if (inner->second.handling.diverts && inner->second.by_hand) {
      parts_by_hand.push_back(inner->first.prefix);
    }
  }
  // An actor with other rules may enforce a ban that this one does not, and one out of reach a ban that it lacks.
  if (has_parts || plan_.called_for.contains(prefix) ||
      (!knows_all && (!rules_.veto(prefix, {}) || rules_.is_undecided(prefix, {}))) ||
      (command.lasts && is_exempt(board_.orders().find(prefix), now))) {
    CommandResult result = exempt({prefix}, command, now);
    if (result.outcome == kDone && !parts_by_hand.empty()) {
      Command at_once = command;
      at_once.lasts = Duration::zero();
      exempt(parts_by_hand, at_once, now);
    }
    return result;
  }
  const auto keeps_failing = [](const Record& told) {
    return !told.on && (told.failed || (told.runner && told.runs > 1));
  };
  if (std::ranges::any_of(board_.of(RecordKind::kScript, {prefix}), keeps_failing)) {
    CommandResult result = exempt({prefix}, command, now);
    if (result.outcome == kDone) {
      result.cause = "its unban script has failed, and is now run for the last time";
    }
    return result;
  }
  const auto near = std::ranges::find_if(
      plan_.called_for, [&](const Prefix& other) { return other.contains(prefix) || prefix.contains(other); });
  return {kNotBanned, fmt::format("{} is not banned{}", prefix.to_string(),
                                  near == plan_.called_for.end() ? "" : ", but " + near->to_string() + " is")};
}

CommandResult Coordinator::unban_all(const Command& command, Time now) {
  std::vector<std::optional<Prefix>> prefixes(plan_.called_for.begin(), plan_.called_for.end());
  prefixes.emplace_back();
  return exempt(prefixes, command, now);
}

CommandResult Coordinator::exempt(const std::vector<std::optional<Prefix>>& prefixes, const Command& command,
                                  Time now) {
  const Duration lasts = command.lasts.value_or(kDefaultExemption);
  const bool is_timed = lasts > Duration::zero();
  const auto runs = [now](const auto& it) { return is_exempt(&it.second, now); };
  if (is_timed && std::ranges::count_if(board_.orders().live(), runs) >= std::ptrdiff_t{kMostExemptions}) {
    return {kRefused, fmt::format("{} prefixes are exempt already, so unban with a time of 0", kMostExemptions)};
  }
  Order order{.kind = Order::Kind::kExemption,
              .request = digest_of(command),
              .stamp = stamp(now),
              .given = now,
              .lasts = lasts};
  order.extensions = command.author.encode();
  give(prefixes, order);
  return {.exempt_until = is_timed ? std::optional(now + lasts) : std::nullopt};
}

// The actor that took an unban of all could name only the floods whose bans it had heard of.
void Coordinator::complete_unban_of_all(Time now) {
  const Order* all = board_.orders().last_unban_of_all();
  if (all == nullptr) {
    return;
  }
  std::vector<std::optional<Prefix>> missed;
  const std::set<Subject>& exempt = plan(now).exempt;
  for (const Record& wish : board_.of(RecordKind::kWish)) {
    const std::optional<Prefix>& prefix = wish.subject.target.prefix;
    // Either test alone may rest on a wrong wall clock.
    const bool was_banned = wish.on && wish.since < all->stamp && wish.began < all->given;
    if (was_banned && prefix && wish.at < all->end() && !exempt.contains(wish.subject) && end_of(wish) >= now) {
      if (const Order* own = board_.orders().find(*prefix); own == nullptr || own->stamp < all->stamp) {
        missed.push_back(prefix);
      }
    }
  }
  if (!missed.empty()) {
    Order exemption = *all;
    exemption.request = 0;
    give(missed, std::move(exemption));
  }
}

// Any one actor may be alone in knowing of an unban that the backup lacks, unless this one was there to hear of it.
void Coordinator::settle_restore(Time now) {
  const bool knows_all = follows_orders_ || (crew_.all_answer(now) && crew_.all_in_step(0, now));
  if (board_.is_caught_up() && board_.orders().is_restoring() && knows_all) {
    board_.change_orders([](OrderSet& orders) { orders.settle_restore(); });
  }
  follows_orders_ = follows_orders();
}

bool Coordinator::follows_orders() const {
  return crew_.is_actor() && (follows_orders_ || (board_.is_caught_up() && !board_.orders().is_restoring()));
}

void Coordinator::drop_old_orders(Time now) {
  Time oldest_proof = now - rules_.config.linger - kLatestProof;
  for (const Subject& wish : plan(now).exempt) {
    oldest_proof = std::min(oldest_proof, board_.find(wish)->at);
  }
  std::vector<Prefix> old;
  for (const auto& [prefix, order] : board_.orders().live()) {
    // A wall clock that is ahead must not end it for the actors that know better.
    const Time end = order.dating == Order::Dating::kSteadyClocks ? order.end() : born_ + order.lasts;
    if (const Time later = std::max(end, order.end());
        order.is_ban() ? order.ban_end() && later < now : later < oldest_proof) {
      old.push_back(prefix);
    }
  }
  drop_orders(old);
}

// Otherwise a ban would come back unasked, whenever the rules allowed it again. But rules that not all actors have may
// be older than the ban, and so may those of an actor that knows the ban only from the register.
std::vector<std::string> Coordinator::lift_forbidden(Time now) {
  std::vector<std::string> sentences;
  if (!crew_.is_unanimous(now) || rules_.config.watch_only() || !rules_.has_read_prefixes) {
    return sentences;
  }
  std::vector<Prefix> forbidden;
  const BanSet& upheld = plan(now).upheld;
  for (const auto& [prefix, order] : board_.orders().live()) {
    if (!board_.orders().is_in_force(order) || order.ban_end().value_or(now) < now) {
      continue;
    }
    const bool is_from_register = order.dating == Order::Dating::kFromRegister;
    if (upheld.contains(prefix, order.handling)) {
      if (is_from_register) {
        once_upheld_.insert(prefix);
      }
    } else if ((!is_from_register || once_upheld_.contains(prefix)) && rules_.is_forbidden(prefix, order.handling)) {
      sentences.push_back(
          fmt::format("the ban of {} was lifted, as {}", prefix.to_string(), *rules_.veto(prefix, order.handling)));
      forbidden.push_back(prefix);
    }
  }
  drop_orders(forbidden);
  return sentences;
}

std::vector<SuspendedBan> Coordinator::suspended(Time now) {
  std::vector<SuspendedBan> bans;
  const Plan& present = plan(now);
  for (const auto& [prefix, order] : board_.orders().live()) {
    if (order.ban_end().value_or(now) < now) {
      continue;
    }
    const bool is_restored = board_.orders().is_suspended(order);
    const auto ban = present.bans.find({prefix});
    const bool is_allowed = lacks_orders() ? present.upheld.contains(prefix, order.handling)
                                           : ban != present.bans.end() && ban->second.by_hand;
    if (is_restored || (order.is_ban() && !is_allowed && !present.undecided.contains(prefix, order.handling))) {
      bans.push_back({prefix, time_of(order.since, now), is_restored});
    }
  }
  return bans;
}

std::vector<Exemption> Coordinator::exemptions(Time now) {
  std::set<Prefix> flooded;
  for (const Subject& subject : plan(now).exempt) {
    if (const Record& wish = *board_.find(subject); !wish.lingers && crew_.is_alive(subject.actor, now)) {
      flooded.insert(*subject.target.prefix);
    }
  }
  std::vector<Exemption> exemptions;
  for (const auto& [prefix, order] : board_.orders().live()) {
    if (is_exempt(&order, now)) {
      const bool is_over = longest_around(flooded, prefix) != nullptr || first_within(flooded, prefix) != nullptr;
      exemptions.push_back({prefix, order.given, order.end(), is_over, Author::decode(order.extensions)});
    }
  }
  return exemptions;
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
