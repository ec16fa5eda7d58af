#include "protocol/exact/replica/replica_machine.hpp"

#include "protocol/exact/repair/intake.hpp"
#include "protocol/exact/sums/timing.hpp"
#include "protocol/wire/identity.hpp"
#include "protocol/wire/sums_messages.hpp"

namespace tallycast {
namespace {

/// Of its own updates in 10 ms, where the fast thread serves them. That takes it under half a millisecond.
constexpr std::size_t kMostServedInRealTime = 256;
/// Between two turns of a taker that dozes. A tick brings a turn too, so there is one more between two ticks.
constexpr Duration kTakerNap = std::chrono::microseconds(5500);
/// A tick that is published later than this shows that the host is full, and it counts as full for so long.
constexpr Duration kLateAtFullHost = std::chrono::milliseconds(2);
constexpr Duration kFullHostKept = std::chrono::milliseconds(200);

/// A nap ends before it would make answers stale. Where they are far from fresh, no turn would help.
Duration nap_for(std::optional<Duration> age, Duration bound) {
  constexpr Duration kLeastNap = std::chrono::microseconds(500);
  return age && *age < bound + kTakerNap ? std::clamp(bound - *age - kLeastNap, kLeastNap, kTakerNap) : kTakerNap;
}

bool takes_sums(const Context& context) {
  return context.cluster.replicas.at(index_of(context.self)).takes == Takes::kSums;
}

/// The topics whose updates the replica takes.
Topics updates_of(const Context& context, const Topics& topics) {
  return takes_sums(context) ? std::vector<Topic>{} : topics;
}

Interest interest_in(const Context& context, const Topics& topics) {
  if (takes_sums(context)) {
    return Interest::kDigestsOnly;
  }
  if (!topics) {
    return Interest::kAllTopics;
  }
  return topics->empty() ? Interest::kDigestsOnly : Interest::kSomeTopics;
}

Buffer groups_of(const Topics& topics, const Layout& layout) {
  Buffer groups;
  for (const Topic topic : topics.value_or(std::vector<Topic>{})) {
    for (const Topic wanted : {topic, layout.catch_all(layout.variable_of(topic))}) {
      const std::size_t group = layout.group_of(wanted);
      groups.resize(std::max(groups.size(), (group / 8) + 1));
      groups[group / 8] |= 1U << (group % 8);
    }
  }
  return groups;
}

}  // namespace

ReplicaMachine::ReplicaMachine(Context& context, Observer& observer, const Topics& topics, Board* board, Time now)
    : context_(&context),
      board_(board),
      link_(context, interest_in(context, topics), groups_of(updates_of(context, topics), context.layout)),
      publisher_(context, link_, observer, now) {
  tell_keeper(false, now);
  if (interest_in(context, topics) != Interest::kDigestsOnly) {
    subscriber_.emplace(context, link_, observer, flags_of(topics, context.layout),
                        [this](std::size_t witness, const WitnessLives& named) { return admit(witness, named); });
  }
}

void ReplicaMachine::tell_keeper(bool has_saving_stopped, Time now) {
  if (board_ == nullptr) {
    return;
  }
  const PublisherNews::State state{context_->cluster_id, publisher_.life() != Life{}, publisher_.superseded(),
                                   context_->is_outlived(), has_saving_stopped};
  PublisherNews& news = board_->publisher.draft();
  news.state = state;
  news.history = context_->history;
  news.made = state.is_registered ? publisher_.extent().first : Mark{};
  news.at = now;
  news.path = {link_.timeout(), link_.last_round_trip()};

  const bool shares_switch =
      context_->cluster.leaves.empty() && context_->places.same_region(link_.current(), context_->self);
  news.hub = shares_switch ? link_.current() : link_.shared_leaf();
  board_->publisher.publish();
  if (std::exchange(told_, state) != state) {
    board_->wake_keeper();
  }
}

void ReplicaMachine::follow_keeper() {
  if (board_ == nullptr) {
    return;
  }
  const KeeperNews& news = board_->keeper.get();
  context_->marks.on_votes(news.history, news.votes);
  const OwnTopicSet topics = board_->lag == PageLag::kOverrun ? OwnTopicSet{} : news.topics;
  if (std::exchange(rollup_topics_, topics) != topics) {
    link_.subscribe_own(topics);
  }
}

MarkKeeper& ReplicaMachine::marks() {
  follow_keeper();
  return context_->marks;
}

bool ReplicaMachine::caught_up() const {
  return (subscriber_ ? subscriber_->caught_up() : board_ != nullptr && board_->keeper.get().caught_up) &&
         !publisher_.superseded() && !context_->is_outlived() && !context_->marks.is_in_doubt();
}

RepairServer& ReplicaMachine::repair_server() {
  if (subscriber_) {
    return subscriber_->follower().repair_server;
  }
  return publishers_server_ ? *publishers_server_ : publishers_server_.emplace(*context_);
}

bool ReplicaMachine::admit(std::size_t witness, const WitnessLives& named) {
  const bool counts = witness_lives_.admit(witness, named, [this](std::size_t restarted) {
    publisher_.forget(restarted);
    if (subscriber_) {
      subscriber_->forget(restarted);
    }
  });
  return counts;
}

/// Pages are the KeeperMachine's. A replica that takes updates gets the digests of all blocks.
bool ReplicaMachine::ignores(Bytes datagram) const {
  const std::optional<Frame> frame = Frame::open(datagram);
  if (frame && frame->kind() == Kind::kRollup) {
    return true;
  }
  return frame && frame->kind() == Kind::kDigest && frame->topic() != kDigestTopic &&
         frame->topic() != digest_topic_of(index_of(context_->self));
}

/// Trouble ends sooner if each answer wakes the replica, and a leaf's silence must be timed from its last frame. But on
/// a full host that would keep all of them behind.
bool ReplicaMachine::dozes() const {
  if (!subscriber_) {
    return board_ != nullptr && (board_->keeper.get().dozes || board_->lag != PageLag::kNone) &&
           publisher_.can_doze() && !link_.suspects();
  }
  const bool is_alert = link_.uses_leaf() || link_.suspects() || !subscriber_->follower().ledger.lagging.empty();
  return load_.is_heavy() && subscriber_->caught_up() && publisher_.can_doze() && (!is_alert || is_host_full_);
}

void ReplicaMachine::anticipate(Bytes train, std::size_t segment) const {
  if (subscriber_) {
    subscriber_->follower().ledger.anticipate(train, segment);
  }
}

void ReplicaMachine::receive(NodeId from, Bytes datagram, Time now) {
  for (std::optional<Frame> frame = Frame::open(datagram); frame && subscriber_;) {
    const Bytes first = frame->bytes();
    frame = Frame::open(datagram.subspan(first.size()));
    if (frame) {
      subscriber_->follower().ledger.anticipate(frame->sender());
      receive_frame(from, first, now);
      datagram = datagram.subspan(first.size());
    }
  }
  receive_frame(from, datagram, now);
}

void ReplicaMachine::receive_frame(NodeId from, Bytes datagram, Time now) {
  if (publisher_.superseded()) {
    return;
  }
  if (ignores(datagram)) {
    link_.hear_ignored(from, now);
    return;
  }
  const std::optional<Frame> frame = context_->admit(from, datagram, now);
  if (!frame) {
    return;
  }
  take_in(*context_, link_, subscriber_ ? &subscriber_->follower() : nullptr, from, *frame, now);
  const std::size_t witness = index_of(frame->sender());
  switch (frame->kind()) {
    case Kind::kUpdate:
    case Kind::kRepair:
      publisher_.on_returned(*frame, now);
      break;
    case Kind::kProgress:
      progress_heard_.state(witness, now);
      context_->with<Progress>(*frame, [&](const Progress& receipt) {
        if (admit(witness, receipt.lives) && subscriber_) {
          subscriber_->on_progress(witness, receipt, now);
        }
      });
      break;
    case Kind::kDigest:
      context_->with<BlockDigest>(*frame, [&](const BlockDigest& digest) { on_digest(witness, digest, now); });
      break;
    case Kind::kRegistered:
      context_->with<Registered>(*frame, [&](const Registered& answer) {
        if (role_of(from) == Role::kWitness && admit(witness, answer.lives)) {
          publisher_.on_registered(witness, answer, now);
        }
      });
      break;
    case Kind::kSaved:
      if (role_of(from) == Role::kWitness) {
        context_->with<Saved>(*frame, [&](const Saved& answer) { publisher_.on_saved(answer); });
      }
      break;
    case Kind::kPublished:
      context_->with<Published>(*frame, [&](const Published& question) { on_published(from, question, now); });
      break;
    case Kind::kRepairRequest:
      serve_repair(from, *frame, now);
      break;
    default:
      break;
  }
}

/// Saved updates are for the witnesses to serve, which spares the uplink, unless the witnesses have lost them or
/// cannot hear each other.
void ReplicaMachine::serve_repair(NodeId to, const Frame& request, Time now) {
  const bool serves_saved =
      role_of(to) == Role::kWitness && now - std::max(questioned_at_, witness_alone_at_) < timers::kHopeless;
  const auto find = [&](const UpdateId& id) {
    const bool is_saved = id.life != Life{} && id.life == publisher_.life() && id.number <= publisher_.extent().second;
    return is_saved && !serves_saved ? Bytes{} : publisher_.find(id);
  };
  repair_server().serve(to, request, find, now);
}

void ReplicaMachine::on_published(NodeId from, const Published& question, Time now) {
  if (role_of(from) == Role::kWitness) {
    questioned_at_ = now;
    const bool takes_all =
        subscriber_ ? !subscriber_->follower().ledger.partial() : board_ != nullptr && board_->keeper.get().takes_all;
    const bool has_totals = takes_all && caught_up();
    const Mark made = publisher_.life() != Life{} ? publisher_.extent().first : Mark{};
    context_->send(from, Published{question.token, marks().mark(), made, has_totals});
  }
}

/// The witnesses that acknowledged its last updates may have died before they told anyone else. One that is left
/// answers with all that it knows to be saved, so that this replica can add what it knows.
bool ReplicaMachine::tell_saved(Time now) {
  if (publisher_.life() == Life{}) {
    return false;
  }
  const auto [made, saved] = publisher_.extent();
  if (std::exchange(saved_, saved) != saved || saved_since_ == kLongAgo) {
    saved_since_ = now;
  }
  const bool has_stopped = now - saved_since_ > sums::kSavingStopped + link_.timeout();
  if (has_stopped && now - told_at_ >= sums::kSavingStopped) {
    told_at_ = now;
    const Summed own{{{{made.publisher, made.life, saved}}}};
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      context_->send(node_id(Role::kWitness, witness), own);
    }
    if (const NodeId taker = Peers(*context_).replica(); role_of(taker) == Role::kReplica) {
      context_->send(taker, own);
    }
  }
  return has_stopped;
}

