#include "protocol/exact/witness/witness_machine.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "protocol/exact/repair/intake.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAskInterval = 20ms;
/// An answer is given up after four requests that bring nothing of it, which must outlast any round trip.
constexpr Duration kMostAskPatience = timers::kLongestRoundTrip / 4;
/// Publishers stop when a second's updates are unsaved. Frozen totals must have turned stale before that.
constexpr Duration kDiskStalled = 500ms;
constexpr Duration kUnheard = 1s;
/// A witness that has lacked for this long what another has on disk is no spare for it.
constexpr Duration kLagging = 2s;
/// Long enough for a subscriber to leave a dead leaf and ask for what it missed.
constexpr Duration kLeastKept = 30ms;
/// A running process asks for its new life at least twice in this time, and then publishes.
constexpr Duration kStillRegistering = 100ms;

/// What a switch has passed on counts as coming from the witness that signed it.
NodeId source_of(NodeId from, Bytes datagram) {
  const std::optional<Frame> frame = role_of(from) == Role::kSwitch ? Frame::open(datagram) : std::nullopt;
  const bool is_passed_on = frame && fills_holes(frame->kind()) && role_of(frame->sender()) == Role::kWitness &&
                            index_of(frame->sender()) < kWitnesses;
  return is_passed_on ? frame->sender() : from;
}

}  // namespace

WitnessMachine::WitnessMachine(Context& context, Disk& disk, Founding founding, Time now, FeedSink* sums)
    : context_(&context),
      self_(index_of(context.self)),
      link_(context, Interest::kAllTopics, {}),
      server_(sums != nullptr ? std::optional<Server>(std::in_place, context, link_, *sums) : std::nullopt),
      follower_(context, *this, link_, context.cluster.tuning.witness_retain_bytes, {}, server_ ? &*server_ : nullptr),
      disks_(context, follower_.ledger.streams, lives_, proof_, now),
      log_(context, disk, follower_, lives_, cells_, seal_),
      receipts_(context, link_, follower_.ledger.streams, lives_),
      identity_(context, follower_.ledger.streams, lives_, log_.replay(now), founding) {
  follower_.ledger.drain_all(now);
}

void WitnessMachine::receive(NodeId from, Bytes datagram, Time now) {
  split_trunk(datagram, [&](Bytes frame) {
    // A witness whose disk has failed must not answer, or the others would wait for it with nothing to report.
    if (failed_ || is_overwhelmed()) {
      return;
    }
    if (server_ && server_->pass_on(from, frame)) {
      receipts_.on_passed(from, Frame(frame), now);
    } else if (identity_.may_hear(frame, phase_ == Phase::kActive)) {
      receive_frame(source_of(from, frame), frame, now);
    }
  });
}

