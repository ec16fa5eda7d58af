#include "detector/act/coordinator.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace tallycast::act {
namespace {

/// Bans stop short of a full bank, so that they never crowd out a route.
constexpr std::size_t kMostRecordsForBan = kBankSize - kMostAnnouncements;
/// In takeover times: how long to trust in a route at a silent host, which may have taken its BGP session with it,
/// or in an action that its actor recorded and never confirmed.
constexpr std::size_t kTrustedFor = 20;
/// In takeover times: a record of a stop must outlast any takeover that raced with it.
constexpr std::size_t kStopKeptFor = 4;

bool beats(const Placed& a, const Placed& b) {
  return std::tuple(a.record.version, !a.record.in_force, !a.record.unsure, b.rank) >
         std::tuple(b.record.version, !b.record.in_force, !b.record.unsure, a.rank);
}

}  // namespace

Target target_of(const detect::Alert& alert) {
  return alert.key ? Target{false, raw(*alert.key)} : sum_target(alert.rule);
}

void Coordinator::configure(const Timing& timing, unsigned max_routes) {
  timing_ = timing;
  max_routes_ = max_routes;
}

void Coordinator::demand(Demand demand) {
  Attack& attack = attacks_[target_of(demand.alert)];
  if (attack.demand.alert.id != demand.alert.id) {
    attack = {};
  }
  attack.demand = std::move(demand);
}

void Coordinator::step(const View& view, Time now) {
  advance_clocks(view, now);
  keeps_notes_ = view.keeps_notes;
  read_own(view);
  find_standing(view);
  for (auto& [subject, own] : own_) {
    advance_start(own);
  }
  tidy_own();
  start_due();
  stop_due();
}

bool Coordinator::in_a_hurry() const {
  return std::ranges::any_of(own_, [&](const auto& entry) {
    const std::optional<Start>& start = entry.second.start;
    return start && *last_step_ - start->time < timing_.takeover;
  });
}

std::size_t Coordinator::in_force() const {
  return std::ranges::count_if(own_, [](const auto& own) { return own.second.record.in_force; });
}

void Coordinator::advance_clocks(const View& view, Time now) {
  elapsed_ = std::min(now - last_step_.value_or(now), timing_.takeover / 2);
  fresh_elapsed_ = fresh_ && view.fresh ? elapsed_ : Duration::zero();
  fresh_uptime_ += fresh_elapsed_;
  last_step_ = now;
  fresh_ = view.fresh;
  for (std::size_t rank = 0; rank < kMaxActors; ++rank) {
    silent_for_[rank] = view.silent[rank] ? silent_for_[rank] + fresh_elapsed_ : Duration::zero();
  }
}

void Coordinator::read_own(const View& view) {
  for (const auto& [rank, slot, record, noted] : view.records) {
    if (rank != rank_) {
      continue;
    }
    if (!known_[slot]) {
      known_.set(slot);
      if (own_.try_emplace(record.subject, Own{slot, record}).second) {
        used_.set(slot);
      }
      if (noted || !used_[slot]) {
        effects_.write(slot, used_[slot] ? std::optional(record) : std::nullopt);
      }
    }
    if (const auto own = own_.find(record.subject); !noted && own != own_.end() && own->second.record == record) {
      own->second.seen = true;
      own->second.shown += fresh_elapsed_;
    }
  }
}

void Coordinator::find_standing(const View& view) {
  standing_.clear();
  claimed_by_others_.clear();
  for (const auto& [subject, own] : own_) {
    standing_[subject] = {rank_, own.slot, own.record};
  }
  for (const Placed& placed : view.records) {
    if (placed.rank == rank_) {
      continue;
    }
    if (placed.record.in_force) {
      claimed_by_others_.insert(placed.record.subject);
    }
    Placed& standing = standing_.try_emplace(placed.record.subject, placed).first->second;
    standing = beats(placed, standing) ? placed : standing;
  }
  routes_ = std::ranges::count_if(standing_, [&](const auto& entry) { return counts_as_route(entry.second); });
}

