#include "protocol/witness/receipts.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

/// With fewer registers, the topics of the blocks would keep evicting those of the data.
constexpr std::uint32_t kRegistersForBlocks = 2 * kDigestBlocks;
/// Outlasts the gap between two syncs. A longer wait saves nothing more where a block ticks together.
constexpr Duration kLongestHold = std::chrono::milliseconds(3);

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
      blocks_(context.cluster.tuning.registers >= kRegistersForBlocks && has_light_subscribers(context.cluster)
                  ? kDigestBlocks
                  : 1) {
  for (std::uint16_t publisher = 0; publisher < kMaxReplicas; ++publisher) {
    Block& block = block_of(publisher);
    block.topic = blocks_.size() > 1 ? digest_topic_of(publisher) : kDigestTopic;
    block.members.push_back(publisher);
  }
}

Receipts::Block& Receipts::block_of(std::uint16_t publisher) {
  return blocks_[blocks_.size() > 1 ? raw(digest_topic_of(publisher)) - raw(digest_topic(0)) : 0];
}

void Receipts::list(std::uint16_t publisher, Time now) {
  const Duration tick = context_->cluster.tuning.tick;
  if (Rhythm& rhythm = rhythms_[publisher]; now - rhythm.at > tick / 2) {
    rhythm = {now, now - rhythm.at < 3 * tick / 2};
  }
  listed_.set(publisher);
  named_.set(publisher);
  Block& block = block_of(publisher);
  block.due = std::min(block.due, blocks_.size() > 1 ? now + std::min(kLongestHold, tick / 2) : now);
}

bool Receipts::expects_more(const Block& block, Time now) const {
  const Duration tick = context_->cluster.tuning.tick;
  return std::ranges::any_of(block.members, [&](std::uint16_t publisher) {
    const auto [at, steady] = rhythms_[publisher];
    return steady && now - at > tick / 2 && now - at < 3 * tick / 2;
  });
}

/// Repairs come at any time, and would each bring a receipt just when the witness's link has least room for them.
bool Receipts::is_under_repair(const Block& block, Time now) const {
  return std::ranges::any_of(block.members, [&](std::uint16_t publisher) {
    const auto& lives = streams_->lives_of(publisher);
    return !lives.empty() && lives.back()->lagging && now - lives.back()->lacking_since > context_->cluster.tuning.tick;
  });
}

void Receipts::on_detour(NodeId from, const Detour& detour, Time now) {
  // On a lossy network some node is always asking, so each gets no more than it reads.
  std::optional<Topic> topic;
  if (role_of(from) == Role::kReplica && reads_own_block_.test(index_of(from))) {
    topic = block_of(index_of(from)).topic;
  }
  const std::size_t switches = context_->cluster.switches.size();
  const auto is_avoided = [&detour](std::size_t index) { return ((detour.avoided >> index) & 1U) != 0; };
  // The switch that is asked for may be out of this witness's reach. Any other that the node does not avoid will do.
  std::size_t through = detour.through_switch % switches;
  for (std::size_t step = 1; step < switches && !link_->usable(through, now); ++step) {
    const std::size_t other = (detour.through_switch + step) % switches;
    through = !is_avoided(other) && link_->usable(other, now) ? other : through;
  }
  const std::size_t known = detour_until_.size();
  for (std::size_t index = 0; index < switches; ++index) {
    if (is_avoided(index)) {
      detour_until_[{node_id(Role::kSwitch, index), node_id(Role::kSwitch, through), topic}] =
          now + timers::kDetourKept;
    }
  }
  // Whoever asks for a new one is waiting.
  for (Block& block : blocks_) {
    if (blocks_.size() > 1 && detour_until_.size() > known && topic.value_or(block.topic) == block.topic) {
      block.owes_detour = true;
    }
  }
}

Receipts::Switches Receipts::detours(Topic topic, Time now) const {
  const auto is_asked = [&](NodeId through, std::optional<Topic> of) {
    const auto found = detour_until_.find({link_->current(), through, of});
    return found != detour_until_.end() && now < found->second;
  };
  Switches asked;
  for (std::size_t index = 0; index < context_->cluster.switches.size(); ++index) {
    if (const NodeId through = node_id(Role::kSwitch, index);
        is_asked(through, topic) || is_asked(through, std::nullopt)) {
      asked.push_back(through);
    }
  }
  return asked;
}