void WitnessMachine::receive_frame(NodeId from, Bytes datagram, Time now) {
  const bool has_room = !is_full(now);
  const std::uint64_t refused = context_->metrics.snapshots_refused;
  const std::uint64_t foreign = context_->metrics.dropped_other_cluster;
  const std::optional<Frame> frame = context_->admit(from, datagram, now);
  if (!frame) {
    if (context_->metrics.dropped_other_cluster > foreign) {
      tell_outlived(Frame(datagram).sender(), now);
    }
    return;
  }
  take_in(*context_, link_, &follower_, from, *frame, now, has_room || is_needed(frame->bytes()));
  receipts_.on_frame(from, *frame, now);
  crowding_.on_frame(from, *frame, now);
  switch (frame->kind()) {
    case Kind::kIdentity:
      if (role_of(from) == Role::kWitness) {
        others_.at(index_of(from)).greeted = now;
        const bool vouches = phase_ == Phase::kActive && seal_.binds(index_of(from));
        context_->with<Identity>(*frame,
                                 [&](const Identity& claim) { identity_.on_claim(index_of(from), claim, vouches); });
        follow_identity();
      }
      break;
    case Kind::kGone:
      if (role_of(from) != Role::kWitness && heeds_signs()) {
        context_->with<Gone>(*frame, [&](const Gone& gone) { lost_.on_gone(from, gone, now); });
      }
      break;
    case Kind::kPublished:
      context_->with<Published>(*frame, [&](const Published& answer) {
        if (phase_ == Phase::kLearning && lost_.has_asked(answer)) {
          identity_.on_mark(answer.mark);
          lost_.on_published(from, frame->cluster(), answer, now);
        } else if (phase_ == Phase::kActive && lost_.has_asked(answer)) {
          lost_.on_mark(answer.mark, now);
        }
      });
      break;
    case Kind::kSnapshotPage:
      if (lost_.is_known()) {
        lost_.last_chance.on_page(from, context_->metrics.snapshots_refused > refused);
      }
      break;
    case Kind::kRegister:
      context_->with<Register>(*frame, [&](const Register& request) { on_register(from, request, now); });
      break;
    case Kind::kSaved:
      context_->with<Saved>(*frame, [&](const Saved& question) { tell_saved(from, question); });
      break;
    case Kind::kDisk:
      context_->with<DiskVector>(*frame, [&](const DiskVector& vector) {
        if (role_of(from) == Role::kWitness && phase_ == Phase::kActive &&
            admit(index_of(from), vector.progress.lives)) {
          disks_.receive(index_of(from), vector, now);
          crowding_.on_report(index_of(from), vector.is_crowded, now);
        }
      });
      break;
    case Kind::kProgress:
      context_->with<Progress>(
          *frame, [&](const Progress& receipt) { overhear(index_of(frame->sender()), from, receipt, now); });
      break;
    case Kind::kRepairRequest:
      follower_.repair_server.serve(from, *frame, [](const UpdateId&) { return Bytes{}; }, now);
      break;
    default:
      acceptor_.receive(from, *frame, now);
      break;
  }
}

void WitnessMachine::tell_saved(NodeId to, const Saved& question) {
  if (phase_ != Phase::kActive || role_of(to) != Role::kReplica) {
    return;
  }
  Saved answer;
  for (const Mark& mark : question.marks) {
    if (const Stream* const stream = Streams::valid(mark) ? ledger().streams.find(mark) : nullptr) {
      answer.marks.push_back(stream->at(stream->saved));
    }
  }
  context_->send(to, answer);
}

bool WitnessMachine::excuse_replicas() {
  if (!lost_.needs_replicas()) {
    return false;
  }
  lost_.excuse();
  return excuses_ = true;
}

bool WitnessMachine::accept_loss(std::uint64_t unix_s, Time now) {
  accepted_at_s_ = unix_s;
  return excuse_replicas() || lost_.accept(now);
}

void WitnessMachine::tell_outlived(NodeId node, Time now) {
  const bool is_known = index_of(node) < context_->cluster.nodes(role_of(node)).size();
  if (phase_ != Phase::kActive || role_of(node) == Role::kWitness || !is_known) {
    return;
  }
  if (Time& told = told_outlived_.try_emplace(node, kLongAgo).first->second; now - told >= timers::kHeartbeat) {
    context_->send(node, Identity{.is_answer = true, .history = context_->history, .settled = true});
    // Its history may be the later one.
    lost_.ask(node);
    told = now;
  }
}

bool WitnessMachine::hears_all_needed(Time now) const {
  return all_needed([now](const Other& other) { return now - other.heard < kUnheard; });
}

bool WitnessMachine::is_stuck(Time now) const {
  return log_.writing_for(now) >= kDiskStalled || (phase_ == Phase::kMerging && !hears_all_needed(now));
}

/// Only a witness that has recovered can drop bodies, and only by another's word. They would otherwise pile up for as
/// long as the other two go on saving.
bool WitnessMachine::is_full(Time now) const {
  if (ledger().retained.pinned_bytes() == 0 || lost_.is_known()) {
    return false;
  }
  return log_.untrimmed() || (phase_ < Phase::kStoring && !hears_all_needed(now));
}

/// A full witness takes, and asks for, only the updates without which it cannot recover or cannot drop what it has.
void WitnessMachine::narrow_intake(Time now) {
  needed_.clear();
  if (!is_full(now)) {
    return;
  }
  for (const Other& other : others_) {
    if (const std::optional<Goal>& goal = phase_ == Phase::kMerging ? other.merge : other.trim) {
      for (const auto& [stream, number] : goal->target.needs()) {
        needed_[stream] = std::max(needed_[stream], number);
      }
    }
  }
  for (Stream* const stream : follower_.ledger.lagging) {
    if (needed_[stream] <= stream->through) {
      follower_.ledger.give_up(*stream);
    }
  }
}

