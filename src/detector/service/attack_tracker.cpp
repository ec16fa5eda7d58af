#include "detector/service/attack_tracker.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "detector/act/alert_json.hpp"

namespace tallycast::service {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

/// Two more ticks of a flood tell its victim from a busy neighbour.
constexpr Duration kFirstLook = milliseconds(20);
/// Where bans are possible, looks stay this close, so that a second victim is banned as soon as the first.
constexpr Duration kSteadyInterval = milliseconds(100);
constexpr Duration kLongestInterval = seconds(1);
/// Long enough for the last of the actors to act on a short alert.
constexpr Duration kOpenAfterEnd = seconds(4);
constexpr Duration kUndecidedTooLong = seconds(2);
/// How far apart two replicas' alerts for one attack may start.
constexpr Duration kFlagSpread = seconds(1);
/// The samples that are kept for all attacks together, and the least and most for one.
constexpr std::size_t kRoomForAll = 131'072;
constexpr std::size_t kLeastRoom = 128;
constexpr std::size_t kMostRoom = 2048;
constexpr std::size_t kMostRefreshed = 1024;
constexpr std::size_t kMostKnown = 65'536;
constexpr std::size_t kPcapsKept = 256;
/// The most victims whose actions the history lists for one attack.
constexpr std::size_t kMostNoted = 64;

Duration hold_of(const act::Policy& policy, const std::string& rule) {
  const auto group = std::ranges::find(policy.groups, rule, &act::Group::name);
  return group == policy.groups.end() ? policy.hold : group->hold.value_or(policy.hold);
}

}  // namespace

