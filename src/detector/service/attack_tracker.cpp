#include "detector/service/attack_tracker.hpp"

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
constexpr Duration kSecondLook = milliseconds(250);
constexpr Duration kLongestInterval = seconds(1);
/// An ingress keeps at least this much of its past.
constexpr Duration kLookBack = seconds(1);
/// Sparse sFlow samples take this long to add up.
constexpr Duration kLongestLookBack = seconds(60);
/// A first look does not wait for distant ingresses, and later ones do.
constexpr Duration kFirstTimeout = milliseconds(80);
constexpr Duration kLaterTimeout = milliseconds(500);
/// Long enough for the last of the actors to act on a short alert.
constexpr Duration kOpenAfterEnd = seconds(4);
constexpr Duration kIdleStep = milliseconds(100);
constexpr Duration kUndecidedTooLong = seconds(2);
/// How far apart two replicas' alerts for one attack may start.
constexpr Duration kFlagSpread = seconds(1);
constexpr std::size_t kMostRefreshed = 1024;
constexpr std::size_t kMostKnown = 65'536;
constexpr std::size_t kPcapsKept = 256;

double severity(const detect::Alert& alert) {
  const auto over = [](double rate, double limit) { return limit > 0 ? rate / limit : 0; };
  return std::max(over(alert.peak.bits_per_s, alert.limit.bits_per_s),
                  over(alert.peak.packets_per_s, alert.limit.packets_per_s));
}

Duration hold_of(const act::Policy& policy, const std::string& rule) {
  const auto group = std::ranges::find(policy.groups, rule, &act::Group::name);
  return group == policy.groups.end() ? policy.hold : group->hold.value_or(policy.hold);
}

}  // namespace

AttackTracker::AttackTracker(Host host, act::Actions& actions, const std::filesystem::path& data_dir)
    : host_(std::move(host)),
      actions_(&actions),
      history_(data_dir.empty() ? data_dir : data_dir / "attacks"),
      thread_([this] { run(); }) {}