void ReplicaMachine::on_digest(std::size_t witness, const BlockDigest& digest, Time now) {
  if (!admit(witness, digest.lives)) {
    return;
  }
  witness_alone_at_ = digest.present == 1U << witness ? now : witness_alone_at_;
  // The acknowledgment will drop the publisher's copy of what the subscriber may lack.
  if (Bytes rows = digest.rows; subscriber_ && publisher_.life() != Life{}) {
    if (const auto row = DigestRow::take(rows, index_of(context_->self)); row && row->life == publisher_.life()) {
      take_own(std::ranges::max(row->disks), now);
    }
  }
  publisher_.on_digest(digest, witness_lives_.all(), now);
  // A caller that has its acknowledgment finds its counts in the totals.
  if (subscriber_ && publisher_.life() != Life{}) {
    const auto [made, saved] = publisher_.extent();
    Ledger& ledger = subscriber_->follower().ledger;
    ledger.save(ledger.streams.open(made), saved, now);
  }
}

/// An idle subscriber has no other sign that it has lost a switch. Behind a leaf, the leaf finds that out.
Time ReplicaMachine::watch_receipts(Time now) {
  if (!subscriber_ || link_.uses_leaf() || context_->backlogged) {
    return kNever;
  }
  const Time overdue = progress_heard_.of_two() + timers::kProgressOverdue;
  if (now < overdue) {
    return overdue;
  }
  link_.doubt_switches(now);
  return kNever;
}

