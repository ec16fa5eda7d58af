#include "protocol/fabric/link/leaf_choice.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/base/invariant.hpp"
#include "protocol/base/timers.hpp"
#include "protocol/fabric/link/peers.hpp"

namespace tallycast {
namespace {

constexpr unsigned kMostFailoversCounted = 4;
/// A leaf that is home again within the first of these had no need to leave, and is wary for the second.
constexpr Duration kFalseAlarm = std::chrono::milliseconds(250);
constexpr Duration kWariness = std::chrono::seconds(10);
/// It leaves time for acknowledgments to flow again within 100 ms of a real death.
constexpr Duration kHesitation = std::chrono::milliseconds(30);

bool is_subset(SwitchSet part, SwitchSet whole) { return (part & ~whole) == 0; }

/// Until when a node that comes back now is slow to leave again.
Time wary_after_return(Time left, Time now) { return now - left < kFalseAlarm ? now + kWariness : kLongAgo; }

}  // namespace

NodeId home_leaf(const Cluster& cluster, NodeId node) {
  const NodeSpec& spec = cluster.nodes(role_of(node)).at(index_of(node));
  const std::vector<NodeId> usable = spec.leaf ? std::vector<NodeId>{} : usable_leaves(cluster, node);
  return usable.empty() ? node_id(Role::kLeaf, spec.leaf.value_or(0)) : usable[index_of(node) % usable.size()];
}

std::vector<NodeId> usable_leaves(const Cluster& cluster, NodeId node) {
  const bool is_second_tier = role_of(node) == Role::kLeaf && cluster.leaves[index_of(node)].leaf;
  const std::string& region = cluster.nodes(role_of(node)).at(index_of(node)).region;
  std::vector<NodeId> usable;
  for (std::size_t index = 0; index < cluster.leaves.size(); ++index) {
    if (const NodeSpec& leaf = cluster.leaves[index];
        leaf.region == region && (role_of(node) == Role::kReplica || (is_second_tier && !leaf.leaf))) {
      usable.push_back(node_id(Role::kLeaf, index));
    }
  }
  return usable;
}

LeafChoice::LeafChoice(Context& context, std::uint64_t run)
    : context_(&context),
      run_(run),
      leaves_(usable_leaves(context.cluster, context.self)),
      home_(home_leaf(context.cluster, context.self)),
      source_(context, run, home_) {
  arrange(std::nullopt);
}

void LeafChoice::subscribe(const Subscription& subscription) {
  whole_ = subscription;
  source_.subscribe(whole_);
  arrange(std::nullopt);
}

void LeafChoice::arrange(std::optional<NodeId> avoided) {
  if (source() != home_ && !at_home_) {
    at_home_.emplace(*context_, run_, home_);
  }
  if (const std::optional<NodeId> chosen = standby_ ? std::nullopt : choose_standby(avoided)) {
    standby_.emplace(*context_, run_, *chosen);
  }
  if (at_home_) {
    at_home_->subscribe({});
  }
  if (standby_ && overlap_until_ == kNever) {
    standby_->subscribe({});
  }
}

/// A second leaf on this host is best, since its copy of the stream crosses the host's link once for all who move.
/// Next comes one of the same tier, as those above are the busiest, and then one that is fed by another way. Among
/// other hosts, a random choice spreads a dead leaf's subscribers.
std::optional<NodeId> LeafChoice::choose_standby(std::optional<NodeId> avoided) {
  const Cluster& cluster = context_->cluster;
  const auto above = [&](NodeId leaf) { return cluster.leaves[index_of(leaf)].leaf; };
  std::vector<NodeId> others = leaves_;
  std::erase_if(others, [this](NodeId leaf) { return leaf == home_ || leaf == source(); });
  const auto prefer = [&others](const auto& is_better) {
    if (std::ranges::any_of(others, is_better)) {
      std::erase_if(others, std::not_fn(is_better));
    }
  };
  const auto is_here = [&](NodeId leaf) { return share_host(cluster, context_->self, leaf); };
  if (std::ranges::all_of(others, [&](NodeId leaf) { return leaf == avoided || tried_.contains(leaf); })) {
    tried_.clear();
  }
  if (avoided) {
    tried_.insert(*avoided);
  }
  // A node that has left its host for a leaf that works keeps asking there, so that it can return.
  prefer([&](NodeId leaf) { return !tried_.contains(leaf) || (!is_near_ && lacks() == 0 && is_here(leaf)); });
  prefer(is_here);
  prefer([&](NodeId leaf) { return above(leaf).has_value() == above(home_).has_value(); });
  prefer([&](NodeId leaf) { return above(leaf) != above(home_); });
  if (others.empty()) {
    return std::nullopt;
  }
  return others[(is_here(others.front()) ? index_of(home_) : context_->random()) % others.size()];
}

/// Without the witnesses' progress, only the answers to its Hellos are sure to come.
Duration LeafChoice::patience() const {
  return whole_.takes(kProgressTopic) ? timers::kSuspectedAfter : timers::kHelloInterval + (2 * timers::kHelloSlack);
}

void LeafChoice::hear(NodeId from, Time now) {
  if (from == source()) {
    source_.hear(now + patience());
    failovers_ = 0;
  }
}

void LeafChoice::learn(SwitchSet unheard, SwitchSet late, Time now) {
  const SwitchSet lacked = lacks();
  unheard_ = unheard;
  late_ = late;
  lacks_since_ = is_subset(lacks(), lacked) ? lacks_since_ : now;
}

void LeafChoice::on_welcome(NodeId from, const Welcome& welcome, const Outlook& outlook, Time now) {
  if (from == source()) {
    // A leaf that has gone deaf still sends notices, so only an answer shows that it works.
    const bool is_answer = source_.on_welcome(welcome, now);
    if (is_answer || (welcome.run == run_ && welcome.sent_ns == Welcome::kUnasked)) {
      learn(welcome.unheard, late_, now);
    }
    if (is_answer) {
      hear(from, now);
    }
    return;
  }
  std::optional<Contact>& other = from == home_ ? at_home_ : standby_;
  if (!other || other->node() != from || !other->on_welcome(welcome, now) || other->answered() < moved_at_) {
    return;
  }
  // A host that is short of processor time makes its leaf late too, so only leaves route around lateness.
  const SwitchSet theirs = welcome.unheard | (role_of(context_->self) == Role::kLeaf ? welcome.late : 0);
  const bool is_no_worse = is_subset(theirs & outlook.prompt, lacks()) && other->round_trip() <= outlook.timeout;
  const bool is_better =
      is_no_worse && !is_subset(lacks() & outlook.confirmed, theirs) && !had_better_wait(from, outlook, now);
  const bool is_nearer = from == home_ || (!is_near_ && share_host(context_->cluster, context_->self, from));
  if (is_nearer && is_no_worse && now >= stays_until_) {
    wary_until_ = std::max(wary_until_, wary_after_return(moved_at_, now));
    Contact left = move(other, now);
    if (standby_) {
      standby_->leave(now);
    }
    standby_ = std::move(left);
    overlap_until_ = now + outlook.timeout;
    learn(welcome.unheard, 0, now);
  } else if (is_nearer) {
    // A late answer may only have waited out a pause that is over.
    if (other->round_trip() > outlook.timeout) {
      other->ask_again(now);
    }
  } else if (is_better) {
    fail_over(now);
    learn(welcome.unheard, 0, now);
  } else if ((lacks() & outlook.confirmed) != 0 && now - lacks_since_ > timers::kHelloInterval) {
    replace_standby(now);
  }
}

/// One lost link takes one switch from a leaf. If it has lost several at once, or this node is losing answers too, the
/// host's link is more likely full, and a copy of the stream for each replica from another host would only add to that.
bool LeafChoice::had_better_wait(NodeId other, const Outlook& outlook, Time now) const {
  const Duration lacked = now - lacks_since_;
  if (unheard_ == 0 && lacked < hesitation(now)) {
    return true;
  }
  const bool may_be_full = (std::popcount(unheard_) > 1 && lacked < timers::kHelloInterval) ||
                           (outlook.is_lossy && lacked < timers::kUnanswered);
  return role_of(context_->self) == Role::kReplica && whole_.takes_data() && may_be_full &&
         !share_host(context_->cluster, context_->self, other);
}

/// Where hosts often pause, each move loses pages and gains nothing. Freshness by updates cannot wait, though.
Duration LeafChoice::hesitation(Time now) const {
  const bool is_wary = role_of(context_->self) == Role::kLeaf && now < wary_until_ && !whole_.takes_data();
  return is_wary ? kHesitation : Duration{};
}

Contact LeafChoice::move(std::optional<Contact>& to, Time now) {
  TALLYCAST_ASSERT(to.has_value());
  Contact left = std::exchange(source_, *std::exchange(to, std::nullopt));
  source_.subscribe(whole_);
  source_.hear(now);
  is_near_ = source() == home_ || share_host(context_->cluster, context_->self, source());
  moved_at_ = now;
  overlap_until_ = kNever;
  unheard_ = late_ = 0;
  return left;
}

void LeafChoice::fail_over(Time now) {
  ++context_->metrics.leaf_moves;
  stays_until_ = late_ != 0 ? now + timers::kDigestRepeat : stays_until_;
  Contact left = move(standby_ ? standby_ : at_home_, now);
  left.leave(now);
  arrange(left.node());
}

void LeafChoice::replace_standby(Time now) {
  if (standby_ && leaves_.size() > (at_home_ ? 3U : 2U)) {
    standby_->leave(now);
    overlap_until_ = kNever;
    arrange(std::exchange(standby_, std::nullopt)->node());
  }
}

Time LeafChoice::poll(const Outlook& outlook, Time now) {
  source_.expect_by(now + patience());
  const auto poll_source = [&] {
    return source_.poll((outlook.timeout * (1 + failovers_)) + (hesitation(now) / 2), now);
  };
  Time next = poll_source();
  if (source_.state() == Contact::State::kLost && has_choice()) {
    failovers_ = std::min(failovers_ + 1, kMostFailoversCounted);
    fail_over(now);
    next = poll_source();
  }
  if (standby_ && standby_->state() == Contact::State::kLost) {
    replace_standby(now);
  }
  if (standby_ && standby_->answered() > moved_at_ && lacks() == 0) {
    tried_.clear();
  }
  if (now >= overlap_until_) {
    overlap_until_ = kNever;
    arrange(std::nullopt);
  }
  for (std::optional<Contact>* const other : {&standby_, &at_home_}) {
    if (!other->has_value()) {
      continue;
    }
    Contact& contact = **other;
    if ((lacks() & outlook.confirmed) != 0) {
      // The other leaf may find out a moment later than this one. The wait doubles with each Hello.
      contact.ask(std::max(contact.asked() - lacks_since_, outlook.timeout));
    }
    next = std::min(next, contact.poll(outlook.timeout, now));
    if (contact.asked() > contact.answered()) {
      contact.expect_by(contact.asked() + timers::kUnanswered);
    }
  }
  return std::min(next, overlap_until_);
}

}  // namespace tallycast
