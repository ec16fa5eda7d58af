#include "detector/attacks/attack_tracker.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "detector/actor/alert_json.hpp"
#include "detector/policy/prefix_search.hpp"

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

/// Two more ticks of a flood tell its victim from a busy neighbour.
constexpr Duration kFirstLook = milliseconds(20);
/// For so long the looks stay that close, since the first samples may come from far.
constexpr Duration kEarly = milliseconds(200);
constexpr Duration kLateFirstLook = milliseconds(750);
constexpr std::size_t kCrowd = 32;
/// Where bans are possible, looks stay this close, so that a second victim is banned as soon as the first.
constexpr Duration kSteadyInterval = milliseconds(100);
constexpr Duration kLongestInterval = seconds(1);
constexpr Duration kIdleInterval = milliseconds(400);
/// Long enough for the last of the actors to act on a short alert.
constexpr Duration kOpenAfterEnd = seconds(4);
constexpr Duration kUndecidedTooLong = seconds(2);
/// The samples that are kept for all attacks together, and the least and most for one.
constexpr std::size_t kRoomForAll = 131'072;
constexpr std::size_t kLeastRoom = 128;
constexpr std::size_t kMostRoom = 2048;
/// A case whose alert has ended waits this long for a look, and among this many. Its packets are soon gone anyway.
constexpr Duration kWaitAfterEnd = seconds(1);
constexpr std::size_t kMostEnded = 16'384;
/// Among up to so many cases, each waits for a late ingress's packets.
constexpr std::size_t kMostWaiting = 1024;
constexpr Duration kTidyingForCase = std::chrono::microseconds(10);
constexpr Duration kBacklogShown = seconds(10);
constexpr std::size_t kMostRefreshed = 1024;
/// An ingress whose samples are later than this is not heard.
constexpr Duration kLateSamples = seconds(1);
constexpr std::size_t kCasesInTurn = 128;
constexpr std::size_t kMostInboxBytes = std::size_t{64} << 20U;

/// The JSON line of a sum's alert waits for this much of its traffic to show a victim, until kUndecidedTooLong.
constexpr Duration kWaitForVictim = milliseconds(300);

/// Empty if the rules have no such sum.
std::optional<Terms> terms_for_sum(const RulesFile& rules, const std::string& name) {
  const Group* group = rules.policy.groups.named(name);
  if (group == nullptr || !group->limits_sum()) {
    return std::nullopt;
  }
  const Duration window = group->window.value_or(rules.window);
  return Terms{.allowance = {group->sum_limit, std::max(rules.actions.confirm, window)},
               .window = window,
               .hold = group->hold.value_or(rules.policy.hold),
               .may_divert = !group->on_sum.empty() && !rules.actions.watch_only()};
}

Duration steady_interval(const Terms& terms, int calls) {
  return terms.may_ban || terms.may_divert ? std::min(kSteadyInterval * calls, kLongestInterval) : kLongestInterval;
}

}  // namespace

AttackTracker::AttackTracker(Host host, Actions& actions, HistoryKeeper& keeper)
    : host_(std::move(host)), actions_(&actions), keeper_(&keeper), thread_([this] { run(); }) {}

AttackTracker::~AttackTracker() {
  stopping_ = true;
  mail_.wake();
  thread_.join();
}

void AttackTracker::on_alert(const Alert& alert) { passed_over_ += mail_.post(alert, alert) ? 0 : 1; }

CommonTime AttackTracker::common_time() const {
  const std::scoped_lock lock(mutex_);
  return common_;
}

HttpResponse AttackTracker::take_samples(const Request& request) try {
  const CommonTime common = common_time();
  std::vector<Batch> batches = read_batches(request.body, common);
  const std::scoped_lock lock(mutex_);
  if (common.basis == ClockBasis::kNone || inbox_bytes_ > kMostInboxBytes) {
    throw HttpError(http_status::kUnavailable, "it lacks the common time, or is far behind");
  }
  inbox_bytes_ += request.body.size();
  std::ranges::move(batches, std::back_inserter(inbox_));
  return HttpResponse::json(Json::object());
} catch (const Error& error) {
  throw HttpError(http_status::kMalformed, error.what());
}