bool WitnessMachine::is_needed(Bytes datagram) const {
  const std::optional<Update> update = Update::open(datagram);
  const auto found = update ? needed_.find(ledger().streams.find(update->header.id)) : needed_.end();
  return found != needed_.end() && update->header.id.number <= found->second;
}

void WitnessMachine::on_applied(Stream& stream, const Update& update, Time now) {
  log_.on_applied(stream);
  if (update.header.early()) {
    log_.hasten();
  }
  proof_.on_applied(stream, update, now);
  if (sees_) {
    sees_(update);
  }
  if (phase_ == Phase::kLearning && update.frame.kind() == Kind::kRepair && lost_.is_known()) {
    lost_.last_chance.on_fetched();
  }
}

void WitnessMachine::on_snapshot(Time /*now*/) { log_.demand_checkpoint(); }

bool WitnessMachine::serves_snapshot(NodeId to) const {
  return phase_ == Phase::kActive || role_of(to) == Role::kWitness;
}

bool WitnessMachine::admit(std::size_t witness, const WitnessLives& named) {
  return lives_.admit(witness, named, [this](std::size_t restarted) {
    proof_.forget(restarted);
    others_[restarted].trim.reset();
    others_[restarted].merge.reset();
    seal_.on_new_life(restarted);
    // An earlier run's announcement has surfaced and outranks this one, whose receipts therefore no longer count.
    if (restarted == self_ && lives_.all()[self_] != life_ && phase_ != Phase::kLearning) {
      recover_again();
    }
  });
}

void WitnessMachine::admit(std::size_t witness, Life life) {
  WitnessLives named{};
  named.at(witness) = life;
  admit(witness, named);
}

WitnessState WitnessMachine::describe_self(NodeId to, const VectorRequest& request) {
  const std::size_t of = role_of(to) == Role::kWitness ? index_of(to) : self_;
  admit(of, request.announce);
  // The disk of a process that has been replaced says nothing of its successor's, which may be sealed.
  const bool is_outranked = lives_.all()[self_] != life_;
  WitnessLives on_disk = is_outranked ? WitnessLives{} : log_.lives_on_disk();
  on_disk[self_] = is_stuck_ ? Life{} : on_disk[self_];
  return {phase_ == Phase::kActive,
          lives_.all(),
          on_disk,
          identity_.is_lost(),
          lost_.last_chance.fetch(),
          lost_.is_proved() && lost_.waits(),
          excuses_,
          seal_.misses_third(of),
          seal_.binds(of)};
}

void WitnessMachine::on_vector(NodeId from, const PeerVector& vector, Target target, Time now) {
  if (role_of(from) == Role::kWitness) {
    on_witness_vector(from, vector, std::move(target), now);
  } else if (lost_.is_known()) {
    lost_.on_vector(from, vector, now);
  }
}

