#include "protocol/witness/receipts.hpp"

#include <algorithm>

#include "protocol/wire/sums_messages.hpp"

namespace tallycast {
namespace {

/// With fewer registers, the topics of the blocks would keep evicting those of the data.
constexpr std::uint32_t kRegistersForBlocks = 2 * kSavedBlocks;

/// Blocks make more frames, which only costs a replica that takes every update and so hears them all.
bool has_light_subscribers(const Cluster& cluster) {
  return std::ranges::any_of(
             cluster.replicas,
             [](const NodeSpec& replica) { return replica.takes == Takes::kSums || !replica.serves_peers; }) ||
         2 * std::ranges::count(cluster.replicas, false, &NodeSpec::serves_peers) > std::ssize(cluster.replicas);
}

}  // namespace

Receipts::Receipts(Context& context, SwitchLink& link, const Streams& streams, const KnownLives& lives)
    : context_(&context),
      link_(&link),
      streams_(&streams),
      lives_(&lives),
      in_blocks_(context.cluster.tuning.registers >= kRegistersForBlocks && has_light_subscribers(context.cluster)),
      aggregators_(context.cluster.aggregators.size(), {kLongAgo, 0}) {}

void Receipts::on_detour(NodeId from, const Detour& detour, Time now) {
  // On a lossy network some node is always asking, so each gets no more than it reads.
  const std::vector<NodeSpec>& replicas = context_->cluster.replicas;
  std::optional<Topic> topic;
  if (role_of(from) == Role::kAggregator) {
    topic = kProgressTopic;
  } else if (role_of(from) == Role::kReplica && replicas.at(index_of(from)).takes == Takes::kSums) {
    topic = topic_of(index_of(from));
  }
  for (std::size_t index = 0;
       index < context_->cluster.switches.size() && detour.through_switch < context_->cluster.switches.size();
       ++index) {
    if (((detour.avoided >> index) & 1U) != 0) {
      detour_until_[{node_id(Role::kSwitch, index), node_id(Role::kSwitch, detour.through_switch), topic}] =
          now + timers::kDetourKept;
    }
  }
}

std::vector<NodeId> Receipts::detours(Topic topic, Time now) const {
  const auto is_asked = [&](NodeId through, std::optional<Topic> of) {
    const auto found = detour_until_.find({link_->current(), through, of});
    return found != detour_until_.end() && now < found->second;
  };
  std::vector<NodeId> asked;
  for (std::size_t index = 0; index < context_->cluster.switches.size(); ++index) {
    if (const NodeId through = node_id(Role::kSwitch, index);
        is_asked(through, topic) || is_asked(through, std::nullopt)) {
      asked.push_back(through);
    }
  }
  return asked;
}

void Receipts::on_frame(NodeId from, const Frame& frame, Time now) {
  queue_.on_frame(from, frame, now);
  if (frame.kind() == Kind::kDiskQuery && role_of(from) == Role::kAggregator) {
    aggregators_.at(index_of(from)) = {now, parse<DiskQuery>(frame.body()).value_or(DiskQuery{}).lag_us};
  }
  if (frame.sender() == context_->self && from == link_->current()) {
    unechoed_since_ = kNever;
  }
}

/// The slowest aggregator holds nobody up.
std::uint32_t Receipts::lag_us(Time now) const {
  std::uint32_t slowest = 0;
  std::uint32_t next = 0;
  for (const auto& [at, lag] : aggregators_) {
    if (now - at < timers::kReceiptsOverdue) {
      next = std::max(next, std::min(lag, slowest));
      slowest = std::max(slowest, lag);
    }
  }
  return std::max(lag_in_us(queue_.delay(now)), next);
}

Time Receipts::poll(bool with_progress, Time now) {
  if (unechoed_since_ != kNever && now - unechoed_since_ >= link_->timeout()) {
    link_->move(now);
    unechoed_since_ = kNever;
  }
  if (now >= repeat_due_) {
    repeat_saved(now);
  } else {
    for (const std::uint16_t publisher : listed_) {
      named_.set(publisher);
    }
  }
  send_saved(listed_, false, now);
  listed_.clear();
  if (with_progress && now >= progress_due_) {
    send_progress(now);
  }
  return std::min(with_progress ? progress_due_ : repeat_due_,
                  unechoed_since_ == kNever ? kNever : unechoed_since_ + link_->timeout());
}

/// Detours take every other turn, so that they add nothing. Most nodes hear all switches, and miss none.
void Receipts::send_progress(Time now) {
  std::vector<NodeId> switches = went_straight_ ? detours(kProgressTopic, now) : std::vector<NodeId>{};
  went_straight_ = switches.empty();
  if (went_straight_) {
    switches.push_back(link_->current());
    unechoed_since_ = std::min(unechoed_since_, now);
  }
  Progress receipt{.lives = lives_->all()};
  streams_->describe(receipt, low_bits_, max_body(context_->cluster.tuning));
  for (const NodeId through : switches) {
    receipt.epoch = link_->latest(through).epoch;
    receipt.tau_us = link_->latest(through).time_us;
    context_->send(through, receipt, kProgressTopic);
  }
  progress_due_ = now + timers::kProgressInterval;
}

/// A receipt may have been lost, and a publisher whose window is full sends nothing that would bring another. Detours
/// get only these repeats.
void Receipts::repeat_saved(Time now) {
  std::vector<std::uint16_t> all;
  const auto publishers = static_cast<std::uint16_t>(context_->cluster.replicas.size());
  for (std::uint16_t publisher = 0; publisher < publishers; ++publisher) {
    if (!streams_->lives_of(publisher).empty()) {
      all.push_back(publisher);
    }
  }
  std::ranges::copy_if(all, std::back_inserter(listed_), [this](std::uint16_t one) { return !named_[one]; });
  std::erase_if(detour_until_, [now](const auto& detour) { return now >= detour.second; });
  if (!detour_until_.empty()) {
    send_saved(all, true, now);
  }
  named_.reset();
  repeat_due_ = now + timers::kSavedRepeat;
}

void Receipts::send_saved(std::vector<std::uint16_t>& publishers, bool on_detours, Time now) {
  std::ranges::sort(publishers, {}, [this](std::uint16_t one) { return std::pair(topic_of(one), one); });
  publishers.erase(std::ranges::unique(publishers).begin(), publishers.end());
  Saved receipt{.lives = lives_->all(), .lag_us = publishers.empty() ? 0 : lag_us(now)};
  for (std::size_t nth = 0; nth < publishers.size(); ++nth) {
    const std::uint16_t publisher = publishers[nth];
    const Topic topic = topic_of(publisher);
    // Naming only the newest life is what stops the earlier ones from being acknowledged.
    const Stream& newest = *streams_->lives_of(publisher).back();
    receipt.marks.push_back(newest.at(newest.on_disk));
    if (receipt.marks.size() == Saved::kMaxMarks || nth + 1 == publishers.size() ||
        topic_of(publishers[nth + 1]) != topic) {
      for (const NodeId through : on_detours ? detours(topic, now) : std::vector{link_->current()}) {
        context_->send(through, receipt, topic);
      }
      receipt.marks.clear();
    }
  }
}

}  // namespace tallycast