void Coordinator::tidy_own() {
  for (auto next = own_.begin(); fresh_ && next != own_.end();) {
    auto& [subject, own] = *next++;
    if (standing_.at(subject).rank != rank_ ||
        (!own.record.in_force && own.shown >= turns(kStopKeptFor) && !claimed_by_others_.contains(subject))) {
      release(subject);
    }
  }
}

// Another actor that could not see this start may have stopped the subject, before it or after. Then nobody knows
// whether it is in force, and only doing it again makes the record true.
void Coordinator::advance_start(Own& own) {
  if (!own.start) {
    return;
  }
  const Placed& standing = standing_.at(own.record.subject);
  if (standing.rank != rank_) {
    if (!standing.record.in_force) {
      Start again{own.start->alert, *last_step_};
      put(own.record).start = std::move(again);
    }
    return;
  }
  Start& start = *own.start;
  const Duration age = *last_step_ - start.time;
  if (start.done && own.seen && age >= turns(kStopKeptFor)) {
    start.done = false;
  }
  // To all who could stop it. For a route, those are the actors on this host.
  const bool known = own.seen || (own.record.subject.speaker ? keeps_notes_[rank_] : keeps_notes_.all());
  Record done = own.record;
  done.unsure = !known;
  // An outage must not hold the action up, so it goes ahead of its record if it has to.
  if (!start.done && (own.seen || age >= timing_.takeover / 5)) {
    start.done = effects_.start(next(done), start.alert);
    start.time = start.done ? *last_step_ : start.time;
  }
  if (start.done && known) {
    put(done);
  }
}

void Coordinator::start_due() {
  for (auto& [target, attack] : attacks_) {
    const detect::Alert& alert = attack.demand.alert;
    if (attack.demand.ban) {
      consider({target}, alert, attack.ban);
    }
    if (attack.demand.route) {
      consider({target, speaker_}, alert, attack.route);
    }
    attack.since_end += alert.active() ? Duration::zero() : elapsed_;
  }
  // An alert shorter than this actor's wait still gets its turn.
  std::erase_if(attacks_, [&](const auto& attack) { return attack.second.since_end > turns(rank_ + 2); });
}

void Coordinator::consider(const Subject& subject, const detect::Alert& alert, Wait& wait) {
  const Cover cover = cover_of(subject);
  const std::optional<Refusal> refusal = refusal_of(subject, cover);
  if (cover == Cover::kSure) {
    wait = {.served = true};
  } else if (refusal) {
    // The wait begins only when there is room, or the actors would all be due at that moment.
    wait.waited.reset();
    if (!std::exchange(wait.refused, true)) {
      effects_.refuse(subject, *refusal);
    }
  } else if (due(wait, cover, alert.active())) {
    wait.waited = Duration::zero();
    if (effects_.ready(subject)) {
      const std::uint32_t packets_per_s = whole_packets(alert.rate.packets_per_s);
      put({.subject = subject, .in_force = true, .packets_per_s = packets_per_s, .unsure = true}).start = {alert,
                                                                                                           *last_step_};
      routes_ += subject.speaker ? 1 : 0;
    }
  }
}

bool Coordinator::due(Wait& wait, Cover cover, bool active) const {
  wait.waited = wait.waited ? *wait.waited + (wait.served ? fresh_elapsed_ : elapsed_) : Duration::zero();
  if (cover == Cover::kUndone) {
    return true;
  }
  if (cover == Cover::kUnsure) {
    return active && *wait.waited >= turns(kTrustedFor + rank_);
  }
  if (wait.served) {
    // Most likely the attack is over and this alert is still running out. Act again only if it proves otherwise.
    return active && *wait.waited >= timing_.hold + turns(rank_ + 1);
  }
  // A stale view may be about to show another's record. Half a turn keeps clear of the next rank's moment.
  return *wait.waited >= turns(rank_) + (fresh_ ? Duration::zero() : timing_.takeover / 2);
}

