// The coordinator's dealings with operators' orders.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "detector/bans/coordinator.hpp"
#include "detector/policy/prefix_search.hpp"

namespace tallycast::detector {
namespace {

using enum CommandResult::Outcome;

/// One text, such as a ticket's number, may serve different orders.
std::uint64_t digest_of(const Command& command, bool ban) {
  return name_of(fmt::format("{} {} {}", ban ? "ban" : "unban", command.prefix ? command.prefix->to_string() : "all",
                             command.request));
}

std::uint64_t digest_of(const Command& command) { return digest_of(command, command.ban); }

bool is_exempt(const Order* order, Time now) { return order != nullptr && order->exempts_at(now); }

bool is_banned(const Order* order, Time now) { return order != nullptr && order->bans_at(now); }

Duration length_of(const Command& command) {
  return command.lasts.value_or(command.ban ? Duration::zero() : kDefaultExemption);
}

/// Never zero.
std::uint32_t terms_of(Duration lasts, const std::string& response) {
  return static_cast<std::uint32_t>(name_of(fmt::format("{} {}", lasts.count(), response))) | 1U;
}

/// How many of kMostBansByHand the orders for other prefixes take.
std::size_t others_by_hand(const OrderSet& orders, const Prefix& prefix) {
  std::size_t count = 0;
  for (const auto& [ordered, other] : orders.live()) {
    if (other.is_ban() && ordered != prefix) {
      count += other.handling.diverts ? other.parts(ordered).size() + other.lifted_parts.size() : 1;
    }
  }
  return count;
}

/// Whether a ban does all that an earlier one asked for.
bool carries_on(const Order& order, const Order& old) {
  return order.handling == old.handling && order.ban_end().value_or(Time::max()) >= old.ban_end().value_or(Time::max());
}

/// Names the earlier ban of the same prefix, unless the new one carries it on.
std::string what_it_replaced(const Order& order, const Order& old) {
  if (carries_on(order, old)) {
    return "";
  }
  const std::string author = Author::decode(old.extensions).name;
  const auto minutes = std::chrono::ceil<std::chrono::minutes>(old.end() - order.given).count();
  return fmt::format("it has replaced the {} that {} ordered, which had {}",
                     old.handling.response.empty() ? "ban" : fmt::format("response '{}'", old.handling.response),
                     author.empty() ? "an operator" : author,
                     old.ban_end() ? fmt::format("{} min left", minutes) : "no end");
}

}  // namespace

CommandResult Coordinator::carry_out(const Command& command, bool knows_all, Time now) {
  if (const OrderSet::Request* first = board_.orders().request(digest_of(command))) {
    return repeat(command, *first, now);
  }
  // A plan takes time in proportion to all orders, and most commands need none.
  if (!command.ban && (!command.prefix || !is_banned(board_.orders().find(*command.prefix), now))) {
    plan(now);
  }
  // An order would make actors that only watch call each other from then on.
  const bool is_moot = !has_work() && (knows_all || command.ban);
  CommandResult result;
  if (command.amends) {
    result = command.ban ? resume(command, now) : move_exemption(command, now);
  } else if (command.prefix) {
    result = command.ban ? ban(command, now) : unban(command, knows_all, now);
  } else if (command.ban) {
    board_.change_orders([](OrderSet& orders) { orders.resume_bans(); });
  } else if (!is_moot) {
    result = unban_all(command, now);
  }
  // A refusal is noted too, since an attempt that is still on its way must not take effect.
  if (!is_moot && result.outcome != kUnavailable) {
    const OrderSet::Request request{digest_of(command), result.outcome != kDone, stamp(now),
                                    terms_of(length_of(command), command.response)};
    board_.change_orders([&](OrderSet& orders) { orders.add({request}); });
  }
  wake_for_work(now);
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
  const Order* order = command.prefix ? orders.find(filed_under(command).front()) : orders.last_unban_of_all();
  const bool is_old = first.terms == 0 && order != nullptr && order->request == first.digest;
  if (const std::uint32_t terms = is_old ? terms_of(order->lasts, order->handling.response) : first.terms;
      terms != 0 && terms != terms_of(length_of(command), command.response)) {
    return {kRefused, fmt::format("this request was carried out with another time{}. A new order needs a new text",
                                  command.ban ? " or response" : "")};
  }
  if (command.ban) {
    return {};
  }
  if (command.prefix) {
    return {.exempt_until = exempt_until(*command.prefix, now)};
  }
  return {kDone, bans(now).empty() ? "" : "there have been new bans since this request was carried out",
          order != nullptr && order->exempts_at(now) ? std::optional(order->end()) : std::nullopt};
}

std::vector<Prefix> Coordinator::announced_for(const Prefix& ordered, Time now) const {
  const Order* const order = board_.orders().find(ordered);
  return is_banned(order, now) ? order->parts(ordered) : std::vector<Prefix>();
}

std::vector<Prefix> Coordinator::unconfirmed_for(const Prefix& ordered, Time now) {
  std::vector<Prefix> parts = announced_for(ordered, now);
  const std::map<Route, std::uint64_t>& routes = plan(now).routes;
  std::erase_if(parts, [&](const Prefix& it) { return !routes.contains({it}) || is_accepted(routes.at({it}), now); });
  return parts;
}

std::vector<Prefix> Coordinator::filed_under(const Command& command) const {
  std::vector<Prefix> found;
  const std::uint64_t digest = digest_of(command);
  for (const auto& [prefix, order] : board_.orders().live()) {
    if (order.request == digest) {
      found.push_back(prefix);
    }
  }
  return found.empty() ? std::vector{*command.prefix} : found;
}

bool Coordinator::is_diverted_into(const Prefix& prefix) const {
  const auto is_inside = [&](const Prefix& part) { return prefix.contains(part); };
  return std::ranges::any_of(board_.orders().live(), [&](const auto& it) {
    const auto& [ordered, order] = it;
    return order.is_ban() && order.handling.diverts && (ordered.contains(prefix) || prefix.contains(ordered)) &&
           std::ranges::any_of(order.parts(ordered), is_inside);
  });
}

std::optional<Time> Coordinator::exempt_until(const Prefix& prefix, Time now) const {
  Time end = now;
  for (unsigned length = 0; length <= prefix.length(); ++length) {
    if (const Prefix wider(prefix.address(), length); board_.orders().exempts(wider, now)) {
      end = std::max(end, board_.orders().find(wider)->end());
    }
  }
  return end > now ? std::optional(end) : std::nullopt;
}

bool Coordinator::stands(const Command& command) const {
  const OrderSet& orders = board_.orders();
  if (command.prefix) {
    const Order* order = orders.find(*command.prefix);
    return order != nullptr && order->request == digest_of(command);
  }
  return std::ranges::none_of(std::views::values(orders.live()),
                              [&](const Order& it) { return command.ban ? orders.is_suspended(it) : it.is_ban(); });
}

Handling Coordinator::diversion_in(const Prefix& prefix) const {
  // A flood's diversion around the prefix stays, so its traffic is diverted as before.
  for (unsigned length = 0; length < prefix.length(); ++length) {
    if (const auto wider = plan_.bans.find({Prefix(prefix.address(), length)});
        wider != plan_.bans.end() && wider->second.handling.diverts && wider->second.lease) {
      return {};
    }
  }
  for (auto inner = plan_.bans.lower_bound({prefix});
       inner != plan_.bans.end() && prefix.contains(*inner->first.prefix); ++inner) {
    if (inner->second.handling.diverts) {
      return {inner->second.handling.response, inner->second.ordered.has_value()};
    }
  }
  const Order* const old = board_.orders().find(prefix);
  return old == nullptr || old->is_ban() ? Handling{} : old->handling;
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
      if (prefix && !order.is_ban()) {
        const Order* const old = orders.find(*prefix);
        order.handling = diversion_in(*prefix);
        order.handling.diverts = order.handling.diverts || (is_banned(old, order.given) && old->handling.diverts);
      }
      order.id = {life_, ++orders_given_};
      orders.add(prefix, order);
    }
  });
}

