#include "detector/bans/crew.hpp"

#include <algorithm>
#include <utility>

namespace tallycast::detector {
namespace {

/// A lease has about 1 KB, and a call must end well within a takeover time.
constexpr std::size_t kMostRecordsInMessage = 200;
/// However long the takeover time is, routes wait no longer for an actor that does not answer.
constexpr Duration kLongestSettling = std::chrono::milliseconds(500);
/// Nor do the rules of an actor that has fallen silent hold any ban back for longer than this.
constexpr Duration kLongestDissent = std::chrono::seconds(2);
/// Well below the time after which a caller gives up, and asks another actor.
constexpr Duration kLongPause = std::chrono::seconds(1);
/// Two steady clocks drift apart by less than one part in this many.
constexpr int kDriftDivisor = 1000;

}  // namespace

void ActorCrew::configure(std::vector<std::uint16_t> actors, Duration takeover, Time now, Duration travel) {
  takeover_ = takeover;
  travel_ = travel;
  awake_since_ = is_actor() ? awake_since_ : now;
  if (std::exchange(actors_, std::move(actors)) != actors_) {
    wake(now);
  }
}

void ActorCrew::wake(Time now) {
  woke_ = now;
  settled_ = leads_ = own_.leads = false;
  for (auto& [id, peer] : peers_) {
    peer.current = false;
  }
  board_->touch();
}

void ActorCrew::step(Time now) {
  if (!is_stepping(now) || is_paused(now) || is_replaced(now)) {
    wake(now);
    deaf_until_ = is_paused(now) ? now + std::min(takeover_, kLongestSettling) / 2 : deaf_until_;
  }
  awake_since_ = !last_step_ || is_paused(now) ? now : awake_since_;
  last_step_ = now;
  settled_ = settled_ || may_settle(now);
  // One that seems replaced does not settle. It stays willing, or the next would take the lead just as this one does.
  const bool willing = is_actor() && !resigned_ && hands_ != Hands::kStalled;
  leads_ = willing && settled_ && should_lead(now);
  const bool leads = leads_ || (own_.leads && hands_ == Hands::kBusy);
  if (willing != own_.willing || leads != own_.leads) {
    own_.willing = willing;
    own_.leads = leads;
    board_->touch();
  }
}

bool ActorCrew::may_settle(Time now) const {
  const bool has_waited = now - woke_ >= std::min(takeover_, kLongestSettling) + travel_;
  return now >= deaf_until_ && std::ranges::all_of(actors_, [&](std::uint16_t actor) {
           const auto peer = peers_.find(actor);
           const bool answers = peer != peers_.end() && peer->second.heard >= woke_ && is_alive(actor, now);
           return actor == id_ || (answers ? peer->second.current : has_waited);
         });
}

bool ActorCrew::should_lead(Time now) const {
  bool is_preferred = true;
  for (const std::uint16_t actor : actors_) {
    is_preferred = is_preferred && actor != id_;
    if (actor == id_ || !is_alive(actor, now)) {
      continue;
    }
    const auto found = peers_.find(actor);
    if (found == peers_.end()) {
      return false;
    }
    const Peer& peer = found->second;
    // A leader whose rules leave this actor out will never give way to it.
    if ((is_preferred && peer.standing.willing) || (peer.standing.leads && !peer.heeds_me) ||
        (!own_.leads && (peer.standing.leads || !peer.current))) {
      return false;
    }
  }
  return true;
}

void ActorCrew::set_speaker(bool speaks, std::set<std::uint64_t> accepted) {
  if (speaks != own_.speaks || accepted != own_.accepted) {
    own_.speaks = speaks;
    own_.accepted = std::move(accepted);
    board_->touch();
  }
}

void ActorCrew::set_rules(const std::string& rules, bool has_read_prefixes, const BanSet& upheld, Time now) {
  bool is_news = std::exchange(own_.rules, rules) != rules;
  is_news = std::exchange(own_.has_read_prefixes, has_read_prefixes) != has_read_prefixes || is_news;
  const bool has_changed = upheld_ != upheld;
  if (has_changed) {
    upheld_ = upheld;
  }
  upheld_revision_ = board_->revision();
  for (auto& [id, peer] : peers_) {
    peer.judged_here = peer.taken;
    const bool differs = !peer.standing.judges_like(own_);
    is_news = is_news || (differs && has_changed);
    if (!differs || now - peer.heard >= std::min(takeover_, kLongestDissent) + travel_ ||
        std::ranges::count(actors_, id) == 0) {
      peer.dissents_from.reset();
    } else if (!peer.dissents_from) {
      peer.dissents_from = board_->serial();
      is_news = true;
    }
  }
  if (is_news) {
    board_->touch();
  }
}

ActorCrew::Dissent ActorCrew::dissent() const {
  Dissent dissent;
  for (const auto& [id, peer] : peers_) {
    if (peer.dissents_from) {
      dissent[id] = peer.judged_there >= *peer.dissents_from ? peer.standing.upheld : std::nullopt;
    }
  }
  return dissent;
}

std::uint64_t ActorCrew::judged_serial() const {
  std::uint64_t serial = UINT64_MAX;
  for (const auto& [id, peer] : peers_) {
    serial = peer.dissents_from ? std::min(serial, peer.judged_there) : serial;
  }
  return serial;
}

void ActorCrew::note_planned(const std::map<Route, std::uint64_t>& routes) {
  for (auto& [id, peer] : peers_) {
    if (std::exchange(peer.planned_at, peer.heard) != peer.heard) {
      const auto ids = std::views::values(routes);
      peer.planned.assign(ids.begin(), ids.end());
    }
  }
}

std::pair<Time, std::set<std::uint64_t>> ActorCrew::last_routes(std::uint16_t actor) const {
  const auto peer = peers_.find(actor);
  if (peer == peers_.end()) {
    return {};
  }
  std::set<std::uint64_t> routes = peer->second.standing.accepted;
  routes.insert(peer->second.planned.begin(), peer->second.planned.end());
  return {peer->second.heard, routes};
}

Message ActorCrew::message_for(std::uint16_t peer, Time now) const {
  Message message{.from = id_, .life = life_, .sent = now, .wall = wall(now), .standing = own_};
  message.heeds_you = std::ranges::count(actors_, peer) != 0;
  std::optional<std::uint64_t> skipped;
  std::uint64_t orders_given = 0;
  if (const auto found = peers_.find(peer); found != peers_.end()) {
    skipped = message.your_life = found->second.life;
    message.your_serial = found->second.taken;
    message.your_sent = found->second.sent;
    message.your_judged = upheld_revision_ == board_->revision() ? found->second.taken : found->second.judged_here;
    message.after = found->second.given;
    orders_given = std::max(message.after, found->second.has_orders_of);
    message.standing.upheld = found->second.standing.judges_like(own_) ? std::nullopt : std::optional(upheld_);
  }
  auto [records, leases, up_to] = board_->changes(message.after, kMostRecordsInMessage, skipped);
  std::tie(message.records, message.leases, message.up_to) = std::tuple(std::move(records), std::move(leases), up_to);
  message.more = message.up_to < board_->serial();
  if (board_->orders_serial() > orders_given) {
    message.orders = board_->orders();
  }
  message.is_caught_up = board_->is_caught_up();
  return message;
}

void ActorCrew::merge(Message& message, Peer& sender, Time now) {
  if (message.orders) {
    message.orders->shift(sender.offset, Order::Dating::kSteadyClocks, now);
    board_->merge(*message.orders);
    if (!message.orders->merge(board_->orders())) {
      sender.has_orders_of = board_->orders_serial();
    }
  }
  // The sender leaves its orders out only for a life that is known to have them. A message that does not answer this
  // life may be older than an unban which the last life confirmed.
  if (is_actor() && message.your_life == life_) {
    if (message.is_caught_up) {
      board_->mark_caught_up();
    }
    grant_.note_actor(message.from, std::min(message.your_sent.value_or(kAgesAgo), now));
  }
  for (OutputRecord& record : message.records) {
    shift(record, sender.offset);
    board_->merge(std::move(record), message.life);
  }
  message.leases.shift(sender.offset);
  board_->merge(std::move(message.leases), now, message.life);
}

bool ActorCrew::hear(Message message, Time now, bool is_answer) {
  if (const auto known = peers_.find(message.from); known == peers_.end() || known->second.life != message.life) {
    if (!is_answer && known != peers_.end() && known->second.answered > now - std::max(takeover_, kLongPause)) {
      return false;
    }
    // A life's first message sets its clock, so it must not be one that has waited through a pause.
    if (is_deaf(now)) {
      return false;
    }
    peers_[message.from] = {.life = message.life, .offset = now - message.sent};
  }
  Peer& peer = peers_.at(message.from);
  const Duration since_last = std::max(message.sent + peer.offset - peer.heard, Duration::zero());
  peer.offset = std::min(peer.offset + since_last / kDriftDivisor, now - message.sent);
  wall_offset_ = std::max(wall_offset_, message.wall - now.time_since_epoch());
  merge(message, peer, now);
  // What it left out for an earlier life of this actor, this life lacks.
  const bool knows_me = message.your_life == life_;
  peer.answered = is_answer ? now : peer.answered;
  peer.has_other_run = !knows_me && message.your_life != 0 && (is_answer || peer.has_other_run);
  if (knows_me) {
    peer.given = message.your_serial;
  }
  const bool is_latest = message.up_to >= peer.taken;
  if ((knows_me || message.your_life == 0) && message.after <= peer.taken) {
    peer.taken = std::max(peer.taken, message.up_to);
  }
  peer.heard = std::max(peer.heard, message.sent + peer.offset);
  peer.sent = std::max(peer.sent, std::optional(message.sent));
  if (!is_latest) {
    return false;
  }
  peer.heeds_me = message.heeds_you;
  const std::uint64_t awaited = peer.dissents_from ? std::max(*peer.dissents_from, board_->orders_serial()) : 0;
  const std::uint64_t judged = peer.judged_there;
  peer.judged_there = knows_me ? message.your_judged : 0;
  const bool was_current =
      std::exchange(peer.current, knows_me && peer.taken == message.up_to && !message.more && peer.heard >= woke_);
  return std::exchange(peer.standing, std::move(message.standing)) != peer.standing || was_current != peer.current ||
         (judged < awaited && peer.judged_there > judged);
}

void ActorCrew::note_witnesses(Time asked) {
  board_->mark_caught_up();
  grant_.note_witnesses(asked);
}

bool ActorCrew::is_replaced(Time now) const {
  return std::ranges::any_of(peers_, [&](const auto& it) { return it.second.has_other_run && answers(it.first, now); });
}

bool ActorCrew::is_paused(Time now) const { return last_step_ && now - *last_step_ > kLongPause; }

bool ActorCrew::is_actor() const { return std::ranges::count(actors_, id_) != 0; }

bool ActorCrew::is_alive(std::uint16_t actor, Time now) const {
  const auto peer = peers_.find(actor);
  return actor == id_ || is_recent(peer == peers_.end() ? woke_ : std::max(woke_, peer->second.heard), now);
}

std::optional<std::uint64_t> ActorCrew::life_of(std::uint16_t actor) const {
  if (actor == id_) {
    return life_;
  }
  return peers_.contains(actor) ? std::optional(peers_.at(actor).life) : std::nullopt;
}

bool ActorCrew::has(std::uint16_t actor, std::uint64_t serial) const {
  const auto peer = peers_.find(actor);
  return actor == id_ || (peer != peers_.end() && peer->second.given >= serial);
}

bool ActorCrew::is_in_step(std::uint16_t actor, std::uint64_t serial) const {
  return actor == id_ || (has(actor, serial) && peers_.at(actor).current);
}

bool ActorCrew::all_in_step(std::uint64_t serial, Time now) const {
  return std::ranges::all_of(actors_, [&](std::uint16_t it) { return is_in_step(it, serial) || !is_alive(it, now); });
}

bool ActorCrew::answers(std::uint16_t actor, Time now) const {
  return actor == id_ || (peers_.contains(actor) && is_recent(peers_.at(actor).heard, now));
}

bool ActorCrew::all_answer(Time now) const {
  return std::ranges::all_of(actors_, [&](std::uint16_t actor) { return answers(actor, now); });
}

bool ActorCrew::hears_most(Time now) const {
  return 2 * std::ranges::count_if(actors_, [&](std::uint16_t it) { return answers(it, now); }) > std::ssize(actors_);
}

bool ActorCrew::is_unanimous(Time now) const {
  return all_answer(now) &&
         std::ranges::all_of(standings(now), [this](const ActorState* it) { return it->rules == own_.rules; });
}

std::uint64_t ActorCrew::shared_serial(Time now) const {
  std::uint64_t serial = board_->serial();
  for (const std::uint16_t actor : actors_) {
    if (actor != id_ && is_alive(actor, now)) {
      serial = std::min(serial, peers_.contains(actor) ? peers_.at(actor).given : 0);
    }
  }
  return serial;
}

bool ActorCrew::has_news(std::uint16_t actor) const { return !is_in_step(actor, board_->serial()); }

std::vector<const ActorState*> ActorCrew::standings(Time now) const {
  std::vector standings{&own_};
  for (const auto& [id, peer] : peers_) {
    if (is_recent(peer.heard, now)) {
      standings.push_back(&peer.standing);
    }
  }
  return standings;
}

}  // namespace tallycast::detector
