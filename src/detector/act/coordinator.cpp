#include "detector/act/coordinator.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace tallycast::act {
namespace {

using ingest::Prefix;

/// A stamp is a time in these units, above twice the id of the actor that made it. The end of a script adds one.
constexpr Duration kStampUnit = std::chrono::microseconds(100);
constexpr unsigned kIdBits = 16;
/// A wish is renewed when its end has moved by this much, and by an eighth of the time that is left.
constexpr Duration kLeastRenewal = std::chrono::seconds(1);

constexpr std::size_t kMostScripts = 8;
/// In one step, which must stay well within a takeover time.
constexpr std::size_t kMostLines = 64;
constexpr std::size_t kMostWishesWritten = 512;
constexpr std::array kNotices{RecordKind::kScript, RecordKind::kBanLine, RecordKind::kRouteLine};

Target target_of(const Verdict& verdict) { return {verdict.prefix, verdict.prefix ? "" : verdict.alert.rule}; }

Subject order_for(const Prefix& prefix) { return {RecordKind::kOrder, {prefix}}; }

}  // namespace

void Coordinator::configure(Rules rules, Time now) {
  // Actors that only watch do not call each other.
  if (rules_.config.watch_only() && !rules.config.watch_only()) {
    crew_.wake(now);
  }
  rules_ = std::move(rules);
  crew_.configure(rules_.actors, rules_.config.takeover, now);
  planned_at_.reset();
}

void Coordinator::want(std::vector<Verdict> verdicts) {
  verdicts_ = std::move(verdicts);
  left_out_ = verdicts_.size() - std::min(verdicts_.size(), kMostWishes);
  if (left_out_ != 0) {
    const auto fresh =
        std::ranges::partition(verdicts_, [&](const Verdict& it) { return wished_.contains(target_of(it)); });
    std::ranges::nth_element(fresh, verdicts_.begin() + kMostWishes, std::greater(),
                             [](const Verdict& it) { return it.rate.bits_per_s; });
    verdicts_.resize(kMostWishes);
  }
}

std::uint64_t Coordinator::stamp(Time now) {
  const auto wall = static_cast<std::uint64_t>((wall_at_birth_ + (now - born_)) / kStampUnit);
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
  if (board_.prune(now)) {
    planned_at_.reset();
  }
  if (crew_.is_settled(now)) {
    state_wishes(now);
  }
  std::vector<std::string> lifted;
  for (const Record& order : board_.of(RecordKind::kOrder)) {
    // Otherwise it would come back unasked, whenever the rules allowed it again.
    if (order.on && crew_.leads() && !rules_.config.watch_only() && !plan().bans.contains(order.subject.target)) {
      const Prefix& prefix = *order.subject.target.prefix;
      lifted.push_back(fmt::format("the ban of {} was lifted, as {}", prefix.to_string(), *rules_.veto(prefix)));
      write({.subject = order.subject, .at = order.at}, now);
    }
  }
  return lifted;
}

std::uint64_t Coordinator::first_wished(const Target& target) const {
  std::uint64_t since = 0;
  for (const Record& wish : board_.wishes_for(target)) {
    since = wish.on && (since == 0 || wish.since < since) ? wish.since : since;
  }
  return since;
}

Record Coordinator::wish_for(const Verdict& verdict) const {
  Record wish{.subject = {RecordKind::kWish, target_of(verdict)},
              .on = true,
              .at = verdict.alert.started,
              .until = verdict.until + kGrace,
              .filters = verdict.filters,
              .packets_per_s =
                  static_cast<std::uint32_t>(std::llround(std::min<double>(verdict.rate.packets_per_s, UINT32_MAX)))};
  // A detector that has just started flags old floods anew. They are not the next alert, which would undo an unban.
  const bool may_be_old = verdict.alert.started < born_ + kGrace;
  for (const Record& other : board_.wishes_for(wish.subject.target)) {
    if (other.on) {
      wish.at = may_be_old ? std::min(wish.at, other.at) : wish.at;
    }
  }
  wish.since = first_wished(wish.subject.target);
  wish.subject.actor = id_;
  return wish;
}