Order Coordinator::order_for(const Command& command, Time now) {
  return {.kind = command.ban ? Order::Kind::kBan : Order::Kind::kExemption,
          .request = digest_of(command),
          .stamp = stamp(now),
          .given = now,
          .lasts = length_of(command),
          .extensions = command.author.encode()};
}

CommandResult Coordinator::ban(const Command& command, Time now) {
  const auto refuse = [](const Prefix& prefix, const std::string& cause) {
    return CommandResult{kRefused, fmt::format("{} cannot be banned, as {}", prefix.to_string(), cause)};
  };
  const Prefix& prefix = *command.prefix;
  if (rules_.config.watch_only()) {
    return refuse(prefix, "the rules file names no JSON file, script or ExaBGP pipe under [actions]");
  }
  const ExabgpConfig& exabgp = rules_.config.exabgp;
  const Response* const named = exabgp.response(command.response);
  const Response& response = named != nullptr ? *named : exabgp.blackhole;
  const std::vector<Prefix> parts = response.announced_for(prefix, exabgp.max_announcements);
  if (parts.empty()) {
    return refuse(prefix, "its response would need more routes than max_announcements");
  }
  const OrderSet& orders = board_.orders();
  if (others_by_hand(orders, prefix) + parts.size() > kMostBansByHand) {
    return refuse(prefix, fmt::format("there are {} bans by hand already", kMostBansByHand));
  }
  Order order = order_for(command, now);
  order.handling = {command.response, response.diverts};
  order.length = static_cast<std::uint8_t>(response.diverts ? parts.front().length() : 0);
  for (const Prefix& part : parts) {
    if (const std::optional<std::string> cause = rules_.veto(part, order.handling)) {
      return rules_.is_undecided(part, order.handling)
                 ? CommandResult{kUnavailable, "it has yet to read the changes of prefixes"}
                 : refuse(part, *cause);
    }
    // It was filed under what it announces, so it may be this address's or a neighbour's.
    if (const Order* old = orders.find(part); !prefix.contains(part) && is_banned(old, now) && old->length == 0 &&
                                              old->handling.diverts && !carries_on(order, *old)) {
      return refuse(prefix,
                    fmt::format("{0} is diverted by an order of release 0.9.0 or before, which does not say for "
                                "which address. Give this order for {0}, or unban that first",
                                part.to_string()));
    }
  }
  const Lease* lease = first_lease({prefix});
  order.since = lease == nullptr || parts.front() != prefix ? order.stamp : lease->start.stamp;
  CommandResult result;
  const Order* const old = orders.find(prefix);
  if (const std::optional<Time> end = orders.exemption_end(prefix, now)) {
    order.after_exemption = std::max(now - *end, Duration::zero());
  }
  if (old != nullptr && old->bans_at(now)) {
    order.earlier_request = old->request;
    order.earlier_stamp = old->stamp;
    order.since = old->since;
    result.cause = what_it_replaced(order, *old);
  } else if (is_exempt(old, now) && !prefix.contains(parts.front())) {
    result.cause = "its exemption has ended, so a flood gets it banned by itself too";
  }
  give({prefix}, std::move(order));
  std::vector<std::string> warnings = clear_parts(prefix, now);
  warnings.insert(warnings.begin(), result.cause);
  std::erase(warnings, "");
  return {kDone, fmt::to_string(fmt::join(warnings, ", and "))};
}

