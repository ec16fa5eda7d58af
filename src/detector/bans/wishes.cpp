// The coordinator's dealings with wishes: it writes those of its own run, and tends those that no run answers for.
#include <algorithm>
#include <cmath>
#include <ranges>
#include <tuple>
#include <utility>

#include "detector/bans/coordinator.hpp"

namespace tallycast::act {
namespace {

/// A wish is renewed when its end has moved by this much. Among many it waits for longer, up to an eighth of the time
/// that is left.
constexpr Duration kLeastRenewal = std::chrono::seconds(1);
constexpr Duration kRenewalForWish = std::chrono::milliseconds(10);
/// A node that the witnesses have answered for this long has any rules that were applied, and they are asked more
/// often.
constexpr Duration kRulesArrive = std::chrono::seconds(3);
/// In one step, which must stay well within a takeover time.
constexpr std::size_t kMostWishesWritten = 512;
/// More would add no route, but would take the room and the time of other bans.
constexpr std::size_t kWishesForDiversion = 256;

Target target_of(const Verdict& verdict) {
  return {verdict.prefix, verdict.prefix.value_or(kWholeSum) == kWholeSum ? verdict.alert.rule : ""};
}

/// Whether the record, which may be null, tells of an unban that came after the traffic on which the wish rests.
bool has_lifted(const Record* told, const Record& wish) {
  // A sum has no proof and no linger, so its verdict's time is when it was last seen.
  return told != nullptr && !told->on && told->at >= (wish.subject.target.prefix ? wish.at : wish.until - kGrace);
}

/// A rule hides the traffic that it drops, so a wish keeps those of its last form whose kinds were seen after `since`.
void keep_filters(const Record& old, Time since, Record& wish) {
  for (const TrafficKind& filter : old.filters) {
    if (old.seen(filter) >= since) {
      wish.filters = joined_filters(wish.filters, {filter});
      wish.filters_seen.try_emplace(filter, old.seen(filter));
    }
  }
  // More than fitted into the rules have been seen.
  if (old.grounds.is_sifted && old.filters.empty()) {
    wish.filters.clear();
  }
}

/// Whether a verdict is not exempt, whether its flood goes on, whether it has a wish, and its rate.
using Rank = std::tuple<bool, bool, bool, double>;
/// The verdicts that call only for diversions, under each prefix that they divert.
using Sharers = std::map<ingest::Prefix, std::vector<std::pair<Rank, const Verdict*>>>;

/// Those that no diversion needs. Each keeps the highest in rank, and the two that decide its size and its end.
std::set<const Verdict*> spare_among(Sharers sharers) {
  std::set<const Verdict*> spare;
  std::vector<const Verdict*> needed;
  const auto size = [](const Verdict* it) { return share_of(highest(it->rate, it->proved), it->passed.limit); };
  const auto end = [](const Verdict* it) { return std::max(it->until, it->report_due.value_or(kLongAgo)); };
  // Together they take up to half of the board.
  const auto kept = static_cast<std::ptrdiff_t>(
      std::min(kWishesForDiversion, Coordinator::kMostWishes / 2 / std::max<std::size_t>(sharers.size(), 1)));
  for (auto& [prefix, ranked] : sharers) {
    std::ranges::stable_sort(ranked, std::greater(), [](const auto& it) { return it.first; });
    const auto all = std::views::values(ranked);
    std::ranges::copy(all | std::views::take(kept), std::back_inserter(needed));
    std::ranges::copy(all | std::views::drop(kept), std::inserter(spare, spare.end()));
    needed.push_back(std::ranges::max(all, {}, size));
    needed.push_back(std::ranges::max(all, {}, end));
  }
  for (const Verdict* verdict : needed) {
    spare.erase(verdict);
  }
  return spare;
}

}  // namespace

void Coordinator::want(std::vector<Verdict> verdicts) {
  const auto rank_of = [this](const Verdict& it) {
    const Subject subject = subject_of(it);
    const bool counts = it.proved_from > plan_.exemption_ends.of(subject.target, {});
    return Rank(counts, !it.lingers, wished_.contains(subject), it.rate.bits_per_s);
  };
  Sharers sharers;
  for (const Verdict& it : verdicts) {
    if (verdicts.size() <= kWishesForDiversion || !it.prefix || it.spared.empty()) {
      continue;
    }
    const Measures measures =
        rules_.judge({.subject = subject_of(it), .passed = it.passed, .proved = it.proved, .grounds = it.grounds});
    if (std::ranges::all_of(measures.all, [](const Measure& measure) { return measure.handling.diverts; })) {
      for (const Measure& measure : measures.all) {
        sharers[measure.prefix].emplace_back(rank_of(it), &it);
      }
    }
  }
  const std::set<const Verdict*> spare = spare_among(std::move(sharers));
  verdicts_.clear();
  for (Verdict& it : verdicts) {
    if (!spare.contains(&it)) {
      verdicts_.push_back(std::move(it));
    }
  }
  // New bans do not wait for the renewals of others.
  std::ranges::stable_partition(verdicts_, [this](const Verdict& it) { return !wished_.contains(subject_of(it)); });
  left_out_ = 0;
  if (verdicts_.size() <= kMostWishes) {
    return;
  }
  std::map<Target, Rank> ranks;
  for (const Verdict& it : verdicts_) {
    Rank& rank = ranks[target_of(it)];
    rank = std::max(rank, rank_of(it));
  }
  left_out_ = ranks.size() - std::min(ranks.size(), kMostWishes);
  std::vector<std::pair<Target, Rank>> last(ranks.begin(), ranks.end());
  std::ranges::nth_element(last, last.begin() + static_cast<std::ptrdiff_t>(left_out_), {},
                           &std::pair<Target, Rank>::second);
  for (const auto& [target, rank] : std::span(last).first(left_out_)) {
    ranks.erase(target);
  }
  std::erase_if(verdicts_, [&](const Verdict& it) { return !ranks.contains(target_of(it)); });
}

Subject Coordinator::subject_of(const Verdict& verdict) const {
  return {RecordKind::kWish, target_of(verdict), {}, id_, (life_ * kMostProofs) + verdict.slot};
}

bool Coordinator::is_left(const Record& wish, Time now) const {
  const std::uint16_t actor = wish.subject.actor;
  const std::optional<std::uint64_t> life = crew_.life_of(actor);
  return !crew_.is_alive(actor, now) || std::ranges::count(crew_.actors(), actor) == 0 ||
         (life && wish.subject.name - (*life * kMostProofs) >= kMostProofs);
}

const Record* Coordinator::first_wish(const Target& target) const {
  const auto ban = plan_.bans.find(target);
  const Record* first =
      ban == plan_.bans.end() || !ban->second.first_wish ? nullptr : board_.find(*ban->second.first_wish);
  return first != nullptr && first->on ? first : nullptr;
}

Record Coordinator::wish_for(const Verdict& verdict, Time now) const {
  Record wish{.subject = subject_of(verdict),
              .on = true,
              .at = verdict.proved_from,
              .began = now,
              .until = std::max(verdict.until, verdict.report_due.value_or(kLongAgo)) + kGrace,
              .last_over = verdict.last_over,
              .filters = verdict.filters,
              .packets_per_s =
                  static_cast<std::uint32_t>(std::llround(std::min<double>(verdict.rate.packets_per_s, UINT32_MAX))),
              .bits_per_s = verdict.rate.bits_per_s,
              .passed = verdict.passed,
              .proved = verdict.proved,
              .lingers = verdict.lingers,
              .grounds = verdict.grounds,
              .filters_seen = verdict.filters_seen,
              .report_due = verdict.report_due,
              .first_proved = verdict.first_proved};
  if (const Record* old = board_.find(wish.subject)) {
    wish.lifts = old->lifts;
    if (old->stands() && !plan_.exempt.contains(wish.subject)) {
      keep_filters(*old, verdict.last_over - rules_.config.linger - kGrace, wish);
    }
  }
  for (const Lift& lift : verdict.spared) {
    wish.lifts[lift] = verdict.last_over;
  }
  drop_ended_filters(wish.filters, wish.filters_seen, kLongAgo);
  std::ranges::sort(wish.filters);
  return wish;
}

bool Coordinator::is_news(const Record& wish, const Record& old, Time now) const {
  // A newer proof matters only while some actor may hold the old one to be void.
  const auto exempt = plan_.exempt_until.find(wish.subject);
  const bool ends_exemption = exempt != plan_.exempt_until.end() && wish.at > std::max(old.at, exempt->second) &&
                              old.at < exempt->second + kClockSpread;
  const auto end = [this](const Record& it) {
    return std::min(it.until, std::max(it.seen() + rules_.config.linger, it.report_due.value_or(kLongAgo)) + kGrace);
  };
  const Duration renewal =
      std::max(kLeastRenewal, std::min<Duration>(kRenewalForWish * std::ssize(verdicts_), (end(old) - now) / 8));
  // Other actors and the next run must not judge a flood by less than all of it.
  const bool is_last = crew_.has_resigned() || (now - wish.seen() > renewal && now - old.seen() > 2 * renewal);
  const bool is_final = is_last && (old.seen() < wish.seen() || old.grounds != wish.grounds);
  return !old.on || ends_exemption || is_final || old.filters != wish.filters || old.lifted() != wish.lifted() ||
         old.grounds.members != wish.grounds.members || old.grounds.is_sifted != wish.grounds.is_sifted ||
         old.passed != wish.passed || old.proved != wish.proved || old.lingers != wish.lingers ||
         std::chrono::abs(end(wish) - end(old)) > renewal;
}

// After a reload, the actors that are alive first get to renew the wishes of floods that go on. The grace is there to
// keep a ban, and must not bring one back: an unban may be known where the end of a wish is not.
Time Coordinator::end_of(const Record& wish, const Target& target) const {
  const bool is_lifted = has_lifted(board_.find({RecordKind::kScript, target, {}, 0, script_}), wish) ||
                         has_lifted(board_.find({RecordKind::kBanLine, target, {}, 0, json_lines_}), wish);
  const Time renewed_by = std::max(wish.lingers ? kLongAgo : configured_, wish.report_due.value_or(kLongAgo));
  const Time end = wish.last_over
                       ? std::min(wish.until, std::max(*wish.last_over + rules_.config.linger, renewed_by) + kGrace)
                       : wish.until;
  return is_lifted ? end - kGrace : end;
}

void Coordinator::tend_wishes(Time now) {
  const bool are_agreed = are_rules_agreed(now);
  for (const Record& wish : board_.of(RecordKind::kWish)) {
    if (!wish.stands()) {
      continue;
    }
    const bool is_untended = is_left(wish, now);
    const bool lingers =
        wish.lingers || end_of(wish, wish.subject.target) < now || (is_untended && now > configured_ + kGrace);
    const Time due = wish.last_over.value_or(kLongAgo) + rules_.config.linger + kGrace;
    const bool lasts_longer =
        are_agreed && is_untended && wish.subject.target.prefix && due > wish.until + kClockSpread;
    if (lingers != wish.lingers || lasts_longer) {
      Record amended = wish;
      ++amended.stamp;
      amended.lingers = lingers;
      amended.until = lasts_longer ? due : wish.until;
      board_.merge(std::move(amended));
    }
  }
}

void Coordinator::note_witnesses(Time asked) {
  crew_.note_witnesses(asked);
  in_touch_from_ = asked - std::exchange(in_touch_until_, asked) < kRulesArrive ? in_touch_from_ : asked;
}

// An actor that is alone hears no dissent, but it may have started on old rules, or have missed the next ones.
bool Coordinator::are_rules_agreed(Time now) const {
  const bool is_in_touch = now - in_touch_until_ < kRulesArrive && in_touch_until_ - in_touch_from_ >= kRulesArrive;
  // The witnesses pass on no reloaded file, so they vouch for nobody while an unheard actor may be at work. A
  // replica that does not hear its own updates cannot tell.
  const bool is_last = std::ranges::all_of(crew_.actors(), [&](std::uint16_t it) {
    const bool is_silent = std::ranges::count(silent_, it) != 0;
    return it == id_ ? !is_silent : is_silent || crew_.is_alive(it, now);
  });
  const bool are_latest = changed_ && (now - reloaded_ < kRulesArrive || (is_in_touch && is_last));
  return crew_.is_settled(now) && dissent_.empty() && (crew_.hears_most(now) || are_latest);
}

// What is lifted would otherwise return with the next rules. Rules that may be old lift nothing of another run's.
void Coordinator::note_lifts(Time now) {
  const bool speaks_for_all = crew_.leads() && are_rules_agreed(now);
  for (const auto& [subject, lifts] : plan(now).lifts) {
    const Record& wish = *board_.find(subject);
    if (speaks_for_all || wished_.contains(subject) || (subject.actor == id_ && are_rules_agreed(now))) {
      // The next renewal of a flood that goes on may be only late.
      const bool is_late = !wish.lingers && end_of(wish, subject.target) < now;
      Record amended = wish;
      for (const Lift& lift : lifts) {
        amended.lifts[lift] = is_late ? wish.seen() : std::max(now, wish.seen());
      }
      board_.merge(std::move(amended));
    }
  }
}

void Coordinator::state_wishes(Time now) {
  plan(now);
  std::set<Subject> before = std::exchange(wished_, {});
  std::size_t written = 0;
  for (const Verdict& verdict : verdicts_) {
    Record wish = wish_for(verdict, now);
    if (end_of(wish, wish.subject.target) <= now || rules_.config.watch_only()) {
      continue;
    }
    if (!may_start_ban(now) && wish.subject.target.prefix) {
      const auto is_banned = [this](const Measure& it) { return plan_.bans.contains({it.prefix}); };
      if (!std::ranges::all_of(rules_.judge(wish).all, is_banned)) {
        wished_.insert(before.extract(wish.subject));
        continue;
      }
    }
    const bool is_new = before.erase(wish.subject) == 0;
    const Record* old = board_.find(wish.subject);
    // One that has lapsed during a pause does not return for a longer linger.
    const bool writes =
        (is_new || (old == nullptr ? !wish.lingers : is_news(wish, *old, now))) && ++written <= kMostWishesWritten;
    if (writes || !is_new) {
      wished_.insert(wish.subject);
    }
    if (writes) {
      wish.text = rules_.describe(verdict);
      write_wish(std::move(wish), now);
    }
  }
  has_wishes_left_ = written > kMostWishesWritten;
  for (const Subject& subject : before) {
    // The wish that takes its place may be among those that wait.
    if (has_wishes_left_ && wished_.size() < 2 * kMostWishes) {
      wished_.insert(subject);
    } else if (const Record* old = board_.find(subject)) {
      write({.subject = subject, .at = old->at, .until = old->until}, now);
    }
  }
}

void Coordinator::write_wish(Record wish, Time now) {
  const std::vector<Measure> measures = wish.subject.target.prefix ? rules_.judge(wish).all : std::vector<Measure>();
  if (const Record* first = first_wish(measures.empty() ? wish.subject.target : Target{measures.front().prefix})) {
    wish.since = first->since;
    wish.began = first->began;
  }
  write(std::move(wish), now);
}

}  // namespace tallycast::act
