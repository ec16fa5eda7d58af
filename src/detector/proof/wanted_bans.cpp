#include "detector/proof/wanted_bans.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <ranges>

#include "detector/policy/prefix_search.hpp"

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

std::string response_for(const Policy& policy, const Prefix& prefix) {
  const Group* const group = policy.groups.deciding(Group::Setting::kResponse, prefix);
  return group == nullptr ? "" : *group->response;
}

bool wants_filters(const BanRules& rules, const std::string& rule, const Prefix& prefix) {
  const ExabgpConfig& exabgp = rules.config->exabgp;
  if (const std::string response = response_for(*rules.policy, prefix); !response.empty()) {
    return !exabgp.pipe.empty() && response == kFlowspec;
  }
  const auto group = exabgp.flowspec_by_group.find(rule);
  return !exabgp.pipe.empty() && (group == exabgp.flowspec_by_group.end() ? exabgp.flowspec : group->second);
}

/// Why a prefix whose first address counts for `holder` may not be banned as a whole, or empty.
std::optional<std::string> why_not_whole(const Prefix& prefix, const Prefix& holder, const BanRules& rules) {
  const auto is_host = [&](const TargetRule* rule) { return rule->takes_for_host(prefix); };
  if (prefix.length() == prefix.address().width() ||
      std::ranges::any_of(rules.policy->targets.applying_to(prefix), is_host)) {
    return std::nullopt;
  }
  std::vector<Prefix> holders;
  for (const Key key : rules.table->keys_within(prefix)) {
    if (!rules.table->retired(key)) {
      holders.push_back(*rules.table->prefix_of(key));
    }
  }
  holders.push_back(holder);
  const auto off = std::ranges::find_if(holders, [&](const Prefix& it) { return !rules.policy->bans_whole(it); });
  return off == holders.end() ? std::nullopt : std::optional("ban_prefixes is off for " + off->to_string());
}

/// The first two are as in Verdict.
bool passes(const Allowance& passed, const detect::Rate& proved, const Allowance& allowance) {
  // One of the periods of these rules that cover the proved one has at least its even share of the traffic.
  const Duration periods = allowance.period * ((passed.period + allowance.period - Duration(1)) / allowance.period);
  return passed.covers(allowance) ||
         (passed.counts_for(allowance) &&
          exceeds(proved * (std::chrono::duration<double>(passed.period) / periods), allowance.limit));
}

}  // namespace

Terms BanRules::terms_for(const TargetRule& rule, const Prefix& target) const {
  const Duration own_window = rule.rule.window.value_or(window);
  return {.allowance = {rule.rule.limit, std::max(config->confirm, own_window), rule.kind},
          .window = own_window,
          .may_ban = !config->watch_only() && !policy->only_flags(target),
          .may_ban_prefix = rule.is_for_hosts || policy->bans_whole(target),
          .flowspec = wants_filters(*this, rule.rule.name, target),
          .hold = rule.rule.hold};
}

Allowance BanRules::left_for(const Prefix& prefix, Allowance wider) const {
  for (const TargetRule* const own : policy->targets.applying_to(prefix)) {
    for (const auto figure : {&detect::Rate::bits_per_s, &detect::Rate::packets_per_s}) {
      if (own->takes_for_host(prefix) && own->kind == wider.kind && own->rule.limit.*figure > 0) {
        wider.limit.*figure = 0;
      }
    }
  }
  return wider;
}

std::optional<bool> BanRules::target_has_filters(const Prefix& prefix, const Allowance& passed) const {
  for (const TargetRule* const rule : policy->targets.applying_to(prefix)) {
    if (rule->kind == passed.kind && (passed.kind != 0 || passed.covers(terms_for(*rule, prefix).allowance))) {
      return wants_filters(*this, rule->rule.name, prefix);
    }
  }
  return std::nullopt;
}

Terms BanRules::terms_for(const Prefix& tracked) const {
  const detect::Rule rule = policy->rule_for(tracked);
  const Duration own_window = rule.window.value_or(window);
  // A rule lets any burst pass that its window averages away.
  return {.allowance = {rule.limit, std::max(config->confirm, own_window)},
          .window = own_window,
          // An address that only the default route holds is a stranger's.
          .may_ban = !config->watch_only() && tracked.length() > 0 && !policy->only_flags(tracked),
          .may_ban_prefix = policy->bans_whole(tracked),
          .has_allowed_part = first_within(policy->allow, tracked) != nullptr,
          .flowspec = wants_filters(*this, rule.name, tracked),
          .hold = rule.hold};
}

void WantedBans::configure(const BanRules& rules) {
  rules_ = rules;
  // A ban that the earlier rules lifted or forbade does not come back for a flood that is over.
  std::erase_if(entries_, [this](const auto& named) {
    const Entry& entry = named.second;
    return rules_.config->watch_only() ||
           (entry.refusal && entry.diverted.empty() && entry.lasts_until < last_reviewed_);
  });
  for (auto next = entries_.begin(); next != entries_.end();) {
    const bool diverted = next->second.handling.diverts;
    apply_rules(next->second);
    // No filters were chosen for it, so only the next look at its flood can say what to drop.
    next = diverted && !next->second.handling.diverts ? entries_.erase(next) : std::next(next);
  }
  has_news_ = true;
}

