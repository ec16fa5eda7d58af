#include "detector/drops/drop_book.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tallycast::detector {
namespace {

/// A case is shown for this long after its flood, unless there are more than meters can report at once.
constexpr Duration kCaseShown = std::chrono::minutes(5);
constexpr Duration kCaseCounted = 2 * DropTable::kLongestLife;
/// A short pulse is over before any share has come. But what one interface gets is no more than the network does, so
/// each also caps a window at this multiple of the limit. It leaves the shares their usual spread.
constexpr double kCapOverLimit = 1.1;
/// It outlasts TCP's shortest timeout, so senders that burst and then stall still get the limit.
constexpr Duration kCapSaves = std::chrono::milliseconds(250);
/// So many caps outlast their floods, for so long.
constexpr std::size_t kMostIdleCaps = 1024;
constexpr Duration kCapKept = std::chrono::seconds(30);
/// Lists come at least every 800 ms.
constexpr Duration kCapOutlastsMeters = std::chrono::milliseconds(900);

/// A sentence, or none. The share may be null.
std::vector<std::string> why_not_held(const DropPlan& plan, const Shares::Share* share) {
  if (plan.terms && (share == nullptr || !share->is_loose)) {
    return {};
  }
  return {fmt::format(
      "{} is over the limit of '{}', but is not {}.", plan.prefix ? plan.prefix->to_string() : "The sum", plan.rule,
      plan.terms ? "held to it, beside a far larger flood inside it" : "policed, because " + plan.refusal)};
}

/// Whether the flood of a subject that is no longer policed may be that of another, which the meters have yet to read.
bool has_heir(const PresentRate& present, const Configuration& before, const Configuration& now) {
  if (present.target) {
    const auto is_heir = [&](const TargetPolicy* limit) {
      return limit->rule.polices &&
             (limit->id == present.target.limit || before.rules.policy.targets.find(limit->id) == nullptr);
    };
    return std::ranges::any_of(now.rules.policy.targets.applying_to(prefix_of(present.target)), is_heir);
  }
  return !key_of(present.subject) && std::ranges::any_of(now.compiled.sums, [&](const GroupRule& sum) {
    return sum.rule.polices && before.rules.policy.groups.named(sum.rule.name) == nullptr;
  });
}

}  // namespace

void DropBook::set_rules(std::shared_ptr<const Configuration> configuration, std::shared_ptr<const RuleTable> rules,
                         std::set<Prefix> nodes) {
  nodes_ = std::move(nodes);
  configuration_.swap(configuration);
  rules_ = std::move(rules);
  restate(configuration.get());
}

void DropBook::set_exempt(std::set<Prefix> exempt) {
  if (exempt_ != exempt) {
    exempt_ = std::move(exempt);
    restate(configuration_.get());
  }
}

void DropBook::make_plan(Case& one) const {
  const bool is_ready = exempt_ && configuration_;
  one.plan = is_ready ? DropPlanner{&configuration_->rules.policy, configuration_->table.get(), rules_.get(), &*exempt_,
                                    &nodes_}
                            .plan(one.subject)
                      : std::nullopt;
}

void DropBook::restate(const Configuration* before) {
  // The others are planned again if their floods return.
  absl::erase_if(cases_, [](const auto& one) { return one.second.policed == Time::min() && !one.second.plan; });
  for (auto& [subject, one] : cases_) {
    make_plan(one);
  }
  const auto terms_of = [this](const PresentRate& present) {
    const auto found = cases_.find(WholeSubject::of(present));
    return found != cases_.end() && found->second.plan ? found->second.plan->terms : std::nullopt;
  };
  shares_.restate(terms_of, [&](const PresentRate& present) {
    return before != configuration_.get() && has_heir(present, *before, *configuration_);
  });
}

void DropBook::take(std::uint16_t meter, const PresentRates& present, Time now) {
  shares_.note_lag(std::min(present.at, now), present.lag);
  for (const PresentRate& rate : present.rates) {
    const auto [found, is_new] = cases_.try_emplace(WholeSubject::of(rate));
    Case& one = found->second;
    if (is_new || (!one.plan && rate.name != one.subject.name)) {
      one = {.subject = rate, .id = last_id_ += 2, .over = now - kReadingLasts};
      make_plan(one);
    }
    one.over = rate.rate != Rate{} ? now : one.over;
    shares_.take(meter, std::min(present.at, now), rate,
                 [&](const PresentRate&) { return one.plan ? one.plan->terms : std::nullopt; });
  }
}

