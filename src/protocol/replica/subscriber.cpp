#include "protocol/replica/subscriber.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/state/silence.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// A witness that is behind on everything would otherwise be told so by every replica, in full.
constexpr std::size_t kMostOrphansOffered = 16;

/// An aggregator's ring must outlast the time that saving takes, since it reads its saved updates from there.
std::size_t retain_bytes_of(const Context& context) {
  const Tuning& tuning = context.cluster.tuning;
  return role_of(context.self) == Role::kAggregator ? tuning.witness_retain_bytes : tuning.replica_retain_bytes;
}

Time end_of(const UpdateHeader& header) { return Time{std::chrono::microseconds(header.end_us)}; }

/// When the first of these updates, which wait in the stream, was due here. kNever if they wait behind no hole.
Time first_due(const Stream& stream, const auto& early) {
  for (const auto& [number, body] : early) {
    if (const std::optional<Update> update = Update::open(body)) {
      return stream.clock.local(end_of(update->header));
    }
  }
  // Those of other topics have no date, and wait to be saved even if nothing is missing.
  return stream.has_early && stream.early.begin()->first > stream.through + 1 ? stream.lacking_since : kNever;
}

}  // namespace

Subscriber::Subscriber(Context& context, const SwitchLink& link, Observer& observer, std::vector<bool> topics,
                       Admit admit)
    : context_(&context),
      link_(&link),
      observer_(&observer),
      admit_(std::move(admit)),
      follower_(context, *this, link, retain_bytes_of(context), std::move(topics)) {}

void Subscriber::on_applied(Stream& stream, const Update& update, std::optional<std::uint32_t> entries, Time now) {
  const UpdateHeader& header = update.header;
  follower_.ledger.retained.release(stream,
                                    header.id.number - std::min<std::uint64_t>(header.unsaved, header.id.number));
  // Two witnesses had the end of the earlier life on disk before this one was registered.
  if (Stream* const earlier = header.has_predecessor() ? follower_.ledger.streams.find(header.predecessor) : nullptr) {
    follower_.ledger.retained.release(*earlier, header.predecessor.number);
  }
  const Time publisher_end = end_of(header);
  // An update that waits behind a hole is not in the totals, so only now does it keep its publisher from being silent.
  if (!follower_.ledger.streams.is_overtaken(stream)) {
    follower_.ledger.hear(stream.publisher, std::min(stream.clock.local(publisher_end), date_of(stream, update, now)));
  }
  if (!caught_up_ || !entries) {
    return;
  }
  const PublisherClock::Placement placed = stream.clock.place(publisher_end);
  const Time begin = placed.end - std::chrono::microseconds(std::max<std::uint64_t>(header.span_us, 1));
  const std::uint32_t variable = context_->layout.variable_of(update.frame.topic());
  observer_->on_applied({.id = header.id,
                         .variable = variable,
                         .topic = update.frame.topic(),
                         .begin = begin,
                         .end = placed.end,
                         .unseen_from = std::max(header.drained() ? placed.end : begin, placed.taken_until),
                         .publisher_end = publisher_end,
                         .size = *entries,
                         .sum = follower_.ledger.totals[variable].sum(),
                         .entries = follower_.ledger.totals[variable].passed(),
                         .drained = header.drained()},
                        now);
}

/// The publisher's clock cannot date the first updates that a node gets of a stream, so the stamp must.
Time Subscriber::date_of(Stream& stream, const Update& update, Time now) {
  const Stamp stamp = update.frame.stamp();
  const UpdateHeader& header = update.header;
  if (link_->knows(stamp.epoch)) {
    stream.clock_is_settled =
        stream.clock_is_settled || stream.first_samples.are_over(header.id.number, header.unsaved);
    const Time stamped = now - link_->since(stamp, now);
    if (stream.clock_is_settled) {
      return stamped;
    }
    follower_.ledger.glimpse(stream.publisher, stamped);
    return kLongAgo;
  }
  // It may be of any age. But if it calls an update saved that was lacking under a proof, it is later than
  // that.
  Undated& earlier = undated_[header.id.publisher];
  const bool is_same_life = earlier.id.life == header.id.life;
  if (is_same_life && header.id.number - earlier.id.number < header.unsaved) {
    return kLongAgo;
  }
  const Time unsaved_at = std::exchange(earlier, {header.id, proof_.proven()}).unsaved_at;
  return is_same_life ? unsaved_at : kLongAgo;
}

void Subscriber::on_progress(std::size_t witness, const Progress& receipt, Time now) {
  Ledger& ledger = follower_.ledger;
  const bool check_orphans = now - orphans_checked_[witness] > timers::kOrphanCheck;
  std::vector<Stream*> ahead;
  std::optional<Target> target = ledger.streams.read(receipt, check_orphans ? &ahead : nullptr);
  if (!target) {
    ++context_->metrics.receipts_unreadable;
    unreadable_at_ = now;
    return;
  }
  readable_.state(witness, now);
  if (check_orphans) {
    orphans_checked_[witness] = now;
    follower_.offer(node_id(Role::kWitness, witness), ahead, now, kMostOrphansOffered);
  }
  for (const auto& [stream, number] : target->needs()) {
    ledger.want(*stream, number, std::nullopt, now);
  }
  if (const std::optional<Time> after = link_->earliest(receipt.epoch, receipt.tau_us); after && *after <= now) {
    proof_.add(witness, *after, std::move(*target));
  }
}

void Subscriber::on_saved(std::size_t witness, const Saved& receipt, Time now) {
  // A full subscriber learns enough from the publishers' own word.
  if (follower_.ledger.partial()) {
    for (const Mark& mark : receipt.marks) {
      on_disk(witness, mark, now);
    }
  }
}

