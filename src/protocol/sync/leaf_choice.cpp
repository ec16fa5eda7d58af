#include "protocol/sync/leaf_choice.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/sync/peers.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Receipts come every few milliseconds.
constexpr Duration kSilence = 8ms;
/// A leaf of the second tier leaves one whose frames are this much later than another's.
constexpr Duration kLate = 8ms;
constexpr Duration kLookInterval = 2ms;

}  // namespace

std::vector<NodeId> usable_leaves(const Cluster& cluster, NodeId node) {
  const bool is_leaf = role_of(node) == Role::kLeaf;
  std::vector<NodeId> usable;
  for (std::size_t index = 0; index < cluster.leaves.size(); ++index) {
    if (role_of(node) == Role::kReplica ||
        (is_leaf && cluster.leaves[index_of(node)].leaf && !cluster.leaves[index].leaf)) {
      usable.push_back(node_id(Role::kLeaf, index));
    }
  }
  return usable;
}

LeafChoice::LeafChoice(Context& context, const Greeter& greeter)
    : context_(&context),
      greeter_(&greeter),
      leaves_(usable_leaves(context.cluster, context.self)),
      crowd_(context.cluster, context.self),
      home_(node_id(Role::kLeaf, home_leaf(context.cluster, context.self))),
      source_(home_) {}

std::optional<NodeId> LeafChoice::copier() const {
  if (!is_abroad()) {
    return source_;
  }
  return serving_ ? std::optional(context_->self) : std::nullopt;
}

void LeafChoice::learn_lacks(std::uint16_t unheard, Time now) {
  if (std::exchange(lacks_, unheard) != unheard) {
    lacks_since_ = now;
  }
}

void LeafChoice::on_welcome(NodeId from, const PartialWelcome& welcome, Duration lead, const Outlook& outlook,
                            Time now) {
  const Time sent{Duration(welcome.sent_ns)};
  if (welcome.run != greeter_->run || (role_of(from) != Role::kLeaf && !crowd_.is_stand_in(from))) {
    return;
  }
  if (welcome.sent_ns == PartialWelcome::kUnasked) {
    learn_lacks(from == source_ ? welcome.unheard : lacks_, now);
    return;
  }
  if (sent > now || sent < moved_at_) {
    return;
  }
  stand_in_answered_ = role_of(from) == Role::kReplica ? now : stand_in_answered_;
  if (from == source_) {
    answered_ = now;
    hello_due_ = sent >= greeter_->changed_at ? now + kHelloInterval : hello_due_;
    learn_lacks(welcome.unheard, now);
    return;
  }
  const bool is_no_worse = (welcome.unheard & ~lacks_) == 0;
  // The present leaf gets time to bring something.
  const bool is_ahead = lead > kLate && sent > moved_at_ + outlook.timeout;
  const bool is_better = is_ahead || (welcome.unheard != lacks_ && falls_short(outlook, now));
  if (is_no_worse && (is_better || (lead > -kLate / 2 && would_return(from, sent, outlook.timeout, now)))) {
    context_->metrics.leaf_moves += is_ahead ? 1 : 0;
    move(from, now);
  }
}

/// One lost link takes one switch from a leaf. If it has lost several at once, the link that it shares with its crowd
/// is more likely late, and another copy would only lengthen the queue.
bool LeafChoice::falls_short(const Outlook& outlook, Time now) const {
  const std::size_t switches = context_->cluster.switches.size();
  const bool seems_late = !crowd_.empty() && source_ == home_ && switches > 1 && now - lacks_since_ < kHelloInterval &&
                          std::cmp_equal(std::popcount(lacks_), switches);
  return outlook.falls_short && !seems_late;
}

std::span<const NodeId> LeafChoice::preferred_stand_ins() const {
  const std::span<const NodeId> line = crowd_.stand_ins();
  return source_ == home_ ? line.first(0) : std::span(line.begin(), std::ranges::find(line, source_));
}

/// Each of a crowd that is abroad costs its link a copy of the stream, so only the first few may stay there a while.
/// A stand-in that comes and goes must not take all with it each time.
bool LeafChoice::would_return(NodeId to, Time sent, Duration timeout, Time now) const {
  const bool has_settled = sent > moved_at_ + kResubscribed;
  if (to == home_) {
    return has_settled || !crowd_.empty();
  }
  return std::ranges::count(preferred_stand_ins(), to) > 0 && now - sent <= timeout &&
         (has_settled || (is_abroad() && !crowd_.may_stand_in()));
}

