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
/// Times that have been through other actors' clocks differ by less than this.
constexpr Duration kClockSpread = std::chrono::seconds(1);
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

/// Adds those filters of an earlier wish whose kinds were seen after `since`.
void carry_filters(const Record& earlier, Time since, Record& wish) {
  for (const TrafficKind& filter : earlier.filters) {
    const auto known = earlier.filters_seen.find(filter);
    const Time seen = known == earlier.filters_seen.end() ? earlier.last_over.value_or(earlier.at) : known->second;
    if (seen >= since) {
      wish.filters = joined_filters(wish.filters, {filter});
      wish.filters_seen.try_emplace(filter, seen);
    }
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
  for (auto& [prefix, ranked] : sharers) {
    std::ranges::stable_sort(ranked, std::greater(), [](const auto& it) { return it.first; });
    const auto all = std::views::values(ranked);
    std::ranges::copy(all | std::views::take(kWishesForDiversion), std::back_inserter(needed));
    std::ranges::copy(all | std::views::drop(kWishesForDiversion), std::inserter(spare, spare.end()));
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
    if (verdicts.size() <= kWishesForDiversion || !it.prefix || !it.grounds.droppable) {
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
              .last_over = std::min(verdict.until - rules_.config.linger, now),
              .filters = verdict.filters,
              .packets_per_s =
                  static_cast<std::uint32_t>(std::llround(std::min<double>(verdict.rate.packets_per_s, UINT32_MAX))),
              .bits_per_s = verdict.rate.bits_per_s,
              .passed = verdict.passed,
              .proved = verdict.proved,
              .lingers = verdict.lingers,
              .grounds = verdict.grounds,
              .filters_seen = verdict.filters_seen,
              .report_due = verdict.report_due};
  const Record* old = board_.find(wish.subject);
  old = old != nullptr && old->on && !plan_.exempt.contains(wish.subject) ? old : nullptr;
  if (old != nullptr && old->grounds.droppable && wish.at < old->at + kClockSpread) {
    wish.at = old->grounds.droppable == wish.grounds.droppable ? wish.at : old->at;
    wish.grounds.droppable = old->grounds.droppable;
  }
  if (!wish.filters.empty()) {
    add_hidden_filters(old, now, wish);
  }
  return wish;
}

// A rule hides the traffic that it drops, so a later proof lacks it. Other actors that see the same flood may have
// chosen other rules for it, and theirs are not needed too.
void Coordinator::add_hidden_filters(const Record* old, Time now, Record& wish) const {
  const Duration linger = rules_.config.linger + kGrace;
  const auto is_known = [old](const TrafficKind& kind) {
    return old != nullptr && std::ranges::any_of(old->filters, [&](const TrafficKind& it) { return it.covers(kind); });
  };
  const bool has_new_kind = !std::ranges::all_of(wish.filters, is_known);
  for (const Record& other : board_.of(RecordKind::kWish, wish.subject.target)) {
    const bool is_earlier = other.subject.actor == id_ || other.lingers || is_left(other, now);
    const bool stands = other.on && end_of(other, other.subject.target) >= now && !plan_.exempt.contains(other.subject);
    if (&other == old || (has_new_kind && is_earlier && stands)) {
      carry_filters(other, *wish.last_over - linger, wish);
    }
  }
  // More than fitted into the rules have been seen.
  if (old != nullptr && old->grounds.is_sifted && old->filters.empty()) {
    wish.filters.clear();
  }
  drop_ended_filters(wish.filters, wish.filters_seen, kLongAgo);
  std::ranges::sort(wish.filters);
}

bool Coordinator::is_news(const Record& wish, const Record& old, Time now) const {
  if (!old.on) {
    return wish.last_over > old.last_over;
  }
  // A newer proof matters only while some actor may hold the old one to be void.
  const auto exempt = plan_.exempt_until.find(wish.subject);
  const bool ends_exemption = exempt != plan_.exempt_until.end() && wish.at > std::max(old.at, exempt->second) &&
                              old.at < exempt->second + kClockSpread;
  const Duration renewal = std::min<Duration>(kRenewalForWish * std::ssize(verdicts_), (old.until - now) / 8);
  return ends_exemption || old.filters != wish.filters || old.grounds.droppable != wish.grounds.droppable ||
         old.grounds.is_sifted != wish.grounds.is_sifted || old.passed != wish.passed || old.proved != wish.proved ||
         old.lingers != wish.lingers || std::chrono::abs(wish.until - old.until) > std::max(kLeastRenewal, renewal);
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

// A wish that is over is ended, or the next reload or restart would bring it back. Rules that may be old change no wish
// for good.
void Coordinator::tend_wishes(Time now) {
  const bool are_agreed = are_rules_agreed(now);
  for (const Record& wish : board_.of(RecordKind::kWish)) {
    if (!wish.on) {
      continue;
    }
    const bool is_over = end_of(wish, wish.subject.target) < now;
    if (is_over && are_agreed) {
      board_.merge({.subject = wish.subject, .stamp = wish.stamp + 1, .at = wish.at, .until = wish.until});
      continue;
    }
    const bool is_untended = is_left(wish, now);
    const bool lingers = wish.lingers || is_over || (is_untended && now > configured_ + kGrace);
    const Time due = wish.last_over.value_or(kLongAgo) + rules_.config.linger + kGrace;
    const bool lasts_longer =
        are_agreed && is_untended && wish.subject.target.prefix && due > wish.until + kClockSpread;
    const auto diverted = plan_.diverted.find(wish.subject);
    const bool is_diverted =
        are_agreed && diverted != plan_.diverted.end() && wish.grounds.droppable != diverted->second;
    if (lingers != wish.lingers || lasts_longer || is_diverted) {
      Record amended = wish;
      ++amended.stamp;
      amended.lingers = lingers;
      amended.until = lasts_longer ? due : wish.until;
      amended.grounds.droppable = is_diverted ? diverted->second : wish.grounds.droppable;
      board_.merge(std::move(amended));
    }
  }
}

// An actor that is alone hears no dissent, but its rules may be old.
bool Coordinator::are_rules_agreed(Time now) const {
  return crew_.is_settled(now) && dissent_.empty() && crew_.hears_most(now);
}

// They would return with the next reload. Their actor states them again only for a flood that it sees after this.
void Coordinator::end_forbidden_wishes(Time now) {
  if (!are_rules_agreed(now)) {
    return;
  }
  for (const Subject& subject : plan_.refused) {
    const Record& wish = *board_.find(subject);
    const bool is_mine =
        subject.actor == id_ ? !wished_.contains(subject) || wish.lingers : crew_.leads() && is_left(wish, now);
    if (wish.on && is_mine) {
      board_.merge({.subject = subject, .stamp = wish.stamp + 1, .at = wish.at, .until = wish.until, .last_over = now});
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
    const Record* old = before.erase(wish.subject) == 0 ? nullptr : board_.find(wish.subject);
    const bool writes = (old == nullptr || is_news(wish, *old, now)) && ++written <= kMostWishesWritten;
    if (writes || old != nullptr) {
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
