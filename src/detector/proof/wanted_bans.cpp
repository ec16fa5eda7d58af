#include "detector/proof/wanted_bans.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <ranges>

namespace tallycast::act {
namespace {

using ingest::Prefix;

/// Looks are at most a second apart. A conviction that nobody renews, as when its prefix is retired, must still end.
constexpr Duration kLastsUnrenewed = std::chrono::seconds(3);
constexpr Duration kRenewalsTold = std::chrono::milliseconds(500);
/// Each change of what is proved rewrites a wish.
constexpr double kGrowthTold = 1.25;
/// A blackhole hides its flood, so bans that compete for routes would take turns at once if they lingered sooner.
constexpr Duration kLingersAfter = std::chrono::seconds(5);
constexpr std::size_t kMostEntries = 65'536;
/// Of the floods that are over, this many keep their entries when room is made: more than an actor bans at once.
constexpr std::ptrdiff_t kLingerersKept = 8192;
/// A review copies every entry, so among many it is done less often.
constexpr Duration kReviewForEntry = std::chrono::microseconds(10);
constexpr std::ptrdiff_t kFewEntries = 1024;

bool diverts(const Measure& measure) { return measure.handling.diverts; }

}  // namespace

void WantedBans::configure(const BanRules& rules) {
  rules_ = rules;
  // A ban that the earlier rules lifted or forbade does not come back for a flood that is over.
  std::erase_if(entries_, [this](const auto& named) {
    const Entry& entry = named.second;
    return rules_.config->watch_only() ||
           (entry.measures.refusal && entry.measures.all.empty() && entry.lasts_until < last_reviewed_);
  });
  for (auto next = entries_.begin(); next != entries_.end();) {
    const std::vector<Measure> before = next->second.measures.all;
    apply_rules(next->second);
    const auto is_new_drop = [&](const Measure& it) { return !diverts(it) && std::ranges::count(before, it) == 0; };
    // No filters were chosen for a diversion, so only the next look at its flood can say what to drop.
    const bool needs_proof =
        std::ranges::any_of(before, diverts) && std::ranges::any_of(next->second.measures.all, is_new_drop);
    next = needs_proof ? entries_.erase(next) : std::next(next);
  }
  has_news_ = true;
}

void WantedBans::apply_rules(Entry& entry) const {
  const Verdict& verdict = entry.verdict;
  if (verdict.prefix && verdict.prefix != kWholeSum) {
    entry.measures = rules_.measures_for(*verdict.prefix);
    return;
  }
  const Group* group = rules_.policy->groups.named(verdict.alert.rule);
  if (group == nullptr || group->alert_only == true || (verdict.prefix && group->on_sum.empty())) {
    entry.measures = {.refusal = ""};
  } else {
    entry.measures = verdict.prefix ? rules_.measures_for_sum(*group) : Measures{};
  }
}

void WantedBans::join_other_flood(const Conviction& conviction, Entry& entry, Time now) {
  std::vector<TrafficKind>& filters = entry.verdict.filters;
  has_news_ = std::exchange(filters, joined_filters(filters, conviction.filters)) != filters || has_news_;
  entry.last_over = std::max(entry.last_over, conviction.last_over);
  entry.others_last_until = conviction.lasting ? now + kLastsUnrenewed : now;
}

void WantedBans::enter(const Conviction& conviction, const detect::Alert& alert,
                       std::shared_ptr<const Findings> findings, Time now) {
  const Name name(conviction.prefix, conviction.prefix == kWholeSum ? alert.rule : "");
  if (rules_.config->watch_only()) {
    return;
  }
  if (entries_.size() >= kMostEntries && !entries_.contains(name)) {
    full_until_ = now + kLastsUnrenewed;
    return;
  }
  const auto [found, is_new] = entries_.try_emplace(name);
  Entry& entry = found->second;
  Verdict& verdict = entry.verdict;
  const std::vector<TrafficKind> before = verdict.filters;
  // An address may pass several limits at once. The verdict stays that of the first, for as long as its flood lasts.
  const bool has_other_limit =
      (alert.of_target || verdict.alert.of_target) && verdict.alert.subject() != alert.subject();
  if (has_other_limit && now < entry.lasts_until && rules_.upholds(conviction.prefix, verdict.passed, verdict.proved)) {
    join_other_flood(conviction, entry, now);
    return;
  }
  entry.others_last_until = has_other_limit ? Time{} : entry.others_last_until;
  const bool is_another = is_new || conviction.proved_from > entry.lasts_until;
  const bool has_own_filters =
      is_new || ((is_another || verdict.alert.id != alert.id) && unbanned_.contains(conviction.prefix));
  const bool is_proved_anew = is_another || verdict.passed != conviction.passed;
  const bool has_grown = share_of(conviction.proved, verdict.proved) > kGrowthTold;
  has_news_ = has_news_ || is_proved_anew || verdict.alert.id != alert.id;
  verdict = {.prefix = conviction.prefix,
             .filters = has_own_filters ? conviction.filters : joined_filters(before, conviction.filters),
             .rate = is_proved_anew ? conviction.rate : verdict.rate,
             .passed = conviction.passed,
             .proved = is_proved_anew || has_grown ? conviction.proved : verdict.proved,
             .proved_from = conviction.proved_from,
             .alert = alert,
             .findings = std::move(findings)};
  entry.last_over = std::max(entry.last_over, conviction.last_over);
  entry.lasts_until = conviction.lasting ? now + kLastsUnrenewed : now;
  if (is_new) {
    apply_rules(entry);
  }
  has_news_ = has_news_ || verdict.filters != before;
}

void WantedBans::enter_sum(const detect::Alert& alert, std::shared_ptr<const Findings> findings, Time now) {
  if (rules_.config->watch_only()) {
    return;
  }
  Entry& entry = entries_[{std::nullopt, alert.rule}];
  has_news_ = has_news_ || entry.verdict.alert.id != alert.id;
  entry = {
      .verdict = {.rate = alert.rate, .proved_from = alert.started, .alert = alert, .findings = std::move(findings)},
      .last_over = alert.ended.value_or(now),
      // An alert that is over by the time it is entered still gets its line.
      .lasts_until = alert.active() ? Time::max() : now + kRenewalsTold};
  apply_rules(entry);
}

void WantedBans::make_room(Time now) {
  std::vector<Time> ends;
  for (const Entry& entry : std::views::values(entries_)) {
    if (entry.lasts_until <= now) {
      ends.push_back(entry.last_over);
    }
  }
  if (std::ssize(ends) > kLingerersKept) {
    std::ranges::nth_element(ends, ends.begin() + kLingerersKept);
    std::erase_if(entries_, [&](const auto& named) {
      return named.second.lasts_until <= now && named.second.last_over >= ends[kLingerersKept];
    });
    has_news_ = true;
  }
}

std::optional<std::vector<Verdict>> WantedBans::review(Time now) {
  if (std::ssize(entries_) > kFewEntries && now - last_reviewed_ < kReviewForEntry * std::ssize(entries_)) {
    return std::nullopt;
  }
  last_reviewed_ = now;
  if (entries_.size() >= kMostEntries) {
    make_room(now);
  }
  const auto is_served = [&](const auto& named) {
    return now >= std::max({linger_end(named.second), named.second.lasts_until, named.second.others_last_until});
  };
  has_news_ = std::erase_if(entries_, is_served) != 0 || has_news_;
  if (!std::exchange(has_news_, false) && (entries_.empty() || now - last_told_ < kRenewalsTold)) {
    return std::nullopt;
  }
  last_told_ = now;
  return verdicts(now);
}

// Nothing hides the flood of a sum, so its line ends with its alert.
Time WantedBans::linger_end(const Entry& entry) const {
  return entry.last_over + (entry.verdict.prefix ? rules_.config->linger : Duration::zero());
}

std::vector<Verdict> WantedBans::verdicts(Time now) const {
  const auto dated = [&](const Entry& entry) {
    Verdict verdict = entry.verdict;
    verdict.until = std::max(linger_end(entry), now);
    verdict.lingers = now > std::max(entry.last_over + kLingersAfter, entry.lasts_until);
    return verdict;
  };
  // Several floods may call for one diversion.
  std::map<Prefix, Verdict> diversions;
  std::vector<Verdict> all;
  for (const Entry& entry : std::views::values(entries_)) {
    if (!entry.verdict.prefix && !entry.measures.refusal) {
      all.push_back(dated(entry));
    }
    for (const Measure& measure : entry.measures.all) {
      Verdict own = dated(entry);
      own.prefix = measure.prefix;
      own.filters.resize(measure.filters ? own.filters.size() : 0);
      if (!diverts(measure)) {
        // A part that is a victim by itself has its own verdict.
        if (measure.prefix == entry.verdict.prefix || !entries_.contains({measure.prefix, ""})) {
          all.push_back(std::move(own));
        }
        continue;
      }
      Verdict& joint = diversions.try_emplace(measure.prefix, own).first->second;
      joint.handling = measure.handling;
      joint.proved_from = std::max(joint.proved_from, own.proved_from);
      joint.until = std::max(joint.until, own.until);
      joint.lingers = joint.lingers && own.lingers;
    }
  }
  // A prefix has one verdict. A blackhole goes before a diversion, and that before filters.
  for (const Verdict& verdict : all) {
    if (verdict.prefix && verdict.filters.empty()) {
      diversions.erase(*verdict.prefix);
    }
  }
  std::erase_if(all, [&](const Verdict& verdict) { return verdict.prefix && diversions.contains(*verdict.prefix); });
  std::ranges::move(std::views::values(diversions), std::back_inserter(all));
  return all;
}

std::string WantedBans::problem() const {
  if (full_until_ > last_reviewed_) {
    return fmt::format("More than {} addresses are over their limits, and the rest are not banned.", kMostEntries);
  }
  for (const auto& [name, entry] : entries_) {
    if (name.first && !entry.measures.refusal.value_or("").empty() && entry.lasts_until > last_told_) {
      return name.second.empty()
                 ? fmt::format("{} is over its limit, but is not banned, as {}.", name.first->to_string(),
                               *entry.measures.refusal)
                 : fmt::format("The sum of '{}' is over its limit, but {}.", name.second, *entry.measures.refusal);
    }
  }
  return "";
}

}  // namespace tallycast::act