Time LeafChoice::silent_at() const {
  // A stand-in may have no frames yet, but it answers at once.
  if (is_at_stand_in() && last_word() < moved_at_) {
    return moved_at_;
  }
  Time expected = std::max(last_word(), moved_at_);
  // A node that only publishes can count on nothing but the acknowledgment of its own updates.
  if (const Subscription& own = greeter_->subscription; !own.takes(kProgressTopic) && !own.takes(kRatesTopic)) {
    expected = echoed_ > heard_ ? std::max(expected, echoed_) + kSilence : expected + (2 * kHelloInterval);
  }
  return expected + kSilence;
}

Time LeafChoice::poll(const Outlook& outlook, Time now) {
  if (moved_at_ == kLongAgo) {
    moved_at_ = now;
  }
  const Time look = look_around(outlook, now);
  // A leaf that brings nothing is asked. If it answers, the delay is further up, and another leaf would share it.
  // This node may have been paused with the leaf, so the wait for an answer starts only when it has asked.
  const auto due = [&] {
    return asked_ < silent_at() ? silent_at() : asked_ + (outlook.timeout * (1 + std::min(attempts_, 4U)));
  };
  if (now >= due() && asked_ < silent_at()) {
    asked_ = hello_due_ = now;
  } else if (now >= due()) {
    const NodeId next = next_source();
    attempts_ += role_of(next) == Role::kLeaf ? 1 : 0;
    context_->metrics.leaf_moves += role_of(next) == Role::kLeaf ? 1 : 0;
    move(next, now);
  }
  if (now >= hello_due_) {
    renew(now);
  }
  return std::min({hello_due_, due(), look});
}

void LeafChoice::renew(Time now) {
  greeter_->subscribe(source_, now);
  if (source_ != home_) {
    greeter_->probe(home_, now);
  }
  for (const NodeId stand_in : preferred_stand_ins()) {
    greeter_->probe(stand_in, now);
  }
  hello_due_ = now + kHelloRetry;
}

/// Asks others whether they do better, while the source lacks a switch, or is late: one link can slow to a crawl
/// without losing anything.
Time LeafChoice::look_around(const Outlook& outlook, Time now) {
  const bool is_short = falls_short(outlook, now);
  short_since_ = is_short ? std::min(short_since_, now) : kNever;
  if (leaves_.size() < 2) {
    return kNever;
  }
  if (!is_short && outlook.late.value_or(Duration{}) < kLate) {
    return outlook.late ? now + (kLate - *outlook.late) : kNever;
  }
  if (now < look_due_) {
    return look_due_;
  }
  const Duration lasted = is_short ? now - short_since_ : outlook.late.value_or(Duration{});
  for (const NodeId stand_in : crowd_.stand_ins()) {
    if (stand_in != source_) {
      greeter_->probe(stand_in, now);
    }
  }
  // Each stand-in that is ahead gets time to find a leaf for all.
  const Duration turn = stand_in_answered_ >= short_since_ ? kResubscribed : 2 * outlook.timeout;
  if (lasted >= std::ssize(crowd_.stand_ins()) * turn) {
    greeter_->probe(other_leaf(false), now);
  }
  return look_due_ = now + (lasted < kHelloInterval ? kLookInterval : kHelloRetry);
}

NodeId LeafChoice::next_source() const {
  const std::span<const NodeId> line = crowd_.stand_ins();
  const auto next = is_at_stand_in() ? std::ranges::find(line, source_) + 1 : line.begin();
  return is_abroad() || next == line.end() ? other_leaf(attempts_ == 0) : *next;
}

/// A random choice spreads a dead leaf's subscribers over the others. The first try is on this host if it can be, and
/// in the same tier: those above are the busiest, and one of them still sends to the dead leaf.
NodeId LeafChoice::other_leaf(bool first_try) const {
  std::vector<NodeId> others = leaves_;
  std::erase(others, is_at_stand_in() ? home_ : source_);
  const auto avoid = [&others](const auto& is_worse) {
    if (!std::ranges::all_of(others, is_worse)) {
      std::erase_if(others, is_worse);
    }
  };
  const Cluster& cluster = context_->cluster;
  const auto is_first_tier = [&](NodeId leaf) { return !cluster.leaves[index_of(leaf)].leaf; };
  if (first_try) {
    avoid([&](NodeId leaf) { return crowd_.empty() && !share_host(cluster, context_->self, leaf); });
    avoid([&](NodeId leaf) { return is_first_tier(leaf) && !is_first_tier(home_); });
  }
  return others.empty() ? source_ : others[context_->random() % others.size()];
}

void LeafChoice::move(NodeId to, Time now) {
  if (to != source_) {
    greeter_->probe(source_, now);
    lacks_ = 0;
    short_since_ = kNever;
  }
  context_->metrics.stand_in_moves += role_of(to) == Role::kReplica ? 1 : 0;
  source_ = to;
  moved_at_ = asked_ = hello_due_ = now;
}

}  // namespace tallycast
