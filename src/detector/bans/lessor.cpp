#include "detector/bans/lessor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <ranges>
#include <utility>

#include "protocol/base/invariant.hpp"

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

/// While a flood goes on, its lease ends no sooner than this, so that the next one reaches the other actors in time.
constexpr Duration kLead = milliseconds(500);
/// The next reading of a flood that goes on may come this long after it is due.
constexpr Duration kLateReading = seconds(1);
/// A blackhole hides its flood, so bans that compete for routes would take turns at once if they lingered sooner.
constexpr Duration kLingersAfter = seconds(5);
/// Leases are renewed this often, and less often among many.
constexpr Duration kLeastRenewal = seconds(1);
constexpr Duration kRenewalForDraft = milliseconds(10);
/// In one turn, which must stay well within a takeover time.
constexpr std::size_t kMostWritten = 512;
constexpr std::size_t kMostDrafts = 65'536;
/// A spell is written this often. Ingresses that come and go begin no new one sooner.
constexpr Duration kSpellsTold = milliseconds(500);

double size_of(const Conviction& flood) { return share_of(highest(flood.rate, flood.proved), flood.passed.limit); }

/// A flood may move to ingresses that have little of its total. One that was named stays so while it is unheard.
Carriers carriers_of(const Conviction& flood, const Carriers& before, const std::set<std::uint16_t>& unheard) {
  Carriers carriers = Carriers::of(flood.ingresses, size_of(flood), unheard);
  if (!flood.latest_ingresses.empty()) {
    carriers.add(Carriers::of(flood.latest_ingresses, size_of(flood), unheard));
  }
  for (const std::uint16_t ingress : unheard) {
    if (!before.are_all_but && before.include(ingress)) {
      carriers.add(ingress);
    }
  }
  return carriers;
}

/// The time between two leases of one flood, of which the first has `term` to run.
Duration renewal_for(Duration term, std::ptrdiff_t drafts) {
  return std::min(term / 3, std::max(kLeastRenewal, std::min(kRenewalForDraft * drafts, term / 8)));
}

/// Whether the one, for the same target, acts on all the traffic that the other does, and in the same way.
bool takes_in(const Remedy& one, const Remedy& other) {
  return one.handling.diverts == other.handling.diverts &&
         (!one.filter || (other.filter && one.filter->covers(*other.filter)));
}

}  // namespace

void Lessor::configure(Rules rules) {
  rules_ = std::move(rules);
  refused_until_ = {};
}

void Lessor::doubt_floods(Time now) {
  for (Draft& draft : std::views::values(drafts_)) {
    draft.lasts_until = std::min(draft.lasts_until, now);
  }
}

bool Lessor::take(Sightings sightings, Time now) {
  const std::size_t before = drafts_.size();
  heard_ = sightings.heard ? std::move(sightings.heard) : heard_;
  for (const Succession succession : sightings.successions) {
    successions_.renew(succession);
  }
  for (Verdict& verdict : sightings.verdicts) {
    enter(std::make_shared<const Verdict>(std::move(verdict)), now);
  }
  return drafts_.size() != before;
}

void Lessor::enter(const std::shared_ptr<const Verdict>& verdict, Time now) {
  const auto& [flood, alert, is_only_alert] = *verdict;
  if (is_only_alert) {
    draft({{.group = alert.rule}}, verdict, flood.proved_from, flood.last_over, now);
    return;
  }
  const Measures measures = rules_.judge(flood.prefix, alert.rule);
  if (measures.refusal && flood.is_proof && flood.lasting) {
    refuse(flood.prefix == kWholeSum
               ? fmt::format("The sum of '{}' is over its limit, but {}.", alert.rule, *measures.refusal)
               : fmt::format("{} is over its limit, but is not banned, as {}.", flood.prefix.to_string(),
                             *measures.refusal),
           now);
  }
  for (const Measure& measure : measures.all) {
    if (!flood.is_proof || flood.is_spared) {
      enter_reading(measure, verdict, now);
    } else if (measure.filters && !flood.filters.empty()) {
      enter_filters(measure.prefix, verdict, now);
    } else {
      draft({{measure.prefix}, {}, measure.handling}, verdict, flood.proved_from, flood.last_over, now);
    }
  }
}

// The extension rests on the proof of the lease that it extends, so what voids the one voids the other.
void Lessor::enter_reading(const Measure& measure, const std::shared_ptr<const Verdict>& verdict, Time now) {
  const Conviction& reading = verdict->flood;
  for (const Lease& lease : board_->leases_of({measure.prefix})) {
    const auto is_as_late = [&](const Lease& it) {
      return it.remedy == lease.remedy && it.flood.last_over >= reading.last_over;
    };
    if (lease.remedy.handling == measure.handling &&
        std::ranges::none_of(board_->leases_of({measure.prefix}), is_as_late)) {
      draft(lease.remedy, verdict, lease.flood.proved_from, reading.last_over, now);
    }
  }
}