void WitnessMachine::on_witness_vector(NodeId from, const PeerVector& vector, Target target, Time now) {
  const bool counts = admit(index_of(from), vector.witness.lives) && vector.witness.active;
  Other& other = others_.at(index_of(from));
  const bool was_unheard = now - std::exchange(other.heard, now) > kUnheard;
  if (was_unheard || Seal::is_fit(index_of(from), vector.witness)) {
    other.unfit_since = now;
  }
  if (was_unheard || !counts || phase_ != Phase::kActive) {
    other.level_at = now;
  }
  other.answered = true;
  other.is_long = vector.pages > 1;
  // Whole vectors, which grow with every restart of a replica, take at most half of a narrow link's time.
  other.patience = other.is_long && !vector.omits_retired ? std::min(2 * (now - other.asked), kMostAskPatience) : 0ms;
  other.lost = vector.witness.lost;
  other.has_proof = vector.witness.has_proof;
  if (vector.witness.excuses && phase_ == Phase::kLearning) {
    lost_.excuse();
  }
  if (lost_.is_known() || (counts && phase_ == Phase::kActive)) {
    excuses_ = false;
  }
  // It has recovered since, and may now be the only one with something that the third has lost meanwhile.
  if (std::exchange(other.active, vector.witness.active) != vector.witness.active) {
    other.merge.reset();
  }
  seal_.on_vector(index_of(from), vector.witness, target, phase_ == Phase::kActive, now);
  follow_voucher();
  // A witness that restarts may lose part of the vector that it gave.
  const bool is_stuck =
      other.merge && !other.merge->target.covered() && now - other.merge->set_at > other.merge_patience;
  // A later life of it may have recovered from the third alone, and so know nothing of this one.
  const bool is_latest = vector.witness.lives[index_of(from)] == lives_.all()[index_of(from)];
  if (phase_ == Phase::kMerging && is_latest && vector.witness.lives_on_disk[self_] == life_ &&
      (!other.merge || is_stuck)) {
    other.merge = Goal{now, std::move(target)};
    other.merge_patience *= is_stuck ? 2 : 1;
  }
  if (heeds_signs()) {
    lost_.on_vector(from, vector, now);
  }
  if (!counts) {
    return;
  }
  proof_.on_vector(index_of(from), vector, now);
  // A witness that lags would never reach a goal that kept moving, and so never trim.
  if (phase_ == Phase::kActive && !other.trim) {
    other.trim = Goal{now};
    for (const VectorRow& row : vector.rows) {
      other.trim->target.need(follower_.ledger.streams.open(row.applied), row.on_disk);
    }
  }
}

/// Witnesses that cannot hear each other still get each other's Progress from the switches.
void WitnessMachine::overhear(std::size_t witness, NodeId through, const Progress& receipt, Time now) {
  others_.at(witness).overheard = now;
  others_.at(witness).overheard_at = through;
  if (phase_ != Phase::kActive || witness == self_ || !is_alone(now)) {
    return;
  }
  std::optional<Target> vector = ledger().streams.read(receipt, nullptr, true);
  if (!vector || receipt.lives != lives_.all()) {
    return;
  }
  if (std::optional<Goal>& trim = others_.at(witness).trim; !trim) {
    trim = Goal{now, *vector};
  }
  proof_.on_overheard(witness, std::move(*vector), link_.earliest(receipt.epoch, receipt.tau_us), now);
}

/// A publisher keeps saved updates only briefly, so the other witness may have the last copy of what this one lacks.
void WitnessMachine::choose_ways() {
  for (const std::size_t witness : others()) {
    const Other& other = others_[witness];
    const bool is_cut = phase_ == Phase::kActive && other.overheard - other.heard > kUnheard;
    context_->way_round.at(witness) = is_cut ? std::optional(other.overheard_at) : std::nullopt;
  }
}