void Coordinator::state_wishes(Time now) {
  std::set<Target> before = std::exchange(wished_, {});
  std::size_t written = 0;
  for (const Verdict& verdict : verdicts_) {
    Record wish = wish_for(verdict);
    if (wish.until <= now || rules_.config.watch_only()) {
      continue;
    }
    const Record* old = before.erase(wish.subject.target) == 0 ? nullptr : board_.find(wish.subject);
    const bool is_due = old == nullptr || old->filters != wish.filters || old->at != wish.at ||
                        std::chrono::abs(wish.until - old->until) > std::max(kLeastRenewal, (old->until - now) / 8);
    const bool writes = is_due && ++written <= kMostWishesWritten;
    if (writes || old != nullptr) {
      wished_.insert(wish.subject.target);
    }
    if (writes) {
      wish.text = rules_.describe(verdict);
      write(std::move(wish), now);
    }
  }
  for (const Target& target : before) {
    if (const Record* old = board_.find({RecordKind::kWish, target, {}, id_})) {
      write({.subject = old->subject, .at = old->at, .until = old->until}, now);
    }
  }
}

void Coordinator::ban(const Prefix& prefix, const std::string& request, Time now) {
  const auto refuse = [&](std::string_view cause) {
    throw Error(fmt::format("{} cannot be banned, as {}", prefix.to_string(), cause));
  };
  if (rules_.config.watch_only()) {
    refuse("the rules file names no JSON file, script or ExaBGP pipe under [actions]");
  }
  if (const std::optional<std::string> cause = rules_.veto(prefix)) {
    refuse(*cause);
  }
  const Record* old = board_.find(order_for(prefix));
  if (old != nullptr && old->text == request) {
    return;
  }
  if (std::ranges::count_if(board_.of(RecordKind::kOrder), &Record::on) >= std::ptrdiff_t{kMostBansByHand}) {
    refuse(fmt::format("there are {} bans by hand already", kMostBansByHand));
  }
  const std::uint64_t since = old != nullptr && old->on ? old->since : first_wished({prefix});
  write({.subject = order_for(prefix), .on = true, .since = since, .at = now, .text = request}, now);
}

void Coordinator::unban(const std::optional<Prefix>& prefix, const std::string& request, Time now) {
  const auto lift = [&](const Prefix& it) { write({.subject = order_for(it), .at = now, .text = request}, now); };
  // This needs no plan, which would be made anew for each of a thousand orders.
  if (const Record* order = prefix ? board_.find(order_for(*prefix)) : nullptr; order != nullptr && order->on) {
    lift(*prefix);
    return;
  }
  std::set<Prefix> banned;
  for (const auto& [target, item] : plan().bans) {
    if (target.prefix) {
      banned.insert(*target.prefix);
    }
  }
  for (const Record& order : board_.of(RecordKind::kOrder)) {
    if (order.on) {
      banned.insert(*order.subject.target.prefix);
    } else if (order.text == request) {
      return;
    }
  }
  if (prefix && !banned.contains(*prefix)) {
    const auto near = std::ranges::find_if(
        banned, [&](const Prefix& other) { return other.contains(*prefix) || prefix->contains(other); });
    throw Error(fmt::format("{} is not banned{}", prefix->to_string(),
                            near == banned.end() ? "" : ", but " + near->to_string() + " is"));
  }
  std::ranges::for_each(prefix ? std::set{*prefix} : banned, lift);
}

bool Coordinator::has_work() const {
  return !rules_.config.watch_only() || std::ranges::any_of(kNotices, [&](RecordKind kind) {
    return std::ranges::any_of(board_.of(kind), &Record::is_open);
  });
}

const Plan& Coordinator::plan() {
  if (std::exchange(planned_at_, board_.serial()) != planned_at_) {
    const ExabgpConfig& exabgp = rules_.config.exabgp;
    const auto max_routes = exabgp.pipe.empty() ? std::nullopt : std::optional<std::size_t>(exabgp.max_announcements);
    plan_ = rules_.config.watch_only() ? Plan{} : Plan::of(board_, rules_.veto, max_routes);
  }
  return plan_;
}

bool Coordinator::is_accepted(std::uint64_t route, Time now) const {
  return std::ranges::any_of(crew_.standings(now),
                             [&](const Standing* standing) { return standing->accepted.contains(route); });
}

std::size_t Coordinator::missing_routes(Time now) {
  return plan().waiting.size() +
         std::ranges::count_if(plan().routes, [&](const auto& route) { return !is_accepted(route.second, now); });
}

std::vector<Ban> Coordinator::bans(Time now) {
  std::vector<Ban> bans;
  for (const auto& [target, item] : plan().bans) {
    if (!target.prefix) {
      continue;
    }
    Ban& ban = bans.emplace_back(Ban{*target.prefix, item.by_hand});
    for (auto next = plan_.routes.lower_bound({ban.prefix});
         next != plan_.routes.end() && next->first.prefix == ban.prefix; ++next) {
      if (!next->first.filter) {
        ban.blackholed = is_accepted(next->second, now);
      } else if (is_accepted(next->second, now)) {
        ban.filters.push_back(*next->first.filter);
      }
    }
  }
  return bans;
}