void AttackTracker::serve_feed(Time now) {
  const SampleHost& host = host_.samples;
  CommonTime common = common_time();
  if (now >= next_follow_) {
    feed_.follow(
        host.ingresses(), host.peers.silent_publishers(),
        [this](const WholeSubject& it) { return recorder_.follows(it); }, now);
    common = host.common_time();
    next_follow_ = now + kSteadyInterval;
  }
  std::unique_lock lock(mutex_);
  common_ = common;
  std::vector<Batch> batches = std::exchange(inbox_, {});
  inbox_bytes_ = 0;
  lock.unlock();
  for (Batch& batch : batches) {
    for (const std::uint16_t heir : batch.heirs) {
      sightings_.successions.insert({batch.ingress, heir});
    }
    feed_.take(std::move(batch), now);
  }
  for (const auto& [ingress, wishes] : feed_.take_wishes()) {
    const Call call{.path = kWishesPath, .method = Method::kPost, .body = write_wishes(wishes, common)};
    couriers_.send(ingress, [&host, id = ingress, call] { std::ignore = host.peers.ask({Role::kReplica, id}, call); });
  }
}

std::shared_ptr<const Findings> AttackTracker::findings_of(const Case& attack) const {
  return recorder_.described(attack.alert.subject(), raised_at(attack.alert) - round_trip_, Time::max()).findings;
}

// The actor takes new rules on a thread of its own, and may have them before this one does.
void AttackTracker::weigh(Case& attack, Conviction& flood) {
  flood.is_proof = flood.is_proof && past_rules_.allow(flood, attack.alert.rule, ban_rules());
  if (!flood.is_proof) {
    return;
  }
  flood.is_spared = ban_rules().spare(flood.prefix, attack.alert.rule);
  if (attack.convicted.size() < kMostNoted) {
    attack.convicted.insert(flood.prefix);
  }
  recorder_.convict(attack.alert.subject(), flood.prefix);
}

void AttackTracker::take_sums(Case& attack, const MeteredSums& sums) {
  const std::size_t fresh = sums.count - std::min(attack.sums_taken, sums.count);
  attack.sums_taken += fresh;
  std::optional<Inquiry>& inquiry = attack.inquiry;
  const bool is_evidence = inquiry && inquiry->wants_counts() && inquiry->terms().may_be_published;
  for (const DatedSum& sum : std::span(sums.recent).last(std::min(fresh, sums.recent.size()))) {
    const Span span{sum.from, sum.to, SampledLoad::exactly(sum.packets, sum.bits)};
    attack.rates.add(span);
    recorder_.count(attack.alert.subject(), span);
    if (is_evidence) {
      inquiry->count(span);
    }
  }
}

void AttackTracker::run() {
  Time next_refresh;
  Time next_tidy;
  const auto tell_actions = [this] {
    if (!sightings_.verdicts.empty() || sightings_.heard) {
      actions_->take(std::exchange(sightings_, {}));
    }
  };
  for (bool stopping = false; !stopping;) {
    const bool is_idle =
        cases_.empty() && unstudied_ == 0 && (!configuration_ || configuration_->rules.actions.watch_only());
    const Time wake = std::min({Clock::now() + (is_idle ? kIdleInterval : kSteadyInterval),
                                agenda_.next_due().value_or(Time::max()), recorder_.due().value_or(Time::max())});
    mail_.wait(configuration_ ? wake - Clock::now() : Duration());
    stopping = stopping_;
    // The mail has every alert that the meters had raised by then.
    const std::optional<Heard> heard = host_.heard(Clock::now());
    const auto mail = mail_.take();
    follow_configuration();
    follow_role();
    for (const Alert& alert : std::views::values(mail)) {
      take(alert);
    }
    if (!cases_.empty() && (Clock::now() >= next_refresh || stopping)) {
      refresh();
      next_refresh = Clock::now() + kLongestInterval;
    }
    tell_actions();
    serve_feed(Clock::now());
    if (const std::vector<std::uint64_t> due = agenda_.take(Clock::now(), kCasesInTurn); !due.empty() && !stopping) {
      study(due);
    }
    shed(Clock::now());
    tell_actions();
    stopping ? recorder_.flush(feed_, archive(), Clock::now()) : recorder_.turn(feed_, archive(), Clock::now());
    if (Clock::now() >= next_tidy || stopping) {
      note_actions();
      tidy(Clock::now());
      sightings_.heard = within_looks(heard);
      tell_actions();
      next_tidy = Clock::now() + kFirstLook + kTidyingForCase * std::ssize(cases_);
    }
  }
}

