#include "protocol/sums/saved_vector.hpp"

#include "protocol/state/invariant.hpp"
#include "protocol/state/streams.hpp"

namespace tallycast {

std::uint64_t SavedVector::number_of(const UpdateId& stream) const {
  const auto found = streams_.find({stream.publisher, stream.life});
  return found == streams_.end() ? 0 : found->second.number;
}

std::uint64_t SavedVector::advance(const UpdateId& to) {
  Row& row = streams_[{to.publisher, to.life}];
  TALLYCAST_ASSERT(to.number >= row.number);
  if (row.weight == 0) {
    row.weight = Streams::weight_of(to);
  }
  digest_ += row.weight * (to.number - row.number);
  height_ += to.number - row.number;
  return std::exchange(row.number, to.number);
}

void SavedVector::describe(const Earlier& earlier, RollupHead& head) const {
  head.whole = !earlier.digest;
  head.from_digest = earlier.digest.value_or(0);
  head.digest = digest_;
  if (head.whole) {
    for (const UpdateId& position : positions()) {
      head.streams.push_back({{position}, 0});
    }
    return;
  }
  for (const auto& [stream, from] : earlier.moved) {
    head.streams.push_back({{{stream.first, stream.second, streams_.at(stream).number}}, from});
  }
}

SavedVector::Fit SavedVector::fit(const RollupHead& head) const {
  std::uint64_t digest = digest_;
  bool behind = false;
  for (const StreamSpan& span : head.streams) {
    const auto found = streams_.find({span.to.publisher, span.to.life});
    const Row own = found == streams_.end() ? Row{0, Streams::weight_of(span.to)} : found->second;
    if (own.number > span.to.number) {
      return Fit::kBeyond;
    }
    behind = behind || own.number < span.from;
    digest += own.weight * (span.to.number - own.number);
  }
  // Otherwise this vector differs in a stream that the rollup leaves alone.
  if (digest == head.digest && !behind) {
    return Fit::kWithin;
  }
  return head.whole ? Fit::kBeyond : Fit::kBehind;
}

std::vector<UpdateId> SavedVector::positions() const {
  std::vector<UpdateId> positions;
  positions.reserve(streams_.size());
  for (const auto& [stream, row] : streams_) {
    positions.push_back({stream.first, stream.second, row.number});
  }
  return positions;
}

}  // namespace tallycast
