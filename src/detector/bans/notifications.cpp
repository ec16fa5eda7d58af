// The coordinator's dealings with scripts and JSON lines. A notification stays owed until its own output has confirmed
// it.
#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "detector/bans/coordinator.hpp"
#include "detector/bans/exabgp.hpp"

namespace tallycast::detector {
namespace {

constexpr std::size_t kMostScripts = 8;
/// Scripts that fail slowly must leave room for new bans.
constexpr std::size_t kMostRetries = kMostScripts / 2;
constexpr std::size_t kMostLines = 64;
/// The wait after a failure doubles this many times, to about four minutes.
constexpr Duration kFirstRetry = std::chrono::seconds(1);
constexpr unsigned kMostDoublings = 8;
constexpr Duration kOverdue = std::chrono::seconds(5);

std::uint16_t last_runner(const OutputRecord& told) { return static_cast<std::uint16_t>(told.stamp) / 2; }

bool is_done(const OutputRecord& told) { return !told.in_doubt && !told.runner && !told.failed; }

/// What an output did for a drop does not serve a diversion, or the reverse, so it is undone first.
bool is_outdated(const OutputRecord& told, const Plan::Item& ban) {
  return !told.subject.filter && (told.handling.diverts || ban.handling.diverts) && told.handling != ban.handling;
}

/// Actors that know the same history derive the same id, so a stand-in repeats that of a leader which has fallen
/// silent. A run that makes up for a possibly later, opposite one is no repeat, and must not be dropped as one.
std::uint64_t action_id(const OutputRecord& next, const OutputRecord* told, std::uint64_t banned_since) {
  if (told != nullptr && told->action != 0 && told->on == next.on && (told->runner || told->failed) &&
      !told->in_doubt && (next.on || !told->unseen_until)) {
    return told->action;
  }
  const auto& [kind, target, filter, name] = next.subject;
  return name_of(fmt::format("{} {} {} {} {} {} {}", raw(kind), name, next.on, told == nullptr ? 0 : told->action,
                             banned_since, target.prefix ? route_id({*target.prefix, filter}) : 0, target.group));
}

}  // namespace

std::uint64_t Coordinator::output_for(RecordKind kind) const {
  if (kind == RecordKind::kScript) {
    return script_;
  }
  return kind == RecordKind::kBanLine || kind == RecordKind::kRouteLine ? json_lines_ : 0;
}

bool Coordinator::is_due(const OutputRecord& told) const {
  const auto& [kind, target, filter, name] = told.subject;
  return name != 0 && name == output_for(kind) &&
         (kind == RecordKind::kRouteLine ? plan_.routes.contains({*target.prefix, filter})
                                         : plan_.bans.contains(target)) &&
         !is_outdated(told, plan_.bans.at(target));
}

std::vector<BanSubject> Coordinator::due(RecordKind kind, Time now) const {
  std::vector<BanSubject> subjects;
  const std::uint64_t name = output_for(kind);
  if (name != 0 && kind == RecordKind::kRouteLine) {
    for (const auto& [route, id] : plan_.routes) {
      if (is_accepted(id, now)) {
        subjects.push_back({kind, {route.prefix}, route.filter, name});
      }
    }
  } else if (name != 0) {
    for (const auto& [target, item] : plan_.bans) {
      if (target.prefix || kind == RecordKind::kBanLine) {
        subjects.push_back({kind, target, {}, name});
      }
    }
  }
  return subjects;
}

std::uint64_t Coordinator::unbanned_at(const OutputRecord& told) const {
  const std::optional<Prefix>& prefix = told.subject.target.prefix;
  const Order* order = prefix ? board_.orders().find(*prefix) : nullptr;
  return order == nullptr ? 0 : order->unbanned_at();
}

const Order* Coordinator::unban_of(const OutputRecord& told) const {
  const std::optional<Prefix>& prefix = told.subject.target.prefix;
  if (!prefix) {
    return nullptr;
  }
  const Order* last = nullptr;
  std::uint64_t after = told.on ? told.stamp : 0;
  const auto weigh = [&](const Order* order) {
    if (order != nullptr && order->unbanned_at() > after) {
      after = order->unbanned_at();
      last = order;
    }
  };
  const OrderSet& orders = board_.orders();
  for (unsigned length = 0; length <= prefix->length(); ++length) {
    weigh(orders.find({prefix->address(), length}));
  }
  // A diversion may have been ordered for one address in it.
  for (auto inner = orders.live().upper_bound(*prefix);
       told.handling.diverts && inner != orders.live().end() && prefix->contains(inner->first); ++inner) {
    weigh(inner->second.handling.diverts ? &inner->second : nullptr);
  }
  return last;
}

void Coordinator::log_scripts(Time now) {
  // An unban of an earlier life may have a later stamp than this life's ban, if a folder was lost and a clock is wrong.
  for (const BanSubject& script : script_log_.held()) {
    if (const OutputRecord* told = board_.find(script); told != nullptr && !told->is_held_by(id_)) {
      OutputRecord held = *told;
      held.history[id_] |= 1U;
      board_.merge(std::move(held));
    }
  }
  plan(now);
  std::map<BanSubject, Handling> scripts;
  for (const BanSubject& script :
       crew_.leads() && may_act(now) ? due(RecordKind::kScript, now) : std::vector<BanSubject>()) {
    if (may_tell(script, now)) {
      scripts.emplace(script, plan_.bans.at(script.target).handling);
    }
  }
  for (const OutputRecord& told : board_.of(RecordKind::kScript)) {
    if (told.is_held_by(id_)) {
      scripts.emplace_hint(scripts.end(), told.subject, told.handling);
    }
  }
  script_log_.follow(scripts, [&] { return stamp(now); }, now);
}

// A host that is only out of reach may hold bans for floods which this actor cannot see.
void Coordinator::recall_scripts(const std::vector<ScriptLog::Entry>& entries, const std::vector<std::uint16_t>& silent,
                                 Time now) {
  const bool is_first = !std::exchange(has_recalled_scripts_, true);
  for (const ScriptLog::Entry& entry : entries) {
    const bool is_gone =
        !crew_.is_alive(entry.host, now - kAway) &&
        (std::ranges::count(silent, entry.host) != 0 || std::ranges::count(crew_.actors(), entry.host) == 0);
    if (entry.host == id_ ? is_first : is_gone) {
      board_.merge(entry.added_to(board_.find(entry.script)));
    }
    if (entry.host == id_ && is_first) {
      script_log_.hold(entry.script);
    }
  }
  log_scripts(now);
}

// A script goes on while its actor stalls, and only its own address waits for it, so this is slower than a takeover.
bool Coordinator::runs_elsewhere(const OutputRecord& told, Time now) const {
  return told.runner && told.runner != id_ && crew_.is_alive(*told.runner, now - kAway);
}

bool Coordinator::may_lift(const OutputRecord& told, Time now) const {
  const std::optional<Prefix>& prefix = told.subject.target.prefix;
  const bool is_unsure = lacks_orders() || !is_judged(board_.orders_serial());
  if (prefix && (is_unsure ? plan_.upheld : plan_.undecided).contains(*prefix, told.handling)) {
    return false;
  }
  if (runs_elsewhere(told, now) || (!dissent_.empty() && !outputs_.contains(told.subject.name))) {
    return false;
  }
  if (told.on) {
    // Without the others, an actor that has just started may be about to prove the flood again.
    return now >= born_ + kAway + rules_.travel || unban_of(told) != nullptr ||
           !board_.leases_of(told.subject.target).empty();
  }
  if (told.failed) {
    return now >= told.until || unbanned_at(told) > told.stamp;
  }
  // A lost unban leaves a customer cut off, so one that may not have finished is run again at once.
  return !is_done(told) || told.is_held_by(id_) || now >= told.unseen_until;
}

// A script may act on its own host, which only that host can undo, or on something that all share. So the leader
// stands in for a host that is away, and that host runs its own unban when it returns.
bool Coordinator::is_mine_to_lift(const OutputRecord& told, Time now) const {
  const auto is_bound = [&](std::uint16_t actor) {
    return told.is_held_by(actor) || (!told.on && told.unseen_until && last_runner(told) == actor);
  };
  const auto will_lift = [&](const auto& run) { return is_bound(run.first) && crew_.is_alive(run.first, now - kAway); };
  return is_bound(id_) || (told.runner == id_ && !told.on) ||
         (crew_.leads() && told.is_told() && std::ranges::none_of(told.history, will_lift));
}

bool Coordinator::may_tell(const BanSubject& subject, Time now) const {
  const OutputRecord* told = board_.find(subject);
  bool is_undone = false;
  // The script that this one replaces may act on the same thing, so its unban goes first, or is made up for.
  if (subject.kind == RecordKind::kScript) {
    for (const OutputRecord& former : board_.of(subject.kind, subject.target)) {
      if (former.subject == subject) {
        continue;
      }
      if (dissent_.empty() && (former.on || former.runner)) {
        return false;
      }
      is_undone = is_undone || (told != nullptr && !former.on && is_done(former) && former.stamp > told->stamp);
    }
  }
  if (told == nullptr || runs_elsewhere(*told, now)) {
    return told == nullptr;
  }
  if (!is_due(*told) && (told->on || !is_done(*told))) {
    return false;
  }
  // An order that finds its prefix banned gets a line too, which is where its author and reason are kept.
  const auto& orders = plan_.bans.at(subject.target).orders;
  const bool is_new_order =
      subject.kind == RecordKind::kBanLine && orders.upper_bound(told->last_order) != orders.end();
  if (!told->on || told->in_doubt || is_undone || is_new_order) {
    return true;
  }
  return told->runner || told->failed ? now >= told->until : told->unseen_until && now >= told->unseen_until;
}

Notification Coordinator::notice(OutputRecord record) const {
  const BanSubject subject = record.subject;
  if (const OutputRecord* told = board_.find(subject); told != nullptr && told->on == record.on && !is_done(*told)) {
    record.since = told->since;
    record.runs = told->runs;
  }
  const auto output = outputs_.find(subject.name);
  return {.record = std::move(record),
          .output = output == outputs_.end() ? "" : output->second,
          .is_former = subject.name == 0 || subject.name != output_for(subject.kind)};
}

Notification Coordinator::ban_notice(const BanSubject& subject) const {
  const Plan::Item& ban = plan_.bans.at(subject.target);
  Notification notification =
      notice({.subject = subject, .on = true, .handling = ban.handling, .packets_per_s = ban.packets_per_s});
  notification.by_hand = ban.ordered.has_value();
  notification.banned_since = ban.since;
  return notification;
}

Notification Coordinator::unban_notice(const OutputRecord& told) const {
  return notice({.subject = told.subject, .handling = told.handling, .packets_per_s = told.packets_per_s});
}

std::vector<Notification> Coordinator::notifications(RecordKind kind, Time now) {
  std::vector<Notification> notifications;
  if (!may_act(now)) {
    return notifications;
  }
  for (const OutputRecord& told : board_.of(kind)) {
    if (is_mine_to_lift(told, now) && !is_due(told) && may_lift(told, now)) {
      notifications.push_back(unban_notice(told));
    }
  }
  for (const BanSubject& subject : crew_.leads() ? due(kind, now) : std::vector<BanSubject>()) {
    if (may_tell(subject, now) && (kind != RecordKind::kScript || script_log_.may_run(subject, now))) {
      notifications.push_back(ban_notice(subject));
    }
  }
  return notifications;
}

bool Coordinator::has_given_way(Time now) const {
  return !crew_.leads() && std::ranges::any_of(crew_.standings(now) | std::views::drop(1), &ActorState::leads);
}

// It runs in each step, whatever the disk of the lines is doing.
void Coordinator::extend_backlog(Time now) {
  backlog_.settle(board_, !has_given_way(now));
  if (!crew_.leads() || !may_act(now)) {
    return;
  }
  const auto add = [this](Notification line, const OutputRecord* before) {
    describe(line, before);
    line.record.stamp = board_.latest_stamp();
    line.record.action = action_id(line.record, before, line.banned_since);
    backlog_.add(std::move(line));
  };
  const auto end_if_over = [&](const OutputRecord& last) {
    if (last.on && !is_due(last) && may_lift(last, now)) {
      add(unban_notice(last), &last);
    }
  };
  std::ranges::for_each(backlog_.lasts(), end_if_over);
  for (const RecordKind kind : {RecordKind::kBanLine, RecordKind::kRouteLine}) {
    for (const OutputRecord& told : board_.of(kind)) {
      end_if_over(told.on && !is_due(told) ? *backlog_.last(told.subject, board_) : told);
    }
    for (const BanSubject& subject : due(kind, now)) {
      if (const OutputRecord* last = backlog_.last(subject, board_); last == nullptr || !last->on) {
        add(ban_notice(subject), last);
      }
    }
  }
}

void Coordinator::describe(Notification& notification, const OutputRecord* before) const {
  if (!notification.record.on) {
    const Order* const unban = before == nullptr ? nullptr : unban_of(*before);
    notification.author = unban == nullptr ? Author{} : Author::decode(unban->extensions);
    return;
  }
  const Plan::Item& ban = plan_.bans.at(notification.record.subject.target);
  std::optional<Prefix> ordered = ban.ordered;
  std::uint64_t& last_order = notification.record.last_order = before != nullptr && before->on ? before->last_order : 0;
  if (const auto next = ban.orders.upper_bound(last_order);
      next != ban.orders.end() && notification.record.subject.kind == RecordKind::kBanLine) {
    std::tie(last_order, ordered) = *next;
  }
  notification.author = ordered ? board_.orders().author_of(*ordered) : Author{};
  const Lease* const lease = ban.lease ? board_.find(*ban.lease) : nullptr;
  notification.alert = lease == nullptr ? "" : lease->flood.alert;
}

void Coordinator::seal(Notification& notification, Time now) {
  OutputRecord& record = notification.record;
  if (!backlog_.is_overtaken(record.subject)) {
    describe(notification, board_.find(record.subject));
  }
  record.stamp = stamp(now);
  record.at = now;
  record.since = record.since == 0 ? record.stamp : record.since;
  record.action = action_id(record, board_.find(record.subject), notification.banned_since);
  if (record.subject.kind != RecordKind::kScript) {
    return;
  }
  if (const OutputRecord* told = board_.find(record.subject)) {
    record.history = told->history;
    const auto unseen =
        std::max(told->unseen_until, told->runner && told->on != record.on ? std::optional(told->until) : std::nullopt);
    record.unseen_until = unseen > now ? unseen : std::nullopt;
  }
  lifting_.erase(record.subject);
  if (record.on) {
    script_log_.hold(record.subject);
  } else {
    lifting_.insert(record.subject);
  }
  const bool holds = record.on || record.is_held_by(id_);
  record.history[id_] = record.stamp + (holds ? 1 : 0);
  record.runner = id_;
  ++record.runs;
  notification.timeout = script_timeout_;
  record.until = now + script_timeout_;
}

std::vector<Notification> Coordinator::lines(Time now) {
  plan(now);
  backlog_.settle(board_, !has_given_way(now));
  std::vector<Notification> lines = backlog_.overtaken(board_, may_act(now) ? kMostLines / 2 : 0);
  for (Notification& line : lines) {
    line.is_former = line.record.subject.name != json_lines_;
  }
  for (const RecordKind kind : {RecordKind::kBanLine, RecordKind::kRouteLine}) {
    std::ranges::copy_if(notifications(kind, now), std::back_inserter(lines), [&](const Notification& it) {
      return lines.size() < kMostLines && !backlog_.is_overtaken(it.record.subject);
    });
  }
  for (Notification& line : lines) {
    seal(line, now);
    backlog_.note_id(line.record);
  }
  return lines;
}

// A run of an earlier life must not keep the leader waiting. It may have died with that life, or may still go on.
void Coordinator::note_cut_short(const std::set<BanSubject>& running) {
  for (const OutputRecord& told : board_.of(RecordKind::kScript)) {
    if (told.runner == id_ && !running.contains(told.subject) && (told.on || is_due(told))) {
      OutputRecord ended = told;
      ++ended.stamp;
      ended.runner.reset();
      ended.failed = true;
      ended.unseen_until = std::max(told.unseen_until, std::optional(told.until));
      board_.merge(std::move(ended));
    }
  }
}

Coordinator::ScriptLine Coordinator::line_of(const BanSubject& subject, bool on, bool is_retry) const {
  using enum ScriptLine;
  if (is_retry) {
    return kRetry;
  }
  if (on) {
    const auto ban = plan_.bans.find(subject.target);
    return ban != plan_.bans.end() && ban->second.ordered ? kOrder : kBan;
  }
  const OutputRecord* const told = board_.find(subject);
  return told != nullptr && unban_of(*told) != nullptr ? kOrder : kUnban;
}

// A free place goes to the line that has the fewest. So a flood does not wait for a queue of orders, and a carpet keeps
// no unban or order waiting.
std::vector<Notification> Coordinator::scripts(const std::set<BanSubject>& running, Time now) {
  plan(now);
  note_cut_short(running);
  std::set<BanTarget> busy;
  std::ranges::transform(running, std::inserter(busy, busy.end()), &BanSubject::target);
  std::vector<Notification> owed =
      running.size() < kMostScripts ? notifications(RecordKind::kScript, now) : std::vector<Notification>();
  using enum ScriptLine;
  std::array<std::size_t, raw(kRetry) + 1> places{};
  for (const BanSubject& subject : running) {
    if (const OutputRecord* const told = board_.find(subject)) {
      ++places.at(raw(line_of(subject, told->on, told->runs > 1)));
    }
  }
  std::ranges::stable_sort(owed, {}, [this](const Notification& it) {
    return std::pair(it.banned_since, it.record.on ? 0 : board_.find(it.record.subject)->stamp);
  });
  std::multimap<std::pair<std::size_t, ScriptLine>, const Notification*> turns;
  for (const Notification& notification : owed) {
    const OutputRecord& record = notification.record;
    const ScriptLine line = line_of(record.subject, record.on, record.runs != 0);
    if (!busy.contains(record.subject.target) &&
        places.at(raw(line)) < (line == kRetry ? kMostRetries : kMostScripts)) {
      turns.emplace(std::pair(places.at(raw(line))++, line), &notification);
    }
  }
  std::vector<Notification> scripts;
  for (const Notification* const notification : std::views::values(turns)) {
    if (busy.size() < kMostScripts && busy.insert(notification->record.subject.target).second) {
      seal(scripts.emplace_back(*notification), now);
    }
  }
  return scripts;
}

void Coordinator::script_ended(const BanSubject& subject, bool has_succeeded, Time now) {
  const bool has_lifted = lifting_.erase(subject) != 0 && has_succeeded;
  if (has_lifted) {
    script_log_.release(subject);
  }
  if (const OutputRecord* told = board_.find(subject); told != nullptr && told->runner == id_) {
    const bool is_given_up = !told->on && unbanned_at(*told) > told->since && unbanned_at(*told) < told->stamp;
    if (is_given_up) {
      script_log_.release(subject);
    }
    // It keeps the time of the start, so that it overrules no run that another actor has made meanwhile.
    OutputRecord ended = *told;
    ++ended.stamp;
    ended.runner.reset();
    ended.failed = !has_succeeded && !is_given_up;
    ended.until = now + kFirstRetry * (1U << std::min(told->runs - 1, kMostDoublings));
    ended.history[id_] += !ended.failed && !told->on && told->is_held_by(id_) ? 1 : 0;
    board_.merge(std::move(ended));
  } else if (told != nullptr && has_lifted && !told->on && told->is_held_by(id_)) {
    // Another host began its own unban at the same time, and the record names only one runner.
    OutputRecord lifted = *told;
    ++lifted.history[id_];
    board_.merge(std::move(lifted));
  }
}

Coordinator::Arrears Coordinator::arrears(Time now) {
  Arrears arrears;
  // A leader whose step came late leads again in a moment, and owes the same.
  if (!crew_.leads()) {
    if (crew_.is_settled(now)) {
      owed_since_.clear();
    }
    return arrears;
  }
  const std::map<BanSubject, Time> before = std::exchange(owed_since_, {});
  Time oldest = now;
  const auto owe = [&](const BanSubject& subject, const OutputRecord* told, bool on) {
    const auto known = before.find(subject);
    const Time since = owed_since_[subject] = known == before.end() ? now : known->second;
    const std::size_t count = arrears.count += now - since > kOverdue ? 1 : 0;
    if (since < oldest) {
      oldest = since;
      arrears = {count, subject, on, told != nullptr && told->on == on && (told->failed || told->runs > 1)};
    }
  };
  plan(now);
  for (const RecordKind kind : kNotices) {
    for (const OutputRecord& told : board_.of(kind)) {
      if ((told.on || !is_done(told)) && !is_due(told)) {
        owe(told.subject, &told, false);
      }
    }
    for (const BanSubject& subject : due(kind, now)) {
      if (const OutputRecord* told = board_.find(subject); told == nullptr || !told->on || !is_done(*told)) {
        owe(subject, told, true);
      }
    }
  }
  return arrears;
}

}  // namespace tallycast::detector
