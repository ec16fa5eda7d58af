// What becomes of orders once they are given, and how they are listed.
#include <fmt/format.h>

#include <algorithm>

#include "detector/bans/coordinator.hpp"
#include "detector/policy/prefix_search.hpp"

namespace tallycast::detector {
namespace {

/// An actor may be this late with a proof, so an exemption is kept for this long after the leases that it could void.
constexpr Duration kLatestProof = std::chrono::minutes(1);

}  // namespace

void Coordinator::drop_orders(const std::vector<Prefix>& prefixes) {
  if (prefixes.empty()) {
    return;
  }
  board_.change_orders([&](OrderSet& orders) {
    for (const Prefix& prefix : prefixes) {
      // The exemption that a ban ended takes its place again, with stamps that overrule no other order.
      if (const Order& old = *orders.find(prefix); old.after_exemption) {
        orders.add(prefix, {.kind = Order::Kind::kExemption,
                            .id = {life_, ++orders_given_},
                            .stamp = old.stamp,
                            .since = 1,
                            .given = *old.exemption_end(),
                            .dating = old.dating});
      } else {
        orders.lift(prefix);
      }
    }
  });
}

// Each actor's own rules must not decide it, or actors with different lengths would agree on no route.
void Coordinator::follow_lengths(Time now) {
  if (!crew_.is_unanimous(now)) {
    return;
  }
  std::map<Prefix, unsigned> lengths;
  const std::map<Prefix, Order>& live = board_.orders().live();
  for (const auto& [prefix, order] : live) {
    const Response* const response =
        order.length == 0 ? nullptr : rules_.config.exabgp.response(order.handling.response);
    if (response == nullptr || response->lengths.at(raw(prefix.family())).value_or(prefix.length()) == order.length) {
      continue;
    }
    std::set<Prefix> unbanned = order.lifted_parts;
    const std::set<Prefix> announced = with_wholes(order.parts(prefix));
    const auto is_unfit = [&, &ban = order](const Prefix& part) {
      for (auto inner = live.lower_bound(part); inner != live.end() && part.contains(inner->first); ++inner) {
        if (inner->second.exempts_at(now) && longest_around(announced, inner->first) == nullptr) {
          unbanned.insert(inner->first);
        }
      }
      const bool is_lifted = longest_around(ban.lifted_parts, part) != nullptr;
      return !is_lifted && (first_within(unbanned, part) != nullptr || rules_.veto(part, ban.handling));
    };
    if (const auto parts = response->announced_for(prefix, kMostAnnouncements);
        !parts.empty() && std::ranges::none_of(parts, is_unfit)) {
      lengths[prefix] = parts.front().length();
    }
  }
  if (!lengths.empty()) {
    board_.change_orders([&](OrderSet& orders) { orders.set_lengths(lengths); });
  }
}

// The actor that took an unban of all could name only the floods whose bans it had heard of.
void Coordinator::complete_unban_of_all(Time now) {
  const Order* all = board_.orders().last_unban_of_all();
  if (all == nullptr) {
    return;
  }
  std::vector<std::optional<Prefix>> missed;
  for (const auto& [target, ban] : plan(now).bans) {
    const Lease* const lease = target.prefix && ban.since < all->stamp ? first_lease(target) : nullptr;
    // Either test of its start may rest on a wrong wall clock.
    if (lease != nullptr && lease->start.stamp < all->stamp && lease->start.time < all->given &&
        lease->flood.proved_from < all->end()) {
      if (const Order* own = board_.orders().find(*target.prefix); own == nullptr || own->stamp < all->stamp) {
        missed.push_back(target.prefix);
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
  Duration linger = rules_.config.linger;
  for (const auto& [ingress, longer] : rules_.config.longer_lingers) {
    linger = std::max(linger, longer);
  }
  Time oldest_proof = now - linger - kLongestUnconfirmed - kLatestProof;
  const ExemptionEnds& exemptions = plan(now).exemption_ends;
  for (const Lease& lease : board_.leases()) {
    if (lease.flood.proved_from < oldest_proof && exemptions.voids(lease)) {
      oldest_proof = lease.flood.proved_from;
    }
  }
  std::vector<Prefix> old;
  for (const auto& [prefix, order] : board_.orders().live()) {
    const bool is_lifted = !order.lifted_parts.empty() && order.parts(prefix).empty();
    // A wall clock that is ahead must not end it for the actors that know better.
    const Time end = order.dating == Order::Dating::kSteadyClocks ? order.end() : born_ + order.lasts;
    if (const Time later = std::max(end, order.end());
        order.is_ban() ? (order.ban_end() && later < now) || is_lifted : later < oldest_proof) {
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
  std::vector<std::pair<Prefix, Prefix>> forbidden;
  const BanSet& upheld = plan(now).upheld;
  for (const auto& [prefix, order] : board_.orders().live()) {
    if (!board_.orders().is_in_force(order) || !order.bans_at(now)) {
      continue;
    }
    const bool is_from_register = order.dating == Order::Dating::kFromRegister;
    for (const Prefix& part : order.parts(prefix)) {
      if (upheld.contains(part, order.handling)) {
        if (is_from_register) {
          once_upheld_.insert(part);
        }
      } else if ((!is_from_register || once_upheld_.contains(part)) && rules_.is_forbidden(part, order.handling)) {
        sentences.push_back(
            fmt::format("the ban of {} was lifted, as {}", part.to_string(), *rules_.veto(part, order.handling)));
        forbidden.emplace_back(prefix, part);
      }
    }
  }
  if (!forbidden.empty()) {
    board_.change_orders([&](OrderSet& orders) {
      std::ranges::for_each(forbidden, [&](const auto& it) { orders.lift_part(it.first, it.second); });
    });
  }
  return sentences;
}

std::vector<SuspendedBan> Coordinator::suspended(Time now) {
  std::vector<SuspendedBan> bans;
  const Plan& present = plan(now);
  for (const auto& [prefix, order] : board_.orders().live()) {
    if (!order.bans_at(now)) {
      continue;
    }
    const bool is_restored = board_.orders().is_suspended(order);
    for (const Prefix& part : order.parts(prefix)) {
      const bool is_allowed = (lacks_orders() ? present.upheld : present.agreed).contains(part, order.handling);
      if (is_restored || (!is_allowed && !present.undecided.contains(part, order.handling))) {
        bans.push_back({{.prefix = part,
                         .by_hand = true,
                         .started = time_of(order.since, now),
                         .ends = order.ban_end(),
                         .response = order.handling.response,
                         .author = Author::decode(order.extensions),
                         .ordered = prefix},
                        is_restored});
      }
    }
  }
  std::ranges::stable_sort(bans, {}, &SuspendedBan::prefix);
  return bans;
}

std::vector<Exemption> Coordinator::exemptions(Time now) {
  plan(now);
  const std::set<Prefix> flooded = lessor_.exempt_floods();
  std::vector<Exemption> exemptions;
  for (const auto& [prefix, order] : board_.orders().live()) {
    if (board_.orders().exempts(prefix, now)) {
      const bool is_over = first_within(flooded, prefix) != nullptr;
      const Prefix* const wider = is_over ? nullptr : longest_around(flooded, prefix);
      exemptions.push_back({prefix, order.given, order.end(), is_over, Author::decode(order.extensions),
                            wider == nullptr ? std::nullopt : std::optional(*wider)});
    }
  }
  return exemptions;
}

}  // namespace tallycast::detector
