#include "state/totals.hpp"

#include <algorithm>
#include <bit>

namespace tallycast {
namespace {

// A residual has 20 bits of bytes, a carry bit, 10 bits of packets and another carry bit.
constexpr unsigned kBytesBits = 20;
constexpr unsigned kPacketsBits = 10;
constexpr unsigned kPacketsAt = kBytesBits + 1;
/// A marked key keeps its carry bit set, so that every entry for it spills.
constexpr std::uint32_t kMarked = 1U << kBytesBits;

Counts unpack(std::uint32_t residual) { return {residual & (kMarked - 1), residual >> kPacketsAt}; }

std::uint32_t guard_for(Counts step) {
  const auto below = [](std::uint64_t limit, unsigned bits) {
    return static_cast<std::uint32_t>(std::bit_floor(std::clamp<std::uint64_t>(limit, 1, 1U << bits))) - 1;
  };
  return ~(below(step.bytes, kBytesBits) | (below(step.packets, kPacketsBits) << kPacketsAt));
}

}  // namespace

Totals::Totals(std::uint32_t keys)
    : residuals_(keys, Touch::kNow), bases_(keys, Touch::kNow), guard_(guard_for({UINT64_MAX, UINT64_MAX})) {}

std::optional<std::uint32_t> Totals::merge(Bytes block, KeyRange keys) {
  const std::optional<std::span<Entry>> entries = decode_block(block, keys, decoded_);
  passed_ = {};
  sum_ = {};
  if (!entries) {
    return std::nullopt;
  }
  pristine_ = false;
  std::uint32_t* const residuals = residuals_.all().data();
  Counts all;
  for (const Entry& entry : *entries) {
    __builtin_prefetch(residuals + raw(entry.key), 1);
    all += entry.counts;
  }
  sum_ = all;
  // Which entries spill cannot be predicted, so this loop has no branch on it.
  const std::uint32_t guard = guard_;
  std::size_t spills = 0;
  for (const Entry& entry : *entries) {
    const std::uint32_t old = residuals[raw(entry.key)];
    const auto sum = static_cast<std::uint32_t>(old + entry.counts.bytes + (entry.counts.packets << kPacketsAt));
    const bool over =
        ((sum & guard) | (entry.counts.bytes >> kBytesBits) | (entry.counts.packets >> kPacketsBits)) != 0;
    residuals[raw(entry.key)] = sum ^ ((sum ^ old) & -static_cast<std::uint32_t>(over));
    spilled_[spills] = entry;
    spills += over ? 1 : 0;
  }
  const std::span<const Entry> spilled = std::span(spilled_).first(spills);
  for (const Entry& entry : spilled) {
    spill(entry.key, entry.counts);
  }
  passed_ = pass_all_ ? *entries : spilled;
  return entries->size();
}

void Totals::spill(Key key, Counts more) {
  Counts& base = bases_[raw(key)];
  if (frozen_ && raw(key) >= frozen_->next_key) [[unlikely]] {
    frozen_->bases.try_emplace(key, base);
  }
  std::uint32_t& residual = residuals_[raw(key)];
  base += more += unpack(residual);
  residual &= kMarked;
}

Counts Totals::get(Key key) const { return unpack(residuals_[raw(key)]) += bases_[raw(key)]; }

void Totals::set_step(Counts step) {
  guard_ = guard_for(step);
  pass_all_ = false;
}

void Totals::mark(Key key) {
  if (raw(key) < keys()) {
    spill(key, {});
    residuals_[raw(key)] = kMarked;
  }
}

void Totals::unmark(Key key) {
  if (raw(key) < keys()) {
    residuals_[raw(key)] &= ~kMarked;
  }
}

void Totals::clear() {
  frozen_.reset();
  if (!pristine_) {
    std::ranges::fill(bases_.all(), Counts{});
    for (std::uint32_t& residual : residuals_.all()) {
      residual &= kMarked;
    }
  }
}

void Totals::restore(std::span<const Entry> entries) {
  pristine_ = false;
  for (const Entry& entry : entries) {
    bases_[raw(entry.key)] += entry.counts;
  }
}

void Totals::freeze() { std::ranges::copy(residuals_.all(), frozen_.emplace(keys()).residuals.all().begin()); }

bool Totals::read_frozen(std::uint32_t count, std::vector<Entry>& out) {
  if (!frozen_) {
    return false;
  }
  const std::uint32_t begin = frozen_->next_key;
  const std::uint32_t end = frozen_->next_key = begin + std::min(count, keys() - begin);
  // The old bases are swapped in for the scan, which spares it a lookup for each key.
  const auto swap_changed = [&] {
    for (auto& [key, base] : frozen_->bases) {
      if (raw(key) < end) {
        std::swap(base, bases_[raw(key)]);
      }
    }
  };
  swap_changed();
  std::size_t size = out.size();
  out.resize(size + (end - begin));
  for (std::uint32_t key = begin; key < end; ++key) {
    out[size] = {Key{key}, unpack(frozen_->residuals[key]) += bases_[key]};
    size += (out[size].counts.bytes | out[size].counts.packets) != 0 ? 1 : 0;
  }
  out.resize(size);
  swap_changed();
  absl::erase_if(frozen_->bases, [end](const auto& changed) { return raw(changed.first) < end; });
  if (end == keys()) {
    frozen_.reset();
  }
  return frozen_.has_value();
}

}  // namespace tallycast