// The detector reports only starts and ends, and the peak may come between them.
void AttackTracker::refresh() {
  for (const Alert& alert : host_.active_alerts(kMostRefreshed)) {
    // This list may be older than the mail, and must not take an end back.
    if (const auto serial = serials_.find(alert.id);
        serial != serials_.end() && cases_.at(serial->second).alert.active()) {
      take(alert);
    }
  }
}

BanRules AttackTracker::ban_rules() const {
  const RulesFile& rules = configuration_->rules;
  return {&rules.policy, &rules.actions, configuration_->table.get(), rules.window};
}

void AttackTracker::follow_configuration() {
  if (auto latest = host_.configuration(); latest != configuration_) {
    if (configuration_ && configuration_->rules.digest != latest->rules.digest) {
      past_rules_.note_replaced(ban_rules(), Clock::now());
    }
    configuration_ = std::move(latest);
    for (Case& attack : std::views::values(cases_)) {
      apply_terms(attack);
    }
  }
}

void AttackTracker::follow_role() {
  const auto actors = configuration_->rules.actions.actors_in(host_.samples.peers.roster->get()->cluster);
  if (const bool is_actor = std::ranges::count(actors, keeper_->id()) != 0; is_actor != is_actor_) {
    is_actor_ = is_actor;
    recorder_.abandon(feed_, archive(), Clock::now());
    feed_ = {};
    cases_.clear();
    serials_.clear();
    latest_serials_.clear();
    agenda_ = {};
  }
}

const TargetPolicy* AttackTracker::rule_of_target(const Alert& alert) const {
  return configuration_->rules.policy.targets.find(alert.target().limit);
}

std::optional<Heard> AttackTracker::within_looks(std::optional<Heard> heard) const {
  if (!heard) {
    return std::nullopt;
  }
  heard->from = std::max(heard->from, started_);
  for (const Case& attack : std::views::values(cases_)) {
    if (attack.closed || !attack.inquiry || !(attack.inquiry->terms().may_ban || attack.inquiry->terms().may_divert)) {
      continue;
    }
    const Time looked = std::max(attack.looked, attack.alert.started);
    heard->until = std::min(heard->until, looked);
    for (const IngressShare& ingress : attack.alert.ingresses) {
      if (std::max(feed_.heard_until(attack.alert.subject(), ingress.replica), attack.alert.started) <
          looked - kLateSamples - travel()) {
        heard->unheard.insert(ingress.replica);
      }
    }
  }
  return heard;
}

void AttackTracker::enter_host(Case& attack, Time now) {
  attack.verdict_due = attack.alert.active() ? std::optional(now + kLongestInterval / 2) : std::nullopt;
  const TargetPolicy* const rule = rule_of_target(attack.alert);
  if (rule == nullptr) {
    return;
  }
  const Terms terms = ban_rules().terms_for(*rule, prefix_of(attack.alert.target()));
  attack.is_for_meters = terms.may_ban && terms.is_proved_by_meters;
  if (!attack.is_for_meters) {
    return;
  }
  const RateLimit needed{terms.allowance.limit, terms.allowance.period};
  for (Conviction& conviction : convictions_by(attack.alert, host_.metered(attack.latest_alert), now)) {
    // A proof under a limit that has changed since is only a reading.
    conviction.is_proof = conviction.is_proof && attack.alert.proof()->passed == needed;
    conviction.passed = conviction.is_proof ? terms.allowance : conviction.passed;
    conviction.findings = findings_of(attack);
    weigh(attack, conviction);
    if (conviction.is_proof) {
      attack.last_proved = conviction.lasting ? now : conviction.last_over;
    }
    sightings_.verdicts.push_back({std::move(conviction), attack.alert});
  }
}

