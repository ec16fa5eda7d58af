#include "protocol/sums/tail.hpp"

#include <algorithm>

#include "protocol/state/early_room.hpp"
#include "protocol/state/streams.hpp"

namespace tallycast {
namespace {

UpdateId stream_of(const UpdateId& id) { return {id.publisher, id.life, 0}; }

/// The publishers' windows together fit one such room. The other is for what is saved and in no rollup yet.
std::size_t room(const Cluster& cluster) { return 2 * early_room(cluster.tuning.witness_retain_bytes); }

}  // namespace

Tail::Tail(const Context& context, const Segments& segments, const SavedVector& rolled)
    : context_(&context), segments_(&segments), rolled_(&rolled) {}

std::uint64_t Tail::reached(const UpdateId& stream) const {
  const auto row = rows_.find(stream_of(stream));
  return std::max({context_->cluster.tuning.counters_start, rolled_->number_of(stream),
                   row == rows_.end() ? 0 : row->second.through});
}

bool Tail::hold(const Update& update) {
  const UpdateId& id = update.header.id;
  const Bytes frame = update.frame.bytes();
  if (!Streams::valid(id) || raw(update.frame.topic()) >= context_->layout.all_topics() || id.number <= reached(id) ||
      bytes_ + frame.size() + kEarlyOverhead > room(context_->cluster) || !find(id).empty()) {
    return false;
  }
  rows_[stream_of(id)].bodies[id.number].assign(frame.begin(), frame.end());
  bytes_ += frame.size() + kEarlyOverhead;
  has_news_ = true;
  return true;
}

bool Tail::has_turn(const Update& update) const {
  const UpdateHeader& header = update.header;
  return !header.has_predecessor() || !Streams::valid(header.predecessor) ||
         reached(header.predecessor) >= header.predecessor.number;
}

bool Tail::count(const Update& update, Sign sign) {
  if (!counts_) {
    counts_.emplace(segments_->keys(), Touch::kLater);
    entries_.emplace();
  }
  const Topic topic = update.frame.topic();
  // A ledger takes a malformed block as empty too.
  if (!decode_block(update.block, context_->layout.keys_of(topic), *entries_) || entries_->size == 0) {
    return false;
  }
  const std::uint32_t offset = segments_->offset_of(context_->layout.variable_of(topic));
  for (std::size_t index = 0; index < entries_->size; ++index) {
    const Counts counts = entries_->counts_at(index);
    (*counts_)[offset + entries_->keys[index]] += sign == Sign::kAdd ? counts : Counts{-counts.bytes, -counts.packets};
  }
  return true;
}

std::optional<bool> Tail::advance(Time now) {
  if (!std::exchange(has_news_, false)) {
    return std::nullopt;
  }
  std::optional<bool> changed;
  // A publisher's earlier lives come first.
  for (auto& [stream, row] : rows_) {
    while (const std::optional<Update> update =
               Update::open(find({stream.publisher, stream.life, reached(stream) + 1}))) {
      if (!has_turn(*update)) {
        break;
      }
      changed = count(*update, Sign::kAdd) || changed.value_or(false);
      row.through = update->header.id.number;
      saved_at_ = kNever;
    }
  }
  review(now);
  return changed;
}

void Tail::drop_early() {
  for (auto& [stream, row] : rows_) {
    for (auto early = row.bodies.upper_bound(row.through); early != row.bodies.end(); early = row.bodies.erase(early)) {
      bytes_ -= early->second.size() + kEarlyOverhead;
    }
  }
  std::erase_if(rows_, [](const auto& row) { return row.second.bodies.empty(); });
}

void Tail::drop_rolled(Time now) {
  const bool keeps_any = std::ranges::any_of(
      rows_, [this](const auto& row) { return row.second.through > rolled_->number_of(row.first); });
  for (auto& [stream, row] : rows_) {
    const auto end = row.bodies.upper_bound(rolled_->number_of(stream));
    for (auto body = row.bodies.begin(); body != end; body = row.bodies.erase(body)) {
      if (const std::optional<Update> update = Update::open(body->second);
          update && keeps_any && body->first <= row.through) {
        count(*update, Sign::kSubtract);
      }
      bytes_ -= body->second.size() + kEarlyOverhead;
    }
  }
  std::erase_if(rows_, [](const auto& row) { return row.second.bodies.empty(); });
  if (!keeps_any) {
    counts_.reset();
    entries_.reset();
  }
  has_news_ = !rows_.empty();
  review(now);
}

void Tail::note_saved(std::span<const Mark> marks, Time now) {
  for (const Mark& mark : marks) {
    if (const auto row = rows_.find(stream_of(mark)); row != rows_.end()) {
      row->second.saved = std::max(row->second.saved, mark.number);
    }
  }
  review(now);
}

void Tail::review(Time now) {
  height_ = 0;
  for (const auto& [stream, row] : rows_) {
    height_ += row.through - std::min(row.through, rolled_->number_of(stream));
  }
  if (saved_at_ == kNever && unsaved().empty()) {
    saved_at_ = now;
  }
}

std::vector<Mark> Tail::unsaved() const {
  std::vector<Mark> ends;
  for (const auto& [stream, row] : rows_) {
    if (row.through > std::max(row.saved, rolled_->number_of(stream))) {
      ends.push_back({{stream.publisher, stream.life, row.through}});
    }
  }
  return ends;
}

std::vector<UpdateId> Tail::positions() const {
  std::vector<UpdateId> positions = rolled_->positions();
  for (UpdateId& position : positions) {
    position.number = reached(position);
  }
  for (const auto& [stream, row] : rows_) {
    if (row.through > 0 && rolled_->number_of(stream) == 0) {
      positions.push_back({stream.publisher, stream.life, row.through});
    }
  }
  std::ranges::sort(positions);
  return positions;
}

Bytes Tail::find(const UpdateId& id) const {
  const auto row = rows_.find(stream_of(id));
  if (row == rows_.end()) {
    return {};
  }
  const auto body = row->second.bodies.find(id.number);
  return body == row->second.bodies.end() ? Bytes{} : Bytes(body->second);
}

void Tail::add_to(std::uint32_t variable, std::span<const Key> keys, std::span<Counts> totals) const {
  for (std::size_t index = 0; counts_ && index < keys.size(); ++index) {
    totals[index] += (*counts_)[segments_->offset_of(variable) + raw(keys[index])];
  }
}

}  // namespace tallycast