// A rule hides the traffic that it drops, so those of earlier floods count toward the most that a victim may have.
// Another actor's rules for this very flood do not.
void Lessor::enter_filters(const Prefix& prefix, const std::shared_ptr<const Verdict>& verdict, Time now) {
  const Conviction& flood = verdict->flood;
  Time seen_from = flood.proved_from;
  for (auto own = drafts_.lower_bound({{prefix}}); own != drafts_.end() && own->first.target.prefix == prefix; ++own) {
    seen_from = std::min(seen_from, own->second.lasts_until > now ? own->second.seen_from : seen_from);
  }
  std::vector<TrafficKind> joint = flood.filters;
  for (const Lease& lease : board_->leases_of({prefix})) {
    if (lease.remedy.filter && (lease.issuer == life_ || lease.flood.last_over < seen_from) &&
        !exemptions_->voids(lease)) {
      joint = joined_filters(joint, {*lease.remedy.filter});
    }
  }
  Time latest = Time::min();
  for (const auto& [filter, time] : flood.filters_seen) {
    latest = std::max(latest, time);
  }
  for (const TrafficKind& filter : flood.filters) {
    const auto seen = flood.filters_seen.find(filter);
    const Time last = seen == flood.filters_seen.end() || seen->second == latest ? Time::max() : seen->second;
    const auto rule = std::ranges::find_if(joint, [&](const TrafficKind& it) { return it.covers(filter); });
    draft({{prefix}, rule == joint.end() ? std::nullopt : std::optional(*rule)}, verdict,
          std::min(flood.proved_from, last), std::min(flood.last_over, last), now);
  }
}

void Lessor::draft(const Remedy& remedy, const std::shared_ptr<const Verdict>& verdict, Time proved_from,
                   Time last_over, Time now) {
  if (drafts_.size() >= kMostDrafts && !drafts_.contains(remedy)) {
    refuse(fmt::format("More than {} addresses are over their limits, and the rest are not banned.", kMostDrafts), now);
    return;
  }
  const Conviction& seen = verdict->flood;
  const auto [found, is_new] = drafts_.try_emplace(remedy);
  Draft& draft = found->second;
  if (is_new) {
    // An alert that is over by the time it is entered still gets its line.
    draft = {{proved_from, last_over}, verdict, proved_from, now, verdict->is_only_alert ? now + kLead : last_over};
  }
  const Conviction& largest = draft.verdict->flood;
  if (size_of(seen) >= size_of(largest) || (seen.is_proof && seen.prefix == largest.prefix) ||
      seen.last_over > largest.last_over + kLingersAfter) {
    draft.verdict = verdict;
    draft.flood.carriers =
        carriers_of(seen, draft.flood.carriers, heard_ ? heard_->unheard : std::set<std::uint16_t>());
  }
  draft.has_news = draft.has_news || is_new || last_over > draft.flood.last_over;
  draft.flood.proved_from = std::max(draft.flood.proved_from, proved_from);
  draft.flood.last_over = std::max(draft.flood.last_over, last_over);
  if (last_over == seen.last_over) {
    draft.least_end =
        std::max(draft.least_end, seen.report_due.value_or(last_over) + (seen.is_proof ? Duration() : kLateReading));
  }
  if (seen.is_proof) {
    // The true end of a flood is not put off.
    draft.next_due = !seen.lasting && draft.lasts_until > now ? now : draft.next_due;
    draft.lasts_until = seen.lasting ? now + kLastsUnrenewed : now;
  }
}

void Lessor::refuse(std::string sentence, Time now) {
  if (now >= refused_until_ || sentence == refusal_) {
    refusal_ = std::move(sentence);
    refused_until_ = now + kLastsUnrenewed;
  }
}

// Nothing hides the flood of a sum, so its line ends with its alert.
Time Lessor::end_of(const Remedy& remedy, const Draft& draft, Time now) const {
  Duration linger = rules_.linger;
  for (const auto& [ingress, longer] : rules_.longer_lingers) {
    linger = draft.flood.carriers.include(ingress) ? std::max(linger, longer) : linger;
  }
  return std::max({draft.flood.last_over + (remedy.target.prefix ? linger : Duration()), draft.least_end,
                   draft.lasts_until > now ? now + kLead : Time::min()});
}

