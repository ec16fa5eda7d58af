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
constexpr Duration kLongestReload = std::chrono::milliseconds(500);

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
  follow_rules(now);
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
  if (crew_.is_settled(now) && crew_.is_actor()) {
    state_wishes(now);
  }
  follow_rules(now);
  std::vector<std::string> lifted;
  for (const Record& order : board_.of(RecordKind::kOrder)) {
    // Otherwise it would come back unasked, whenever the rules allowed it again.
    if (order.on && crew_.leads() && dissent_.empty() && !rules_.config.watch_only() &&
        !plan_.upheld.contains(*order.subject.target.prefix)) {
      const Prefix& prefix = *order.subject.target.prefix;
      lifted.push_back(fmt::format("the ban of {} was lifted, as {}", prefix.to_string(), *rules_.veto(prefix)));
      write({.subject = order.subject, .at = order.at}, now);
    }
  }
  return lifted;
}

void Coordinator::follow_rules(Time now) {
  crew_.set_rules(rules_.digest, nullptr);
  if (Crew::Dissent dissent = crew_.dissent(now); dissent != dissent_) {
    dissent_ = std::move(dissent);
    planned_at_.reset();
  }
  agreed_ = dissent_.empty() ? now : agreed_;
  const std::set<Prefix>& upheld = plan().upheld;
  crew_.set_rules(rules_.digest, crew_.is_settled(now) ? &upheld : nullptr);
}

bool Coordinator::may_act(Time now) const {
  return crew_.is_settled(now) && std::ranges::all_of(dissent_, [](const auto& it) { return it.second.has_value(); });
}

std::vector<std::uint16_t> Coordinator::dissenters(Time now) const {
  const auto ids = std::views::keys(dissent_);
  return {now - agreed_ > kLongestReload ? ids.begin() : ids.end(), ids.end()};
}

bool Coordinator::holds_bans() const {
  return std::ranges::any_of(board_.of(RecordKind::kScript), [this](const Record& it) { return it.is_held_by(id_); });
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
              .at = std::max(verdict.alert.started, verdict.began),
              .until = verdict.until + kGrace,
              .filters = verdict.filters,
              .packets_per_s =
                  static_cast<std::uint32_t>(std::llround(std::min<double>(verdict.rate.packets_per_s, UINT32_MAX))),
              .bits_per_s = verdict.rate.bits_per_s,
              .passed = verdict.passed,
              .lingers = verdict.lingers};
  // A detector that has just started flags old floods anew. They are not the next flood, which would undo an unban.
  const bool may_be_old = wish.at < born_ + kGrace;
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
                        old->passed != wish.passed || old->lingers != wish.lingers ||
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
  const bool is_new = old == nullptr || !old->on;
  if (is_new && std::ranges::count_if(board_.of(RecordKind::kOrder), &Record::on) >= std::ptrdiff_t{kMostBansByHand}) {
    refuse(fmt::format("there are {} bans by hand already", kMostBansByHand));
  }
  const std::uint64_t since = is_new ? first_wished({prefix}) : old->since;
  write({.subject = order_for(prefix), .on = true, .since = since, .at = now, .text = request}, now);
}

void Coordinator::unban(const std::optional<Prefix>& prefix, const std::string& request, Time now) {
  const auto lift = [&](const Prefix& it) { write({.subject = order_for(it), .at = now, .text = request}, now); };
  // This needs no plan, which would be made anew for each of a thousand orders.
  const Record* order = prefix ? board_.find(order_for(*prefix)) : nullptr;
  if (order != nullptr && order->on) {
    lift(*prefix);
    return;
  }
  // An actor with other rules may enforce a ban that this one does not.
  const std::set<Prefix> banned = plan().called_for;
  if (prefix && !banned.contains(*prefix)) {
    if (order != nullptr && order->text == request) {
      return;
    }
    const auto near = std::ranges::find_if(
        banned, [&](const Prefix& other) { return other.contains(*prefix) || prefix->contains(other); });
    throw Error(fmt::format("{} is not banned{}", prefix->to_string(),
                            near == banned.end() ? "" : ", but " + near->to_string() + " is"));
  }
  std::ranges::for_each(prefix ? std::set{*prefix} : banned, lift);
}

