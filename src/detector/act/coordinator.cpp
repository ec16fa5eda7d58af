#include "detector/act/coordinator.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "protocol/state/invariant.hpp"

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

bool overlap(const Target& target, const ingest::Prefix& prefix) {
  return target.is_prefix() && (target.prefix.contains(prefix) || prefix.contains(target.prefix));
}

Subject order_for(const ingest::Prefix& prefix) { return {.target = {.prefix = prefix}, .is_order = true}; }

}  // namespace

Target target_of(const detect::Alert& alert) {
  return alert.key ? Target{Target::Type::kKey, raw(*alert.key)} : sum_target(alert.rule);
}

void Coordinator::configure(const Timing& timing, unsigned max_routes, bool announces) {
  timing_ = timing;
  max_routes_ = max_routes;
  announces_ = announces;
}

void Coordinator::demand(Demand demand) {
  Attack& attack = attacks_[demand.target];
  if (attack.demand.alert.id != demand.alert.id) {
    attack = {.by_hand = attack.by_hand};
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
  follow_orders();
  notice_lost_routes();
  start_due();
  stop_due();
}

bool Coordinator::order(const ingest::Prefix& prefix, bool ban) {
  const bool has_room = slot_for(order_for(prefix)).has_value();
  if (has_room) {
    put({.subject = order_for(prefix), .in_force = true, .idle = !ban});
    spared_until_.erase(prefix);
  }
  return has_room;
}

bool Coordinator::order_is_known(const ingest::Prefix& prefix) const {
  const auto own = own_.find(order_for(prefix));
  return own == own_.end() || own->second.seen;
}

std::vector<Ban> Coordinator::bans() const {
  std::vector<Ban> bans;
  for (const auto& [subject, standing] : standing_) {
    const Target& target = subject.target;
    const bool counts = subject.speaker ? counts_as_route(standing)
                                        : standing.record.in_force && !(subject.is_order && standing.record.idle);
    if (!counts || !target.is_prefix() || spared_.contains(target.prefix)) {
      continue;
    }
    if (bans.empty() || bans.back().prefix != target.prefix) {
      bans.push_back({target.prefix});
    }
    Ban& ban = bans.back();
    ban.by_hand = ban.by_hand || subject.is_order;
    if (subject.speaker && !standing.record.unsure) {
      ban.blackholed = ban.blackholed || !target.filter;
      if (target.filter && (ban.filters.empty() || ban.filters.back() != *target.filter)) {
        ban.filters.push_back(*target.filter);
      }
    }
  }
  return bans;
}

bool Coordinator::in_a_hurry() const {
  return std::ranges::any_of(own_, [&](const auto& entry) {
    const std::optional<Start>& start = entry.second.start;
    return start && *last_step_ - start->time < timing_.takeover;
  });
}

std::size_t Coordinator::in_force() const {
  return std::ranges::count_if(own_, [](const auto& own) {
    const Record& record = own.second.record;
    return record.in_force && !record.subject.is_order && !(record.subject.speaker && record.idle);
  });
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
  for (const auto& [rank, slot, record, noted, width] : view.records) {
    if (rank != rank_) {
      continue;
    }
    if (const std::size_t last = slot + width - 1; !known_[slot] && !known_[last]) {
      known_.set(slot).set(last);
      if (!own_.try_emplace(record.subject, Own{slot, record, width}).second) {
        effects_.write(slot, std::nullopt);
        effects_.write(last, std::nullopt);
      } else if (used_.set(slot).set(last); noted && width == width_of(record.subject)) {
        effects_.write(slot, record);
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
  for (auto next = own_.begin(); next != own_.end();) {
    auto& [subject, own] = *next++;
    Record record = own.record;
    const bool has_started = own.queued && !effects_.script_waits(subject.target, true);
    // A record of release 0.2.0 has no room for an IPv6 address.
    if (standing_.at(subject).rank == rank_ && (has_started || own.width != width_of(subject)) && slot_for(subject)) {
      record.idle = false;
      put(record);
    }
  }
}

void Coordinator::follow_orders() {
  spared_.clear();
  std::map<ingest::Prefix, Time> spared_until;
  // A detector that has just started is still finding the old alerts.
  const Duration finding = std::max(timing_.hold + timing_.takeover - fresh_uptime_, Duration::zero());
  std::set<Target> banned;
  for (const auto& [subject, standing] : standing_) {
    if (subject.is_order && standing.record.in_force && standing.record.idle) {
      const ingest::Prefix& prefix = subject.target.prefix;
      const Time until = spared_until[prefix] = spared_until_.try_emplace(prefix, *last_step_ + finding).first->second;
      if (std::ranges::none_of(attacks_, [&](const auto& attack) {
            return attack.second.demand.alert.started > until && overlap(attack.first, prefix);
          })) {
        spared_.insert(prefix);
      }
    } else if (subject.is_order && standing.record.in_force) {
      banned.insert(subject.target);
      attacks_.try_emplace(subject.target, Attack{{.target = subject.target, .alert = {.ended = last_step_}}});
    }
  }
  spared_until_ = std::move(spared_until);
  for (auto& [target, attack] : attacks_) {
    if (!std::exchange(attack.by_hand, banned.contains(target)) && attack.by_hand) {
      attack.ban = attack.route = {};
    }
  }
}

// A lost route stays on record, so that it is withdrawn in the end in case ExaBGP has it after all.
void Coordinator::notice_lost_routes() {
  const Speaker speaker = effects_.speaker();
  for (auto next = standing_.begin(); speaker != Speaker::kListening && next != standing_.end(); ++next) {
    const Record& record = next->second.record;
    if (record.subject.speaker == speaker_ && record.in_force && !record.idle &&
        (speaker == Speaker::kBack || abandoned(next->second)) && slot_for(record.subject)) {
      put({.subject = record.subject, .in_force = true, .idle = true});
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
    if (!standing.record.in_force && !spared(own.record.subject.target)) {
      Start again{own.start->demand, *last_step_};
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
  done.idle = !done.subject.speaker && effects_.script_waits(done.subject.target, start.done);
  // An outage must not hold the action up, so it goes ahead of its record if it has to.
  if (!start.done && (own.seen || age >= timing_.takeover / 5)) {
    start.done = effects_.start(next(done), start.demand);
    start.time = start.done ? *last_step_ : start.time;
  }
  if (start.done && known) {
    put(done).queued = done.idle;
  }
}

void Coordinator::start_due() {
  for (auto& [target, attack] : attacks_) {
    if (!attack.by_hand && spared(target)) {
      attack.ban = attack.route = {.served = true};
    } else {
      if (attack.demand.ban || attack.by_hand) {
        consider({target}, attack, attack.ban);
      }
      if (attack.demand.route || (attack.by_hand && announces_)) {
        consider({target, speaker_}, attack, attack.route);
      }
    }
    attack.since_end = attack.active() ? Duration::zero() : attack.since_end + elapsed_;
  }
  // An alert shorter than this actor's wait still gets its turn.
  std::erase_if(attacks_, [&](const auto& attack) { return attack.second.since_end > turns(rank_ + 2); });
}

void Coordinator::consider(const Subject& subject, const Attack& attack, Wait& wait) {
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
  } else if (due(wait, cover, attack.active())) {
    wait.waited = Duration::zero();
    if (slot_for(subject) && effects_.ready(subject)) {
      const std::uint32_t packets_per_s = subject.speaker ? 0 : whole_packets(attack.demand.alert.rate.packets_per_s);
      put({.subject = subject, .in_force = true, .packets_per_s = packets_per_s, .unsure = true}).start = {
          attack.demand, *last_step_};
      routes_ += subject.speaker ? 1 : 0;
    }
  }
}

bool Coordinator::due(Wait& wait, Cover cover, bool active) const {
  wait.waited = wait.waited ? *wait.waited + (wait.served ? fresh_elapsed_ : elapsed_) : Duration::zero();
  if (cover == Cover::kUndone) {
    return true;
  }
  if (cover == Cover::kLost) {
    return active && *wait.waited >= turns(rank_);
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
    // An unban takes effect at once, and so does the end of one that a new alert has made void.
    const bool is_spared = subject.target.is_prefix() && spared_.contains(subject.target.prefix);
    const bool unbanned = subject.is_order ? standing.record.idle && !is_spared : is_spared;
    if (!standing.record.in_force || (!unbanned && wanted(subject))) {
      continue;
    }
    calm[subject] = calm_[subject] + fresh_elapsed_;
    // An order to leave a prefix alone lasts until every actor has dropped the alert.
    const Duration linger = subject.is_order ? turns(kMaxActors) : std::max(timing_.linger, timing_.takeover);
    // A detector that has just started may be between two pulses.
    if (unbanned || (fresh_ && calm[subject] >= linger && fresh_uptime_ >= timing_.hold + timing_.takeover)) {
      stop(standing);
    }
  }
  calm_ = std::move(calm);
}

void Coordinator::stop(const Placed& standing) {
  Record record = standing.record;
  if (standing.rank != rank_) {
    if (abandoned(standing) && record.subject.speaker.value_or(speaker_) == speaker_ && slot_for(record.subject)) {
      put(record);
    }
    return;
  }
  const Own& own = own_.at(record.subject);
  record.in_force = false;
  if (own.shown >= timing_.takeover / 2 && own.width == width_of(record.subject) &&
      (record.subject.is_order || effects_.stop(next(record)))) {
    put(record);
  }
}

bool Coordinator::wanted(const Subject& subject) const {
  if (!subject.is_order) {
    const auto attack = attacks_.find(subject.target);
    return attack != attacks_.end() && attack->second.active();
  }
  const ingest::Prefix& prefix = subject.target.prefix;
  if (!spared_.contains(prefix)) {
    return true;
  }
  return std::ranges::any_of(attacks_, [&](const auto& attack) {
    return attack.second.demand.alert.active() && overlap(attack.first, prefix);
  });
}

bool Coordinator::spared(const Target& target) const {
  return std::ranges::any_of(spared_, [&](const ingest::Prefix& prefix) { return overlap(target, prefix); });
}

bool Coordinator::abandoned(const Placed& standing) const {
  return standing.rank == rank_ || silent_for_[standing.rank] >= turns(rank_ + 1);
}

std::optional<std::size_t> Coordinator::slot_for(const Subject& subject) const {
  const std::size_t width = width_of(subject);
  if (const auto own = own_.find(subject); own != own_.end() && own->second.width == width) {
    return own->second.slot;
  }
  for (std::size_t slot = 0; slot + width <= kBankSize; ++slot) {
    if (!used_[slot] && !used_[slot + width - 1]) {
      return slot;
    }
  }
  return std::nullopt;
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
    if (subject.speaker && standing.record.subject.speaker && standing.record.in_force && standing.record.idle) {
      cover = std::max(cover, Cover::kLost);
    } else if (subject.speaker ? counts_as_route(standing) : it->first == subject && standing.record.in_force) {
      cover = std::max(cover, cover_by(standing));
    }
  }
  return cover;
}

Coordinator::Cover Coordinator::cover_by(const Placed& standing) const {
  if (standing.record.idle) {
    const bool is_queued = standing.rank == rank_ ? own_.at(standing.record.subject).queued : !abandoned(standing);
    return is_queued ? Cover::kSure : Cover::kLost;
  }
  if (!standing.record.unsure) {
    return Cover::kSure;
  }
  // An owner that still runs may only be working through a long list.
  return abandoned(standing) && keeps_notes_[standing.rank] && !standing.noted ? Cover::kUndone : Cover::kUnsure;
}

bool Coordinator::counts_as_route(const Placed& standing) const {
  const std::optional<std::uint8_t> speaker = standing.record.subject.speaker;
  return standing.record.in_force && !standing.record.idle && speaker &&
         (speaker == speaker_ || silent_for_[standing.rank] < turns(kTrustedFor));
}

std::optional<Refusal> Coordinator::refusal_of(const Subject& subject, Cover cover) const {
  if (subject.speaker && cover <= Cover::kLost && routes_ >= max_routes_) {
    return Refusal::kAtCap;
  }
  return used_.count() >= (subject.speaker ? kBankSize : kMostRecordsForBan) ? std::optional(Refusal::kNoRoom)
                                                                             : std::nullopt;
}

Placed Coordinator::next(Record record) const {
  ++record.version;
  return {rank_, own_.at(record.subject).slot, record};
}

Coordinator::Own& Coordinator::put(Record record) {
  const std::optional<std::size_t> slot = slot_for(record.subject);
  TALLYCAST_ASSERT(slot);
  if (const auto own = own_.find(record.subject); own != own_.end() && own->second.slot != *slot) {
    release(record.subject);
  }
  Placed& standing = standing_[record.subject];
  record.version = standing.record.version + 1;
  const std::size_t width = width_of(record.subject);
  used_.set(*slot).set(*slot + width - 1);
  known_ |= used_;
  effects_.write(*slot, record);
  standing = {rank_, *slot, record};
  return own_[record.subject] = {*slot, record, width};
}

void Coordinator::release(const Subject& subject) {
  const auto own = own_.find(subject);
  for (std::size_t slot = own->second.slot; slot < own->second.slot + own->second.width; ++slot) {
    effects_.write(slot, std::nullopt);
    used_.reset(slot);
  }
  own_.erase(own);
}

}  // namespace tallycast::act