void Receipts::on_frame(NodeId from, const Frame& frame) {
  if (frame.kind() == Kind::kDetour && role_of(from) == Role::kReplica) {
    reads_own_block_.set(index_of(from), frame.topic() == digest_topic_of(index_of(from)));
  }
  if (frame.sender() == context_->self && from == link_->current()) {
    unechoed_since_ = kNever;
  }
}

Time Receipts::poll(bool with_progress, Time now) {
  if (unechoed_since_ != kNever && now - unechoed_since_ >= link_->timeout()) {
    link_->move(now);
    unechoed_since_ = kNever;
  }
  if (now >= repeat_due_) {
    repeat_saved(now);
  }
  Time next = kNever;
  for (Block& block : blocks_) {
    const Time rested = block.sent + context_->cluster.tuning.tick;
    if (block.due != kNever && now < rested && blocks_.size() > 1 && is_under_repair(block, now)) {
      block.due = rested;
    } else if (block.due != kNever && (now >= block.due || !expects_more(block, now))) {
      send_next(block, now);
    }
    next = std::min(next, block.due);
  }
  if (with_progress && now >= progress_due_) {
    send_progress(now);
  }
  return std::min({next, with_progress ? progress_due_ : repeat_due_,
                   unechoed_since_ == kNever ? kNever : unechoed_since_ + link_->timeout()});
}

/// Detours take every other turn, so that they add nothing. Most nodes hear all switches, and miss none.
void Receipts::send_progress(Time now) {
  Switches switches = went_straight_ ? detours(kProgressTopic, now) : Switches{};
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
/// get one receipt for each of these repeats.
void Receipts::repeat_saved(Time now) {
  const auto publishers = static_cast<std::uint16_t>(context_->cluster.replicas.size());
  for (std::uint16_t publisher = 0; publisher < publishers; ++publisher) {
    known_[publisher] = !streams_->lives_of(publisher).empty();
    if (known_[publisher] && !named_[publisher]) {
      listed_.set(publisher);
      block_of(publisher).due = now;
    }
  }
  std::erase_if(detour_until_, [now](const auto& detour) { return now >= detour.second; });
  for (Block& block : blocks_) {
    // With many blocks, one more receipt for each would be two fifths more. So a busy block lends its next one.
    const bool is_busy = blocks_.size() > 1 && now - block.sent < 3 * context_->cluster.tuning.tick / 2;
    if (is_busy && !block.owes_detour) {
      block.owes_detour = !detours(block.topic, now).empty();
    } else if (!detour_until_.empty()) {
      send_detoured(block, now);
    }
  }
  named_.reset();
  repeat_due_ = now + timers::kDigestRepeat;
}

/// Most nodes hear all switches, and so miss no receipt that takes a detour. The others get its marks with the next.
void Receipts::send_next(Block& block, Time now) {
  block.sent = now;
  block.due = kNever;
  block.owes_detour = block.owes_detour && !detours(block.topic, now).empty();
  block.was_lent = block.owes_detour && !block.was_lent;
  if (block.was_lent) {
    send_detoured(block, now);
    // The detour may be dead, so a direct one follows by the next repeat.
    std::ranges::for_each(block.members, [this](std::uint16_t publisher) { named_.reset(publisher); });
    return;
  }
  send_saved(block, listed_, {link_->current()});
  std::ranges::for_each(block.members, [this](std::uint16_t publisher) { listed_.reset(publisher); });
}

void Receipts::send_detoured(Block& block, Time now) {
  block.owes_detour = false;
  send_saved(block, known_ | listed_, detours(block.topic, now));
}

void Receipts::send_saved(const Block& block, const Publishers& publishers, const Switches& switches) {
  receipt_.lives = lives_->all();
  for (const std::uint16_t publisher : block.members) {
    if (publishers[publisher]) {
      // Naming only the newest life is what stops the earlier ones from being acknowledged.
      const Stream& newest = *streams_->lives_of(publisher).back();
      receipt_.marks.push_back(newest.at(newest.on_disk));
    }
    if (receipt_.marks.size() == Saved::kMaxMarks || (publisher == block.members.back() && !receipt_.marks.empty())) {
      for (const NodeId through : switches) {
        context_->send(through, receipt_, block.topic);
      }
      receipt_.marks.clear();
    }
  }
}

}  // namespace tallycast
