#include "protocol/replica/pending_tick.hpp"

#include <algorithm>

#include "protocol/wire/messages.hpp"

namespace tallycast {

PendingTick::PendingTick(const Layout& layout)
    : layout_(&layout), counts_(layout.variables().size()), limits_(counts_.size()), sampling_(counts_.size(), 1) {}

bool PendingTick::empty() const {
  return std::ranges::all_of(counts_, [](const auto& counts) { return counts.empty(); });
}

std::vector<PendingTick::Piece> PendingTick::cut() {
  std::vector<Piece> pieces;
  for (std::uint32_t variable = 0; variable < counts_.size(); ++variable) {
    for (std::span<const Entry> rest = counts_[variable].take(); !rest.empty();) {
      Piece& piece = pieces.emplace_back(Piece{variable, layout_->topic_of(variable, rest.front().key)});
      piece.sampling = sampling_[variable];
      const auto topic_end = std::ranges::lower_bound(rest, Key{layout_->keys_of(piece.topic).end}, {}, &Entry::key);
      piece.entries =
          rest.first(encode_block({rest.begin(), topic_end}, kMaxBody - UpdateHeader::kMaxBytes, piece.block));
      rest = rest.subspan(piece.entries.size());
    }
  }
  std::ranges::fill(sampling_, 1);
  std::ranges::stable_sort(pieces, std::greater{}, [](const Piece& piece) { return piece.block.size(); });
  return pieces;
}

}  // namespace tallycast