AttackTracker::AttackTracker(Host host, act::Actions& actions, const std::filesystem::path& data_dir)
    : host_(std::move(host)),
      actions_(&actions),
      history_(data_dir),
      canvass_(host_.sources),
      wake_(checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot make an eventfd")),
      thread_([this] { run(); }) {}

AttackTracker::~AttackTracker() {
  stopping_ = true;
  ::eventfd_write(wake_.fd(), 1);
  thread_.join();
  const std::unique_ptr<Mail> unread(mail_.exchange(nullptr));
}

void AttackTracker::on_alert(const detect::Alert& alert) {
  std::unique_ptr<Mail> mail(mail_.exchange(nullptr));
  mail = mail ? std::move(mail) : std::make_unique<Mail>();
  if (mail->size() < kMostKnown || !alert.active()) {
    mail->insert_or_assign(alert.id, alert);
  }
  mail_ = mail.release();
  ::eventfd_write(wake_.fd(), 1);
}

std::shared_ptr<const act::Findings> AttackTracker::Case::findings() const {
  return inquiry ? inquiry->findings() : std::make_shared<const act::Findings>();
}

void AttackTracker::run() {
  Time next_refresh;
  for (bool stopping = false; !stopping;) {
    Time wake = Clock::now() + (cases_.empty() && docket_.empty() ? seconds(60) : kSteadyInterval);
    for (const Case& attack : std::views::values(cases_)) {
      wake = attack.inquiry && !attack.closed ? std::min(wake, attack.due) : wake;
    }
    pollfd woken{wake_.fd(), POLLIN};
    ::poll(&woken, 1,
           static_cast<int>(std::chrono::ceil<milliseconds>(std::max(wake - Clock::now(), Duration())).count()));
    eventfd_t wakes = 0;
    ::eventfd_read(wake_.fd(), &wakes);
    stopping = stopping_;
    const std::unique_ptr<Mail> mail(mail_.exchange(nullptr));
    follow_configuration();
    for (const auto& [id, alert] : mail ? std::move(*mail) : Mail()) {
      take(alert);
    }
    if (!cases_.empty() && (Clock::now() >= next_refresh || stopping)) {
      refresh();
      next_refresh = Clock::now() + kLongestInterval;
    }
    if (const std::vector<Case*> due = due_cases(Clock::now()); !due.empty() && !stopping) {
      study(due);
    }
    if (std::optional<std::vector<act::Verdict>> verdicts = docket_.review(Clock::now())) {
      actions_->want(std::move(*verdicts));
    }
    note_actions();
    tidy(Clock::now());
  }
}

// The detector reports only starts and ends, and the peak may come between them.
void AttackTracker::refresh() {
  for (const detect::Alert& alert : host_.active_alerts(kMostRefreshed)) {
    if (serials_.contains(alert.id)) {
      take(alert);
    }
  }
}

act::Statutes AttackTracker::statutes() const {
  const RulesFile& rules = configuration_->rules;
  return {&rules.policy, &rules.actions, configuration_->table.get(), rules.window};
}

void AttackTracker::follow_configuration() {
  if (auto latest = host_.configuration(); latest != configuration_) {
    configuration_ = std::move(latest);
    docket_.configure(statutes());
    for (Case& attack : std::views::values(cases_)) {
      apply_terms(attack);
    }
  }
}

void AttackTracker::apply_terms(Case& attack) const {
  const detect::Alert& alert = attack.alert;
  // An alert may come before the change file that names its key.
  const std::optional<ingest::Prefix> tracked = alert.key ? configuration_->table->prefix_of(*alert.key) : std::nullopt;
  if (!tracked) {
    return;
  }
  act::Terms terms = statutes().terms_for(*tracked);
  terms.may_ban = terms.may_ban && !configuration_->table->retired(*alert.key);
  if (attack.inquiry) {
    attack.inquiry->set_terms(terms);
  } else {
    attack.inquiry.emplace(*tracked, terms, alert);
  }
}

void AttackTracker::take(const detect::Alert& alert) {
  const auto serial = serials_.find(alert.id);
  Case& attack = serial == serials_.end() ? open(alert) : cases_.at(serial->second);
  attack.alert.peak = highest(attack.alert.peak, alert.peak);
  attack.alert.rule = alert.rule;
  attack.alert.limit = alert.limit;
  attack.alert.ingresses = alert.ingresses;
  attack.alert.ended = alert.ended;
  attack.changed = true;
  if (alert.ended && attack.inquiry) {
    // An alert outlasts its flood by the hold time.
    attack.inquiry->flagged(*alert.ended - attack.inquiry->terms().hold);
    attack.due = std::min(attack.due, Clock::now());
    attack.interval = std::min(attack.interval, kSteadyInterval / 2);
  } else if (alert.ended) {
    attack.closed = alert.ended;
  }
  if (alert.key) {
    const std::scoped_lock lock(mutex_);
    known_[{*alert.key, alert.id}] = {alert.started, alert.ended, attack.findings()};
    known_order_.emplace(alert.id, *alert.key);
    if (known_order_.size() > kMostKnown) {
      const auto [id, key] = known_order_.extract(known_order_.begin()).value();
      known_.erase({key, id});
    }
  } else {
    docket_.enter_sum(alert, Clock::now());
  }
}

// Sparse samples may end an alert in the middle of a flood. The tracker weighs all of them, and knows better.
AttackTracker::Case& AttackTracker::open(const detect::Alert& alert) {
  const auto next_key = alert.key ? known_.upper_bound({*alert.key, UINT64_MAX}) : known_.begin();
  const bool has_past = next_key != known_.begin() && std::prev(next_key)->first.first == alert.key;
  if (auto before = has_past ? serials_.find(std::prev(next_key)->first.second) : serials_.end();
      before != serials_.end()) {
    Case& attack = cases_.at(before->second);
    if (!attack.closed && attack.inquiry && attack.alert.ended && attack.looked >= *attack.alert.ended) {
      serials_.erase(before);
      serials_[attack.latest_alert = alert.id] = attack.serial;
      attack.inquiry->flagged(alert.started);
      attack.due = Clock::now();
      return attack;
    }
    attack.closed = attack.closed.value_or(Clock::now());
    attack.changed = true;
  }
  const std::uint64_t serial = serials_[alert.id] = history_.next_serial();
  Case& attack = cases_[serial] = {.alert = alert, .serial = serial, .latest_alert = alert.id};
  attack.due = alert.started + kFirstLook;
  apply_terms(attack);
  return attack;
}

std::vector<AttackTracker::Case*> AttackTracker::due_cases(Time now) {
  std::vector<Case*> due;
  bool any_is_due = false;
  for (Case& attack : std::views::values(cases_)) {
    // One that is nearly due comes along, so that attacks share their calls.
    if (attack.inquiry && !attack.closed && attack.due <= now + attack.interval / 2) {
      due.push_back(&attack);
      any_is_due = any_is_due || attack.due <= now;
    }
  }
  const auto kept = due.begin() + (any_is_due ? std::min<std::ptrdiff_t>(std::ssize(due), kMostKeysInCall) : 0);
  std::ranges::partial_sort(due, kept, {}, [](const Case* attack) {
    return attack->interval == Duration::zero()
               ? std::tuple(false, Time{}, -share_of(attack->alert.peak, attack->alert.limit))
               : std::tuple(true, attack->due, 0.0);
  });
  due.erase(kept, due.end());
  return due;
}

void AttackTracker::study(std::span<Case* const> cases) {
  const Time now = Clock::now();
  const auto file_of = [](Case& attack) {
    return Canvass::File{attack.serial, &attack.alert, &*attack.inquiry, &attack.notes};
  };
  std::vector<Canvass::File> files;
  for (Case* attack : cases) {
    files.push_back(file_of(*attack));
  }
  canvass_.look(files, [&](std::uint64_t serial) {
    const auto found = cases_.find(serial);
    return found == cases_.end() || found->second.closed ? std::nullopt : std::optional(file_of(found->second));
  });
  const std::size_t room = std::clamp(kRoomForAll / cases_.size(), kLeastRoom, kMostRoom);
  for (Case* attack : cases) {
    conclude(*attack, {now, canvass_.laggard(attack->notes, attack->alert).heard_until, room});
  }
}

void AttackTracker::conclude(Case& attack, const act::Inquiry::Look& look) {
  act::Inquiry& inquiry = *attack.inquiry;
  std::vector<act::Conviction> convictions = inquiry.judge(look);
  // An ingress that has yet to reload counts an added prefix's traffic for the one around it, whose limit may be lower.
  std::erase_if(convictions, [&](const act::Conviction& conviction) {
    const ingest::Prefix& prefix = conviction.prefix;
    return prefix.length() == prefix.address().width() &&
           configuration_->table->longest_match(prefix.address()) != attack.alert.key;
  });
  bool has_news = false;
  for (const act::Conviction& conviction : convictions) {
    has_news = (attack.convicted.size() < kMostNoted && attack.convicted.insert(conviction.prefix).second) || has_news;
  }
  const bool is_early = attack.interval < kSteadyInterval || inquiry.findings()->victims.empty();
  if ((has_news || is_early || look.now - attack.examined >= kLongestInterval) &&
      (has_news || !canvass_.lacks_most(attack.notes, attack.alert))) {
    keep_findings(attack, look.now);
  }
  inquiry.make_room(look);
  for (const act::Conviction& conviction : convictions) {
    docket_.enter(conviction, attack.alert, inquiry.findings(), Clock::now());
  }
  // However many attacks go on, looking at them again takes only a part of the time.
  const auto calls = static_cast<int>(1 + cases_.size() / kMostKeysInCall);
  const Duration steady =
      inquiry.terms().may_ban ? std::min(kSteadyInterval * calls, kLongestInterval) : kLongestInterval;
  attack.interval = inquiry.in_a_hurry() ? kFirstLook * calls : std::clamp(2 * attack.interval, kFirstLook, steady);
  attack.looked = look.now;
  attack.due = look.now + attack.interval;
  if (attack.alert.ended && inquiry.is_calm()) {
    attack.closed = look.now;
    attack.changed = true;
  }
}

void AttackTracker::keep_findings(Case& attack, Time now) {
  attack.examined = now;
  const std::span<const ingest::Sample> packets = attack.inquiry->examine(now);
  if (packets.empty()) {
    return;
  }
  attack.changed = true;
  std::string pcap = to_pcap(packets);
  const Key key = *attack.alert.key;
  const std::scoped_lock lock(mutex_);
  if (const auto known = known_.find({key, attack.latest_alert}); known != known_.end()) {
    known->second.findings = attack.findings();
  }
  pcaps_[attack.serial] = {key, std::move(pcap)};
  if (pcaps_.size() > kPcapsKept) {
    pcaps_.erase(std::prev(pcaps_.end()));
  }
}

std::string AttackTracker::why_nothing_is_done(const Case& attack, Time now) const {
  if (attack.inquiry && attack.inquiry->tracked().length() == 0 && !configuration_->rules.actions.watch_only()) {
    return fmt::format("Nothing is banned for the alert on {}, since its addresses are not yours.",
                       attack.inquiry->tracked().to_string());
  }
  if (!attack.inquiry || !attack.alert.active() || !attack.convicted.empty() ||
      now - attack.alert.started < kUndecidedTooLong) {
    return "";
  }
  const act::Terms& terms = attack.inquiry->terms();
  const std::string prefix = attack.inquiry->tracked().to_string();
  const Canvass::Laggard laggard = canvass_.laggard(attack.notes, attack.alert);
  if (attack.looked - laggard.heard_until > kUndecidedTooLong &&
      (terms.may_ban || attack.inquiry->findings()->victims.empty())) {
    return fmt::format("The victim of the attack on {} is not known, as {} does not answer over HTTP.", prefix,
                       laggard.name.to_string());
  }
  // The alert of a short burst has ended by then.
  const Duration patience = terms.allowance.period + terms.hold;
  if (!terms.may_ban || now - attack.alert.started < kUndecidedTooLong + patience) {
    return "";
  }
  return fmt::format("{} is flagged, but nothing is banned, as no address in it is proved to be over the limit.{}",
                     prefix,
                     attack.inquiry->wants_counts() ? "" : " To ban a flood that is spread over it, set ban_prefixes.");
}

void AttackTracker::tidy(Time now) {
  std::string undecided;
  for (auto next = cases_.begin(); next != cases_.end();) {
    Case& attack = next->second;
    record(attack);
    undecided = undecided.empty() ? why_nothing_is_done(attack, now) : undecided;
    if (now - attack.closed.value_or(now) > kOpenAfterEnd && attack.alert.ended) {
      serials_.erase(attack.latest_alert);
      next = cases_.erase(next);
    } else {
      ++next;
    }
  }
  history_.flush();
  std::vector problems{undecided, docket_.problem()};
  const std::scoped_lock lock(mutex_);
  problems_.swap(problems);
}

void AttackTracker::note_actions() {
  const auto bans = actions_->bans();
  if (!bans || bans->empty()) {
    return;
  }
  for (auto& [serial, attack] : cases_) {
    const auto note = [&noted = attack](const Json& action) {
      if (std::ranges::count(noted.actions, action) == 0) {
        noted.actions.push_back(action);
        noted.changed = true;
      }
    };
    for (const ingest::Prefix& convicted : attack.convicted) {
      const auto ban = std::ranges::lower_bound(*bans, convicted, {}, &act::Ban::prefix);
      if (ban == bans->end() || ban->prefix != convicted) {
        continue;
      }
      const std::string prefix = ban->prefix.to_string();
      note({{"action", "ban"}, {"prefix", prefix}});
      if (ban->blackholed) {
        note({{"action", "blackhole"}, {"prefix", prefix}});
      }
      for (const act::TrafficKind& filter : ban->filters) {
        note({{"action", "flowspec"}, {"prefix", prefix}, {"filter", act::kind_json(filter)}});
      }
    }
  }
}

void AttackTracker::record(Case& attack) {
  if (!std::exchange(attack.changed, false)) {
    return;
  }
  const Time now = Clock::now();
  detect::Alert alert = attack.alert;
  Time calm = now;
  if (attack.closed && alert.ended) {
    calm =
        attack.inquiry ? attack.inquiry->last_over() : *alert.ended - hold_of(configuration_->rules.policy, alert.rule);
    alert.ended = std::max(*alert.ended, calm);
  } else {
    alert.ended.reset();
  }
  Json json = act::alert_json(alert, *configuration_->table, host_.sources.peers.roster->get()->names);
  json.update(act::findings_json(*attack.findings()));
  json.update({{"duration_ms", std::max(calm - alert.started, Duration::zero()) / milliseconds(1)},
               {"actions", attack.actions},
               {"updated", act::wall_time(now)}});
  history_.put(attack.serial, json);
}

std::optional<act::Findings> AttackTracker::findings(Key key, Time time) const {
  const std::scoped_lock lock(mutex_);
  std::optional<act::Findings> nearest;
  Duration least = kFlagSpread;
  for (auto it = known_.lower_bound({key, 0}); it != known_.end() && it->first.first == key; ++it) {
    const auto& [started, ended, findings] = it->second;
    // An earlier attack's findings must not pass for those of one that this actor has yet to flag.
    if (time < ended.value_or(Time::max()) && started - time < least) {
      least = started - time;
      nearest = *findings;
    }
  }
  return nearest;
}

std::string AttackTracker::sample(Key key) const {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find(pcaps_, key, [](const auto& pcap) { return pcap.second.first; });
  return found == pcaps_.end() ? "" : found->second.second;
}

std::vector<std::string> AttackTracker::problems() const {
  const std::scoped_lock lock(mutex_);
  std::vector problems = problems_;
  problems.push_back(history_.problem());
  std::erase(problems, "");
  return problems;
}

}  // namespace tallycast::service
