#include "protocol/exact/witness/digests.hpp"

#include <algorithm>
#include <ranges>

#include "protocol/exact/sums/timing.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// With fewer registers, the topics of the blocks would keep evicting those of the data.
constexpr std::uint32_t kRegistersForBlocks = 2 * kDigestBlocks;
/// Each witness waits this much longer than the one before it, so that it hears that one's digest first. One that
/// listens looks at a block no more often than this.
constexpr Duration kTakeoverStep = 3ms;
/// A speaker that has been heard within this time gets one more tick to make up for a lost digest or update. Otherwise
/// all three would speak on a full network.
constexpr Duration kSpeakerSilent = 2 * Tuning{}.tick;
/// A publisher's oldest stamps are told until it has them. Those past one row are told for this long, which outlasts
/// two lost digests or a change of speaker. After that it must fetch them.
constexpr Duration kRetold = 30ms;
/// A digest leaves this long before the train that it is to share. The switch lets it wait a little longer.
constexpr Duration kBeforeTrain = 1ms;
constexpr Duration kTrainOverdue = 3 * sums::kBurstInterval / 2;

Time next_lone_digest(Time sent) { return sent + timers::kLoneDigests; }

/// Marks the stamps that the row lists, and returns the first that comes after all of those.
auto mark_told(auto& seen, const DigestRow& row) {
  auto own = seen.begin();
  for (StampReader stamps(row.stamps); const std::optional<NumberedStamp> told = stamps.next();) {
    for (; own != seen.end() && own->number <= told->number; ++own) {
      own->is_told = own->is_told || own->number == told->number;
    }
  }
  return own;
}

}  // namespace

Digests::Digests(Context& context, const SwitchLink& link, const Detours& detours, const Streams& streams,
                 const KnownLives& lives)
    : context_(&context),
      link_(&link),
      detours_(&detours),
      streams_(&streams),
      lives_(&lives),
      self_(index_of(context.self)) {
  bool is_first = true;
  for (std::size_t other = 0; other < kWitnesses; ++other) {
    if (other != self_ && context.places.same_region(context.self, node_id(Role::kWitness, other))) {
      is_alone_ = false;
      is_first = is_first && self_ < other;
    }
  }
  for (std::uint16_t publisher = 0; publisher < kMaxReplicas; ++publisher) {
    Block& block = blocks_[digest_block_of(publisher)];
    block.topic = context.cluster.tuning.registers >= kRegistersForBlocks ? digest_topic_of(publisher) : kDigestTopic;
    block.voice = is_first ? Voice::kSpeaking : Voice::kListening;
  }
}

const Stream* Digests::follow(std::uint16_t publisher) {
  const std::vector<Stream*>& lives = streams_->lives_of(publisher);
  if (lives.empty()) {
    return nullptr;
  }
  // Naming only the newest life is what stops the earlier ones from being acknowledged.
  const Stream* const newest = lives.back();
  if (members_[publisher].life != newest->life) {
    members_[publisher] = {.life = newest->life, .heard = members_[publisher].heard};
  }
  return newest;
}

Tally<std::uint64_t> Digests::disks_of(const Stream& stream) const {
  Tally<std::uint64_t> disks = stream.disks;
  disks.state(self_, stream.on_disk);
  return disks;
}

void Digests::on_update(const Update& update, Time now) {
  const Mark& id = update.header.id;
  if (!Streams::valid(id) || follow(id.publisher) == nullptr) {
    return;
  }
  Block& block = blocks_[digest_block_of(id.publisher)];
  Member& member = members_[id.publisher];
  const bool is_repair = update.frame.kind() == Kind::kRepair;
  block.has_changed = true;
  if (std::exchange(member.heard, now) == kLongAgo) {
    block.members.push_back(id.publisher);
  }
  if (id.life != member.life) {
    // Its publisher has yet to learn that it has a successor.
    block.wanted_since = std::min(block.wanted_since, is_repair ? kNever : now);
    return;
  }
  std::vector<Seen>& stamps = member.stamps;
  if (id.number > member.acknowledged + update.header.unsaved) {
    member.acknowledged = id.number - update.header.unsaved;
    stamps.erase(stamps.begin(), std::ranges::upper_bound(stamps, member.acknowledged, {}, &Seen::number));
  }
  // A repair most likely brings what the speaker has told already.
  const Seen seen{{id.number, update.frame.stamp()}, now, is_repair && block.voice == Voice::kListening};
  if (id.number <= member.acknowledged || seen.stamp.epoch == Epoch{}) {
    return;
  }
  const auto place = std::ranges::lower_bound(stamps, id.number, {}, &Seen::number);
  if (place == stamps.end() || place->number != id.number) {
    stamps.insert(place, seen);
  } else if (!is_repair && place->is_told) {
    *place = seen;
  }
}