std::map<Subject, const Plan::Item*> Coordinator::due_notices(Time now) {
  std::map<Subject, const Plan::Item*> due;
  const bool has_lines = !rules_.config.json_lines.empty();
  for (const auto& [target, item] : plan().bans) {
    if (has_lines) {
      due[{RecordKind::kBanLine, target}] = &item;
    }
    if (target.prefix && !rules_.config.script.path.empty()) {
      due[{RecordKind::kScript, target}] = &item;
    }
  }
  for (const auto& [route, id] : plan().routes) {
    const Subject subject{RecordKind::kRouteLine, {route.prefix}, route.filter};
    const Record* told = board_.find(subject);
    if (has_lines && ((told != nullptr && told->on) || is_accepted(id, now))) {
      due[subject] = &plan_.bans.at(subject.target);
    }
  }
  return due;
}

// A script goes on while its actor stalls, and only its own address waits for it, so this is slower than a takeover.
bool Coordinator::runs_elsewhere(const Record& told, Time now) const {
  return told.runner && told.runner != id_ && crew_.is_alive(*told.runner, now - kGrace);
}

bool Coordinator::may_lift(const Record& told, Time now) const {
  const Record* order = board_.find({RecordKind::kOrder, told.subject.target});
  // Without the others, an actor that has just started may be about to prove the flood again.
  const bool is_early = now < born_ + kGrace && (order == nullptr || order->stamp < told.stamp) &&
                        board_.wishes_for(told.subject.target).empty();
  // A lost unban leaves a customer cut off, so one that may not have finished is run again.
  return !runs_elsewhere(told, now) && (told.on ? !is_early : told.in_doubt || told.runs < kMostRuns);
}

std::vector<Coordinator::Deed> Coordinator::due_deeds(const std::map<Subject, const Plan::Item*>& due, Time now) const {
  std::vector<Deed> deeds;
  const bool leads = crew_.leads();
  for (const RecordKind kind : kNotices) {
    for (const Record& told : board_.of(kind)) {
      // An actor that has stepped down still sees its own unban scripts through.
      const bool is_mine = leads || (told.runner == id_ && !told.on && crew_.is_settled(now));
      if (is_mine && told.is_open() && !due.contains(told.subject) && may_lift(told, now)) {
        deeds.push_back(
            {{.subject = told.subject, .packets_per_s = told.packets_per_s, .runs = told.on ? 0 : told.runs}});
      }
    }
  }
  for (const auto& [subject, item] : due) {
    const Record* told = board_.find(subject);
    if (leads && (told == nullptr || ((!told->on || told->in_doubt) && !runs_elsewhere(*told, now)))) {
      deeds.push_back({{.subject = subject, .on = true, .packets_per_s = item->packets_per_s},
                       item->by_hand,
                       item->wish ? board_.find(*item->wish)->text : ""});
    }
  }
  return deeds;
}

std::vector<Coordinator::Deed> Coordinator::deeds(const std::set<Prefix>& running, Time now) {
  const std::map<Subject, const Plan::Item*> due = due_notices(now);
  for (const Record& told : board_.of(RecordKind::kScript)) {
    // A run here that was killed, or was an earlier life's, must not keep the leader waiting.
    const bool is_cut_short = told.runner == id_ && !running.contains(*told.subject.target.prefix);
    if (is_cut_short && (told.on || told.runs >= kMostRuns || due.contains(told.subject))) {
      script_ended(*told.subject.target.prefix);
    }
  }
  std::vector<Deed> deeds;
  std::size_t scripts = running.size();
  std::size_t lines = 0;
  for (Deed& deed : due_deeds(due, now)) {
    Record& record = deed.record;
    const bool is_script = record.subject.kind == RecordKind::kScript;
    if (is_script ? running.contains(*record.subject.target.prefix) || ++scripts > kMostScripts
                  : ++lines > kMostLines) {
      continue;
    }
    record.stamp = stamp(now);
    if (is_script) {
      const Record* told = board_.find(record.subject);
      record.history = told == nullptr ? record.history : told->history;
      record.history[id_] = record.stamp;
      record.runner = id_;
      ++record.runs;
    }
    deeds.push_back(std::move(deed));
  }
  return deeds;
}

void Coordinator::script_ended(const Prefix& prefix) {
  if (const Record* told = board_.find({RecordKind::kScript, {prefix}}); told != nullptr && told->runner == id_) {
    // It keeps the time of the start, so that it overrules no run that another actor has made meanwhile.
    Record ended = *told;
    ++ended.stamp;
    ended.runner.reset();
    board_.merge(std::move(ended));
  }
}

}  // namespace tallycast::act