void Coordinator::stop_due() {
  std::map<Subject, Duration> calm;
  for (const auto& [subject, standing] : standing_) {
    const auto attack = attacks_.find(subject.target);
    if (!standing.record.in_force || (attack != attacks_.end() && attack->second.demand.alert.active())) {
      continue;
    }
    calm[subject] = calm_[subject] + fresh_elapsed_;
    // A detector that has just started may be between two pulses.
    if (fresh_ && calm[subject] >= std::max(timing_.linger, timing_.takeover) &&
        fresh_uptime_ >= timing_.hold + timing_.takeover) {
      stop(standing);
    }
  }
  calm_ = std::move(calm);
}

void Coordinator::stop(const Placed& standing) {
  Record record = standing.record;
  if (standing.rank == rank_) {
    record.in_force = false;
    if (own_.at(record.subject).shown >= timing_.takeover / 2 && effects_.stop(next(record))) {
      put(record);
    }
  } else if (silent_for_[standing.rank] >= turns(rank_ + 1) && record.subject.speaker.value_or(speaker_) == speaker_ &&
             !used_.all()) {
    put(record);
  }
}

Coordinator::Cover Coordinator::cover_of(const Subject& subject) const {
  if (const auto own = own_.find(subject); own != own_.end() && own->second.start) {
    return Cover::kSure;
  }
  // A route at any speaker will do.
  Cover cover = Cover::kNone;
  for (auto it = standing_.lower_bound({subject.target}); it != standing_.end() && it->first.target == subject.target;
       ++it) {
    const Placed& standing = it->second;
    if (subject.speaker ? counts_as_route(standing) : it->first == subject && standing.record.in_force) {
      cover = std::max(cover, cover_by(standing));
    }
  }
  return cover;
}

Coordinator::Cover Coordinator::cover_by(const Placed& standing) const {
  if (!standing.record.unsure) {
    return Cover::kSure;
  }
  // An owner that still runs may only be working through a long list.
  const bool abandoned = standing.rank == rank_ || silent_for_[standing.rank] >= turns(rank_ + 1);
  return abandoned && keeps_notes_[standing.rank] && !standing.noted ? Cover::kUndone : Cover::kUnsure;
}

bool Coordinator::counts_as_route(const Placed& standing) const {
  const std::optional<std::uint8_t> speaker = standing.record.subject.speaker;
  return standing.record.in_force && speaker &&
         (speaker == speaker_ || silent_for_[standing.rank] < turns(kTrustedFor));
}

std::optional<Refusal> Coordinator::refusal_of(const Subject& subject, Cover cover) const {
  if (subject.speaker && cover == Cover::kNone && routes_ >= max_routes_) {
    return Refusal::kAtCap;
  }
  return own_.size() >= (subject.speaker ? kBankSize : kMostRecordsForBan) ? std::optional(Refusal::kNoRoom)
                                                                           : std::nullopt;
}

Placed Coordinator::next(Record record) const {
  ++record.version;
  return {rank_, own_.at(record.subject).slot, record};
}

Coordinator::Own& Coordinator::put(Record record) {
  Placed& standing = standing_[record.subject];
  record.version = standing.record.version + 1;
  auto [found, is_new] = own_.try_emplace(record.subject);
  std::size_t slot = found->second.slot;
  while (is_new && used_[slot]) {
    ++slot;
  }
  used_.set(slot);
  known_.set(slot);
  effects_.write(slot, record);
  standing = {rank_, slot, record};
  return found->second = {slot, record};
}

void Coordinator::release(const Subject& subject) {
  const auto own = own_.find(subject);
  effects_.write(own->second.slot, std::nullopt);
  used_.reset(own->second.slot);
  own_.erase(own);
}

}  // namespace tallycast::act
