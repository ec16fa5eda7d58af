#include "detector/act/docket.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <ranges>

#include "detector/act/prefix_search.hpp"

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

bool wants_filters(const ExabgpConfig& exabgp, const std::string& rule) {
  const auto group = exabgp.flowspec_by_group.find(rule);
  return !exabgp.pipe.empty() && (group == exabgp.flowspec_by_group.end() ? exabgp.flowspec : group->second);
}

}  // namespace

Terms Statutes::terms_for(const Prefix& tracked) const {
  const detect::Rule rule = policy->rule_for(tracked);
  const Duration own_window = rule.window.value_or(window);
  // A rule lets any burst pass that its window averages away.
  return {.allowance = {rule.limit, std::max(config->confirm, own_window)},
          .window = own_window,
          // An address that only the default route holds is a stranger's.
          .may_ban = !config->watch_only() && tracked.length() > 0 && !policy->only_flags(tracked),
          .may_ban_prefix = policy->bans_whole(tracked),
          .has_allowed_part = first_within(policy->allow, tracked) != nullptr,
          .flowspec = wants_filters(config->exabgp, rule.name),
          .hold = rule.hold};
}

void Docket::configure(const Statutes& statutes) {
  statutes_ = statutes;
  // A ban that the earlier rules lifted or forbade does not come back for a flood that is over.
  std::erase_if(entries_, [this](const auto& named) {
    return named.second.refusal && named.second.lasts_until < last_reviewed_ && !follows(named.first);
  });
  for (auto& [name, entry] : entries_) {
    apply_statutes(entry);
    if (name.first) {
      follow_rules(entry);
    }
  }
  drop_if_watching();
  has_news_ = true;
}

bool Docket::follow(std::set<Prefix> unbanned) {
  if (unbanned == unbanned_) {
    return false;
  }
  unbanned_ = std::move(unbanned);
  drop_if_watching();
  has_news_ = true;
  return true;
}

bool Docket::follows_any_in(const Prefix& tracked) const { return first_within(unbanned_, tracked) != nullptr; }

void Docket::drop_if_watching() {
  if (!entries_.empty() && statutes_.config->watch_only()) {
    std::erase_if(entries_, [this](const auto& named) { return !follows(named.first); });
  }
}

void Docket::apply_statutes(Entry& entry) const {
  const Verdict& verdict = entry.verdict;
  if (verdict.prefix) {
    entry.refusal = statutes_.refusal_of(*verdict.prefix);
  } else {
    const Group* group = statutes_.policy->groups.named(verdict.alert.rule);
    entry.refusal = group == nullptr || group->alert_only == true ? std::optional("") : std::nullopt;
  }
  if (!wants_filters(statutes_.config->exabgp, entry.verdict.alert.rule)) {
    entry.verdict.filters.clear();
  }
}

void Docket::follow_rules(Entry& entry) const {
  const Verdict& verdict = entry.verdict;
  if (statutes_.upholds(*verdict.prefix, verdict.passed, verdict.proved)) {
    entry.passes_since.reset();
    if (entry.excused) {
      entry.excused->to = std::min(entry.excused->to, last_reviewed_);
    }
  } else {
    entry.passes_since = last_reviewed_;
  }
}

// Not only at the reload: the news of the unban, or of a spell that hid the flood just then, may come later.
void Docket::excuse_hidden_floods(const Sight& sight, Time now) {
  for (auto& [name, entry] : entries_) {
    if (entry.passes_since && entry.last_over <= *entry.passes_since + kLull && follows(name) &&
        !lingers(name, entry, sight, now)) {
      entry.excused = {*entry.passes_since, Time::max()};
    }
  }
}

bool Docket::lingers(const Name& name, const Entry& entry, const Sight& sight, Time now) const {
  if (!follows(name)) {
    return now > std::max(entry.last_over + kLingersAfter, entry.lasts_until);
  }
  return now > std::max(entry.last_over + kLull, entry.lasts_until) && !sight.hides(entry.last_over, now) &&
         !(entry.excused && (entry.excused->is_recent(now) || sight.hides(entry.excused->to, now)));
}

bool Statutes::upholds(const Prefix& prefix, const Allowance& passed, const detect::Rate& proved) const {
  if (refusal_of(prefix)) {
    return false;
  }
  const std::optional<Key> own = table->find(prefix);
  const Prefix tracked = own && !table->retired(*own) ? prefix : tracked_around(prefix, *table).value_or(prefix);
  const Allowance allowance = terms_for(tracked).allowance;
  // A ban of release 0.4.0 has no allowance.
  if (passed == Allowance{} || passed.covers(allowance)) {
    return true;
  }
  // One of the periods of these rules that cover the proved one has at least its even share of the traffic.
  const Duration periods = allowance.period * ((passed.period + allowance.period - Duration(1)) / allowance.period);
  return exceeds(proved * (std::chrono::duration<double>(passed.period) / periods), allowance.limit);
}