AttackTracker::~AttackTracker() {
  {
    const std::scoped_lock lock(mail_mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  thread_.join();
}

void AttackTracker::on_alert(const detect::Alert& alert) {
  {
    const std::scoped_lock lock(mail_mutex_);
    if (mail_.size() < kMostKnown || !alert.active()) {
      mail_.insert_or_assign(alert.id, alert);
    }
  }
  wake_.notify_one();
}

void AttackTracker::run() {
  Time next_refresh;
  for (bool stopping = false; !stopping;) {
    Time wake = Clock::now() + (cases_.empty() && verdicts_.empty() ? seconds(60) : kIdleStep);
    for (const auto& [id, attack] : cases_) {
      wake = attack.decided() ? wake : std::min(wake, attack.due);
    }
    std::map<std::uint64_t, detect::Alert> mail;
    {
      std::unique_lock lock(mail_mutex_);
      wake_.wait_until(lock, wake, [this] { return stopping_ || !mail_.empty(); });
      mail.swap(mail_);
      stopping = stopping_;
    }
    for (const auto& [id, alert] : mail) {
      take(alert);
    }
    // The detector reports only starts and ends, and the peak may come between them.
    if (!cases_.empty() && (Clock::now() >= next_refresh || stopping)) {
      std::ranges::for_each(host_.active_alerts(kMostRefreshed), [this](const detect::Alert& alert) { take(alert); });
      next_refresh = Clock::now() + kLongestInterval;
    }
    if (const std::vector<Case*> due = due_cases(Clock::now()); !due.empty() && !stopping) {
      study(due);
    }
    state_verdicts();
    note_actions();
    for (auto& [id, attack] : cases_) {
      record(attack);
    }
    history_.flush();
    std::erase_if(cases_, [now = Clock::now()](const auto& entry) {
      return now - entry.second.alert.ended.value_or(now) > kOpenAfterEnd;
    });
    if (const std::scoped_lock lock(mutex_); cases_.empty()) {
      problem_.clear();
    }
  }
}

void AttackTracker::take(const detect::Alert& alert) {
  const auto [found, is_new] = cases_.try_emplace(alert.id);
  Case& attack = found->second;
  if (is_new) {
    attack.serial = history_.next_serial();
    attack.due = alert.key ? alert.started + kFirstLook : Time::max();
  }
  // An alert may come before the change file that names its key.
  if (is_new || (alert.key && !attack.configuration->table->prefix_of(*alert.key))) {
    attack.configuration = host_.configuration();
  }
  attack.alert = alert;
  attack.changed = true;
  publish(attack);
}

std::vector<AttackTracker::Case*> AttackTracker::due_cases(Time now) {
  // However many attacks go on, looking at them again takes only a part of the time.
  const bool may_look_again = now - last_second_look_ >= kSecondLook;
  std::vector<Case*> due;
  for (auto& [id, attack] : cases_) {
    if (attack.due <= now && (!attack.decided() || (may_look_again && attack.alert.active()))) {
      due.push_back(&attack);
    }
  }
  const auto kept = due.begin() + std::min<std::ptrdiff_t>(std::ssize(due), kMostKeysInCall);
  std::ranges::partial_sort(due, kept, {}, [](const Case* attack) {
    return attack->interval == Duration::zero() ? std::tuple(false, Time{}, -severity(attack->alert))
                                                : std::tuple(true, attack->due, 0.0);
  });
  due.erase(kept, due.end());
  return due;
}

void AttackTracker::study(std::span<Case* const> cases) {
  const Time now = Clock::now();
  std::vector<SampleQuery> queries;
  for (const Case* attack : cases) {
    const Time since =
        attack->decided() ? now - 2 * kLookBack : std::max(attack->alert.started - kLookBack, now - kLongestLookBack);
    queries.push_back({*attack->alert.key, since});
    std::ranges::transform(attack->alert.ingresses, std::back_inserter(queries.back().largest),
                           &detect::IngressShare::replica);
  }
  // All are asked, because a replica may have been given an input since this one read the cluster file.
  const std::vector<NodeName> asked = host_.peers.heard(names_of(host_.peers.roster->get()->cluster, Role::kReplica));
  const bool is_first_look = cases.front()->interval == Duration::zero();
  FetchedSamples fetched = fetch_samples(host_.peers, asked, queries, is_first_look ? kFirstTimeout : kLaterTimeout);

  const auto missing = std::ranges::find_if(
      asked, [&](NodeName name) { return !fetched.answered.contains(name.id) && host_.may_have_input(name.id); });
  std::string problem;
  for (std::size_t i = 0; i < cases.size(); ++i) {
    Case& attack = *cases[i];
    last_second_look_ = attack.decided() ? Clock::now() : last_second_look_;
    const detect::Alert& alert = attack.alert;
    if (!lacks_most(alert, fetched)) {
      conclude(attack, fetched.samples[i], has_shown_all(alert, fetched, missing == asked.end()));
    }
    attack.interval = std::clamp(2 * attack.interval, attack.decided() ? kSecondLook : kFirstLook, kLongestInterval);
    attack.due = attack.decided() && attack.findings->victims.empty() ? Time::max() : Clock::now() + attack.interval;
    if (!attack.decided() && now - alert.started > kUndecidedTooLong) {
      problem = fmt::format("An attack's victim is not known yet, so nothing is done about it: {}.",
                            missing == asked.end() ? "too few of its packets have been sampled"
                                                   : missing->to_string() + " does not answer over HTTP");
    }
  }
  const std::scoped_lock lock(mutex_);
  problem_ = is_first_look ? problem_ : problem;
}

bool AttackTracker::lacks_most(const detect::Alert& alert, const FetchedSamples& fetched) const {
  double share = 0;
  for (const detect::IngressShare& ingress : alert.ingresses) {
    share += !fetched.answered.contains(ingress.replica) && host_.may_have_input(ingress.replica) ? ingress.share : 0;
  }
  return share >= 0.5;
}

bool AttackTracker::has_shown_all(const detect::Alert& alert, const FetchedSamples& fetched, bool all_answered) const {
  if (alert.ingresses.empty()) {
    return all_answered;
  }
  const std::uint16_t largest = alert.ingresses.front().replica;
  const auto answer = fetched.answered.find(largest);
  return answer == fetched.answered.end() ? !host_.may_have_input(largest) : answer->second && all_answered;
}

void AttackTracker::conclude(Case& attack, std::vector<ingest::Sample>& samples, bool has_no_packets) {
  const Configuration& configuration = *attack.configuration;
  const detect::Alert& alert = attack.alert;
  const std::optional<ingest::Prefix> tracked = configuration.table->prefix_of(*alert.key);
  if (!tracked) {
    return;
  }
  // An ingress with an older change file may have had another prefix under this key.
  std::erase_if(samples, [&](const ingest::Sample& sample) { return !tracked->contains(sample.destination()); });
  std::optional<act::Findings> findings =
      act::examine(samples, alert.limit, configuration.rules.window, *attack.findings);
  // It takes two looks, because an ingress's last tick may have been on its way into its store.
  if (std::exchange(attack.unexplained, !findings && has_no_packets) && attack.unexplained && !attack.decided()) {
    findings = act::Findings{.measures = {{*tracked}}};
    samples.clear();
  }
  if (!findings) {
    return;
  }
  attack.findings = std::make_shared<const act::Findings>(std::move(*findings));
  attack.changed = true;
  publish(attack);
  if (!samples.empty()) {
    std::string pcap = to_pcap(samples);
    const std::scoped_lock lock(mutex_);
    pcaps_[alert.id] = {*alert.key, std::move(pcap)};
    if (pcaps_.size() > kPcapsKept) {
      pcaps_.erase(std::prev(pcaps_.end()));
    }
  }
}

void AttackTracker::state_verdicts() {
  const Time now = Clock::now();
  const auto configuration = host_.configuration();
  const act::ActionConfig& config = configuration->rules.actions;
  for (const auto& [id, attack] : cases_) {
    const detect::Alert& alert = attack.alert;
    const act::Verdict verdict{
        {}, {}, alert.rate, alert.ended.value_or(now + kIdleStep) + config.linger, alert, attack.findings};
    if (!alert.key) {
      verdicts_[{.group = alert.rule}] = verdict;
    }
    const auto group = config.exabgp.flowspec_by_group.find(alert.rule);
    const bool filters = group == config.exabgp.flowspec_by_group.end() ? config.exabgp.flowspec : group->second;
    for (const auto& [prefix, kind] : attack.findings->measures) {
      if (configuration->table->prefix_of(*alert.key)->length() == 0) {
        const std::scoped_lock lock(mutex_);
        problem_ = "Nothing is banned for an alert on 0.0.0.0/0 or ::/0, since their addresses are not yours.";
        break;
      }
      act::Verdict& stated = verdicts_[{prefix}] = verdict;
      stated.prefix = prefix;
      stated.filters = filters && kind ? std::vector{*kind} : std::vector<act::TrafficKind>();
    }
  }
  std::erase_if(verdicts_, [now](const auto& entry) { return entry.second.until < now; });
  const auto all = std::views::values(verdicts_);
  actions_->want({all.begin(), all.end()});
}

void AttackTracker::note_actions() {
  const auto bans = actions_->bans();
  if (!bans || bans->empty()) {
    return;
  }
  for (auto& [id, attack] : cases_) {
    const auto note = [&noted = attack](const Json& action) {
      if (std::ranges::count(noted.actions, action) == 0) {
        noted.actions.push_back(action);
        noted.changed = true;
      }
    };
    std::vector<act::Measure> measures = attack.findings->measures;
    if (const auto tracked =
            attack.alert.key ? attack.configuration->table->prefix_of(*attack.alert.key) : std::nullopt) {
      measures.push_back({*tracked});
    }
    for (const act::Measure& measure : measures) {
      const auto ban = std::ranges::lower_bound(*bans, measure.prefix, {}, &act::Ban::prefix);
      if (ban == bans->end() || ban->prefix != measure.prefix) {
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
  const detect::Alert& alert = attack.alert;
  const Configuration& configuration = *attack.configuration;
  const Time now = Clock::now();
  // An alert outlasts its flood by the hold time.
  const Time calm = alert.ended ? *alert.ended - hold_of(configuration.rules.policy, alert.rule) : now;
  Json json = act::alert_json(alert, *configuration.table, host_.peers.roster->get()->names);
  json.update(act::findings_json(*attack.findings));
  json.update({{"duration_ms", std::max(calm - alert.started, Duration::zero()) / milliseconds(1)},
               {"actions", attack.actions},
               {"updated", act::wall_time(now)}});
  history_.put(attack.serial, json);
}

void AttackTracker::publish(const Case& attack) {
  const detect::Alert& alert = attack.alert;
  if (!alert.key) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  known_[{*alert.key, alert.id}] = {alert.started, alert.ended, attack.findings};
  known_order_.emplace(alert.id, *alert.key);
  if (known_order_.size() > kMostKnown) {
    const auto [id, key] = known_order_.extract(known_order_.begin()).value();
    known_.erase({key, id});
  }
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
  std::vector problems{problem_, history_.problem()};
  std::erase(problems, "");
  return problems;
}

}  // namespace tallycast::service