const Lease* Lessor::first_standing(const BanTarget& target) const {
  const Lease* first = nullptr;
  for (const Lease& lease : board_->leases_of(target)) {
    const bool is_earlier = first == nullptr || lease.start.stamp < first->start.stamp;
    first = is_earlier && !exemptions_->voids(lease) ? &lease : first;
  }
  return first;
}

bool Lessor::stands(const Remedy& remedy) const {
  return std::ranges::any_of(board_->leases_of(remedy.target), [&](const Lease& it) {
    return it.remedy.handling.diverts == remedy.handling.diverts && !exemptions_->voids(it);
  });
}

bool Lessor::is_alive(const Remedy& remedy, Draft& draft, Time now) const {
  const Time exempt_until = exemptions_->of(remedy.target, remedy.handling);
  draft.is_exempt = draft.flood.proved_from <= exempt_until;
  if (draft.issued_from <= exempt_until) {
    draft.issued_from.reset();
  }
  if (draft.lasts_until > now) {
    return true;
  }
  if (draft.is_exempt) {
    return now < draft.flood.last_over + kLingersAfter;
  }
  // One that has waited through a pause starts no ban that would be over by now.
  const bool counts = end_of(remedy, draft, now) > now || stands(remedy);
  return (draft.has_news && counts) || (draft.issued_from && now < draft.next_due);
}

std::vector<Lessor::Drafts::iterator> Lessor::review(const Turn& turn) {
  const Time now = turn.now;
  std::vector<Drafts::iterator> starts;
  std::vector<Drafts::iterator> renewals;
  std::vector<const BanTarget*> banned;
  for (auto next = drafts_.begin(); next != drafts_.end();) {
    const auto entry = next++;
    auto& [remedy, draft] = *entry;
    const bool is_spent = !is_alive(remedy, draft, now);
    const bool is_due = !draft.issued_from || now >= draft.next_due || (turn.is_last && draft.has_news);
    if (is_spent) {
      drafts_.erase(entry);
    } else if (draft.is_exempt) {
      continue;
    } else if (is_due && !stands(remedy)) {
      draft.issued_from.reset();
      starts.push_back(entry);
    } else {
      if (draft.lasts_until > now && (banned.empty() || *banned.back() != remedy.target)) {
        banned.push_back(&remedy.target);
      }
      if (is_due) {
        renewals.push_back(entry);
      }
    }
  }
  // A further or wider rule is a new route, so it needs the same leave. Until then its proof extends the rules that
  // stand.
  std::erase_if(renewals, [&](Drafts::iterator it) {
    const Remedy& remedy = it->first;
    const auto holds_it = [&](const Lease& lease) {
      return takes_in(lease.remedy, remedy) && !exemptions_->voids(lease);
    };
    if (!remedy.target.prefix || turn.may_start(*remedy.target.prefix, remedy.handling) ||
        std::ranges::any_of(board_->leases_of(remedy.target), holds_it)) {
      return false;
    }
    enter_reading({.prefix = *remedy.target.prefix, .handling = remedy.handling}, it->second.verdict, now);
    return true;
  });
  // A sum's line bans nobody.
  std::erase_if(starts, [&](Drafts::iterator it) {
    const auto& [target, filter, handling] = it->first;
    return target.prefix && !turn.may_start(*target.prefix, handling);
  });
  std::ranges::stable_sort(starts, std::greater(), [now](Drafts::iterator it) {
    return std::pair(it->second.lasts_until > now, size_of(it->second.verdict->flood));
  });
  left_out_ =
      starts.size() - std::min(starts.size(), BanBoard::kMostBanned - std::min(banned.size(), BanBoard::kMostBanned));
  for (const auto waiting : std::span(starts).last(left_out_)) {
    // Floods that are over must leave room for the next.
    waiting->second.has_news = false;
  }
  starts.resize(starts.size() - left_out_);
  starts.insert(starts.end(), renewals.begin(), renewals.end());
  return starts;
}

