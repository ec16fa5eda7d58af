#include "protocol/exact/ledger/ledger.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/early_room.hpp"
#include "protocol/base/invariant.hpp"
#include "protocol/base/prefetch.hpp"
#include "protocol/base/timers.hpp"

namespace tallycast {
namespace {

constexpr unsigned kAttemptsBeforeBackoff = 8;
/// So few updates are not worth fetching the queue's room for.
constexpr std::int64_t kFewOwed = 3;

Time end_of(const UpdateHeader& header) { return Time{std::chrono::microseconds(header.end_us)}; }

std::uint64_t summable(const Stream& stream) {
  return std::min(stream.through, std::max(stream.saved, stream.released));
}

/// Whether an update belongs to a call of several that is next in turn.
bool is_in_turn(const Stream& stream, std::uint64_t number, Bytes frame) {
  const std::uint64_t next = stream.through + 1;
  const auto held = stream.early.find(next);
  const Bytes waiting = held != stream.early.end() ? Bytes(held->second) : Bytes{};
  const std::optional<Update> first = Update::open(number == next ? frame : waiting);
  return first && first->header.rest() > 0 && number <= next + first->header.rest();
}

}  // namespace

Ledger::Ledger(Context& context, Listener& listener, std::size_t retain_bytes, std::vector<bool> topics,
               Outlet* to_outlet)
    : streams(context.cluster.tuning.counters_start, context.cluster.replicas.size()),
      retained(retain_bytes, context.metrics),
      outlet(to_outlet),
      context_(&context),
      listener_(&listener),
      topics_(std::move(topics)),
      usual_room_(early_room(retain_bytes)),
      most_held_bytes_(usual_room_),
      heard_(context.cluster.replicas.size(), kLongAgo),
      holding_until_(kMaxReplicas, kLongAgo) {
  for (const VariableSpec& variable : context.layout.variables()) {
    if (outlet == nullptr) {
      totals.emplace_back(variable.keys, context.random());
    }
  }
  if (partial()) {
    const Layout& layout = context.layout;
    topics_.resize(layout.all_topics());
    for (Topic topic{}; raw(topic) < layout.topics(); topic = Topic{raw(topic) + 1}) {
      if (topics_[raw(topic)]) {
        topics_[raw(layout.catch_all(layout.variable_of(topic)))] = true;
      }
    }
  }
}

Totals& Ledger::totals_of(std::uint32_t variable) {
  while (totals.size() <= variable) [[unlikely]] {
    totals.emplace_back(0);
  }
  return totals[variable];
}

void Ledger::anticipate(Bytes train, std::size_t segment) const {
  for (std::size_t at = 0; at + kHeaderBytes <= train.size(); at += segment) {
    anticipate(Frame(train.subspan(at)).sender());
  }
}

void Ledger::accept(const Update& update, Time now, Duration late) {
  const UpdateHeader& header = update.header;
  if (!well_formed(update)) {
    ++context_->metrics.dropped_malformed;
    return;
  }
  Stream& stream = streams.open(header.id);
  if (header.id.number <= stream.through) {
    ++context_->metrics.dropped_duplicate;
    return;
  }
  stream.clock.observe(end_of(header) + late, now);
  if (header.rest() == 0 && has_turn(stream, update, now)) {
    apply(stream, update, now);
  } else {
    hold(stream, header.id.number, update.frame.bytes(), now);
    // The rest of a multicast is on its way, but that of a repair must be asked for too.
    if (update.frame.kind() == Kind::kRepair) {
      want(stream, header.id.number + header.rest(), std::nullopt, now);
    }
  }
  drain(stream, now);
}

void Ledger::accept(const Manifest& manifest, Time now, Time when) {
  if (!Streams::valid(manifest.first)) {
    ++context_->metrics.dropped_malformed;
    return;
  }
  Stream& stream = streams.open(manifest.first);
  // One that has waited on its way to the switch has a new stamp, so its publisher's clock must date it too.
  const Time end{std::chrono::microseconds(manifest.end_us)};
  stream.clock.observe(end, now);
  stream.clock_is_settled = stream.clock_is_settled || (when != kLongAgo && stream.first_samples.are_over(when));
  if (!stream.clock_is_settled) {
    glimpse(stream.publisher, when);
  }
  when = stream.clock_is_settled ? std::min(when, stream.clock.local(end)) : kLongAgo;
  if (Word& word = announced_[stream.publisher]; when >= word.when && !streams.is_overtaken(stream)) {
    word = {when, manifest.holding};
  }
  std::uint64_t number = manifest.first.number;
  for (const Topic topic : manifest.topics) {
    // A life's first update is always fetched, because it names what must be applied before it.
    if (number > std::max(stream.through, streams.start() + 1) && raw(topic) < context_->layout.all_topics() &&
        !subscribed(topic)) {
      hold(stream, number, {}, now);
    }
    ++number;
  }
  drain(stream, now);
}

void Ledger::hear(std::uint16_t publisher, Time when) {
  if (publisher < kMaxReplicas) {
    heard_.resize(std::max(heard_.size(), std::size_t{publisher} + 1), kLongAgo);
    heard_[publisher] = std::max(heard_[publisher], when);
  }
}

void Ledger::forget_word(const Stream& stream) {
  if (stream.publisher < heard_.size() && !streams.is_overtaken(stream)) {
    heard_[stream.publisher] = kLongAgo;
  }
}

void Ledger::set_holding(const Stream& stream, bool holding, Time now) {
  has_ended_holding_ = false;
  if ((holding || now < any_holding_until_) && !streams.is_overtaken(stream)) {
    // The word that ends the holding must show a life of its own. It may be older than the one that began it.
    if (!holding && now < holding_until_[stream.publisher]) {
      forget_word(stream);
      has_ended_holding_ = true;
    }
    holding_until_[stream.publisher] = holding ? now + timers::kSilent : kLongAgo;
    any_holding_until_ = std::max(any_holding_until_, holding_until_[stream.publisher]);
  }
}

void Ledger::pass_over(Stream& stream, Time now) {
  streams.advance(stream, stream.through + 1);
  sum(stream, now);
  if (!streams.is_overtaken(stream)) {
    const Word& word = announced_[stream.publisher];
    set_holding(stream, word.holding, now);
    hear(stream.publisher, word.when);
  }
}

std::vector<std::uint16_t> Ledger::holding(Time now) const {
  std::vector<std::uint16_t> holders;
  for (std::uint16_t publisher = 0; now < any_holding_until_ && publisher < kMaxReplicas; ++publisher) {
    if (now < holding_until_[publisher]) {
      holders.push_back(publisher);
    }
  }
  return holders;
}

bool Ledger::has_turn(const Stream& stream, const Update& update, Time now) {
  const UpdateHeader& header = update.header;
  if (header.id.number != stream.through + 1) {
    return false;
  }
  if (!header.has_predecessor() || !Streams::valid(header.predecessor)) {
    return true;
  }
  Stream& predecessor = streams.open(header.predecessor);
  want(predecessor, header.predecessor.number, std::nullopt, now);
  return predecessor.through >= header.predecessor.number;
}

void Ledger::merge(Stream& stream, Bytes body, Time now) {
  if (outlet != nullptr) {
    outlet->add(body, retained);
    ++context_->metrics.updates_applied;
    return;
  }
  const Update update = Update::open(body).value();
  const Topic topic = update.frame.topic();
  if (!subscribed(topic)) {
    return;
  }
  const std::uint32_t variable = layout().variable_of(topic);
  std::function<bool(Key)> wanted;
  if (partial() && layout().is_catch_all(topic)) {
    wanted = [this, variable](Key key) { return subscribed(layout().topic_of(variable, key)); };
  }
  const std::optional<std::uint32_t> entries =
      totals_of(variable).merge(update.block, layout().reach_of(topic), wanted);
  // Every node takes a signed but malformed block as empty, so they still agree.
  context_->metrics.dropped_malformed += entries ? 0 : 1;
  ++context_->metrics.updates_applied;
  context_->metrics.entries_applied += entries.value_or(0);
  listener_->on_summed(stream, update, entries.value_or(0), now);
}

/// A disk has all of a call or none, so word that a part is saved holds for the whole. A publisher gives such word,
/// since it hands out its acknowledgments one update at a time.
std::uint64_t Ledger::end_of_call(Stream& stream, std::uint64_t end) {
  bodies_ = retained.find(stream, stream.summed + 1, end, std::move(bodies_));
  if (!bodies_.empty()) {
    const UpdateHeader last = Update::open(bodies_.back().second).value().header;
    if (last.id.number + last.rest() > end) {
      end = last.id.number + last.rest();
      note_saved(stream, end);
    }
  }
  return std::min(end, stream.through);
}

// NOLINTNEXTLINE(misc-no-recursion): each step goes to an earlier life of one publisher.
void Ledger::sum(Stream& stream, Time now) {
  std::uint64_t end = summable(stream);
  if (end <= stream.summed) {
    return;
  }
  if (end < stream.gathered) [[unlikely]] {
    end = end_of_call(stream, end);
  }
  Retained::Found bodies = retained.find(stream, stream.summed + 1, end, std::move(bodies_));
  for (const auto& [number, body] : bodies) {
    if (number == streams.start() + 1) {
      // An image may have brought this one, and left the end of the earlier life unsummed.
      const UpdateHeader header = Update::open(body).value().header;
      if (Stream* const earlier = header.has_predecessor() ? streams.find(header.predecessor) : nullptr;
          earlier != nullptr && earlier->publisher == stream.publisher && earlier->life < stream.life) {
        note_saved(*earlier, header.predecessor.number);
        sum(*earlier, now);
      }
    }
    // P1: an update is added once.
    TALLYCAST_ASSERT(number > stream.summed);
    streams.sum(stream, number);
    if (outlet == nullptr) {
      // The ring is written past the cache.
      prefetch_all(body);
    }
    merge(stream, body, now);
  }
  bodies_ = std::move(bodies);
  // A partial subscriber has no bodies of what it has passed over.
  TALLYCAST_ASSERT(partial() || stream.summed == end);
  streams.sum(stream, end);
  retained.release(stream, stream.released);
}

void Ledger::apply(Stream& stream, const Update& update, Time now) {
  const UpdateHeader& header = update.header;
  // P2: updates are taken in their order, with none left out.
  TALLYCAST_ASSERT(header.id.number == stream.through + 1);
  retained.keep(stream, header.id.number, update.frame);
  streams.advance(stream, header.id.number);
  stream.advanced_at = now;
  set_holding(stream, header.holding(), now);
  note_saved(stream, header.id.number - std::min<std::uint64_t>(header.unsaved, header.id.number));
  // Two witnesses had the end of the earlier life on disk before this one was registered.
  if (Stream* const earlier = header.has_predecessor() ? streams.find(header.predecessor) : nullptr) {
    note_saved(*earlier, header.predecessor.number);
    sum(*earlier, now);
  }
  listener_->on_applied(stream, update, now);
  if (header.rest() == 0 && stream.summed < summable(stream)) {
    sums_in_turns&& header.id.number > stream.saved ? make_due(stream) : sum(stream, now);
  }
}

void Ledger::hold(Stream& stream, std::uint64_t number, Bytes frame, Time now) {
  Metrics& metrics = context_->metrics;
  want(stream, number, std::nullopt, now);
  if (!find_room(stream, number, frame)) {
    ++metrics.dropped_early;
    return;
  }
  const auto [held, is_new] = stream.early.try_emplace(number);
  held_bytes_ += is_new ? kEarlyOverhead : 0;
  stream.has_early = true;
  if (held->second.empty()) {
    held->second.assign(frame.begin(), frame.end());
    held_bytes_ += frame.size();
  } else if (!frame.empty()) {
    ++metrics.dropped_duplicate;
  }
  metrics.held_bytes = held_bytes_;
}

/// The call that is next in turn always has room, or the unfinished calls of many publishers could fill it for good.
/// kMaxPublishEntries bounds that.
bool Ledger::find_room(Stream& stream, std::uint64_t number, Bytes frame) {
  const std::size_t bytes = frame.size();
  if (held_bytes_ + bytes <= most_held_bytes_ || is_in_turn(stream, number, frame)) {
    return true;
  }
  while (keeps_newest && held_bytes_ + bytes > most_held_bytes_ && stream.has_early &&
         stream.early.begin()->first < number) {
    drop_early(stream, stream.early.begin()->first);
  }
  if (!keeps_newest && number > stream.promised) {
    displace_later(stream, number, bytes);
  }
  return held_bytes_ + bytes <= most_held_bytes_;
}

/// With no room for the updates that are next in turn, a repair whose answers are reordered would bring one or two.
void Ledger::displace_later(Stream& stream, std::uint64_t number, std::size_t bytes) {
  while (held_bytes_ + bytes > most_held_bytes_ && stream.has_early && stream.early.rbegin()->first > number &&
         !stream.early.contains(number)) {
    context_->metrics.held_bytes = held_bytes_ -= stream.early.rbegin()->second.size() + kEarlyOverhead;
    ++context_->metrics.dropped_early;
    stream.early.erase(std::prev(stream.early.end()));
    stream.has_early = !stream.early.empty();
  }
}

bool Ledger::gather(Stream& stream, std::uint64_t last, Time now) {
  if (stream.saved > stream.through) {
    note_saved(stream, last);
    want(stream, last, std::nullopt, now);
  }
  stream.gathered = stream.arrived();
  // What a partial subscriber does not take, it passes only once that is saved.
  for (auto part = stream.early.find(stream.gathered + 1);
       stream.gathered < last && part != stream.early.end() && part->first == stream.gathered + 1 &&
       (!part->second.empty() || part->first <= stream.released);
       ++part) {
    ++stream.gathered;
  }
  return stream.gathered >= last;
}

bool Ledger::drain_one(Stream& stream, Time now) {
  const auto first = stream.early.begin();
  const auto& [number, body] = *first;
  if (number > stream.through + 1) {
    return false;
  }
  if (number == stream.through + 1) {
    if (const std::optional<Update> update = Update::open(body)) {
      const std::uint16_t rest = update->header.rest();
      if ((rest > 0 && !gather(stream, number + rest, now)) || !has_turn(stream, *update, now)) {
        return false;
      }
      apply(stream, *update, now);
    } else if (number <= stream.released) {
      pass_over(stream, now);
    } else {
      return false;
    }
  }
  context_->metrics.held_bytes = held_bytes_ -= body.size() + kEarlyOverhead;
  stream.early.erase(first);
  stream.has_early = !stream.early.empty();
  return true;
}

void Ledger::drain(Stream& stream, Time now) {
  while (stream.has_early && drain_one(stream, now)) {
  }
  if (stream.newest) {
    return;
  }
  // A later life may have been waiting for this one. Draining can open more lives, hence the copy.
  for (Stream* const later : std::vector(streams.lives_of(stream.publisher))) {
    while (later->has_early && drain_one(*later, now)) {
    }
  }
}

void Ledger::drain_all(Time now) {
  for (Stream& stream : streams.all()) {
    sum(stream, now);
  }
  // Every stream that holds anything is lagging. Draining can add to the list, hence the copy.
  for (Stream* const stream : std::vector(lagging)) {
    drain(*stream, now);
  }
}

void Ledger::retire_lives() {
  streams.retire([role = role_of(context_->self)](const Stream& stream) {
    const std::uint64_t end = stream.through;
    return stream.released >= end && stream.summed >= end && stream.disks.of_any() <= end &&
           (role != Role::kWitness || stream.on_disk >= end);
  });
}

void Ledger::want(Stream& stream, std::uint64_t number, std::optional<NodeId> source, Time now) {
  if (number <= stream.through) {
    return;
  }
  stream.wanted = std::max(stream.wanted, number);
  if (!stream.lagging) {
    stream.lagging = true;
    stream.repair = {.since = now, .seen_through = stream.arrived()};
    lagging.push_back(&stream);
  }
  if (source) {
    stream.repair.source = source;
    // A hole that nobody can fill drives the back-off up, and must not delay what this node does have.
    if (stream.repair.attempts > kAttemptsBeforeBackoff) {
      stream.repair.attempts = 0;
      stream.repair.due = now;
    }
  }
}

void Ledger::note_saved(Stream& stream, std::uint64_t number) {
  stream.saved = std::max(stream.saved, number);
  if (role_of(context_->self) != Role::kWitness) {
    retained.release(stream, number);
  }
}

void Ledger::save(Stream& stream, std::uint64_t number, Time now) {
  if (number <= stream.saved) {
    return;
  }
  note_saved(stream, number);
  sum(stream, now);
  if (stream.has_early) {
    drain(stream, now);
  }
}

bool Ledger::sum_in_order(std::size_t& bytes_left, Time now) {
  std::int64_t owed = 0;
  for (Stream* const stream : due_) {
    if (stream->summed < stream->skipped) [[unlikely]] {
      sum(*stream, now);
    }
    owed += static_cast<std::int64_t>(std::max(summable(*stream), stream->summed) - stream->summed);
  }
  if (owed > kFewOwed) {
    std::ranges::for_each(totals, &Totals::anticipate);
  }
  while (owed > 0) {
    const std::optional<Retained::Kept> kept = bytes_left > 0 ? retained.next_in_order() : std::nullopt;
    if (!kept) {
      return bytes_left > 0;
    }
    Stream& stream = *kept->stream;
    const std::uint64_t before = stream.summed;
    if (kept->number > summable(stream)) {
      stream.skipped = kept->number;
    } else if (kept->number == before + 1 && before > streams.start() && stream.gathered <= before) [[likely]] {
      streams.sum(stream, kept->number);
      merge(stream, kept->frame, now);
    } else if (kept->number > before) {
      sum(stream, now);
    }
    owed -= static_cast<std::int64_t>(stream.summed - before);
    bytes_left -= std::min(bytes_left, kept->frame.size() * (stream.summed - before));
  }
  return true;
}

bool Ledger::sum_due(Time now, std::size_t most_bytes) {
  if (due_.empty() || !sum_in_order(most_bytes, now)) {
    return !due_.empty();
  }
  // Draining can add to the list.
  while (!due_.empty()) {
    Stream& stream = *due_.back();
    due_.pop_back();
    stream.is_due = false;
    if (stream.summed < summable(stream) || stream.has_pinned || stream.has_early) [[unlikely]] {
      sum(stream, now);
      retained.release(stream, stream.released);
      drain(stream, now);
    }
  }
  return false;
}

void Ledger::make_room(std::size_t bytes) {
  most_held_bytes_ = std::max(bytes, is_clogged() ? most_held_bytes_ : usual_room_);
}

void Ledger::drop_early(Stream& stream, std::uint64_t number) {
  stream.gathered = std::min(stream.gathered, stream.through);
  for (; !stream.early.empty() && stream.early.begin()->first <= number; stream.early.erase(stream.early.begin())) {
    context_->metrics.held_bytes = held_bytes_ -= stream.early.begin()->second.size() + kEarlyOverhead;
    ++context_->metrics.dropped_early;
  }
  stream.has_early = !stream.early.empty();
}

void Ledger::give_up(Stream& stream) {
  drop_early(stream, UINT64_MAX);
  stream.wanted = stream.through;
}

}  // namespace tallycast
