#include "detector/bans/coordinator.hpp"

#include <algorithm>
#include <utility>

#include "migrations/bans/old_orders.hpp"

namespace tallycast::detector {
namespace {

constexpr Duration kWaitForOrders = std::chrono::seconds(2);
constexpr Duration kLongestReload = std::chrono::milliseconds(500);

}  // namespace

void Coordinator::configure(Rules rules, Time now) {
  if (rules.digest != rules_.digest) {
    vouched_ = {};
    lessor_.doubt_floods(now);
  }
  rules_ = std::move(rules);
  wake_for_work(now);
  lessor_.configure({rules_.judge, rules_.describe, rules_.config.linger, rules_.config.longer_lingers});
  lessor_.place_routers(rules_.config.router_places);
  const bool was_actor = crew_.is_actor();
  crew_.configure(rules_.actors, rules_.config.takeover, now, rules_.travel);
  if (crew_.is_actor() && !was_actor) {
    board_.mark_behind();
  }
  const auto learn = [this](const std::filesystem::path& path, const std::string& text) -> std::uint64_t {
    return path.empty() ? 0
                        : outputs_.insert_or_assign(name_of(text.empty() ? path.native() : text), path).first->first;
  };
  script_ = learn(rules_.config.script.path, rules_.config.script_text);
  json_lines_ = learn(rules_.config.json_lines, rules_.config.json_lines_text);
  script_timeout_ = script_ == 0 ? script_timeout_ : rules_.config.script.timeout;
  configured_ = now;
  planned_at_.reset();
  follow_rules(now);
}

void Coordinator::restore(std::vector<OutputRecord> records, Outputs outputs) {
  outputs_.merge(outputs);
  board_.merge(convert_old_orders(records));
  std::set<BanSubject> unnamed;
  for (OutputRecord& record : records) {
    // Releases up to 0.4.0 did not name the output.
    if (record.subject.name == 0) {
      record.subject.name = output_for(record.subject.kind);
      unnamed.insert(record.subject);
    }
    // Release 0.3.0 did not say whether there was a script at all.
    const bool had_no_script =
        record.subject.kind == RecordKind::kScript && record.subject.name == 0 && record.stamp == 1;
    if (!had_no_script) {
      board_.merge(std::move(record));
    }
  }
  board_.prune();
  // Nor did 0.4.0 mark the host that holds a ban, which is that of the last run.
  for (const BanSubject& subject : unnamed) {
    if (const OutputRecord* told = board_.find(subject); told != nullptr && told->on && !told->history.empty()) {
      OutputRecord held = *told;
      std::ranges::max_element(held.history, {}, [](const auto& run) { return run.second; })->second |= 1U;
      board_.merge(std::move(held));
    }
  }
}

void Coordinator::restore(Leases leases, const std::vector<OldWish>& old_wishes, Time now) {
  leases.append({leases_for(old_wishes, rules_.judge, now)});
  board_.merge(std::move(leases), now);
}

bool Coordinator::take(Sightings sightings, Time now) {
  if (rules_.config.watch_only()) {
    sightings.verdicts.clear();
  }
  return lessor_.take(std::move(sightings), now);
}

std::uint64_t Coordinator::stamp(Time now) {
  const auto wall = static_cast<std::uint64_t>(crew_.wall(now) / kStampUnit);
  last_stamp_ =
      std::max((std::max(last_stamp_, board_.latest_stamp()) >> kIdBits) + 1, wall) << kIdBits | 2 * std::uint64_t{id_};
  return last_stamp_;
}

std::vector<std::string> Coordinator::step(Time now) {
  wake_for_work(now);
  crew_.step(now);
  board_.prune();
  // A former actor follows the orders no more, so it vouches for them only while it hands over.
  if (!crew_.is_actor() && now > configured_ + kAway + rules_.travel) {
    board_.mark_behind();
  }
  if (crew_.is_settled(now) && crew_.is_actor()) {
    follow_rules(now);
    const auto may_start = [&](const Prefix& prefix, const Handling& how) {
      return may_start_ban(now) && is_seconded(prefix, how);
    };
    lessor_.issue({now, may_start, crew_.has_resigned()});
  }
  prune_leases(now);
  settle_restore(now);
  complete_unban_of_all(now);
  follow_rules(now);
  crew_.note_planned(plan_.routes);
  log_scripts(now);
  extend_backlog(now);
  if (!crew_.leads() || !board_.is_caught_up()) {
    return {};
  }
  drop_old_orders(now);
  follow_lengths(now);
  return lift_forbidden(now);
}

// No later rules take a lease back, so limits that may be out of date must not start one by themselves.
bool Coordinator::is_seconded(const Prefix& prefix, const Handling& handling) const {
  return std::ranges::all_of(dissent_, [&](const auto& it) {
    return !crew_.standing_of(it.first).has_read_prefixes || (it.second && it.second->contains(prefix, handling));
  });
}

void Coordinator::follow_rules(Time now) {
  std::optional<BanSet> with_proofs;
  if (!dissent_.empty()) {
    lessor_.add_waiting(with_proofs.emplace(plan(now).upheld));
  }
  crew_.set_rules(rules_.digest, rules_.has_read_prefixes, with_proofs ? *with_proofs : plan(now).upheld, now);
  if (ActorCrew::Dissent dissent = crew_.dissent(); dissent != dissent_) {
    dissent_ = std::move(dissent);
    planned_at_.reset();
  }
  for (const auto& [actor, upheld] : dissent_) {
    if (upheld && !rules_.has_read_prefixes && crew_.standing_of(actor).has_read_prefixes) {
      planned_at_ = std::exchange(vouched_, *upheld) == *upheld ? planned_at_ : std::nullopt;
      break;
    }
  }
  judged_serial_ = crew_.judged_serial();
  agreed_ = dissent_.empty() ? now : agreed_;
  plan(now);
}

bool Coordinator::may_act(Time now) const {
  const bool waits =
      lacks_orders() && !rules_.config.watch_only() && now < crew_.awake_since() + kWaitForOrders + rules_.travel;
  return !waits && crew_.is_settled(now) && is_judged(board_.caught_up_serial()) &&
         std::ranges::all_of(dissent_, [](const auto& it) { return it.second.has_value(); });
}

std::vector<std::uint16_t> Coordinator::dissenters(Time now) const {
  std::vector<std::uint16_t> ids;
  std::ranges::copy_if(std::views::keys(dissent_), std::back_inserter(ids), [&](std::uint16_t actor) {
    return now - agreed_ > kLongestReload + rules_.travel && crew_.standing_of(actor).rules != rules_.digest;
  });
  return ids;
}

bool Coordinator::holds_bans() const {
  return std::ranges::any_of(board_.of(RecordKind::kScript),
                             [this](const OutputRecord& it) { return it.is_held_by(id_); });
}

std::optional<Time> Coordinator::time_of(std::uint64_t stamp, Time now) const {
  const Duration wall = kStampUnit * static_cast<Duration::rep>(stamp >> kIdBits);
  return wall == Duration::zero() ? std::nullopt : std::optional(std::min(now, now + (wall - crew_.wall(now))));
}

bool Coordinator::has_work() const {
  return !rules_.config.watch_only() || board_.orders().has_seen_any() || !board_.leases().empty() ||
         std::ranges::any_of(
             kNotices, [&](RecordKind kind) { return std::ranges::any_of(board_.of(kind), &OutputRecord::is_open); });
}

void Coordinator::wake_for_work(Time now) {
  if (!std::exchange(had_work_, has_work()) && had_work_) {
    crew_.wake(now);
  }
}

void Coordinator::prune_leases(Time now) {
  lessor_.tell_hearing(now);
  board_.prune_leases(now);
}

const Plan& Coordinator::plan(Time now) {
  // Another actor may have brought a lease that has run out by what only this one has heard.
  if (planned_at_ != board_.revision()) {
    prune_leases(now);
  }
  if (std::exchange(planned_at_, board_.revision()) != planned_at_ || now > plan_.lasts_until) {
    const auto may_ban = [this](const Prefix& prefix, const Handling& handling) {
      return !rules_.veto(prefix, handling) ||
             (vouched_.contains(prefix, handling) && rules_.is_undecided(prefix, handling));
    };
    const Plan::Basis basis{may_ban, rules_.is_undecided, rules_.dropping_response, &rules_.config, lacks_orders()};
    plan_ = rules_.config.watch_only() ? Plan::for_watching(board_, now) : Plan::of(board_, basis, dissent_, now);
  }
  return plan_;
}

bool Coordinator::is_accepted(std::uint64_t route, Time now) const {
  return std::ranges::any_of(crew_.standings(now),
                             [&](const ActorState* standing) { return standing->accepted.contains(route); });
}

std::size_t Coordinator::missing_routes(Time now) {
  return plan(now).waiting.size() +
         std::ranges::count_if(plan(now).routes, [&](const auto& route) { return !is_accepted(route.second, now); });
}

const Lease* Coordinator::first_lease(const BanTarget& target) const {
  const auto ban = plan_.bans.find(target);
  return ban == plan_.bans.end() || !ban->second.first_lease ? nullptr : board_.find(*ban->second.first_lease);
}

void Coordinator::add_end(Ban& ban, Time now) const {
  ban.is_confirmed = ban.by_hand;
  for (const Lease& lease : board_.leases_of({ban.prefix})) {
    if (!plan_.exemption_ends.voids(lease) && plan_.agreed.contains(ban.prefix, lease.remedy.handling)) {
      ban.ends = ban.ends ? std::max(*ban.ends, board_.hearing().end_of(lease, now)) : ban.ends;
      ban.is_confirmed = ban.is_confirmed || board_.hearing().confirms(lease, now);
    }
  }
}

std::vector<Ban> Coordinator::bans(Time now) {
  std::vector<Ban> bans;
  for (const auto& [target, item] : plan(now).bans) {
    if (!target.prefix) {
      continue;
    }
    Ban& ban = bans.emplace_back(Ban{*target.prefix, item.ordered.has_value()});
    ban.started = time_of(item.since, now);
    ban.ends = item.ordered ? item.ordered_until : now;
    add_end(ban, now);
    ban.author = item.ordered ? board_.orders().author_of(*item.ordered) : Author{};
    ban.ordered = item.ordered;
    ban.response = item.handling.response;
    for (auto next = plan_.routes.lower_bound({ban.prefix});
         next != plan_.routes.end() && next->first.prefix == ban.prefix; ++next) {
      if (!next->first.filter) {
        (item.handling.diverts ? ban.diverted : ban.blackholed) = is_accepted(next->second, now);
      } else if (is_accepted(next->second, now)) {
        ban.filters.push_back(*next->first.filter);
      }
    }
  }
  return bans;
}

}  // namespace tallycast::detector