Receipts::Telling WitnessMachine::progress_to_tell(Time now) const {
  using enum Receipts::Telling;
  if (now - log_.synced_until() >= kDiskStalled) {
    return kNone;
  }
  if (!log_.untrimmed()) {
    return kDated;
  }
  // Otherwise two full witnesses would each wait for the other's Progress.
  return is_alone(now) ? kUndated : kNone;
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
  if (phase_ != Phase::kActive || role_of(from) != Role::kReplica || !lost_.on_mark(request.mark, now)) {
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
  Registered answer{.token = request.token, .lives = lives_.all(), .history = context_->history};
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

Buffer WitnessMachine::answer_stranger(NodeId node, Time now) {
  Buffer frame;
  if (phase_ != Phase::kActive || role_of(node) != Role::kReplica ||
      index_of(node) >= context_->cluster.replicas.size()) {
    return frame;
  }
  // The stranger's frame may be a replay from a forged address.
  if (Time& told = told_stranger_.try_emplace(node, kLongAgo).first->second; now - told >= kUnheard) {
    told = now;
    Streams& streams = follower_.ledger.streams;
    Registered answer{.lives = lives_.all()};
    for (const Stream* const stream : streams.lives_of(index_of(node))) {
      answer.predecessor = stream->on_disk > streams.start() ? stream->at(stream->on_disk) : answer.predecessor;
    }
    Context::begin(frame, {});
    Writer{frame}(answer);
    context_->finish(frame, Registered::kKind, node);
    context_->encrypt(frame);
  }
  return frame;
}

void WitnessMachine::recover_again() {
  phase_ = Phase::kLearning;
  others_ = {};
  seal_.forget_peers();
  log_.demand_checkpoint();
}

/// What was missing from one history is not missing from the next.
void WitnessMachine::follow_identity() {
  if (const ClusterId left = std::exchange(history_, context_->cluster_id); left != ClusterId{} && left != history_) {
    lost_ = LostUpdates(*context_, follower_.ledger, follower_.vectors, acceptor_);
    std::ranges::for_each(follower_.ledger.lagging, [this](Stream* stream) { follower_.ledger.give_up(*stream); });
    recover_again();
  }
}

/// What two folders have lost may be in the third.
void WitnessMachine::follow_voucher() {
  const std::optional<std::size_t> voucher = lost_.is_known() ? std::nullopt : seal_.voucher();
  if (phase_ < Phase::kStoring && std::exchange(voucher_, voucher) != voucher && phase_ == Phase::kMerging) {
    recover_again();
  }
}

bool WitnessMachine::is_sealed() const {
  const std::optional<std::size_t> partner = seal_.partner();
  return partner && seal_.binds(*partner);
}

LostUpdates::Folders WitnessMachine::judge_folders() const {
  using enum LostUpdates::Folders;
  if (phase_ >= Phase::kStoring) {
    return kSound;
  }
  if (std::ranges::count(others_, true, &Other::lost) + (identity_.is_lost() ? 1 : 0) >= 2) {
    return identity_.is_blank() ? kAllBlank : kTwoLost;
  }
  return std::ranges::any_of(others_, &Other::has_proof) ? kProvedOld : kSound;
}

Time WitnessMachine::learn(Time now) {
  if (!all_needed([](const Other& other) { return other.answered; })) {
    return kNever;
  }
  const bool has_past = !identity_.is_beginning() || std::ranges::any_of(others_, &Other::lost);
  const bool recovers_alone = all_needed([](const Other& other) { return other.active; });
  if (const std::optional<Time> due = lost_.hold_up(has_past && !recovers_alone, now)) {
    return *due;
  }
  // A new life voids the other two's seal, and neither could then restart unless this disk logged it.
  if (!log_.try_disk(now)) {
    return kNever;
  }
  life_ = Seal::next_life(lives_.all()[self_], context_->random());
  admit(self_, life_);
  phase_ = Phase::kMerging;
  acceptor_.merge(life_);
  if (voucher_) {
    acceptor_.merge_only(*voucher_);
  }
  for (Other& other : others_) {
    other.asked = other.is_long ? other.asked : kLongAgo;
  }
  return kNever;
}

void WitnessMachine::merge(Time now) {
  const auto merged = [this](std::size_t one) {
    return !needs(one) || (others_[one].merge && others_[one].merge->target.covered());
  };
  const auto still_stands = [&](const Other& one) {
    return all_needed([&one](const Other& other) { return !other.merge || one.heard >= other.merge->set_at; });
  };
  const bool has_merged = std::ranges::all_of(others(), merged) && all_needed(still_stands) && acceptor_.has_merged();
  if (has_merged && lost_.is_missing()) {
    lost_.on_proved();
  }
  if (lost_.waits()) {
    recover_again();
  } else if (has_merged) {
    if (voucher_) {
      seal_.close_with(*voucher_);
    }
    log_.demand_checkpoint();
    lost_ = LostUpdates(*context_, follower_.ledger, follower_.vectors, acceptor_);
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
      for (const auto& [stream, number] : other.trim->target.needs()) {
        follower_.ledger.save(*stream, number, now);
      }
      log_.trim(other.trim->target, now);
      other.level_at = std::max(other.level_at, other.trim->set_at);
      other.trim.reset();
    }
  }
}

Time WitnessMachine::serve(Time now) {
  const bool is_active = phase_ == Phase::kActive;
  const Time next = is_active ? disks_.poll(!synced_.empty(), crowding_.is_here(now), now) : kNever;
  proof_.advance(now);
  if (server_) {
    server_->poll(proof_, is_active, now);
  }
  return next;
}

std::uint8_t WitnessMachine::present(Time now) const {
  unsigned bits = 1U << self_;
  for (const std::size_t witness : others()) {
    bits |= others_[witness].active && now - others_[witness].heard < timers::kUnanswered ? 1U << witness : 0;
  }
  return static_cast<std::uint8_t>(bits);
}

Time WitnessMachine::ask_others(Time now) {
  const Duration interval = phase_ == Phase::kActive ? kAskInterval : kAskInterval / 2;
  Time next = kNever;
  for (const std::size_t witness : others()) {
    Other& other = others_[witness];
    const NodeId node = node_id(Role::kWitness, witness);
    if (now >= other.asked + std::max(interval, other.patience)) {
      follower_.vectors.request(node, phase_ == Phase::kLearning ? Life{} : life_);
      other.asked = now;
      if (other.is_long || follower_.vectors.is_assembling(node)) {
        other.patience = std::min(2 * std::max({other.patience, interval, link_.timeout()}), kMostAskPatience);
      }
    }
    next = std::min(next, other.asked + std::max(interval, other.patience));
  }
  return next;
}

bool WitnessMachine::has_diverged() const {
  return phase_ < Phase::kStoring &&
         std::ranges::all_of(
             others(),
             [this](std::size_t witness) { return follower_.has_diverged_from(node_id(Role::kWitness, witness)); });
}

bool WitnessMachine::check_failure(Time now) {
  const bool had_failed = std::exchange(failed_, !log_.failure().empty() || identity_.is_foreign() || has_diverged());
  if (failed_ && !had_failed && server_) {
    server_->fall_silent(proof_, now);
  }
  return failed_;
}

Time WitnessMachine::poll(Time now) {
  if (check_failure(now)) {
    return kNever;
  }
  if (lost_.gives_up()) {
    identity_.renew(accepted_at_s_, lost_.highest_generation());
  } else if (phase_ == Phase::kActive && lost_.is_suspected(is_sealed())) {
    recover_again();
  }
  const Time greeting = phase_ < Phase::kStoring ? identity_.poll(now) : kNever;
  follow_identity();
  if (!identity_.passed()) {
    return std::min(greeting, link_.poll(now));
  }
  lost_.set_folders(judge_folders());
  follow_voucher();
  Time next = std::min(greeting, phase_ == Phase::kLearning ? learn(now) : kNever);
  if (phase_ == Phase::kMerging) {
    merge(now);
  } else if (const std::optional<Fence> fence = phase_ == Phase::kActive ? seal_.poll() : std::nullopt) {
    admit(fence->witness, fence->life);
  }
  synced_.clear();
  // Until this witness logs their lives, the others cannot recover, and it may yet learn that its folder is old.
  // A new log could also make a damaged folder look whole at the next start.
  if (phase_ != Phase::kLearning || (life_ != Life{} && !identity_.is_lost())) {
    next = std::min(next, log_.poll(phase_ >= Phase::kStoring, synced_, now));
  }
  is_stuck_ = is_stuck(now);
  if (phase_ == Phase::kActive && log_.rewrites()) {
    phase_ = Phase::kStoring;
    merged_at_ = now;
  }
  // The checkpoint is not enough: until the sync after it, Stream::on_disk may date from an outranked life.
  if (phase_ == Phase::kStoring && log_.synced_until() > merged_at_) {
    phase_ = Phase::kActive;
    identity_.on_recovered();
  }
  if (phase_ == Phase::kActive) {
    if (!synced_.empty()) {
      receipts_.on_synced();
    }
    trim(now);
    const BlockDigest head{.lives = lives_.all(), .present = present(now), .is_crowded = crowding_.hinders_saving(now)};
    next = std::min(next, receipts_.poll(head, progress_to_tell(now), log_.synced_until(), now));
  }
  next = std::min(next, acceptor_.poll(phase_ == Phase::kActive && log_.lives_on_disk() == lives_.all(), now));
  next = std::min(next, serve(now));
  narrow_intake(now);
  choose_ways();
  follower_.leave_out(seal_.outlived());
  // While others may be saving, two snapshots from outside could each lack something of the other. A witness whose own
  // folder is whole may have heard of the other two's at different times.
  const std::optional<NodeId> holder = identity_.is_lost() || lost_.is_proved() ? lost_.holder() : std::nullopt;
  return std::min({next, is_overwhelmed() ? kNever : follower_.poll(now, holder), link_.poll(now), ask_others(now)});
}

NodeStatus WitnessMachine::status(Time now) const {
  NodeStatus status = context_->status(now);
  status.run = raw(life_);
  const std::string failure = log_.failure();
  status.failed = !failure.empty() || identity_.is_foreign() || has_diverged();
  status.ready = phase_ == Phase::kActive && !status.failed;
  for (std::size_t replica = 0; status.ready && replica < ledger().heard_below(); ++replica) {
    if (now - ledger().seen(replica) <= timers::kSilent) {
      status.heard_replicas.push_back(static_cast<std::uint16_t>(replica));
    }
  }
  const std::size_t known = status.problems.size();
  identity_.add_problems(status.problems);
  if (has_diverged()) {
    status.problems.push_back(fmt::format(
        "The data folder {} is refused: it has updates that both other witnesses lack, and lacks some of theirs. It "
        "may be a backup from before an earlier restore. Start this witness with an empty folder.",
        context_->cluster.witnesses.at(self_).data_dir.string()));
  } else if (std::string advice = lost_.advice(now); !advice.empty()) {
    status.problems.push_back(std::move(advice));
  }
  status.needs_operator = status.problems.size() > known;
  if (!failure.empty()) {
    status.problems.push_back(failure);
  }
  if (!status.failed) {
    add_problems(status, now);
  }
  return status;
}

void WitnessMachine::add_problems_of_others(NodeStatus& status, Time now) const {
  std::string_view outlook = status.ready ? "no other witness can restart yet" : "this one cannot recover without it";
  if (const std::optional<std::size_t> partner = status.ready ? seal_.partner() : voucher_;
      partner && now - others_[*partner].heard <= kUnheard && (is_sealed() || !status.ready)) {
    outlook = "the other two have outlived it: either may restart, but saving needs both";
  }
  for (const std::size_t witness : others()) {
    if (now - std::max(others_[witness].heard, others_[witness].greeted) > kUnheard) {
      status.problems.push_back(fmt::format(
          "Witness {} does not answer, and {}. If it runs, check the way to it. Otherwise start it again, with an "
          "empty folder if its disk is lost.",
          context_->id_of(node_id(Role::kWitness, witness)), outlook));
    } else if (phase_ != Phase::kLearning && others_[witness].heard - others_[witness].unfit_since > kUnheard) {
      status.problems.push_back(
          fmt::format("Witness {} answers but cannot save, and {}. Its own status gives the cause.",
                      context_->id_of(node_id(Role::kWitness, witness)), outlook));
    }
  }
}

void WitnessMachine::add_problems(NodeStatus& status, Time now) const {
  constexpr std::string_view kStalled = "The disk is stalled, so this witness acknowledges nothing. Check the device.";
  constexpr std::string_view kBehind =
      "This witness has fallen behind the stream and is catching up. If that lasts, give it more processor time or "
      "bandwidth.";
  // It has stopped listening, so the silence of others means nothing.
  if (is_overwhelmed()) {
    status.problems.emplace_back(log_.overwhelmed() ? kStalled : kBehind);
    return;
  }
  link_.add_problems(status.problems, now);
  add_problems_of_others(status, now);
  const bool stalled = now - log_.synced_until() >= kDiskStalled;
  const auto is_level = [now](const Other& other) {
    return now - other.heard > kUnheard || now - other.level_at < kLagging;
  };
  if (log_.rewrites()) {
    status.problems.emplace_back(
        "Files have gone from this witness's folder. It acknowledges nothing until it has written them again.");
  } else if (status.ready && (ledger().is_clogged() || log_.untrimmed() ||
                              (stalled && (log_.awaits_checkpoint() || context_->backlogged)))) {
    status.problems.emplace_back(kBehind);
  } else if (status.ready ? stalled : log_.writing_for(now) >= kDiskStalled) {
    status.problems.emplace_back(kStalled);
  } else if (status.ready && (!both(is_level) || follower_.is_behind(now))) {
    status.problems.push_back(
        fmt::format("This witness lacks updates that it should have had long ago, so saving rests on the other two. "
                    "Check that the way to it has room for the stream, and carries datagrams of {} bytes.",
                    context_->cluster.tuning.datagram_bytes));
  }
}

}  // namespace tallycast
