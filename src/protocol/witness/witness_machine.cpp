#include "protocol/witness/witness_machine.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/sync/intake.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAskInterval = 20ms;
/// Publishers stop when a second's updates are unsaved. Frozen totals must have turned stale before that.
constexpr Duration kDiskStalled = 500ms;
constexpr Duration kUnheard = 1s;
/// Long enough for a subscriber to leave a dead leaf and ask for what it missed.
constexpr Duration kLeastKept = 30ms;
/// A running process asks for its new life at least twice in this time, and then publishes.
constexpr Duration kStillRegistering = 100ms;

}  // namespace

WitnessMachine::WitnessMachine(Context& context, Disk& disk, Time now)
    : context_(&context),
      self_(index_of(context.self)),
      link_(context, Interest::kAllTopics, {}),
      follower_(context, *this, link_, context.cluster.tuning.witness_retain_bytes, {}),
      log_(context, disk, follower_, lives_),
      receipts_(context, link_, follower_.ledger.streams, lives_),
      identity_(context, follower_.ledger.streams, log_.founded(), log_.replay(now)) {}

void WitnessMachine::receive(NodeId from, Bytes datagram, Time now) {
  split_trunk(datagram, [&](Bytes frame) { receive_frame(from, frame, now); });
}

void WitnessMachine::receive_frame(NodeId from, Bytes datagram, Time now) {
  // A witness whose disk has failed must not answer, or the others would wait for it with nothing to report.
  if (failed_ || log_.overwhelmed() || !identity_.may_hear(datagram)) {
    return;
  }
  // Trimming needs another witness, so without one the bodies would pile up for as long as the other two go on saving.
  const bool takes_updates = role_of(from) == Role::kWitness || !log_.untrimmed();
  const std::optional<Frame> frame = take_in(*context_, link_, &follower_, from, datagram, now, takes_updates);
  if (!frame) {
    return;
  }
  receipts_.on_frame(from, *frame, now);
  switch (frame->kind()) {
    case Kind::kIdentity:
      if (role_of(from) == Role::kWitness) {
        others_.at(index_of(from)).greeted = now;
        context_->with<Identity>(*frame, [&](const Identity& claim) { identity_.on_claim(index_of(from), claim); });
      }
      break;
    case Kind::kGone:
      if (role_of(from) != Role::kWitness) {
        context_->with<Gone>(*frame, [&](const Gone& gone) { lost_.on_gone(from, gone, now); });
      }
      break;
    case Kind::kRegister:
      context_->with<Register>(*frame, [&](const Register& request) { on_register(from, request, now); });
      break;
    case Kind::kDetour:
      context_->with<Detour>(*frame, [&](const Detour& detour) { receipts_.on_detour(from, detour, now); });
      break;
    case Kind::kDiskQuery:
      if (phase_ == Phase::kActive && role_of(from) == Role::kAggregator) {
        disk_reports_.serve(from, *frame, lives_.all());
      }
      break;
    case Kind::kRepairRequest:
      follower_.repair_server.serve(from, *frame, [](const UpdateId&) { return Bytes{}; }, now);
      break;
    default:
      break;
  }
}

void WitnessMachine::on_applied(Stream& stream, const Update& update, std::optional<std::uint32_t> /*entries*/,
                                Time /*now*/) {
  log_.on_applied(stream, update.frame.bytes());
}

void WitnessMachine::on_snapshot(Time /*now*/) { log_.demand_checkpoint(); }

bool WitnessMachine::serves_snapshot(NodeId to) const {
  return phase_ == Phase::kActive || role_of(to) == Role::kWitness;
}

bool WitnessMachine::admit(std::size_t witness, const WitnessLives& named) {
  return lives_.admit(witness, named, [this](std::size_t restarted) {
    others_[restarted].trim.reset();
    others_[restarted].merge.reset();
    // An earlier run's announcement has surfaced and outranks this one, whose receipts therefore no longer count.
    if (restarted == self_ && lives_.all()[self_] != life_ && phase_ != Phase::kLearning) {
      phase_ = Phase::kLearning;
      others_ = {};
    }
  });
}

WitnessState WitnessMachine::describe_self(NodeId to, const VectorRequest& request) {
  const std::size_t of = role_of(to) == Role::kWitness ? index_of(to) : self_;
  WitnessLives named{};
  named.at(of) = request.announce;
  admit(of, named);
  return {phase_ == Phase::kActive, lives_.all(), log_.lives_on_disk()};
}