void Subscriber::on_disk(std::size_t witness, const Mark& mark, Time now) {
  if (Stream* const stream = follower_.ledger.streams.find(mark)) {
    stream->disks.state(witness, mark.number);
    follower_.ledger.release(*stream, stream->disks.of_two(), now);
  }
}

void Subscriber::forget(std::size_t witness) {
  proof_.forget(witness);
  goals_[witness].reset();
  for (Stream& stream : follower_.ledger.streams.all()) {
    stream.disks.forget(witness);
  }
}

void Subscriber::on_vector(NodeId from, const PeerVector& vector, Target target, Time now) {
  const std::size_t witness = index_of(from);
  if (role_of(from) != Role::kWitness || !admit_(witness, vector.witness.lives) || !vector.witness.active) {
    return;
  }
  for (const VectorRow& row : vector.rows) {
    on_disk(witness, {{row.applied.publisher, row.applied.life, row.on_disk}}, now);
  }
  std::optional<Goal>& goal = goals_[witness];
  if (!caught_up_ && (!goal || (goal->is_old(now, link_->timeout()) && !goal->target.covered()))) {
    goal = Goal{now, std::move(target)};
  }
}

void Subscriber::on_snapshot(Time now) {
  if (caught_up_) {
    observer_->on_snapshot(now);
  }
}

WitnessState Subscriber::describe_self(NodeId /*to*/, const VectorRequest& /*request*/) { return {}; }

bool Subscriber::serves_snapshot(NodeId /*to*/) const {
  return caught_up_ && !follower_.ledger.partial() && !follower_.repairer.needs_snapshot();
}

Time Subscriber::poll(Time now) {
  started_ = std::min(started_, now);
  proof_.advance();
  give_up_dead_ends();
  if (!caught_up_) {
    caught_up_ =
        std::ranges::count_if(goals_, [](std::optional<Goal>& goal) { return goal && goal->target.covered(); }) >= 2;
    // To an observer, all that has come so far is one jump.
    on_snapshot(now);
  }
  return std::min(follower_.poll(now), compare_vectors(now));
}

Time Subscriber::compare_vectors(Time now) {
  // Receipts that do not come at all are more often late than lost, and vectors would add to whatever delays them.
  const bool unreadable = unreadable_at_ > readable_.of_two() + timers::kReceiptsUnreadable;
  const Time overdue = caught_up_ && !unreadable ? readable_.of_two() + timers::kPathDead : kLongAgo;
  if (now < overdue) {
    comparisons_ = 0;
    if (follower_.ledger.retained.pinned_bytes() == 0 || now - compared_at_ < timers::kPinnedCheck) {
      return overdue;
    }
  }
  const auto due = [this] { return compared_at_ + link_->timeout() + (std::min(comparisons_, 6U) * 10ms); };
  if (now < due()) {
    return due();
  }
  if (!caught_up_) {
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      follower_.vectors.request(node_id(Role::kWitness, witness));
    }
  } else {
    follower_.vectors.request(follower_.peers.witness());
    // The witnesses may all be out of reach.
    if (comparisons_ >= 2) {
      follower_.vectors.request(follower_.peers.replica());
    }
    // Where the other replicas take sums, only an aggregator may have what this one lacks.
    const std::size_t aggregators = context_->cluster.aggregators.size();
    if (const std::size_t others = aggregators - (role_of(context_->self) == Role::kAggregator ? 1 : 0);
        comparisons_ >= 2 && others > 0) {
      const std::size_t other = index_of(context_->self) + 1 + (comparisons_ % others);
      follower_.vectors.request(node_id(Role::kAggregator, other % aggregators));
    }
  }
  compared_at_ = now;
  ++comparisons_;
  return due();
}

Time Subscriber::oldest_hole() const {
  Time oldest = kNever;
  for (const Stream* const stream : follower_.ledger.lagging) {
    oldest = std::min(oldest, first_due(*stream, stream->early));
  }
  return oldest;
}

/// A publisher that dies may leave a hole that nobody can fill, and answers would be stale for as long as repair goes
/// on.
void Subscriber::give_up_dead_ends() {
  Ledger& ledger = follower_.ledger;
  for (Stream* const stream : ledger.lagging) {
    const bool has_ended = ledger.streams.is_overtaken(*stream);
    const Time lacked_at = proof_.proven() - (has_ended ? Duration{} : timers::kSilent);
    if (stream->repair.since < lacked_at && first_due(*stream, stream->early | std::views::reverse) < lacked_at) {
      ledger.give_up(*stream);
    }
  }
}

Freshness Subscriber::freshness(Time now) const {
  const Ledger& ledger = follower_.ledger;
  Freshness freshness{.holding_publishers = ledger.holding(now)};
  const std::vector<NodeSpec>& replicas = context_->cluster.replicas;
  for (std::size_t publisher = 0; publisher < std::max(replicas.size(), ledger.heard_below()); ++publisher) {
    // One that has run beside this node counts, even if this node's cluster file has yet to list it.
    const Time heard = ledger.heard(publisher);
    const bool is_expected =
        publisher < replicas.size() ? !replicas[publisher].retired : ledger.seen(publisher) > started_;
    if (is_expected && now - heard > timers::kSilent) {
      freshness.silent_publishers.push_back(static_cast<std::uint16_t>(publisher));
    }
  }
  if (caught_up_ && proof_.proven() != kLongAgo) {
    const Tuning& tuning = context_->cluster.tuning;
    freshness.age = now - std::min(proof_.proven(), oldest_hole());
    freshness.fresh = *freshness.age <= tuning.freshness_bound && has_enough_publishers(context_->cluster, freshness);
  }
  return freshness;
}

}  // namespace tallycast
