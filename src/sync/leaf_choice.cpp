#include "sync/leaf_choice.hpp"

#include <algorithm>
#include <utility>

#include "sync/peers.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// A leaf of the second tier leaves one whose frames are this much later than another's.
constexpr Duration kLate = 8ms;
constexpr Duration kComparisonInterval = 2ms;
constexpr Duration kCrowdSuffers = 1s;

/// Whether a node is one of several replicas whose leaf is the only one on their host.
bool is_in_crowd(const Cluster& cluster, NodeId node) {
  constexpr std::size_t kCrowd = 4;
  const auto on_host = [&](Role role) {
    std::size_t count = 0;
    for (std::size_t index = 0; index < cluster.nodes(role).size(); ++index) {
      count += share_host(cluster, node, node_id(role, index)) ? 1 : 0;
    }
    return count;
  };
  return role_of(node) == Role::kReplica && cluster.leaves.size() > 1 && on_host(Role::kLeaf) == 1 &&
         share_host(cluster, node, node_id(Role::kLeaf, home_leaf(cluster, node))) && on_host(Role::kReplica) >= kCrowd;
}

}  // namespace

std::vector<NodeId> usable_leaves(const Cluster& cluster, NodeId node) {
  const bool is_leaf = role_of(node) == Role::kLeaf;
  std::vector<NodeId> usable;
  for (std::size_t index = 0; index < cluster.leaves.size(); ++index) {
    if (!is_leaf || (cluster.leaves[index_of(node)].leaf && !cluster.leaves[index].leaf)) {
      usable.push_back(node_id(Role::kLeaf, index));
    }
  }
  return usable;
}

LeafChoice::LeafChoice(Context& context, Greeter greeter)
    : context_(&context),
      greeter_(std::move(greeter)),
      leaves_(usable_leaves(context.cluster, context.self)),
      patience_(is_in_crowd(context.cluster, context.self)),
      home_(node_id(Role::kLeaf, home_leaf(context.cluster, context.self))),
      source_(home_) {}

void LeafChoice::learn_lacks(std::uint16_t unheard, Time now) {
  if (std::exchange(lacks_, unheard) != unheard) {
    lacks_since_ = now;
  }
}

void LeafChoice::on_welcome(NodeId from, const PartialWelcome& welcome, Duration lead, const Outlook& outlook,
                            Time now) {
  const Time sent{Duration(welcome.sent_ns)};
  if (welcome.run != greeter_.run) {
    return;
  }
  if (welcome.sent_ns == PartialWelcome::kUnasked) {
    learn_lacks(from == source_ ? welcome.unheard : lacks_, now);
    return;
  }
  if (sent > now) {
    return;
  }
  // Only a slow answer shows a stall. A gap in the frames may be a switch's, this node's own, or a dead leaf's.
  if (from == home_) {
    const Duration awaited = looked_at_ - sent;
    const bool was_silent = sent == asked_ && awaited >= outlook.timeout;
    patience_.on_silence(awaited + (was_silent ? LeafPatience::kLeast : Duration{}), now);
  }
  if (sent < moved_at_) {
    return;
  }
  if (from == source_) {
    answered_ = now;
    hello_due_ = now + kHelloInterval;
    learn_lacks(welcome.unheard, now);
    return;
  }
  const bool is_no_worse = (welcome.unheard & ~lacks_) == 0;
  // The present leaf gets time to bring something.
  const bool is_ahead = lead > kLate && sent > moved_at_ + outlook.timeout;
  const bool is_better = is_ahead || (welcome.unheard != lacks_ && falls_short(outlook, now));
  const bool may_go_home = (patience_.in_crowd() || sent > moved_at_ + kResubscribed) && lead > -kLate / 2;
  if (is_no_worse && (is_better || (from == home_ && may_go_home))) {
    context_->metrics.leaf_moves += is_ahead ? 1 : 0;
    move(from, now);
  }
}

Time LeafChoice::silent_at() const {
  Time expected = std::max(last_word(), moved_at_);
  // A node that only publishes can count on nothing but the acknowledgment of its own updates.
  if (greeter_.interest == Interest::kSavedOnly) {
    expected = echoed_ > heard_ ? std::max(expected, echoed_) + LeafPatience::kLeast : expected + (2 * kHelloInterval);
  }
  return expected + LeafPatience::kLeast;
}

Time LeafChoice::poll(const Outlook& outlook, Time now) {
  if (moved_at_ == kLongAgo) {
    moved_at_ = now;
  }
  looked_at_ = context_->backlogged ? looked_at_ : now;
  // A leaf that brings nothing is asked. If it answers, the delay is further up, and another leaf would share it.
  // This node may have been paused with the leaf, so the wait for an answer starts only when it has asked.
  const auto due = [&] {
    const Duration wait = patience_.at(now) - LeafPatience::kLeast + (outlook.timeout * (1 + std::min(attempts_, 4U)));
    return asked_ < silent_at() ? silent_at() : asked_ + wait;
  };
  if (now >= due() && asked_ < silent_at()) {
    asked_ = hello_due_ = now;
  } else if (now >= due()) {
    ++attempts_;
    ++context_->metrics.leaf_moves;
    move(other_leaf(attempts_ == 1), now);
  }
  if (now >= hello_due_) {
    greeter_.subscribe(source_, now);
    if (source_ != home_) {
      greeter_.probe(home_, now);
    }
    if (leaves_.size() > 1 && falls_short(outlook, now)) {
      greeter_.probe(other_leaf(false), now);
    }
    hello_due_ = now + kHelloRetry;
  }
  return std::min({hello_due_, due(), compare(outlook.late, now)});
}

/// One link can slow to a crawl without losing anything. Only a leaf has a newest frame, and so looks for a way round.
Time LeafChoice::compare(std::optional<Duration> late, Time now) {
  if (!late || leaves_.size() < 2) {
    return kNever;
  }
  if (*late < kLate) {
    return now + (kLate - *late);
  }
  if (now >= comparison_due_) {
    greeter_.probe(other_leaf(false), now);
    comparison_due_ = now + (*late < kHelloInterval ? kComparisonInterval : kHelloRetry);
  }
  return comparison_due_;
}

bool LeafChoice::falls_short(const Outlook& outlook, Time now) const {
  // On a full link a leaf misses answers by chance, and a crowd that left it would make that far worse.
  return outlook.falls_short && lacks_ != 0 && (!patience_.in_crowd() || now - lacks_since_ >= kCrowdSuffers);
}

/// A random choice spreads a dead leaf's subscribers over the others.
NodeId LeafChoice::other_leaf(bool prefer_this_host) const {
  std::vector<NodeId> others = leaves_;
  std::erase(others, source_);
  const auto is_remote = [this](NodeId leaf) { return !share_host(context_->cluster, context_->self, leaf); };
  if (prefer_this_host && !std::ranges::all_of(others, is_remote)) {
    std::erase_if(others, is_remote);
  }
  return others.empty() ? source_ : others[context_->random() % others.size()];
}

void LeafChoice::move(NodeId to, Time now) {
  if (to != source_) {
    greeter_.probe(source_, now);
    lacks_ = 0;
  }
  source_ = to;
  moved_at_ = hello_due_ = now;
}

}  // namespace tallycast