void Digests::on_digest(NodeId through, const Frame& frame, const BlockDigest& digest, Time now) {
  if (!context_->places.same_region(context_->self, frame.sender())) {
    return;
  }
  const std::size_t speaker = index_of(frame.sender());
  Block* block = nullptr;
  bool is_behind = false;
  Bytes rows = digest.lives[speaker] == told_lives_[speaker] ? digest.rows : Bytes{};
  while (const std::optional<DigestRow> row = DigestRow::take(rows)) {
    if (row->publisher >= kMaxReplicas || members_[row->publisher].life != row->life) {
      continue;
    }
    block = &blocks_[digest_block_of(row->publisher)];
    Member& member = members_[row->publisher];
    Tally<std::uint64_t> disks;
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      disks.state(witness, digest.lives[witness] == told_lives_[witness] ? row->disks[witness] : 0);
      member.told.state(witness, disks.of(witness));
    }
    is_behind = is_behind || disks.of_two() < member.told.of_two();
    const auto own = mark_told(member.stamps, *row);
    is_behind = is_behind || (own != member.stamps.end() && own->number <= disks.of_two());
  }
  if (block == nullptr) {
    return;
  }
  block->has_changed = true;
  if (detours_->around(through, block->topic, now).empty()) {
    block->heard = now;
    block->wanted_since = kNever;
    block->voice = speaker < self_ && !is_behind ? Voice::kListening : block->voice;
  } else if (now - block->heard > timers::kDigestRepeat && block->voice == Voice::kListening) {
    // The speaker has not heard of the detour, or cannot take it.
    block->wanted_since = std::min(block->wanted_since, now);
  }
}

void Digests::on_page(NodeId through, Time now) {
  const bool goes_on = through == trains_.through && now - trains_.last < kTrainOverdue;
  trains_ = {through, goes_on ? trains_.first : now, now};
}

bool Digests::rides(const Block& block, Time now) const {
  return !is_alone_ && now - trains_.last < kTrainOverdue && trains_.last - trains_.first > sums::kBurstInterval / 2 &&
         detours_->around(trains_.through, block.topic, now).empty();
}

void Digests::on_disks() {
  for (Block& block : blocks_) {
    block.has_changed = block.has_changed || block.awaits_disks;
  }
}

void Digests::repeat(std::optional<Topic> topic, Time since) {
  for (Block& block : blocks_) {
    if (block.voice == Voice::kSpeaking && topic.value_or(block.topic) == block.topic && block.sent >= since) {
      block.repeats_now = true;
    }
  }
}

Time Digests::review(Member& member, const Tally<std::uint64_t>& disks, Time now) const {
  const auto is_told = [&](std::uint64_t number) {
    const std::uint64_t saved = member.told.of_two();
    return saved >= std::min(number, disks.of_two()) && std::max(saved, member.told.of(self_)) >= number;
  };
  if (member.owed_since == kNever || is_told(member.owed)) {
    member.owed = std::max(disks.of_two(), disks.of(self_));
    member.owed_since = is_told(member.owed) ? kNever : now;
  }
  std::vector<Seen>& stamps = member.stamps;
  if (is_alone_) {
    std::erase_if(stamps, [](const Seen& seen) { return seen.is_told; });
  } else if (stamps.size() > DigestRow::kMaxStamps) {
    const auto is_old = [now](const Seen& seen) { return seen.is_told && now - seen.at > kRetold; };
    stamps.erase(std::remove_if(stamps.begin() + DigestRow::kMaxStamps, stamps.end(), is_old), stamps.end());
  }
  Time since = member.owed_since;
  for (const Seen& seen : stamps) {
    since = std::min(since, seen.is_told ? kNever : seen.at);
  }
  return since;
}