std::optional<std::string> Statutes::refusal_of(const Prefix& prefix) const {
  if (std::optional<std::string> cause = why_never_banned(prefix, *policy, config->exabgp, *table)) {
    return cause;
  }
  std::vector<Key> holders = table->keys_within(prefix);
  holders.push_back(*table->longest_match(prefix.address()));
  for (const Key key : holders) {
    const Prefix holder = *table->prefix_of(key);
    if (holder.length() == 0) {
      return "only the default route holds it";
    }
    if (prefix.length() < prefix.address().width() && !table->retired(key) && !policy->bans_whole(holder)) {
      return fmt::format("ban_prefixes is off for {}", holder.to_string());
    }
  }
  return std::nullopt;
}

void Docket::enter(const Conviction& conviction, const detect::Alert& alert, std::shared_ptr<const Findings> findings,
                   Time now) {
  const Name name(conviction.prefix, "");
  if (statutes_.config->watch_only() && !follows(name)) {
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
  const bool is_another = is_new || conviction.began > entry.last_over + kLull;
  // What an operator has unbanned does not come back with the next flood.
  const bool has_own_filters = is_new || ((is_another || verdict.alert.id != alert.id) && follows(name));
  const bool is_proved_anew = is_another || verdict.passed != conviction.passed;
  const bool has_grown = share_of(conviction.proved, verdict.proved) > kGrowthTold;
  has_news_ = has_news_ || is_proved_anew || verdict.alert.id != alert.id;
  verdict = {.prefix = conviction.prefix,
             .filters = has_own_filters ? conviction.filters : joined_filters(before, conviction.filters),
             .rate = is_proved_anew ? conviction.rate : verdict.rate,
             .passed = conviction.passed,
             .proved = is_proved_anew || has_grown ? conviction.proved : verdict.proved,
             .began = is_another ? conviction.began : verdict.began,
             .unseen_from = is_another ? conviction.unseen_from : verdict.unseen_from,
             .alert = alert,
             .findings = std::move(findings)};
  entry.last_over = std::max(entry.last_over, conviction.last_over);
  entry.lasts_until = conviction.lasting ? now + kLastsUnrenewed : now;
  // It showed under those rules too, and was seen to end.
  if (entry.excused && !conviction.lasting && conviction.last_over > entry.excused->from + kLull) {
    entry.excused.reset();
  }
  if (is_new) {
    apply_statutes(entry);
  }
  has_news_ = has_news_ || verdict.filters != before;
}

void Docket::enter_sum(const detect::Alert& alert, Time now) {
  if (statutes_.config->watch_only()) {
    return;
  }
  Entry& entry = entries_[{std::nullopt, alert.rule}];
  has_news_ = has_news_ || entry.verdict.alert.id != alert.id;
  entry = {.verdict = {.rate = alert.rate,
                       .began = alert.started,
                       .alert = alert,
                       .findings = std::make_shared<const Findings>()},
           .last_over = alert.ended.value_or(now),
           // An alert that is over by the time it is entered still gets its line.
           .lasts_until = alert.active() ? Time::max() : now + kRenewalsTold};
  apply_statutes(entry);
}

void Docket::make_room(Time now) {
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

std::optional<std::vector<Verdict>> Docket::review(Time now, const Sight& sight) {
  if (std::ssize(entries_) > kFewEntries && now - last_reviewed_ < kReviewForEntry * std::ssize(entries_)) {
    return std::nullopt;
  }
  last_reviewed_ = now;
  if (entries_.size() >= kMostEntries) {
    make_room(now);
  }
  const Duration linger = statutes_.config->linger;
  const auto is_served = [&](const auto& named) {
    return now >= std::max(named.second.last_over + linger, named.second.lasts_until);
  };
  has_news_ = std::erase_if(entries_, is_served) != 0 || has_news_;
  if (!std::exchange(has_news_, false) && (entries_.empty() || now - last_told_ < kRenewalsTold)) {
    return std::nullopt;
  }
  last_told_ = now;
  excuse_hidden_floods(sight, now);
  std::vector<Verdict> verdicts;
  for (const auto& [name, entry] : entries_) {
    if (!entry.refusal || follows(name)) {
      verdicts.emplace_back(entry.verdict).until = std::max(entry.last_over + linger, now);
      verdicts.back().lingers = lingers(name, entry, sight, now);
    }
  }
  return verdicts;
}

std::string Docket::problem() const {
  if (full_until_ > last_reviewed_) {
    return fmt::format("More than {} addresses are over their limits, and the rest are not banned.", kMostEntries);
  }
  for (const auto& [name, entry] : entries_) {
    if (name.first && entry.refusal && !follows(name) && entry.lasts_until > last_told_) {
      return fmt::format("{} is over its limit, but is not banned, as {}.", name.first->to_string(), *entry.refusal);
    }
  }
  return "";
}

}  // namespace tallycast::act