void AttackTracker::apply_terms(Case& attack) {
  const Alert& alert = attack.alert;
  // An alert may come before the change file that names its key.
  const std::optional<Prefix> tracked = prefix_of(alert, *configuration_->table);
  std::optional<Terms> terms = alert.is_sum() ? terms_for_sum(configuration_->rules, alert.rule) : std::nullopt;
  if (const TargetPolicy* const rule = rule_of_target(alert)) {
    terms = ban_rules().terms_for(*rule, prefix_of(alert.target()));
    terms->may_ban = terms->may_ban && !terms->is_proved_by_meters;
  } else if (tracked && alert.key && !alert.of_target) {
    terms = ban_rules().terms_for(*tracked);
    terms->may_ban = terms->may_ban && !configuration_->table->retired(*alert.key);
  } else if (!terms && attack.inquiry) {
    // Its limit is gone, and so are the rules that its terms referred to.
    const Terms& last = attack.inquiry->terms();
    terms = {.allowance = last.allowance, .window = last.window, .hold = last.hold};
  }
  if (terms) {
    terms->round_trip = round_trip_;
    terms->exempt_until = [this](const Prefix& prefix) { return actions_->exemption_end(prefix); };
    // Allowed traffic has no limit to be over, so its records end.
    const bool is_allowed = tracked && longest_around(configuration_->rules.policy.allow, *tracked) != nullptr;
    const Terms unlimited{.allowance = {{}, terms->allowance.period},
                          .window = terms->window,
                          .hold = terms->hold,
                          .round_trip = round_trip_};
    recorder_.set_terms(alert.subject(), tracked, is_allowed ? unlimited : *terms);
  }
  if (terms && attack.inquiry) {
    attack.inquiry->set_terms(*terms);
  } else if (terms) {
    attack.inquiry.emplace(tracked, *terms, alert);
    // No ban rests on its packets, so in a crowd they wait for the others.
    const bool can_wait = alert.is_host() && !terms->may_ban && cases_.size() > kCrowd;
    attack.interval = can_wait ? kLongestInterval : attack.interval;
    schedule(attack, alert.started + (can_wait ? kLateFirstLook : kFirstLook));
  }
}

void AttackTracker::schedule(Case& attack, Time due) {
  if (!attack.closed) {
    attack.slot = {attack.slot.stage, due, attack.interval / 2, share_of(attack.alert.peak, attack.alert.limit)};
    agenda_.put(attack.serial, attack.slot);
  }
}

void AttackTracker::close(Case& attack, Time now) {
  attack.closed = attack.closed.value_or(now);
  agenda_.remove(attack.serial);
}

void AttackTracker::record(Case& attack, const Alert& alert) {
  const RulesFile& rules = configuration_->rules;
  const std::optional<Inquiry>& inquiry = attack.inquiry;
  attack.is_recorded =
      inquiry ? recorder_.flag(alert, inquiry->tracked(), inquiry->terms(), Clock::now())
              : recorder_.flag(alert, {}, {.allowance = {alert.limit, rules.actions.confirm}, .window = rules.window},
                               Clock::now());
}

void AttackTracker::take(const Alert& alert) {
  if (!is_actor_) {
    return;
  }
  const auto serial = serials_.find(alert.id);
  Case& attack = serial == serials_.end() ? open(alert) : cases_.at(serial->second);
  attack.alert.peak = highest(attack.alert.peak, alert.peak);
  record(attack, alert);
  take_sums(attack, alert.metered);
  attack.alert.rule = alert.rule;
  attack.alert.limit = alert.limit;
  attack.alert.ingresses = alert.ingresses;
  attack.alert.regions = alert.regions;
  attack.alert.ended = alert.ended;
  attack.alert.last_over = alert.last_over;
  if (alert.ended && attack.inquiry) {
    attack.inquiry->flagged(alert.last_over.value_or(alert.started));
    attack.interval = std::min(attack.interval, kSteadyInterval / 2);
    schedule(attack, std::min(attack.slot.due, Clock::now()));
    ended_.emplace_back(Clock::now(), attack.serial);
  } else if (alert.ended) {
    close(attack, *alert.ended);
  }
  attack.verdict_due = alert.is_sum() || (alert.is_host() && !attack.verdict_due) ? Clock::now() : attack.verdict_due;
  const auto last_proved = [](const Alert& of) { return of.proof().value_or(HostProof{}).last_over; };
  const bool has_new_proof = last_proved(alert) > last_proved(attack.alert);
  attack.alert.of_target = has_new_proof ? alert.of_target : attack.alert.of_target;
  if (has_new_proof || (alert.ended && alert.is_host())) {
    enter_host(attack, Clock::now());
  }
}