std::vector<std::string> Coordinator::clear_parts(const Prefix& ordered, Time now) {
  const OrderSet& orders = board_.orders();
  const Order order = *orders.find(ordered);
  std::string suspended;
  std::string replaced;
  for (const Prefix& part : order.parts(ordered)) {
    const Order* const old = part == ordered ? nullptr : orders.find(part);
    if (is_exempt(old, now) && !ordered.contains(part)) {
      suspended =
          fmt::format("the exemption of {} is out of force for as long as this diversion stands", part.to_string());
    } else if (is_exempt(old, now)) {
      move_exemption({.prefix = part, .lasts = Duration::zero()}, now);
    } else if (old != nullptr && old->is_ban() && old->length == 0 && old->handling.diverts && ordered.contains(part)) {
      replaced = std::max(replaced, what_it_replaced(order, *old));
      drop_orders({part});
    }
  }
  return {replaced, suspended};
}

CommandResult Coordinator::resume(const Command& command, Time now) {
  const Order* const old = board_.orders().find(*command.prefix);
  if (!is_banned(old, now) || !board_.orders().is_suspended(*old)) {
    return {kNotBanned, fmt::format("{} has no ban that a restore has suspended", command.prefix->to_string())};
  }
  Order order = *old;
  order.kind = Order::Kind::kBan;
  order.earlier_request = std::exchange(order.request, digest_of(command));
  order.earlier_stamp = std::exchange(order.stamp, stamp(now));
  give({command.prefix}, std::move(order));
  return {};
}