void DropBook::add_rules(const Case& one, double pass, bool is_capped, DropTable& table) const {
  const Duration window = rules_->window(rules_->rule(one.subject.subject, one.subject.target));
  const auto most = [&](double per_s) {
    constexpr double kAnyCount = 1e18;
    const double count = kCapOverLimit * per_s * std::chrono::duration<double>(window).count();
    return static_cast<std::uint64_t>(std::min(std::max(std::round(count), per_s > 0 ? 1.0 : 0.0), kAnyCount));
  };
  if (!one.plan || !one.plan->terms) {
    return;
  }
  const Shares::Terms& terms = *one.plan->terms;
  for (const DropRule& rule : one.plan->rules) {
    DropRule& placed = table.rules.emplace_back(rule);
    placed.id = one.id + (terms.is_dry ? 1 : 0);
    placed.pass = pass;
    placed.is_dry = terms.is_dry;
    if (is_capped) {
      placed.allowance = {most(terms.limit.bits_per_s / 8), most(terms.limit.packets_per_s)};
      placed.window = window;
      placed.savings = kCapSaves;
    }
  }
}

DropTable DropBook::table(Time now) {
  shares_.expire(now);
  DropTable table{.expires = now + kReadingLasts};
  // A cap cannot tell a narrower flood from its neighbours' traffic.
  const auto is_capped = [&](const Case& one) {
    return one.plan && one.plan->terms && !one.plan->terms->may_be_wider && now < heard_ + kCapOutlastsMeters;
  };
  std::vector<std::pair<const Case*, double>> active;
  shares_.each(now, [&](const Shares::Share& share, double pass) {
    Case& one = cases_.at(WholeSubject::of(share.offered));
    if (!one.plan || !one.plan->terms) {
      return;
    }
    const bool is_dry = one.plan->terms->is_dry;
    one.policed = now;
    one.latest = {one.plan->prefix, one.plan->rule, share.offered.rate, share.limit, pass, is_dry};
    one.worst = pass < one.worst.pass || is_dry != one.worst.is_dry ? one.latest : one.worst;
    active.emplace_back(&one, pass);
  });
  // Those that find no room are the last, so a sum with many parts takes no room from single floods.
  std::ranges::sort(active, {}, [](const auto& it) { return std::pair(it.first->plan->rules.size(), it.first->id); });
  for (const auto& [one, pass] : active) {
    add_rules(*one, pass, is_capped(*one), table);
  }
  std::vector<const Case*> idle;
  for (const auto& [subject, one] : cases_) {
    if (one.policed < now && now < one.policed + kCapKept && is_capped(one)) {
      idle.push_back(&one);
    }
  }
  std::ranges::sort(idle, std::greater<>(), &Case::policed);
  idle.resize(std::min(idle.size(), kMostIdleCaps));
  std::ranges::for_each(idle, [&](const Case* one) { add_rules(*one, 1, true, table); });
  return table;
}

void DropBook::count(const DropCounts& dropped, Time now) {
  for (const auto& [id, counts] : dropped) {
    totals_.at(id % 2) += counts;
  }
  const Duration kept = cases_.size() > 2 * kMostPoliced ? kCaseCounted : kCaseShown;
  shares_.expire(now);
  absl::erase_if(cases_, [&](auto& entry) {
    Case& one = entry.second;
    for (auto found = dropped.lower_bound(one.id); found != dropped.upper_bound(one.id + 1); ++found) {
      one.dropped.at(found->first % 2) += found->second;
    }
    return now > one.over + (one.policed == Time::min() ? kCaseCounted : kept) && shares_.find(entry.first) == nullptr;
  });
}

PoliceReport DropBook::report(Time now) const {
  PoliceReport report{.dropped = totals_[0], .dry_run = totals_[1]};
  std::size_t over = 0;
  for (const auto& [subject, one] : cases_) {
    const bool is_over = now < one.over + kReadingLasts;
    over += is_over ? 1 : 0;
    if (one.policed != Time::min()) {
      const bool is_active = now <= one.policed + (2 * kTableRenewed);
      PolicedSubject& shown = report.subjects.emplace_back(is_active ? one.latest : one.worst);
      shown.dropped = one.dropped.at(shown.is_dry ? 1 : 0);
      shown.is_active = is_active;
      report.active += is_active ? 1 : 0;
    }
    if (is_over && one.plan && report.problems.empty()) {
      report.problems = why_not_held(*one.plan, shares_.find(subject));
    }
  }
  if (over >= kMostPoliced * 9 / 10) {
    report.problems.push_back(
        fmt::format("A meter polices at most {} prefixes and as many hosts, so further floods may pass. Police their "
                    "group's sum too.",
                    kMostPoliced));
  }
  report.keep_largest();
  return report;
}

}  // namespace tallycast::detector
