#include "protocol/exact/sums/saved_vector.hpp"

#include "protocol/base/invariant.hpp"
#include "protocol/exact/ledger/streams.hpp"

namespace tallycast {

const SavedVector::Row* SavedVector::find(const UpdateId& stream) const {
  if (stream.publisher < latest_.size() && latest_[stream.publisher].life == stream.life) {
    return &latest_[stream.publisher];
  }
  const auto found = past_.find({stream.publisher, stream.life});
  return found == past_.end() ? nullptr : &found->second;
}

SavedVector::Row& SavedVector::open(const UpdateId& stream) {
  if (stream.publisher >= latest_.size()) {
    latest_.resize(std::size_t{stream.publisher} + 1);
    name_.low_bits.resize(latest_.size());
  }
  Row& latest = latest_[stream.publisher];
  if (stream.life == latest.life) [[likely]] {
    return latest;
  }
  const Row opened{stream.life, 0, Streams::weight_of(stream)};
  if (stream.life < latest.life) {
    return past_.try_emplace({stream.publisher, stream.life}, opened).first->second;
  }
  if (latest.life != Life{}) {
    past_[{stream.publisher, latest.life}] = latest;
  }
  return latest = opened;
}

std::uint64_t SavedVector::number_of(const UpdateId& stream) const {
  const Row* const row = find(stream);
  return row == nullptr ? 0 : row->number;
}

std::uint64_t SavedVector::advance(const UpdateId& to) {
  Row& row = open(to);
  TALLYCAST_ASSERT(to.number >= row.number);
  if (to.life == latest_[to.publisher].life) {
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
    head.streams.push_back({{{stream.first, stream.second, number_of({stream.first, stream.second, 0})}}, from});
  }
}

SavedVector::Fit SavedVector::fit(const RollupHead& head) const {
  std::uint64_t digest = name_.digest;
  bool behind = false;
  for (const StreamSpan& span : head.streams) {
    const Row* const found = find(span.to);
    const Row own = found == nullptr ? Row{.weight = Streams::weight_of(span.to)} : *found;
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
    digest -= latest_[publisher].weight * behind;
  }
  return digest == other.digest;
}

std::vector<UpdateId> SavedVector::positions() const {
  std::vector<UpdateId> positions;
  positions.reserve(past_.size() + latest_.size());
  auto past = past_.begin();
  for (std::size_t index = 0; index < latest_.size(); ++index) {
    const auto publisher = static_cast<std::uint16_t>(index);
    for (; past != past_.end() && past->first.first == publisher; ++past) {
      positions.push_back({publisher, past->second.life, past->second.number});
    }
    if (latest_[index].life != Life{}) {
      positions.push_back({publisher, latest_[index].life, latest_[index].number});
    }
  }
  return positions;
}

}  // namespace tallycast