/// What the replica lacks of its own unsaved updates, it need not ask anyone for.
void ReplicaMachine::take_own(std::uint64_t on_disk, Time now) {
  Ledger& ledger = subscriber_->follower().ledger;
  const Stream* const own = ledger.streams.find({index_of(context_->self), publisher_.life(), 0});
  // A life's first update may have to wait for the life before it, so it is left to repair.
  if (own == nullptr || own->through == ledger.streams.start()) {
    return;
  }
  for (std::uint64_t last = own->arrived(); last < std::max(own->wanted, on_disk);
       last = std::max(last + 1, own->arrived())) {
    const std::optional<Update> update = Update::open(publisher_.find(own->at(last + 1)));
    if (!update) {
      return;
    }
    ledger.accept(*update, now);
  }
}

Time ReplicaMachine::poll(Time now) {
  if (publisher_.superseded()) {
    tell_keeper(false, now);
    return kNever;
  }
  follow_keeper();
  witness_lives_.tell_outranked(now);
  // Its signals need the uplink. While that is full, it serves no more updates than it may publish.
  const bool is_full = context_->metrics.held_keys > 0 && link_.has_queue();
  const std::size_t usual_limit = board_ != nullptr ? kMostServedInRealTime : 0;
  repair_server().limit(is_full ? context_->metrics.window_frames : usual_limit);
  if (subscriber_) {
    take_own(0, now);
  }
  const Time watch = watch_receipts(now);
  const bool has_saving_stopped = tell_saved(now);
  // The subscriber goes first, so that observers see a proof that counts this turn's updates.
  const Time next = subscriber_ ? subscriber_->poll(now) : kNever;
  const Time link = link_.poll(now);
  const Time publisher = std::min(link, publisher_.poll(now));
  tell_keeper(has_saving_stopped, now);
  if (subscriber_) {
    load_.note(context_->metrics.updates_applied, now);
    late_at_ = publisher_.lateness() > kLateAtFullHost ? now : late_at_;
    is_host_full_ = now - late_at_ < kFullHostKept;
  }
  if (!dozes()) {
    return std::min({next, watch, publisher});
  }
  if (!subscriber_) {
    return kNever;
  }
  // On a full host each further turn would take from the others' merging, so all waits for the next tick.
  if (is_host_full_ && next > now + kAtLeisure) {
    return now + (2 * context_->cluster.tuning.tick);
  }
  // A taker loses updates for as long as it has not noticed that its switch is gone.
  return std::min({next, watch, link, now + nap_for(subscriber_->age(now), context_->cluster.tuning.freshness_bound)});
}