void WitnessMachine::on_vector(NodeId from, const PeerVector& vector, Target target, Time now) {
  if (role_of(from) != Role::kWitness) {
    return;
  }
  const bool counts = admit(index_of(from), vector.witness.lives) && vector.witness.active;
  Other& other = others_.at(index_of(from));
  other.heard = now;
  other.answered = true;
  if (counts) {
    log_.on_founded(index_of(from));
  }
  // It has recovered since, and may now be the only one with something that the third has lost meanwhile.
  if (std::exchange(other.active, vector.witness.active) != vector.witness.active) {
    other.merge.reset();
  }
  const auto replaceable = [now](const std::optional<Goal>& goal) { return !goal || goal->is_old(now); };
  if (phase_ == Phase::kMerging && vector.witness.lives_on_disk[self_] == life_ && replaceable(other.merge) &&
      !(other.merge && other.merge->target.covered())) {
    other.merge = Goal{now, std::move(target)};
  }
  if (phase_ == Phase::kActive && counts) {
    lost_.on_vector(index_of(from), vector, now);
  }
  // A witness that lags would never reach a goal that kept moving, and so never trim.
  if (phase_ == Phase::kActive && counts && !other.trim) {
    other.trim = Goal{now};
    for (const VectorRow& row : vector.rows) {
      other.trim->target.need(follower_.ledger.streams.open(row.applied), row.on_disk);
    }
  }
}

/// Whether a life that has published is followed by one that has too, or whose process is still running.
bool WitnessMachine::has_successor(const UpdateId& life, Time now) const {
  const Streams& streams = follower_.ledger.streams;
  const Stream* const stream = streams.find(life);
  if (stream == nullptr || stream->through == streams.start()) {
    return false;
  }
  const auto asked = registering_.find(life.publisher);
  return streams.is_overtaken(*stream) || (asked != registering_.end() && asked->second.first > life.life &&
                                           now - asked->second.second < kStillRegistering);
}

void WitnessMachine::on_register(NodeId from, const Register& request, Time now) {
  if (phase_ != Phase::kActive || role_of(from) != Role::kReplica) {
    return;
  }
  // An old process must not outrank its successor. It stops at the first receipt that shows the successor's updates.
  if (has_successor({index_of(from), request.life, 0}, now)) {
    return;
  }
  if (auto& [life, asked_at] = registering_[index_of(from)]; request.life >= life) {
    life = request.life;
    asked_at = now;
  }
  Streams& streams = follower_.ledger.streams;
  const std::vector<Stream*>& lives = streams.lives_of(index_of(from));
  if (request.life > (lives.empty() ? Life{} : lives.back()->life)) {
    streams.open({index_of(from), request.life, 0});
  }
  Registered answer{.token = request.token, .lives = lives_.all()};
  for (const Stream* const stream : lives) {
    if (stream == lives.back()) {
      answer.newest = stream->life;
      answer.on_disk = stream->life_on_disk;
    } else if (stream->on_disk > streams.start()) {
      answer.predecessor = stream->at(stream->on_disk);
    }
  }
  context_->send(from, answer);
}

void WitnessMachine::recover(Time now) {
  const auto both = [this](const auto& holds) {
    return std::ranges::all_of(others(), [&](std::size_t witness) { return holds(others_[witness]); });
  };
  if (phase_ == Phase::kLearning && both([](const Other& other) { return other.answered; })) {
    WitnessLives named{};
    life_ = named[self_] = life_after(lives_.all()[self_], context_->random());
    admit(self_, named);
    phase_ = Phase::kMerging;
    ask_due_ = kLongAgo;
  }
  const auto merged = [](Other& other) { return other.merge && other.merge->target.covered(); };
  const auto still_stands = [&](const Other& one) {
    return both([&one](const Other& other) { return one.heard >= other.merge->set_at; });
  };
  if (phase_ == Phase::kMerging && both(merged) && both(still_stands)) {
    log_.demand_checkpoint();
    phase_ = Phase::kStoring;
    merged_at_ = now;
  }
}