void AttackTracker::enter_sum(Case& attack, Time now) {
  const auto has_waited = [&] {
    const Time heard = attack.inquiry ? feed_.laggard(attack.alert, now).heard_until : now;
    return heard > attack.alert.started + kWaitForVictim || now > attack.alert.started + kUndecidedTooLong + travel();
  };
  if (!attack.closed && findings_of(attack)->victims.empty() && !has_waited()) {
    return;
  }
  const Alert& alert = attack.alert;
  attack.verdict_due = alert.active() ? std::optional(now + kLongestInterval) : std::nullopt;
  if (const Group* group = configuration_->rules.policy.groups.named(alert.rule);
      group != nullptr && group->alert_only != true) {
    const Conviction flood{.rate = alert.rate,
                           .passed = {alert.limit},
                           .proved_from = alert.started,
                           .last_over = alert.ended.value_or(now),
                           .lasting = alert.active(),
                           .findings = findings_of(attack)};
    sightings_.verdicts.push_back({flood, alert, true});
  }
}

// Sparse samples may end an alert in the middle of a flood. The tracker weighs all of them, and knows better.
AttackTracker::Case& AttackTracker::open(const Alert& alert) {
  if (const auto before = latest_serials_.find(alert.subject()); before != latest_serials_.end()) {
    Case& attack = cases_.at(before->second);
    if (!attack.closed && attack.inquiry && !attack.inquiry->is_calm() && attack.alert.ended &&
        attack.looked >= *attack.alert.ended) {
      serials_.erase(attack.latest_alert);
      serials_[attack.latest_alert = alert.id] = attack.serial;
      attack.sums_taken = 0;
      attack.inquiry->flagged(alert.started);
      schedule(attack, Clock::now());
      return attack;
    }
    close(attack, Clock::now());
  }
  const std::uint64_t serial = latest_serials_[alert.subject()] = serials_[alert.id] = ++last_serial_;
  Case& attack = cases_[serial] = {alert, serial, alert.id};
  apply_terms(attack);
  return attack;
}

void AttackTracker::shed(Time now) {
  for (; !ended_.empty() && (now - ended_.front().first > kWaitAfterEnd || ended_.size() > kMostEnded);
       ended_.pop_front()) {
    const auto found = cases_.find(ended_.front().second);
    if (found == cases_.end()) {
      continue;
    }
    Case& attack = found->second;
    if (!attack.closed && attack.alert.ended && attack.looked < *attack.alert.ended &&
        attack.slot.stage != Agenda::Stage::kProved) {
      passed_over_ += attack.slot.stage == Agenda::Stage::kNew && attack.is_recorded ? 1 : 0;
      close(attack, now);
    }
  }
}

void AttackTracker::study(std::span<const std::uint64_t> serials) {
  const Time now = Clock::now();
  for (const std::uint64_t serial : serials) {
    Case& attack = cases_.at(serial);
    if (attack.inquiry->wants_counts() || cases_.size() > kMostRefreshed) {
      take_sums(attack, host_.metered(attack.latest_alert));
    }
    // Its flood may have grown, or the recorder's backlog shrunk.
    if (!attack.is_recorded && attack.alert.active()) {
      Alert latest = attack.alert;
      latest.id = attack.latest_alert;
      latest.peak = highest(latest.peak, attack.rates.peak());
      record(attack, latest);
    }
    feed_.give(attack.alert, *attack.inquiry, now);
    const std::size_t room = std::clamp(kRoomForAll / cases_.size(), kLeastRoom, kMostRoom);
    conclude(attack, {now, feed_.laggard(attack.alert, now).heard_until, room});
  }
}