std::optional<std::string> Coordinator::shortfall(const Prefix& prefix, bool ban, Time now) {
  const Plan& present = plan();
  if (!ban) {
    for (unsigned length = 0; length < prefix.length(); ++length) {
      if (const Prefix wider(prefix.address(), length); present.bans.contains({wider})) {
        return fmt::format("the ban of {} still covers it", wider.to_string());
      }
    }
    return "";
  }
  if (!present.bans.contains({prefix})) {
    return dissent_.empty() ? "it has been lifted since"
                            : "nothing is done, as an actor has other rules, which forbid it";
  }
  const auto route = present.routes.find({prefix});
  if (route == present.routes.end()) {
    return rules_.config.exabgp.pipe.empty()
               ? ""
               : fmt::format("it has no route until there is room, as max_announcements is {}",
                             rules_.config.exabgp.max_announcements);
  }
  return is_accepted(route->second, now) ? std::optional("") : std::nullopt;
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
    const auto upholds = [this](const Record& record) {
      return !rules_.veto(*record.subject.target.prefix) &&
             (record.subject.kind == RecordKind::kOrder || rules_.is_proved(record));
    };
    plan_ = rules_.config.watch_only() ? Plan{} : Plan::of(board_, upholds, dissent_, max_routes);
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
    if (const std::uint64_t units = item.since >> kIdBits; units != 0) {
      ban.started = std::min(now, born_ + (kStampUnit * static_cast<Duration::rep>(units) - wall_at_birth_));
    }
    ban.ends = item.by_hand ? std::nullopt : std::optional(std::max(item.until - kGrace, now));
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
  return !runs_elsewhere(told, now) && (told.on ? !is_early : told.in_doubt || !told.runner || told.runs < kMostRuns);
}

// A script may act on its own host, which only that host can undo, or on something that all share. So the leader
// stands in for a host that is away, and that host runs its own unban when it returns.
bool Coordinator::is_mine_to_lift(const Record& told, Time now) const {
  const auto will_lift = [&](const auto& run) {
    return told.is_held_by(run.first) && crew_.is_alive(run.first, now - kGrace);
  };
  return told.is_held_by(id_) || (told.runner == id_ && !told.on) ||
         (crew_.leads() && told.is_told() && std::ranges::none_of(told.history, will_lift));
}

std::vector<Coordinator::Deed> Coordinator::due_deeds(const std::map<Subject, const Plan::Item*>& due, Time now) const {
  std::vector<Deed> deeds;
  const bool leads = crew_.leads();
  for (const RecordKind kind : kNotices) {
    for (const Record& told : board_.of(kind)) {
      if (is_mine_to_lift(told, now) && !due.contains(told.subject) && may_lift(told, now)) {
        deeds.push_back({{.subject = told.subject,
                          .packets_per_s = told.packets_per_s,
                          .runs = told.on || !told.runner ? 0 : told.runs}});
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
      script_ended(*told.subject.target.prefix, told.runs >= kMostRuns);
    }
  }
  std::vector<Deed> deeds;
  std::size_t scripts = running.size();
  std::size_t lines = 0;
  for (Deed& deed : may_act(now) ? due_deeds(due, now) : std::vector<Deed>()) {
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
      const bool holds = record.on || record.is_held_by(id_);
      record.history[id_] = record.stamp + (holds ? 1 : 0);
      record.runner = id_;
      ++record.runs;
    }
    deeds.push_back(std::move(deed));
  }
  return deeds;
}

void Coordinator::script_ended(const Prefix& prefix, bool has_finished) {
  if (const Record* told = board_.find({RecordKind::kScript, {prefix}}); told != nullptr && told->runner == id_) {
    // It keeps the time of the start, so that it overrules no run that another actor has made meanwhile.
    Record ended = *told;
    ++ended.stamp;
    ended.history[id_] += has_finished && !told->on && told->is_held_by(id_) ? 1 : 0;
    ended.runner.reset();
    board_.merge(std::move(ended));
  }
}

}  // namespace tallycast::act
