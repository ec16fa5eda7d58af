#include "protocol/exact/sums/segments.hpp"

#include <numeric>

#include "protocol/wire/growth.hpp"

namespace tallycast {
namespace {

std::size_t segments_for(std::uint32_t keys) {
  return (std::size_t{keys} + Segment::kMostKeys - 1) / Segment::kMostKeys;
}

std::size_t segments_in(std::span<const std::uint32_t> sizes) {
  return std::transform_reduce(sizes.begin(), sizes.end(), std::size_t{0}, std::plus<>(), segments_for);
}

}  // namespace

Segments::Segments(const Layout& layout) {
  for (const VariableSpec& variable : layout.variables()) {
    first_sizes_.push_back(variable.keys);
  }
  sizes_ = first_sizes_;
  lay_out();
}

/// A new segment shares the lane of the one before it, to which all who take it have subscribed already.
void Segments::lay_out() {
  all_.clear();
  first_.clear();
  keys_ = 0;
  const std::size_t spread = std::max<std::size_t>(segments_in(first_sizes_), kLaneOfSpares);
  std::size_t old = 0;
  for (std::uint32_t variable = 0; variable < sizes_.size(); ++variable) {
    first_.push_back(all_.size());
    const std::uint32_t keys = sizes_[variable];
    for (std::uint32_t first = 0; first < keys; first += Segment::kMostKeys) {
      old += variable < first_sizes_.size() && first < first_sizes_[variable] ? 1 : 0;
      all_.push_back({variable, first, std::min(Segment::kMostKeys, keys - first), keys_ + first,
                      static_cast<std::uint32_t>((old - 1) * kLaneOfSpares / spread)});
    }
    keys_ += keys;
  }
}

Segments::Gap Segments::grow_toward(std::uint32_t variable, Key key) {
  const std::size_t grown = std::min<std::size_t>(variable, sizes_.size());
  const std::size_t segment = grown + 1 < first_.size() ? first_[grown + 1] : all_.size();
  const std::uint32_t offset = segment < all_.size() ? all_[segment].offset : keys_;
  const std::uint32_t keys = keys_;
  const std::size_t segments = all_.size();
  sizes_.resize(std::max(sizes_.size(), grown + 1));
  sizes_[grown] = room_for(grown == variable ? raw(key) + 1 : 1);
  lay_out();
  return {offset, keys_ - keys, segment, all_.size() - segments};
}

std::vector<std::uint32_t> Segments::stated_sizes() const {
  return sizes_ == first_sizes_ ? std::vector<std::uint32_t>() : sizes_;
}

bool Segments::is_possible(std::size_t segments, std::span<const std::uint32_t> stated) const {
  return stated.size() <= kMaxVariables && segments == segments_in(stated.empty() ? first_sizes_ : stated) &&
         std::ranges::all_of(stated, [](std::uint32_t keys) { return keys > 0 && keys <= kMaxKeys; });
}

std::vector<std::uint16_t> Segments::renumber(std::span<const std::uint16_t> counts,
                                              std::span<const std::uint32_t> stated) const {
  std::vector<std::uint16_t> own(all_.size());
  for (auto first = first_.begin(); const std::uint32_t keys : stated.empty() ? first_sizes_ : stated) {
    std::ranges::copy(counts.first(segments_for(keys)), &own[*first++]);
    counts = counts.subspan(segments_for(keys));
  }
  return own;
}

}  // namespace tallycast