CommandResult Coordinator::unban(const Command& command, bool knows_all, Time now) {
  const Prefix& prefix = *command.prefix;
  const Order* const old = board_.orders().find(prefix);
  if (command.lasts && board_.orders().exempts(prefix, now)) {
    return move_exemption(command, now);
  }
  // An actor with other rules may enforce a ban that this one does not.
  const bool has_ban = is_banned(old, now) || plan_.called_for.contains(prefix) || is_diverted_into(prefix) ||
                       first_within(plan_.upheld.diversions, prefix) != nullptr;
  const bool gives_up =
      !has_ban && std::ranges::any_of(board_.of(RecordKind::kScript, {prefix}), [](const OutputRecord& told) {
        return !told.on && (told.failed || (told.runner && told.runs > 1));
      });
  // One out of reach may enforce a ban that this one lacks.
  const bool may_have_ban = !knows_all && (!rules_.veto(prefix, {}) || rules_.is_undecided(prefix, {}));
  if (!has_ban && !gives_up && !may_have_ban && !rules_.may_be_policed(prefix)) {
    const auto near = std::ranges::find_if(plan_.bans, [&](const auto& ban) {
      return ban.first.prefix && (ban.first.prefix->contains(prefix) || prefix.contains(*ban.first.prefix));
    });
    return {kNotBanned,
            fmt::format("{} is not banned{}", prefix.to_string(),
                        near == plan_.bans.end() ? "" : ", but " + near->first.prefix->to_string() + " is")};
  }
  Order order = order_for(command, now);
  if (!command.lasts && is_exempt(old, now) && (gives_up || old->end() > order.end())) {
    std::tie(order.given, order.dating, order.lasts, order.extensions) =
        std::tie(old->given, old->dating, old->lasts, old->extensions);
  }
  if (const std::optional<CommandResult> refusal = lack_of_room(order, old, now)) {
    return *refusal;
  }
  give({prefix}, std::move(order));
  return {kDone, gives_up ? "its unban script has failed, and is now run for the last time" : "",
          exempt_until(prefix, now)};
}

CommandResult Coordinator::move_exemption(const Command& command, Time now) {
  const Order* const old = board_.orders().find(*command.prefix);
  if (!is_exempt(old, now)) {
    return {kNotBanned, fmt::format("{} is not exempt", command.prefix->to_string())};
  }
  Order order = order_for(command, now);
  order.since = old->unbanned_at();
  give({command.prefix}, std::move(order));
  return {.exempt_until = exempt_until(*command.prefix, now)};
}