/// Returns when the block's next digest is due, if nothing changes.
Time Digests::review(Block& block, Time now) {
  Time owed_since = block.wanted_since;
  bool has_saved = false;
  bool expects_more = false;
  bool repeats = block.was_lent;
  block.awaits_disks = false;
  for (const std::uint16_t publisher : block.members) {
    const Stream* const stream = follow(publisher);
    if (stream == nullptr) {
      continue;
    }
    Member& member = members_[publisher];
    const Tally<std::uint64_t> disks = disks_of(*stream);
    owed_since = std::min(owed_since, review(member, disks, now));
    block.awaits_disks = block.awaits_disks || stream->wanted > member.told.of_two();
    has_saved = has_saved || disks.of_two() > member.told.of_two();
    const Seen* const last = member.stamps.empty() ? nullptr : &member.stamps.back();
    expects_more = expects_more || (last != nullptr && !last->is_told && last->number > disks.of_two()) ||
                   stream->through < disks.of_two();
    // One whose window has filled sends little that would bring another digest.
    repeats = repeats || (member.stamps.size() > 1 && now - member.heard < timers::kSavingStalled);
  }
  const Time overdue = owed_since == kNever ? kNever : owed_since + timers::kDigestHold;
  if (block.voice == Voice::kListening) {
    // The speaker's digest must go to a switch and come here.
    const Duration way = std::min(link_->timeout(), link_->last_round_trip());
    if (overdue == kNever) {
      return kNever;
    }
    const Time given_up = std::clamp(block.heard + kSpeakerSilent, overdue, overdue + Tuning{}.tick);
    return given_up + way + (static_cast<int>(self_) * kTakeoverStep);
  }
  const Time repeat_due = repeats ? std::max(block.sent, block.heard) + timers::kDigestRepeat : kNever;
  if (const Time wanted = std::min(owed_since, repeat_due); wanted != kNever && rides(block, now)) {
    return sums::next_beat(wanted + kBeforeTrain) - kBeforeTrain;
  }
  const Time due = has_saved && !expects_more ? now : std::min(overdue, repeat_due);
  return is_alone_ ? std::max(due, next_lone_digest(block.sent)) : due;
}

/// While a block has a digest in each tick, detours take every other one, so that they add none.
Detours::Switches Digests::choose_switches(Block& block, Time now) {
  if (rides(block, now)) {
    block.was_lent = false;
    return {trains_.through};
  }
  Detours::Switches switches = detours_->around(link_->current(), block.topic, now);
  const bool is_busy = now - block.sent < 3 * std::min(context_->cluster.tuning.tick, Tuning{}.tick) / 2;
  const bool takes_turns = is_busy && !block.repeats_now && !switches.empty();
  block.was_lent = takes_turns && !block.was_lent;
  if (!block.was_lent) {
    switches.resize(takes_turns ? 0 : switches.size());
    switches.push_back(link_->current());
  }
  return switches;
}

void Digests::send(Block& block, BlockDigest head, Time now) {
  const Detours::Switches switches = choose_switches(block, now);
  const auto send_rows = [&](std::size_t bytes) {
    head.rows = Bytes(rows_).first(bytes);
    for (const NodeId through : switches) {
      context_->send(through, head, block.topic);
    }
    went_straight_ = went_straight_ || switches.back() == link_->current();
    rows_.erase(rows_.begin(), rows_.begin() + static_cast<std::ptrdiff_t>(bytes));
  };
  for (const std::uint16_t publisher : block.members) {
    const Stream* const stream = follow(publisher);
    if (stream == nullptr) {
      continue;
    }
    Member& member = members_[publisher];
    DigestRow row{.publisher = publisher, .life = member.life};
    const Tally<std::uint64_t> disks = disks_of(*stream);
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      member.told.state(witness, row.disks[witness] = disks.of(witness));
    }
    for (std::size_t first = 0; first == 0 || first < member.stamps.size(); first += DigestRow::kMaxStamps) {
      stamps_.clear();
      StampWriter writer(stamps_);
      for (Seen& seen : member.stamps | std::views::drop(first) | std::views::take(DigestRow::kMaxStamps)) {
        writer.add(seen);
        seen.is_told = true;
      }
      row.stamps = stamps_;
      const std::size_t before = rows_.size();
      row.append_to(rows_);
      if (rows_.size() > max_body(context_->cluster.tuning) - BlockDigest::kOverhead) {
        send_rows(before);
      }
    }
  }
  if (!rows_.empty()) {
    send_rows(rows_.size());
    block.sent = now;
  }
  block.wanted_since = kNever;
  block.repeats_now = false;
}

Time Digests::poll(const BlockDigest& head, Time now) {
  // The publishers will forget what the earlier life said.
  if (std::exchange(told_lives_, lives_->all()) != lives_->all()) {
    for (Member& member : members_) {
      member.told = Tally<std::uint64_t>();
      // What was owed may have rested on that life's word, and then no digest could tell it.
      member.owed_since = kNever;
    }
    std::ranges::for_each(blocks_, [](Block& block) { block.has_changed = true; });
  }
  Time next = kNever;
  for (Block& block : blocks_) {
    if (block.has_changed && block.voice == Voice::kListening && now < block.due) {
      block.due = std::min(block.due, now + kTakeoverStep);
    } else if (block.has_changed && is_alone_ && now < next_lone_digest(block.sent)) {
      block.due = next_lone_digest(block.sent);
    } else if (std::exchange(block.has_changed, false)) {
      block.due = review(block, now);
    }
    if (now >= block.due || block.repeats_now) {
      block.voice = Voice::kSpeaking;
      send(block, head, now);
      block.due = review(block, now);
    }
    next = std::min(next, block.due);
  }
  return next;
}

}  // namespace tallycast