bool ReplicaMachine::subscribed(Topic topic) const {
  return subscriber_ && subscriber_->follower().ledger.subscribed(topic);
}

std::optional<std::vector<Counts>> ReplicaMachine::read_own(std::uint32_t variable, std::span<const Key> keys) {
  std::vector<Counts> totals(keys.size());
  subscriber_.value().follower().ledger.totals_of(variable).read(keys, totals);
  return totals;
}

std::vector<UpdateId> ReplicaMachine::positions() const {
  std::vector<UpdateId> positions;
  const Streams& streams = subscriber_.value().follower().ledger.streams;
  for (const Stream& stream : streams.all()) {
    if (stream.summed > streams.start()) {
      positions.push_back(stream.at(stream.summed));
    }
  }
  std::ranges::sort(positions);
  return positions;
}

NodeStatus ReplicaMachine::status(Time now) const {
  NodeStatus status = context_->status(now);
  status.run = raw(publisher_.life());
  status.failed = publisher_.superseded();
  status.ready = publisher_.life() != Life{} && !context_->is_outlived() &&
                 ((!subscriber_ && !takes_sums(*context_)) || caught_up());
  if (status.failed) {
    status.problems.emplace_back("A later run of this replica has taken over, so this one has stopped. Run only one.");
    return status;
  }
  link_.add_problems(status.problems, now);
  if (context_->is_outlived()) {
    return status;
  }
  if (!status.ready) {
    status.problems.emplace_back("Still registering or catching up. Both need two witnesses that have recovered.");
  } else if (subscriber_ && subscriber_->follower().is_behind(now)) {
    status.problems.emplace_back(
        "This replica has fallen behind the stream and is catching up, so its totals are old. If that lasts, give it "
        "more processor time or bandwidth.");
  }
  publisher_.add_problems(status.problems, now);
  return status;
}

}  // namespace tallycast
