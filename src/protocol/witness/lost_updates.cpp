#include "protocol/witness/lost_updates.hpp"

#include <algorithm>

#include "protocol/state/timers.hpp"

namespace tallycast {
namespace {

/// How far the publisher had seen the stream saved, by the last update that waits behind a hole.
std::uint64_t saved_by_its_word(const Stream& stream) {
  const std::optional<Update> last = stream.has_early ? Update::open(stream.early.rbegin()->second) : std::nullopt;
  return last ? last->header.id.number - std::min<std::uint64_t>(last->header.unsaved, last->header.id.number) : 0;
}

}  // namespace

/// The signs stop once every node that knew of the update has restarted, and then nothing waits for it any more.
bool LostUpdates::is_open(Time now) const { return now - suspect_.signed_at < timers::kHopeless; }

bool LostUpdates::on_saved(const Stream& stream, std::uint64_t number, Time now) {
  if (number <= stream.through) {
    return false;
  }
  if (!is_open(now)) {
    suspect_ = {.stream = &stream, .number = number, .question = vectors_->last_question()};
  }
  suspect_.signed_at = suspect_.stream == &stream ? now : suspect_.signed_at;
  return suspect_.stream == &stream;
}

void LostUpdates::on_gone(NodeId from, const Gone& gone, Time now) {
  for (const Mark& mark : gone.marks) {
    if (const Stream* const stream = streams_->find(mark); stream != nullptr && on_saved(*stream, mark.number, now)) {
      suspect_.holder = from;
    }
  }
}

void LostUpdates::on_vector(std::size_t witness, const PeerVector& vector, Time now) {
  const Stream* const followed = is_open(now) ? suspect_.stream : nullptr;
  if (followed != nullptr) {
    const auto has_it = [&](const VectorRow& row) {
      return row.applied.number >= suspect_.number && streams_->find(row.applied) == followed;
    };
    if (std::ranges::any_of(vector.rows, has_it) ||
        (vector.omits_retired && followed->retired && followed->through >= suspect_.number)) {
      suspect_ = {};
    } else if (static_cast<std::int32_t>(vector.question - suspect_.question) > 0) {
      suspect_.lacking.at(witness) = true;
    }
  }
  for (const VectorRow& row : vector.rows) {
    const Stream* const stream = streams_->find(row.applied);
    if (const std::uint64_t saved = stream != nullptr ? saved_by_its_word(*stream) : 0; saved > row.applied.number) {
      on_saved(*stream, saved, now);
    }
  }
}

bool LostUpdates::proven(Time now) const {
  return is_open(now) && std::ranges::count(suspect_.lacking, true) == kWitnesses - 1;
}

std::optional<NodeId> LostUpdates::holder(bool is_behind, Time now) const {
  return proven(now) && (is_behind || suspect_.stream->through < suspect_.number) ? suspect_.holder : std::nullopt;
}

}  // namespace tallycast
