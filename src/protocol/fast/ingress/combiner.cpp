#include "protocol/fast/ingress/combiner.hpp"

#include <algorithm>
#include <utility>

#include "protocol/fast/ingress/add_words.hpp"

namespace tallycast {

void Combiner::add(PackedAdds adds, Period passed, Period bin, const Take& take) {
  if (passed_ && *passed_ != passed) {
    const Period both{std::min(passed_->from, passed.from), std::max(passed_->to, passed.to)};
    if (both.from >= bin.from && both.to <= bin.to) {
      passed = both;
    } else {
      empty_slots(take);
    }
  }
  passed_ = passed;
  for (std::size_t at = 0; at < adds.size(); at += kJoinedAtOnce) {
    join({adds.words.subspan(at, std::min(kJoinedAtOnce, adds.size() - at)), adds.wide});
    if (size_ >= kGivenAtOnce || wide_size_ >= kJoinedAtOnce) {
      give(take);
    }
  }
}

/// Whether an add finds its key is anyone's guess, so no branch depends on that.
void Combiner::join(PackedAdds adds) {
  // A sum must not outgrow a narrow word of the tick, or carry from the packets into the bytes.
  constexpr Word kTooMany = (Word{1} << PackedAdds::kKeyAt) - (Word{1} << AddWords::kTagAt);
  constexpr Word kCarry = Word{1} << PackedAdds::kBytesAt;
  std::size_t size = size_;
  for (std::size_t nth = 0; nth < adds.size(); ++nth) {
    const Word word = adds.words[nth];
    if ((word & PackedAdds::kWide) != 0) [[unlikely]] {
      wide_[wide_size_] = adds[nth].counts;
      out_[size++] = (word & ~Word{UINT32_MAX}) | PackedAdds::kWide | wide_size_++;
      continue;
    }
    Word& slot = slots_[(raw(PackedAdds::key_of(word)) * 0x9E37'79B1U) >> (32 - kSlotBits)];
    const Word old = slot;
    const Word sum = old + (word & UINT32_MAX);
    const Word unfit = ((old ^ word) >> PackedAdds::kKeyAt) | (sum & kTooMany) | ((old ^ word ^ sum) & kCarry);
    const Word joins = static_cast<Word>(unfit != 0) - 1;
    slot = word ^ ((word ^ sum) & joins);
    out_[size] = old;
    size += static_cast<std::size_t>((old & ~joins) != 0);
  }
  size_ = size;
}

void Combiner::give(const Take& take) {
  if (size_ > 0 && passed_) {
    given_ += size_;
    take({std::span(out_).first(std::exchange(size_, 0)), wide_}, *passed_);
  }
  wide_size_ = 0;
}

void Combiner::empty_slots(const Take& take) {
  std::size_t size = size_;
  for (Word& slot : slots_) {
    out_[size] = slot;
    size += static_cast<std::size_t>(std::exchange(slot, 0) != 0);
  }
  size_ = size;
  give(take);
  passed_.reset();
}

std::size_t Combiner::finish(const Take& take) {
  if (passed_) {
    empty_slots(take);
  }
  return std::exchange(given_, 0);
}

}  // namespace tallycast
