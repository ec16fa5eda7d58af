#include "protocol/witness/receipts.hpp"

#include <algorithm>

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
      queues_(context.cluster.switches.size()) {}

void Receipts::on_detour(NodeId from, const Detour& detour, Time now) {
  // On a lossy network some node is always asking, so each gets no more than it reads.
  const std::vector<NodeSpec>& replicas = context_->cluster.replicas;
  std::optional<Topic> topic;
  if (role_of(from) == Role::kAggregator) {
    topic = kProgressTopic;
  } else if (role_of(from) == Role::kReplica && replicas.at(index_of(from)).takes == Takes::kSums) {
    topic = topic_of(index_of(from));
  }
  for (std::size_t index = 0; index < queues_.size() && detour.through_switch < queues_.size(); ++index) {
    if (((detour.avoided >> index) & 1U) != 0) {
      detour_until_[{node_id(Role::kSwitch, index), node_id(Role::kSwitch, detour.through_switch), topic}] =
          now + timers::kDetourKept;
    }
  }
}

void Receipts::for_each_switch(Topic topic, Time now, const auto& send) const {
  const auto is_asked = [&](NodeId through, std::optional<Topic> of) {
    const auto found = detour_until_.find({link_->current(), through, of});
    return found != detour_until_.end() && now < found->second;
  };
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    if (const NodeId through = node_id(Role::kSwitch, index);
        through == link_->current() || is_asked(through, topic) || is_asked(through, std::nullopt)) {
      send(through);
    }
  }
}

void Receipts::on_frame(NodeId from, const Frame& frame, Time now) {
  if (role_of(from) != Role::kSwitch) {
    return;
  }
  if (is_multicast(frame.kind())) {
    queues_.at(index_of(from)).on_frame(frame.stamp(), now);
  }
  if (frame.sender() == context_->self && from == link_->current()) {
    unechoed_since_ = kNever;
  }
}

/// A receipt may have been lost, and a publisher whose window is full sends nothing that would bring another.
void Receipts::list_the_rest() {
  for (std::uint16_t publisher = 0; publisher < context_->cluster.replicas.size(); ++publisher) {
    if (!named_[publisher] && !streams_->lives_of(publisher).empty()) {
      list(publisher);
    }
  }
}

Time Receipts::poll(bool with_progress, Time now) {
  if (unechoed_since_ != kNever && now - unechoed_since_ >= link_->timeout()) {
    link_->move(now);
    unechoed_since_ = kNever;
    progress_due_ = now;
  }
  const bool repeats = now >= repeat_due_;
  if (repeats) {
    list_the_rest();
    repeat_due_ = now + timers::kSavedRepeat;
  }
  send_saved(now);
  if (repeats) {
    named_.reset();
  }
  if (with_progress && now >= progress_due_) {
    Progress receipt{.lives = lives_->all()};
    streams_->describe(receipt, low_bits_, max_body(context_->cluster.tuning));
    for_each_switch(kProgressTopic, now, [&](NodeId through) {
      receipt.epoch = link_->latest(through).epoch;
      receipt.tau_us = link_->latest(through).time_us;
      context_->send(through, receipt, kProgressTopic);
    });
    unechoed_since_ = std::min(unechoed_since_, now);
    progress_due_ = now + timers::kProgressInterval;
  }
  return std::min(with_progress ? progress_due_ : repeat_due_,
                  unechoed_since_ == kNever ? kNever : unechoed_since_ + link_->timeout());
}

void Receipts::send_saved(Time now) {
  std::ranges::sort(listed_, {}, [&](std::uint16_t publisher) { return std::pair(topic_of(publisher), publisher); });
  listed_.erase(std::ranges::unique(listed_).begin(), listed_.end());
  Duration queued{};
  for (const StandingQueue& queue : queues_) {
    queued = std::max(queued, std::min(queue.delay(now), timers::kLongestTimeout));
  }
  Saved receipt{.lives = lives_->all(), .lag_us = static_cast<std::uint32_t>(queued / std::chrono::microseconds(1))};
  for (std::size_t nth = 0; nth < listed_.size(); ++nth) {
    const std::uint16_t publisher = listed_[nth];
    const Topic topic = topic_of(publisher);
    named_.set(publisher);
    // Naming only the newest life is what stops the earlier ones from being acknowledged.
    const Stream& newest = *streams_->lives_of(publisher).back();
    receipt.marks.push_back(newest.at(newest.on_disk));
    if (receipt.marks.size() == Saved::kMaxMarks || nth + 1 == listed_.size() || topic_of(listed_[nth + 1]) != topic) {
      for_each_switch(topic, now, [&](NodeId through) { context_->send(through, receipt, topic); });
      receipt.marks.clear();
    }
  }
  listed_.clear();
}

}  // namespace tallycast
