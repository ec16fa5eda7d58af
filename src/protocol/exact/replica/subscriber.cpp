#include "protocol/exact/replica/subscriber.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/silence.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// A witness that is behind on everything would otherwise be told so by every replica, in full.
constexpr std::size_t kMostOrphansOffered = 16;
/// In bytes of updates. It takes about half a millisecond, and readers wait meanwhile.
constexpr std::size_t kMostMergedInTurn = std::size_t{1} << 19U;

}  // namespace

Subscriber::Subscriber(Context& context, const SwitchLink& link, Observer& observer, std::vector<bool> topics,
                       Admit admit)
    : context_(&context),
      link_(&link),
      observer_(&observer),
      admit_(std::move(admit)),
      follower_(context, *this, link, context.cluster.tuning.replica_retain_bytes, std::move(topics)) {
  follower_.ledger.sums_in_turns = true;
}

void Subscriber::on_applied(Stream& stream, const Update& update, Time now) { proof_.on_applied(stream, update, now); }

void Subscriber::on_summed(Stream& stream, const Update& update, std::uint32_t entries, Time now) {
  if (!caught_up_) {
    return;
  }
  const UpdateHeader& header = update.header;
  const Time publisher_end{std::chrono::microseconds(header.end_us)};
  const PublisherClock::Placement placed = stream.clock.place(publisher_end);
  const Time begin = placed.end - std::chrono::microseconds(std::max<std::uint64_t>(header.span_us, 1));
  const std::uint32_t variable = context_->layout.variable_of(update.frame.topic());
  Totals& totals = follower_.ledger.totals[variable];
  if (!totals.is_shown()) [[unlikely]] {
    return;
  }
  observer_->on_applied({.id = header.id,
                         .variable = variable,
                         .topic = update.frame.topic(),
                         .begin = begin,
                         .end = placed.end,
                         .unseen_from = std::max(header.drained() ? placed.end : begin, placed.taken_until),
                         .publisher_end = publisher_end,
                         .size = entries,
                         .sum = totals.sum(),
                         .entries = totals.passed(),
                         .drained = header.drained(),
                         .goes_on = header.rest() > 0},
                        now);
}

void Subscriber::on_progress(std::size_t witness, const Progress& receipt, Time now) {
  low_bits_[witness].assign(receipt.low_bits.begin(), receipt.low_bits.end());
  unread_[witness].emplace(receipt).low_bits = low_bits_[witness];
  // A backlog is merged as it is read.
  if (follower_.ledger.retained.position() - merged_at_ > kMostMergedInTurn / 2) {
    merge(now);
  }
}

void Subscriber::read_receipt(std::size_t witness, const Progress& receipt, Time now) {
  const bool check_orphans = now - orphans_checked_[witness] > timers::kOrphanCheck;
  std::vector<Stream*> ahead;
  const std::optional<Time> after = link_->earliest(receipt.epoch, receipt.tau_us);
  if (!proof_.on_receipt(witness, receipt, after, now, check_orphans ? &ahead : nullptr)) {
    ++context_->metrics.receipts_unreadable;
    unreadable_at_ = now;
    return;
  }
  readable_.state(witness, now);
  if (check_orphans) {
    orphans_checked_[witness] = now;
    follower_.offer(node_id(Role::kWitness, witness), ahead, now, kMostOrphansOffered);
  }
}

void Subscriber::forget(std::size_t witness) {
  proof_.forget(witness);
  unread_[witness].reset();
  goals_[witness].reset();
}

void Subscriber::on_vector(NodeId from, const PeerVector& vector, Target /*target*/, Time now) {
  const std::size_t witness = index_of(from);
  if (role_of(from) != Role::kWitness || !admit_(witness, vector.witness.lives) || !vector.witness.active) {
    return;
  }
  witness_answered_at_ = now;
  proof_.on_vector(witness, vector, now);
  std::optional<Goal>& goal = goals_[witness];
  if (!caught_up_ && (!goal || (goal->is_old(now, link_->timeout()) && !goal->target.summed()))) {
    goal = Goal{now};
    for (const VectorRow& row : vector.rows) {
      goal->target.need(follower_.ledger.streams.open(row.applied), row.on_disk);
    }
  }
}

void Subscriber::on_snapshot(Time now) {
  if (caught_up_) {
    observer_->on_snapshot(now);
  }
}

WitnessState Subscriber::describe_self(NodeId /*to*/, const VectorRequest& /*request*/) { return {}; }

bool Subscriber::serves_snapshot(NodeId /*to*/) const { return caught_up_ && !follower_.repairer.needs_snapshot(); }

bool Subscriber::merge(Time now) {
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    if (const std::optional<Progress> receipt = std::exchange(unread_[witness], std::nullopt)) {
      read_receipt(witness, *receipt, now);
    }
  }
  merged_at_ = follower_.ledger.retained.position();
  return follower_.ledger.sum_due(now, kMostMergedInTurn);
}

Time Subscriber::poll(Time now) {
  const bool is_merging = merge(now);
  proof_.advance(now);
  // Nobody can fill such a hole, and repair would go on asking.
  for (Stream* const stream : follower_.ledger.lagging) {
    if (proof_.is_dead_end(*stream)) {
      follower_.ledger.give_up(*stream);
    }
  }
  if (!caught_up_) {
    caught_up_ =
        std::ranges::count_if(goals_, [](std::optional<Goal>& goal) { return goal && goal->target.summed(); }) >= 2;
    // To an observer, all that has come so far is one jump.
    on_snapshot(now);
  }
  return std::min({follower_.poll(now), compare_vectors(now), is_merging ? now + kAtLeisure : kNever});
}

Time Subscriber::compare_vectors(Time now) {
  // Receipts that do not come at all are more often late than lost, and vectors would add to whatever delays them.
  const bool unreadable = unreadable_at_ > readable_.of_two() + timers::kReceiptsUnreadable;
  // Receipts come through the switches, so they do not show that it can fetch anything from a witness.
  const bool follows_receipts = caught_up_ && !unreadable && !follower_.is_stranded(now);
  const Time overdue = follows_receipts ? readable_.of_two() + timers::kPathDead : kLongAgo;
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
    // Its vector is long, since it retires no life.
    if (comparisons_ >= 2 && now - witness_answered_at_ > timers::kPathDead + (2 * link_->timeout())) {
      for (const NodeId peer : follower_.peers.last_resorts()) {
        follower_.vectors.request(peer);
      }
    }
  }
  compared_at_ = now;
  ++comparisons_;
  return due();
}

std::optional<Duration> Subscriber::age(Time now) const {
  if (!caught_up_ || proof_.proven() == kLongAgo) {
    return std::nullopt;
  }
  return now - std::min(proof_.witnessed(), proof_.oldest_lacking(now));
}

Freshness Subscriber::freshness(Time now) const {
  Freshness freshness = proof_.missing(now);
  freshness.age = age(now);
  if (freshness.age) {
    const Tuning& tuning = context_->cluster.tuning;
    freshness.fresh = *freshness.age <= tuning.freshness_bound && has_enough_publishers(context_->cluster, freshness);
  }
  return freshness;
}

}  // namespace tallycast