// An ingress that has yet to reload counts an added prefix's traffic for the one around it, whose limit may be lower.
bool AttackTracker::is_of_other_limit(const Prefix& prefix, const Alert& alert) const {
  if (alert.of_target) {
    return std::ranges::count(configuration_->rules.policy.targets.applying_to(prefix), rule_of_target(alert)) == 0;
  }
  return prefix.length() == prefix.address().width() &&
         configuration_->table->longest_match(prefix.address()) != alert.key;
}

void AttackTracker::enter_floods(Case& attack, std::span<const Conviction> convictions) {
  for (const Conviction& conviction : convictions) {
    sightings_.verdicts.push_back({conviction, attack.inquiry->alert_for(conviction, attack.alert)});
  }
  for (const Conviction& reading : attack.inquiry->readings()) {
    if (!is_of_other_limit(reading.prefix, attack.alert)) {
      sightings_.verdicts.push_back({reading, attack.alert});
    }
  }
}

void AttackTracker::conclude(Case& attack, const Inquiry::Look& look) {
  Inquiry& inquiry = *attack.inquiry;
  std::vector<Conviction> convictions = inquiry.judge(look);
  std::erase_if(convictions, [&](const Conviction& it) { return is_of_other_limit(it.prefix, attack.alert); });
  for (Conviction& conviction : convictions) {
    weigh(attack, conviction);
    attack.last_proved =
        std::max(attack.last_proved, std::optional(conviction.lasting ? look.now : conviction.last_over));
  }
  enter_floods(attack, convictions);
  inquiry.make_room(look);
  // However many attacks go on, looking at them again takes only a part of the time.
  const auto calls = static_cast<int>(1 + cases_.size() / kCasesInTurn);
  const Duration steady = steady_interval(inquiry.terms(), calls);
  const bool is_early = inquiry.terms().may_ban && look.now < attack.alert.started + kEarly;
  attack.interval =
      is_early || inquiry.in_a_hurry() ? kFirstLook * calls : std::clamp(2 * attack.interval, kFirstLook, steady);
  attack.looked = look.now;
  using enum Agenda::Stage;
  const bool is_proved = std::ranges::any_of(convictions, &Conviction::lasting);
  attack.slot.stage = is_proved ? kProved : kUndecided;
  if (inquiry.is_calm() || !(is_proved || inquiry.has_suspect())) {
    attack.slot.stage = kCalm;
  }
  // A reload may have put the prefix on the allow list, and its traffic then has no limit to fall under.
  const bool is_allowed = inquiry.tracked()
                              ? longest_around(configuration_->rules.policy.allow, *inquiry.tracked()) != nullptr
                              : !terms_for_sum(configuration_->rules, attack.alert.rule);
  const bool is_lifted = attack.alert.of_target && rule_of_target(attack.alert) == nullptr;
  const bool waits =
      attack.alert.ended > look.now - kPatience && cases_.size() <= kMostWaiting && feed_.awaits_packets(attack.alert);
  if (attack.alert.ended && ((inquiry.is_calm() && !waits) || is_allowed || is_lifted)) {
    close(attack, look.now);
  }
  schedule(attack, look.now + attack.interval);
}

Archive AttackTracker::archive() {
  const auto roster = host_.samples.peers.roster->get();
  return {&keeper_->history(),      &action_notes_, configuration_->table.get(), &configuration_->rules.policy.groups,
          {roster, &roster->names}, keeper_->id(),  keeper_->to_wall()};
}