void WantedBans::apply_rules(Entry& entry) const {
  Verdict& verdict = entry.verdict;
  entry.handling = {};
  entry.diverted.clear();
  if (verdict.prefix && verdict.prefix != kWholeSum) {
    entry.refusal = rules_.refusal_of(*verdict.prefix);
    entry.handling = rules_.handling_of(*verdict.prefix);
    divert({*verdict.prefix}, entry);
    if (!wants_filters(rules_, verdict.alert.rule, *verdict.prefix)) {
      verdict.filters.clear();
    }
    return;
  }
  const Group* group = rules_.policy->groups.named(verdict.alert.rule);
  const bool is_idle = group == nullptr || group->alert_only == true || (verdict.prefix && group->on_sum.empty());
  entry.refusal = is_idle ? std::optional("") : std::nullopt;
  if (verdict.prefix && !is_idle) {
    entry.handling = {group->on_sum, true};
    divert(group->prefixes, entry);
  }
}

void WantedBans::divert(const std::vector<Prefix>& prefixes, Entry& entry) const {
  if (!entry.handling.diverts || entry.refusal) {
    return;
  }
  const ExabgpConfig& exabgp = rules_.config->exabgp;
  for (const Prefix& prefix : prefixes) {
    const std::vector<Prefix> pieces =
        exabgp.response(entry.handling.response)->announced_for(prefix, kMostAnnouncements);
    entry.refusal = pieces.empty() ? "its response would need too many routes" : entry.refusal;
    for (const Prefix& piece : pieces) {
      if (const auto cause = why_never_banned(piece, *rules_.policy, exabgp, *rules_.table, entry.handling)) {
        entry.refusal = fmt::format("{} cannot be diverted: {}", piece.to_string(), *cause);
      } else {
        entry.diverted.push_back(piece);
      }
    }
  }
}

Handling BanRules::handling_of(const Prefix& prefix) const {
  const auto own = config->exabgp.responses.find(response_for(*policy, prefix));
  return own == config->exabgp.responses.end() ? Handling{} : Handling{own->first, own->second.diverts};
}

bool BanRules::upholds(const Prefix& prefix, const Allowance& passed, const detect::Rate& proved) const {
  if (table->is_confirmed() ? refusal_of(prefix).has_value()
                            : why_forbidden(prefix, *policy, config->exabgp) || why_not_whole(prefix, prefix, *this)) {
    return false;
  }
  if (handling_of(prefix).diverts) {
    return false;
  }
  // It goes by the address, since a restore may have taken away the tracked prefix that a group's limit is for.
  const Allowance allowance = left_for(prefix, terms_for(prefix).allowance);
  // A ban of release 0.4.0 has no allowance.
  if (passed == Allowance{} || passes(passed, proved, allowance)) {
    return true;
  }
  return std::ranges::any_of(policy->targets.applying_to(prefix), [&](const TargetRule* rule) {
    const Allowance own = terms_for(*rule, prefix).allowance;
    return rule->is_for_hosts ? rule->takes_for_host(prefix) && passes(passed, proved, own)
                              : passes(passed, proved, left_for(prefix, own));
  });
}

std::optional<std::string> BanRules::refusal_of(const Prefix& prefix) const {
  if (std::optional<std::string> cause = why_never_banned(prefix, *policy, config->exabgp, *table)) {
    return cause;
  }
  const Prefix holder = *table->prefix_of(*table->longest_match(prefix.address()));
  return holder.length() == 0 ? "only the default route holds it" : why_not_whole(prefix, holder, *this);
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
  if (const Allowance left = rules_.left_for(conviction.prefix, conviction.passed);
      left != conviction.passed && !alert.is_host() && !exceeds(conviction.proved, left.limit)) {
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
  for (const Entry& entry : std::views::values(entries_)) {
    for (const Prefix& piece : entry.diverted) {
      const Verdict own = dated(entry);
      Verdict& joint = diversions.try_emplace(piece, own).first->second;
      joint.prefix = piece;
      joint.handling = entry.handling;
      joint.proved_from = std::max(joint.proved_from, own.proved_from);
      joint.until = std::max(joint.until, own.until);
      joint.lingers = joint.lingers && own.lingers;
    }
  }
  std::vector<Verdict> all;
  for (const Entry& entry : std::views::values(entries_)) {
    const std::optional<Prefix>& prefix = entry.verdict.prefix;
    if (entry.refusal || entry.handling.diverts) {
      continue;
    }
    // A prefix has one verdict. A blackhole goes before a diversion, and that before filters.
    if (prefix && entry.verdict.filters.empty()) {
      diversions.erase(*prefix);
    }
    if (!prefix || !diversions.contains(*prefix)) {
      all.push_back(dated(entry));
    }
  }
  std::ranges::move(std::views::values(diversions), std::back_inserter(all));
  return all;
}

std::string WantedBans::problem() const {
  if (full_until_ > last_reviewed_) {
    return fmt::format("More than {} addresses are over their limits, and the rest are not banned.", kMostEntries);
  }
  for (const auto& [name, entry] : entries_) {
    if (name.first && !entry.refusal.value_or("").empty() && entry.lasts_until > last_told_) {
      return name.second.empty()
                 ? fmt::format("{} is over its limit, but is not banned, as {}.", name.first->to_string(),
                               *entry.refusal)
                 : fmt::format("The sum of '{}' is over its limit, but {}.", name.second, *entry.refusal);
    }
  }
  return "";
}

}  // namespace tallycast::act
