#include "detector/drops/drop_book.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tallycast::detector {
namespace {

/// A case is shown for this long after its flood, unless there are more than meters can report at once.
constexpr Duration kCaseShown = std::chrono::minutes(5);
constexpr Duration kCaseCounted = 2 * DropTable::kLongestLife;

/// A sentence, or none. The share may be null.
std::vector<std::string> why_not_held(const DropPlan& plan, const Shares::Share* share) {
  if (plan.terms && (share == nullptr || !share->is_loose)) {
    return {};
  }
  return {fmt::format(
      "{} is over the limit of '{}', but is not {}.", plan.prefix ? plan.prefix->to_string() : "The sum", plan.rule,
      plan.terms ? "held to it, beside a far larger flood inside it" : "policed, because " + plan.refusal)};
}

}  // namespace

void DropBook::set_rules(std::shared_ptr<const Configuration> configuration, std::shared_ptr<const RuleTable> rules,
                         std::set<Prefix> nodes) {
  nodes_ = std::move(nodes);
  configuration_ = std::move(configuration);
  rules_ = std::move(rules);
  restate();
}

void DropBook::set_exempt(std::set<Prefix> exempt) {
  if (exempt_ != exempt) {
    exempt_ = std::move(exempt);
    restate();
  }
}

void DropBook::make_plan(Case& one) const {
  const bool is_ready = exempt_ && configuration_ && configuration_->table->is_confirmed();
  one.plan = is_ready ? DropPlanner{&configuration_->rules.policy, configuration_->table.get(), rules_.get(), &*exempt_,
                                    &nodes_}
                            .plan(one.subject)
                      : std::nullopt;
}

void DropBook::restate() {
  // The others are planned again if their floods return.
  absl::erase_if(cases_, [](const auto& one) { return one.second.policed == Time::min() && !one.second.plan; });
  for (auto& [subject, one] : cases_) {
    make_plan(one);
  }
  shares_.restate([this](const PresentRate& present) {
    const auto found = cases_.find(present.subject);
    return found != cases_.end() && found->second.plan ? found->second.plan->terms : std::nullopt;
  });
}

void DropBook::take(std::uint16_t meter, const PresentRates& present, Time now) {
  for (const PresentRate& rate : present.rates) {
    const auto [found, is_new] = cases_.try_emplace(rate.subject);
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

DropTable DropBook::table(Time now) {
  shares_.expire(now);
  DropTable table{.expires = now + kReadingLasts};
  shares_.each(now, [&](const Shares::Share& share, double pass) {
    Case& one = cases_.at(share.offered.subject);
    if (!one.plan || !one.plan->terms) {
      return;
    }
    const bool is_dry = one.plan->terms->is_dry;
    one.policed = now;
    one.latest = {one.plan->prefix, one.plan->rule, share.offered.rate, share.limit, pass, is_dry};
    one.worst = pass < one.worst.pass || is_dry != one.worst.is_dry ? one.latest : one.worst;
    for (const DropRule& rule : one.plan->rules) {
      DropRule& placed = table.rules.emplace_back(rule);
      placed.id = one.id + (is_dry ? 1 : 0);
      placed.pass = pass;
      placed.is_dry = is_dry;
    }
  });
  // Those that find no room are the last.
  std::ranges::stable_sort(table.rules, {}, &DropRule::id);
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
