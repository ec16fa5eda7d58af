#include "detector/bans/coordinator.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "detector/bans/old_orders.hpp"

namespace tallycast::act {
namespace {

using ingest::Prefix;

/// A wish is renewed when its end has moved by this much, and by an eighth of the time that is left.
constexpr Duration kLeastRenewal = std::chrono::seconds(1);
/// Times that have been through other actors' clocks differ by less than this.
constexpr Duration kClockSpread = std::chrono::seconds(1);
constexpr Duration kWaitForOrders = std::chrono::seconds(2);
constexpr Duration kLongestReload = std::chrono::milliseconds(500);

/// In one step, which must stay well within a takeover time.
constexpr std::size_t kMostWishesWritten = 512;

Target target_of(const Verdict& verdict) { return {verdict.prefix, verdict.prefix ? "" : verdict.alert.rule}; }

/// Whether the record, which may be null, tells of an unban that came after the traffic on which the wish rests.
bool has_lifted(const Record* told, const Record& wish) {
  // A sum has no proof and no linger, so its verdict's time is when it was last seen.
  return told != nullptr && !told->on && told->at >= (wish.subject.target.prefix ? wish.at : wish.until - kGrace);
}

}  // namespace

void Coordinator::configure(Rules rules, Time now) {
  // Actors that only watch do not call each other.
  if (rules_.config.watch_only() && !rules.config.watch_only()) {
    crew_.wake(now);
  }
  if (rules.digest != rules_.digest) {
    vouched_ = {};
  }
  rules_ = std::move(rules);
  const bool was_actor = crew_.is_actor();
  crew_.configure(rules_.actors, rules_.config.takeover, now);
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

void Coordinator::restore(std::vector<Record> records, Outputs outputs, Time now) {
  outputs_.merge(outputs);
  board_.merge(convert_old_orders(records));
  std::set<Subject> unnamed;
  for (Record& record : records) {
    // Releases up to 0.4.0 did not name the output.
    if (record.subject.name == 0) {
      record.subject.name = output_for(record.subject.kind);
      unnamed.insert(record.subject);
    }
    // Release 0.3.0 did not say whether there was a script at all.
    const bool had_no_script =
        record.subject.kind == RecordKind::kScript && record.subject.name == 0 && record.stamp == 1;
    if (!record.has_lapsed(now) && !had_no_script) {
      board_.merge(std::move(record));
    }
  }
  // Nor did 0.4.0 mark the host that holds a ban, which is that of the last run.
  for (const Subject& subject : unnamed) {
    if (const Record* told = board_.find(subject); told != nullptr && told->on && !told->history.empty()) {
      Record held = *told;
      std::ranges::max_element(held.history, {}, [](const auto& run) { return run.second; })->second |= 1U;
      board_.merge(std::move(held));
    }
  }
}

void Coordinator::want(std::vector<Verdict> verdicts) {
  verdicts_ = std::move(verdicts);
  left_out_ = verdicts_.size() - std::min(verdicts_.size(), kMostWishes);
  if (left_out_ != 0) {
    const auto rank = [this](const Verdict& it) {
      const bool counts = it.proved_from > plan_.exemption_ends.of(target_of(it), it.handling);
      return std::tuple(counts, !it.lingers, wished_.contains(target_of(it)), it.rate.bits_per_s);
    };
    std::ranges::nth_element(verdicts_, verdicts_.begin() + kMostWishes, std::greater(), rank);
    verdicts_.resize(kMostWishes);
  }
}

std::uint64_t Coordinator::stamp(Time now) {
  const auto wall = static_cast<std::uint64_t>(crew_.wall(now) / kStampUnit);
  last_stamp_ =
      std::max((std::max(last_stamp_, board_.latest_stamp()) >> kIdBits) + 1, wall) << kIdBits | 2 * std::uint64_t{id_};
  return last_stamp_;
}

void Coordinator::write(Record record, Time now) {
  record.stamp = stamp(now);
  record.since = record.since == 0 ? record.stamp : record.since;
  board_.merge(std::move(record));
}

std::vector<std::string> Coordinator::step(Time now) {
  crew_.step(now);
  board_.prune(now);
  // A former actor follows the orders no more, so it vouches for them only while it hands over.
  if (!crew_.is_actor() && now > configured_ + kGrace) {
    board_.mark_behind();
  }
  has_wishes_left_ = false;
  if (crew_.is_settled(now) && crew_.is_actor()) {
    state_wishes(now);
  }
  settle_restore(now);
  complete_unban_of_all(now);
  follow_rules(now);
  if (crew_.leads()) {
    end_old_wishes(now);
  }
  end_forbidden_wishes(now);
  crew_.note_planned(plan_.routes);
  log_scripts(now);
  extend_backlog(now);
  if (!crew_.leads() || !board_.is_caught_up()) {
    return {};
  }
  drop_old_orders(now);
  return lift_forbidden(now);
}

void Coordinator::follow_rules(Time now) {
  crew_.set_rules(rules_.digest, rules_.has_read_prefixes, plan(now).upheld, now);
  if (Crew::Dissent dissent = crew_.dissent(); dissent != dissent_) {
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
  const bool waits = lacks_orders() && !rules_.config.watch_only() && now < crew_.awake_since() + kWaitForOrders;
  return !waits && crew_.is_settled(now) && is_judged(board_.caught_up_serial()) &&
         std::ranges::all_of(dissent_, [](const auto& it) { return it.second.has_value(); });
}

std::vector<std::uint16_t> Coordinator::dissenters(Time now) const {
  std::vector<std::uint16_t> ids;
  std::ranges::copy_if(std::views::keys(dissent_), std::back_inserter(ids), [&](std::uint16_t actor) {
    return now - agreed_ > kLongestReload && crew_.standing_of(actor).rules != rules_.digest;
  });
  return ids;
}

bool Coordinator::holds_bans() const {
  return std::ranges::any_of(board_.of(RecordKind::kScript), [this](const Record& it) { return it.is_held_by(id_); });
}

const Record* Coordinator::first_wish(const Target& target) const {
  const Record* first = nullptr;
  for (const Record& wish : board_.of(RecordKind::kWish, target)) {
    if (wish.on && !plan_.exemption_ends.voids(wish) && (first == nullptr || wish.since < first->since)) {
      first = &wish;
    }
  }
  return first;
}

std::optional<Time> Coordinator::time_of(std::uint64_t stamp, Time now) const {
  const Duration wall = kStampUnit * static_cast<Duration::rep>(stamp >> kIdBits);
  return wall == Duration::zero() ? std::nullopt : std::optional(std::min(now, now + (wall - crew_.wall(now))));
}

Record Coordinator::wish_for(const Verdict& verdict, Time now) const {
  const Target target = target_of(verdict);
  const Record* first = first_wish(target);
  Record wish{.subject = {RecordKind::kWish, target, {}, id_},
              .on = true,
              .since = first == nullptr ? 0 : first->since,
              .at = verdict.proved_from,
              .began = first == nullptr ? now : first->began,
              .until = verdict.until + kGrace,
              .last_over = std::min(verdict.until - rules_.config.linger, now),
              .filters = verdict.filters,
              .handling = verdict.handling,
              .packets_per_s =
                  static_cast<std::uint32_t>(std::llround(std::min<double>(verdict.rate.packets_per_s, UINT32_MAX))),
              .bits_per_s = verdict.rate.bits_per_s,
              .passed = verdict.passed,
              .proved = verdict.proved,
              .lingers = verdict.lingers};
  // A rule of an earlier life hides the traffic that it drops.
  if (const Record* old = board_.find(wish.subject);
      old != nullptr && old->on && !old->handling.diverts && !plan_.exemption_ends.voids(*old)) {
    wish.filters = joined_filters(old->filters, wish.filters);
  }
  return wish;
}

bool Coordinator::is_news(const Record& wish, const Record& old, Time now) const {
  if (!old.on) {
    return wish.last_over > old.last_over;
  }
  // A newer proof matters only while some actor may hold the old one to be void.
  const Time exempt_until = plan_.exemption_ends.of(wish.subject.target, wish.handling);
  const bool ends_exemption = wish.at > std::max(old.at, exempt_until) && old.at < exempt_until + kClockSpread;
  return ends_exemption || old.filters != wish.filters || old.handling != wish.handling || old.passed != wish.passed ||
         old.proved != wish.proved || old.lingers != wish.lingers ||
         std::chrono::abs(wish.until - old.until) > std::max(kLeastRenewal, (old.until - now) / 8);
}

// After a reload, the actors that are alive first get to renew the wishes of floods that go on. The grace is there to
// keep a ban, and must not bring one back: an unban may be known where the end of a wish is not.
Time Coordinator::end_of(const Record& wish) const {
  const Target& target = wish.subject.target;
  const bool is_lifted = has_lifted(board_.find({RecordKind::kScript, target, {}, 0, script_}), wish) ||
                         has_lifted(board_.find({RecordKind::kBanLine, target, {}, 0, json_lines_}), wish);
  const Time renewed_by = wish.lingers ? kLongAgo : configured_;
  const Time end = wish.last_over
                       ? std::min(wish.until, std::max(*wish.last_over + rules_.config.linger, renewed_by) + kGrace)
                       : wish.until;
  return is_lifted ? end - kGrace : end;
}

// Otherwise the next reload or restart would bring them back. Rules that may be old end no ban for good.
void Coordinator::end_old_wishes(Time now) {
  for (const Record& wish : board_.of(RecordKind::kWish)) {
    if (!wish.on || end_of(wish) >= now) {
      continue;
    }
    if (are_rules_agreed(now)) {
      board_.merge({.subject = wish.subject, .stamp = wish.stamp + 1, .at = wish.at, .until = wish.until});
    } else if (!wish.lingers) {
      Record over = wish;
      ++over.stamp;
      over.lingers = true;
      board_.merge(std::move(over));
    }
  }
}

// An actor that is alone hears no dissent, but its rules may be old.
bool Coordinator::are_rules_agreed(Time now) const {
  return crew_.is_settled(now) && dissent_.empty() && crew_.hears_most(now);
}

// An actor withdraws its own, but nobody would those of a dead actor or an earlier life. They would return with the
// next reload. Their actor states them again only for a flood that it sees after this.
void Coordinator::end_forbidden_wishes(Time now) {
  if (!are_rules_agreed(now)) {
    return;
  }
  for (const Prefix& prefix : plan_.refused) {
    for (const Record& wish : board_.of(RecordKind::kWish, {prefix})) {
      const std::uint16_t actor = wish.subject.actor;
      const bool is_left = actor == id_ ? !wished_.contains({prefix}) : crew_.leads() && !crew_.is_alive(actor, now);
      if (wish.on && is_left && !plan_.upheld.contains(prefix, wish.handling)) {
        board_.merge(
            {.subject = wish.subject, .stamp = wish.stamp + 1, .at = wish.at, .until = wish.until, .last_over = now});
      }
    }
  }
}

void Coordinator::state_wishes(Time now) {
  plan(now);
  std::set<Target> before = std::exchange(wished_, {});
  std::size_t written = 0;
  for (const Verdict& verdict : verdicts_) {
    Record wish = wish_for(verdict, now);
    if (end_of(wish) <= now || rules_.config.watch_only()) {
      continue;
    }
    const Record* old = before.erase(wish.subject.target) == 0 ? nullptr : board_.find(wish.subject);
    const bool writes = (old == nullptr || is_news(wish, *old, now)) && ++written <= kMostWishesWritten;
    if (writes || old != nullptr) {
      wished_.insert(wish.subject.target);
    }
    if (writes) {
      wish.text = rules_.describe(verdict);
      write(std::move(wish), now);
    }
  }
  has_wishes_left_ = written > kMostWishesWritten;
  for (const Target& target : before) {
    if (const Record* old = board_.find({RecordKind::kWish, target, {}, id_})) {
      write({.subject = old->subject, .at = old->at, .until = old->until}, now);
    }
  }
}

bool Coordinator::has_work() const {
  return !rules_.config.watch_only() || board_.orders().has_seen_any() ||
         std::ranges::any_of(kNotices,
                             [&](RecordKind kind) { return std::ranges::any_of(board_.of(kind), &Record::is_open); });
}

const Plan& Coordinator::plan(Time now) {
  if (std::exchange(planned_at_, board_.revision()) != planned_at_ || now > plan_.lasts_until) {
    const auto may_ban = [this](const Prefix& prefix, const Handling& handling) {
      return !rules_.veto(prefix, handling) ||
             (vouched_.contains(prefix, handling) && rules_.is_undecided(prefix, handling));
    };
    const Plan::Basis basis{may_ban,
                            rules_.is_undecided,
                            rules_.is_proved,
                            rules_.may_filter,
                            [this](const Record& wish) { return end_of(wish); },
                            rules_.dropping_response,
                            &rules_.config.exabgp,
                            lacks_orders()};
    plan_ = rules_.config.watch_only() ? Plan::for_watching(board_, rules_.config.exabgp, now)
                                       : Plan::of(board_, basis, dissent_, now);
  }
  return plan_;
}

std::set<Prefix> Coordinator::unbanned(Time now) {
  std::set<Prefix> prefixes;
  for (const Subject& wish : plan(now).exempt) {
    prefixes.insert(prefixes.end(), *wish.target.prefix);
  }
  return prefixes;
}

bool Coordinator::is_accepted(std::uint64_t route, Time now) const {
  return std::ranges::any_of(crew_.standings(now),
                             [&](const ActorState* standing) { return standing->accepted.contains(route); });
}

std::size_t Coordinator::missing_routes(Time now) {
  return plan(now).waiting.size() +
         std::ranges::count_if(plan(now).routes, [&](const auto& route) { return !is_accepted(route.second, now); });
}

std::vector<Ban> Coordinator::bans(Time now) {
  std::vector<Ban> bans;
  for (const auto& [target, item] : plan(now).bans) {
    if (!target.prefix) {
      continue;
    }
    Ban& ban = bans.emplace_back(Ban{*target.prefix, item.ordered.has_value()});
    ban.started = time_of(item.since, now);
    ban.ends = item.ordered && !item.ordered_until
                   ? std::nullopt
                   : std::optional(std::max(item.until - kGrace, item.ordered_until.value_or(now)));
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

}  // namespace tallycast::act
