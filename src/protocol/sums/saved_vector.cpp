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
  if (to.publisher >= latest_.size()) {
    latest_.resize(std::size_t{to.publisher} + 1);
    name_.low_bits.resize(latest_.size());
  }
  if (to.life >= latest_[to.publisher].first) {
    latest_[to.publisher] = {to.life, row.weight};
    name_.low_bits[to.publisher] = static_cast<std::uint8_t>(to.number);
  }
  name_.digest += row.weight * (to.number - row.number);
  height_ += to.number - row.number;
  return std::exchange(row.number, to.number);
}

void SavedVector::describe(const Earlier& earlier, RollupHead& head) const {
  head.whole = !earlier.digest;
  head.from_digest = earlier.digest.value_or(0);
  head.digest = digest();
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
  std::uint64_t digest = name_.digest;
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

bool SavedVector::holds(const VectorName& other) const {
  if (other.low_bits.empty() || other.low_bits.size() != latest_.size()) {
    return false;
  }
  // Each stream is taken to be behind. If one is ahead, the digest comes out wrong.
  std::uint64_t digest = name_.digest;
  for (std::size_t publisher = 0; publisher < latest_.size(); ++publisher) {
    const auto behind = static_cast<std::uint8_t>(name_.low_bits[publisher] - other.low_bits[publisher]);
    digest -= latest_[publisher].second * behind;
  }
  return digest == other.digest;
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