/// If two witnesses each dropped something that the other lacks, neither could take the other's snapshot.
void WitnessMachine::trim(Time now) {
  for (Other& other : others_) {
    // A snapshot in place of repair would hide a short flood.
    if (other.trim && now - other.trim->set_at < kLeastKept && log_.outlasts_ring()) {
      continue;
    }
    const auto on_disk = [](const auto& need) { return need.first->on_disk >= need.second; };
    if (other.trim && std::ranges::all_of(other.trim->target.needs(), on_disk)) {
      log_.trim(other.trim->target, now);
      other.trim.reset();
    }
  }
}

Time WitnessMachine::ask_others(Time now) {
  if (now >= ask_due_) {
    for (const std::size_t witness : others()) {
      follower_.vectors.request(node_id(Role::kWitness, witness), phase_ == Phase::kLearning ? Life{} : life_);
    }
    ask_due_ = now + (phase_ == Phase::kActive ? kAskInterval : kAskInterval / 2);
  }
  return ask_due_;
}

Time WitnessMachine::poll(Time now) {
  failed_ = !log_.failure().empty() || identity_.is_foreign();
  if (failed_) {
    return kNever;
  }
  const Time greeting = phase_ < Phase::kStoring ? identity_.poll(now) : kNever;
  if (!identity_.passed()) {
    return std::min(greeting, link_.poll(now));
  }
  recover(now);
  std::vector<Stream*> synced;
  Time next = std::min(greeting, log_.poll(phase_ >= Phase::kStoring, synced, now));
  disk_reports_.on_synced(synced);
  // The checkpoint is not enough: until the sync after it, Stream::on_disk may date from an outranked life.
  if (phase_ == Phase::kStoring && log_.synced_until() > merged_at_) {
    phase_ = Phase::kActive;
    identity_.on_recovered();
  }
  if (phase_ == Phase::kActive) {
    for (const Stream* const stream : synced) {
      receipts_.list(stream->publisher);
    }
    trim(now);
    next = std::min(next, receipts_.poll(now - log_.synced_until() < kDiskStalled && !log_.untrimmed(), now));
  }
  // Only one witness fetches what all have lost. Two snapshots from outside might each lack something of the other.
  const std::optional<NodeId> holder =
      self_ == 0 ? lost_.holder(follower_.repairer.needs_snapshot(), now) : std::nullopt;
  return std::min({next, log_.overwhelmed() ? kNever : follower_.poll(now, holder), link_.poll(now), ask_others(now)});
}

NodeStatus WitnessMachine::status(Time now) const {
  NodeStatus status = context_->status(now);
  status.run = raw(life_);
  const std::string failure = log_.failure();
  status.failed = !failure.empty() || identity_.is_foreign();
  status.ready = phase_ == Phase::kActive && !status.failed;
  const std::size_t known = status.problems.size();
  identity_.add_problems(status.problems);
  status.needs_operator = status.problems.size() > known;
  if (!failure.empty()) {
    status.problems.push_back(fmt::format("The disk failed: {}. Free space or replace it, then restart.", failure));
  }
  if (status.failed) {
    return status;
  }
  link_.add_problems(status.problems, now);
  for (const std::size_t witness : others()) {
    if (now - std::max(others_[witness].heard, others_[witness].greeted) > kUnheard) {
      status.problems.push_back(fmt::format(
          "Witness {} does not answer, and {}. Start it again, with an empty folder if its disk is lost.",
          context_->id_of(node_id(Role::kWitness, witness)),
          status.ready ? "no other witness can restart until it does" : "this one cannot recover without it"));
    }
  }
  const bool stalled = now - log_.synced_until() >= kDiskStalled;
  if (lost_.proven(now)) {
    status.problems.emplace_back(
        "Two witnesses' folders were lost, with saved updates that the third lacks, so nothing more can be saved. They "
        "are fetched from a replica or aggregator that has them. If this lasts a minute, none has: restart every "
        "replica and aggregator, which gives those updates up.");
  } else if (status.ready && (ledger().is_clogged() || log_.untrimmed() ||
                              (stalled && (log_.awaits_checkpoint() || context_->backlogged)))) {
    status.problems.emplace_back(
        "This witness has fallen behind the stream and is catching up. If that lasts, give it more processor time or "
        "bandwidth.");
  } else if (status.ready && stalled) {
    status.problems.emplace_back("The disk is stalled, so this witness acknowledges nothing. Check the device.");
  }
  return status;
}

}  // namespace tallycast