void Lessor::write(const Remedy& remedy, Draft& draft, Time now) {
  const Conviction& largest = draft.verdict->flood;
  Lease lease{remedy, 0, stamp_(now), life_, {}, draft.flood, end_of(remedy, draft, now)};
  const Duration renewal = renewal_for(lease.ends - now, std::ssize(drafts_));
  const Lease* const first = first_standing(remedy.target);
  lease.start = first == nullptr ? Lease::Start{lease.stamp, now} : first->start;
  lease.flood.current_until =
      std::max(draft.least_end, (draft.lasts_until > now ? now + renewal : draft.flood.last_over) + kLingersAfter);
  lease.flood.size = size_of(largest);
  lease.flood.packets_per_s =
      static_cast<std::uint32_t>(std::llround(std::min<double>(largest.rate.packets_per_s, UINT32_MAX)));
  lease.flood.alert = rules_.describe(*draft.verdict);
  lease.number = lease.stamp;
  for (const Lease& own : board_->leases_of(remedy.target)) {
    if (own.issuer != life_ || own.remedy != remedy || exemptions_->voids(own)) {
      continue;
    }
    // One that ends later was issued under a longer linger, and stays beside it.
    if (own.ends <= lease.ends + kLead) {
      lease.number = own.number;
      lease.ends = std::max(lease.ends, own.ends);
      lease.flood.proved_from = std::max(lease.flood.proved_from, own.flood.proved_from);
      lease.flood.last_over = std::max(lease.flood.last_over, own.flood.last_over);
    }
  }
  TALLYCAST_ASSERT(!exemptions_->voids(lease) && lease.flood.last_over <= lease.ends);
  draft.issued_from = draft.flood.proved_from;
  draft.next_due = now + renewal;
  draft.has_news = false;
  board_->merge({.leases = {std::move(lease)}}, now);
}

void Lessor::issue(const Turn& turn) {
  const std::vector<Drafts::iterator> due = review(turn);
  for (const auto entry : due | std::views::take(kMostWritten)) {
    write(entry->first, entry->second, turn.now);
  }
  is_behind_ = due.size() > kMostWritten;
  if (!is_behind_ && heard_) {
    for (const auto& [succession, heir_heard] : successions_.under_way(*heard_)) {
      follow(succession, heir_heard, turn.now);
    }
    extend_spell(turn.now);
  }
}

void Lessor::follow(Succession succession, Time heir_heard, Time now) {
  Leases renewed;
  for (const Lease& lease : board_->leases()) {
    const Carriers& carriers = lease.flood.carriers;
    if (lease.issuer == life_ && lease.flood.last_over <= heir_heard + kLead && carriers.include(succession.giver) &&
        !carriers.include(succession.heir)) {
      Lease& next = renewed.leases.emplace_back(lease);
      next.flood.carriers.add(succession.heir);
      next.stamp = stamp_(now);
    }
  }
  board_->merge(std::move(renewed), now);
}

void Lessor::extend_spell(Time now) {
  const auto& [from, until, unheard] = *heard_;
  if (spell_ && until <= spell_->until) {
    return;
  }
  const bool is_young = spell_ && spell_->until - spell_->from < kSpellsTold;
  if (!spell_ || from > spell_->until || (unheard != spell_->unheard && !is_young)) {
    write_spell(now);
    const Time start = spell_ ? std::max(from, spell_->until) : from;
    spell_ = {.from = start, .until = start};
  }
  spell_->until = std::max(spell_->until, until);
  spell_->unheard.insert(unheard.begin(), unheard.end());
}

void Lessor::tell_hearing(Time now) {
  if (!spell_ || spell_->until == told_until_) {
    return;
  }
  const auto may_end = [this](const Lease& it) {
    return it.ends <= spell_->until && !it.flood.carriers.include_any(spell_->unheard);
  };
  if (spell_->until >= told_until_ + kSpellsTold || std::ranges::any_of(board_->leases(), may_end)) {
    write_spell(now);
  }
}

void Lessor::write_spell(Time now) {
  if (!spell_ || board_->leases().empty()) {
    return;
  }
  for (const Lease& lease : board_->leases()) {
    spell_->kept_until = std::max(spell_->kept_until, spell_->until + (lease.latest_end() - lease.flood.last_over));
  }
  spell_->stamp = stamp_(now);
  spell_->number = spell_->number == 0 ? spell_->stamp : spell_->number;
  told_until_ = spell_->until;
  board_->merge({.spells = {*spell_}}, now);
}

void Lessor::add_waiting(BanSet& bans) const {
  for (const auto& [remedy, draft] : drafts_) {
    if (!draft.issued_from && !draft.is_exempt && remedy.target.prefix) {
      bans.insert(*remedy.target.prefix, remedy.handling);
    }
  }
}

std::set<Prefix> Lessor::exempt_floods() const {
  std::set<Prefix> flooded;
  for (const auto& [remedy, draft] : drafts_) {
    if (remedy.target.prefix && draft.flood.proved_from <= exemptions_->of(remedy.target, remedy.handling)) {
      flooded.insert(flooded.end(), *remedy.target.prefix);
    }
  }
  return flooded;
}

}  // namespace tallycast::detector