CommandResult Coordinator::unban_all(const Command& command, Time now) {
  Order order = order_for(command, now);
  if (const std::optional<CommandResult> refusal = lack_of_room(order, nullptr, now)) {
    return *refusal;
  }
  std::set<Prefix> all = plan_.called_for;
  for (const auto& [prefix, old] : board_.orders().live()) {
    if (old.is_ban()) {
      all.insert(prefix);
    }
  }
  // What is out of force gets an exemption of no length, so that it does not come back and a new flood is banned.
  std::vector<std::optional<Prefix>> banned;
  std::vector<std::optional<Prefix>> out_of_force;
  for (const Prefix& prefix : all) {
    const bool is_in_force =
        plan_.bans.contains({prefix}) || (lacks_orders() ? plan_.upheld : plan_.undecided).contains(prefix);
    if (const Order* old = board_.orders().find(prefix); !is_exempt(old, is_in_force ? order.end() : now)) {
      (is_in_force ? banned : out_of_force).emplace_back(prefix);
    }
  }
  banned.emplace_back();
  give(banned, order);
  const std::optional<Time> end = order.exempts_at(now) ? std::optional(order.end()) : std::nullopt;
  order.lasts = {};
  give(out_of_force, std::move(order));
  return {.exempt_until = end};
}

std::optional<CommandResult> Coordinator::lack_of_room(const Order& exemption, const Order* old, Time now) const {
  const auto runs = [now](const auto& it) { return it.second.exempts_at(now); };
  if (!exemption.exempts_at(now) || is_exempt(old, now) ||
      std::ranges::count_if(board_.orders().live(), runs) < std::ptrdiff_t{kMostExemptions}) {
    return std::nullopt;
  }
  return {{kRefused, fmt::format("{} prefixes are exempt already, so unban with a time of 0", kMostExemptions)}};
}

std::string Coordinator::shortfall_of_unban(const Prefix& prefix, Time now) const {
  const Order* const own = board_.orders().find(prefix);
  if (is_banned(own, now)) {
    return "it has been banned again since";
  }
  for (unsigned length = 0; length < prefix.length(); ++length) {
    if (const Prefix wider(prefix.address(), length); plan_.bans.contains({wider})) {
      return fmt::format("the ban of {} still covers it", wider.to_string());
    }
  }
  if (const auto inner = plan_.bans.lower_bound({prefix});
      inner != plan_.bans.end() && prefix.contains(*inner->first.prefix)) {
    return inner->second.ordered ? fmt::format("the ban of {} by hand stands", inner->second.ordered->to_string())
                                 : "it has been banned again since";
  }
  return own != nullptr && exempt_until(prefix, now) > own->end() ? "a wider exemption holds it for longer" : "";
}

std::optional<std::string> Coordinator::shortfall(const Prefix& prefix, bool ban, Time now) {
  const Plan& present = plan(now);
  if (!ban) {
    return shortfall_of_unban(prefix, now);
  }
  const std::vector<Prefix> parts = announced_for(prefix, now);
  if (parts.empty() || !board_.orders().find(prefix)->lifted_parts.empty()) {
    return parts.empty() ? "it has been lifted since" : "a part of it has been lifted since";
  }
  const ExabgpConfig& exabgp = rules_.config.exabgp;
  const Handling& handling = board_.orders().find(prefix)->handling;
  for (const Prefix& part : parts) {
    const std::string name = parts.size() == 1 ? "it" : part.to_string();
    const auto item = present.bans.find({part});
    if (item == present.bans.end() || !item->second.ordered) {
      return dissent_.empty() ? name + " is suspended"
                              : "nothing is done, as an actor has other rules, which forbid " + name;
    }
    if (item->second.ordered != prefix && item->second.handling != handling) {
      return fmt::format("{} has the response of the order for {}, as long as that stands", name,
                         item->second.ordered->to_string());
    }
    if (const auto end = board_.orders().find(prefix)->ban_end(); end && item->second.ordered_until != end) {
      return name + " stays banned for longer, by another order";
    }
    if (!present.routes.contains({part}) && !exabgp.pipe.empty()) {
      return fmt::format("{} has no route until there is room, as max_announcements is {}", name,
                         exabgp.max_announcements);
    }
  }
  return unconfirmed_for(prefix, now).empty() ? std::optional("") : std::nullopt;
}

}  // namespace tallycast::detector