std::string AttackTracker::why_nothing_is_done(const Case& attack, Time now) const {
  if (!attack.inquiry || !attack.inquiry->tracked()) {
    return "";
  }
  const Prefix& tracked = *attack.inquiry->tracked();
  if (tracked.length() == 0 && !configuration_->rules.actions.watch_only()) {
    return fmt::format("Nothing is banned for the alert on {}, since its addresses are not yours.",
                       tracked.to_string());
  }
  if (!attack.closed && attack.inquiry->terms().may_ban && feed_.is_crowded(attack.alert.subject())) {
    return fmt::format("{} has more victims than an ingress can name, so lighter ones may not be banned.",
                       tracked.to_string());
  }
  if (!attack.alert.active() || attack.looked - attack.alert.started < kUndecidedTooLong / 2 ||
      now - attack.alert.started < kUndecidedTooLong) {
    return "";
  }
  const Terms& terms = attack.inquiry->terms();
  const std::string prefix = tracked.to_string();
  const SampleFeed::Laggard laggard = feed_.laggard(attack.alert, now);
  if (attack.looked - laggard.heard_until > kUndecidedTooLong + travel() &&
      (terms.may_ban || findings_of(attack)->victims.empty())) {
    return fmt::format("The attack on {} may have victims that are not known, as no samples come from {} over HTTP.",
                       prefix, NodeName{Role::kReplica, laggard.ingress}.to_string());
  }
  const Time unbanned_since =
      attack.last_proved ? *attack.last_proved + configuration_->rules.actions.linger : attack.alert.started;
  // The alert of a short burst has ended by then.
  const Duration patience = terms.allowance.period + terms.hold;
  if (!(terms.may_ban || attack.is_for_meters) || now - unbanned_since < kUndecidedTooLong + travel() + patience) {
    return "";
  }
  return fmt::format(
      "{} is flagged, but nothing is banned, as no address in it is proved to be over the limit.{}", prefix,
      attack.inquiry->wants_counts() || attack.is_for_meters ? ""
                                                             : R"( To ban it as a whole, set ban_unit = "prefix".)");
}

void AttackTracker::tidy(Time now) {
  std::string undecided;
  for (auto next = cases_.begin(); next != cases_.end();) {
    Case& attack = next->second;
    if (attack.verdict_due && now >= *attack.verdict_due) {
      attack.alert.is_sum() ? enter_sum(attack, now) : enter_host(attack, now);
    }
    undecided = undecided.empty() ? why_nothing_is_done(attack, now) : undecided;
    // A subject's latest case keeps the terms of its records up to date.
    const auto latest = latest_serials_.find(attack.alert.subject());
    const bool is_latest = latest != latest_serials_.end() && latest->second == attack.serial;
    if (attack.closed && attack.alert.ended &&
        (attack.convicted.empty() || now - *attack.closed > kOpenAfterEnd + travel()) &&
        !(is_latest && recorder_.follows(latest->first))) {
      if (is_latest) {
        latest_serials_.erase(latest);
      }
      passed_over_ += attack.is_recorded ? 0 : 1;
      serials_.erase(attack.latest_alert);
      next = cases_.erase(next);
    } else {
      ++next;
    }
  }
  std::vector problems{backlog_problem(now), undecided};
  const std::scoped_lock lock(mutex_);
  problems_.swap(problems);
}

std::string AttackTracker::backlog_problem(Time now) {
  if (const std::uint64_t more = passed_over_.exchange(0); more != 0) {
    unstudied_ += more;
    last_unstudied_ = now;
  }
  unstudied_ = now - last_unstudied_ > kBacklogShown ? 0 : unstudied_;
  if (unstudied_ == 0 &&
      now - std::min(agenda_.next_due().value_or(now), recorder_.due().value_or(now)) < kUndecidedTooLong) {
    return "";
  }
  return fmt::format(
      "There are more attacks than this actor can study, so victims are found, banned and recorded late. {} ended "
      "before it "
      "could look at them or record them.",
      unstudied_);
}

void AttackTracker::note_actions() {
  if (const auto bans = action_notes_.empty() ? nullptr : actions_->bans()) {
    action_notes_.note(*bans, configuration_->rules.policy.groups, keeper_->history(), Clock::now());
  }
}

std::vector<std::string> AttackTracker::problems() const {
  const std::scoped_lock lock(mutex_);
  std::vector problems = problems_;
  problems.push_back(keeper_->history().problem());
  std::erase(problems, "");
  return problems;
}

}  // namespace tallycast::detector
