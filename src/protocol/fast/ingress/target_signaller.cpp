#include "protocol/fast/ingress/target_signaller.hpp"

namespace tallycast {
namespace {

/// The memory for so many adds in a tick is touched at the start. More are a scan, of which only the heavy get keys.
constexpr std::size_t kUsualAdds = 32'768;
constexpr std::size_t kAddedAtOnce = 1024;

}  // namespace

TargetSignaller::TargetSignaller(Context& context, std::uint32_t run, Time now)
    : seed_(hash_of({.high = run}, 0)),
      index_(2 * TargetAdder::kQueue),
      hashes_(TargetAdder::kQueue),
      signaller_(context, tick_, run, now) {
  tick_.targets.resize(kUsualAdds);
  entries_.reserve(kAddedAtOnce);
  signaller_.make_room(0, kUsualAdds);
}

void TargetSignaller::set_limits(std::span<const TargetLimit> limits) {
  TargetTable table(limits);
  std::vector<Rate> rates;
  for (const std::optional<RateLimit>& block : table.blocks()) {
    rates.push_back(block.value_or(RateLimit{}).rate);
  }
  offers_.offer({std::move(table), rates.empty() ? KeyLimits() : KeyLimits(rates, kLentKeyBits)});
}

void TargetSignaller::end_tick(Ways ways, Time now) {
  if (Offer* const offer = offers_.take()) {
    std::swap(table_, offer->table);
    signaller_.swap_limits(0, offer->limits);
    tick_.digest = table_.digest();
  }
  collect(now);
  if (adder_.take_overflow()) {
    signaller_.note_omitted(0);
  }
  ways.count = table_.empty() ? 0 : ways.count;
  signaller_.end_tick(ways, now);
}

void TargetSignaller::collect(Time now) {
  const std::size_t waiting = adder_.waiting();
  const std::size_t slots = std::bit_ceil(2 * waiting);
  const bool is_scan = waiting > kUsualAdds;
  const Sieve::Buckets buckets = is_scan ? sift(waiting) : Sieve::Buckets{};
  const Key* hash = hashes_.data();
  std::fill_n(index_.begin(), slots, 0);
  tick_.targets.clear();
  tick_.longest_label = 0;
  TargetAdder::Mark mark;
  const auto hand_over = [&](const TargetAdder::Mark& next) {
    if (!entries_.empty()) {
      signaller_.note_sampled(0, mark.sampling, mark.largest_sample);
      signaller_.add(0, entries_, mark.passed, mark.sampling > 1 ? Lanes::kBoth : Lanes::kUnsampled);
      entries_.clear();
    }
    mark = next;
  };
  std::uint32_t limit = 0;
  const TargetTable::Row* row = nullptr;
  adder_.collect(waiting, now, hand_over, [&](const RateTarget& target, Counts counts) {
    if (is_scan && !buckets.keeps(*hash++)) {
      return;
    }
    row = std::exchange(limit, target.limit) == target.limit ? row : table_.find(limit);
    if (row != nullptr) {
      entries_.push_back({lent_key(row->block, lend(target, slots)), counts});
    }
    if (entries_.size() == kAddedAtOnce) {
      hand_over(mark);
    }
  });
  hand_over(mark);
}

Sieve::Buckets TargetSignaller::sift(std::size_t adds) {
  return signaller_.sift(0, adds, [&](const Sieve::Buckets buckets) {
    Key* hash = hashes_.data();
    std::uint32_t limit = 0;
    rates::Scale scale;
    float seconds = 0;
    adder_.look(adds, [&, seed = seed_](const RateTarget& target, const Counts& counts) {
      if (std::exchange(limit, target.limit) != target.limit) {
        const TargetTable::Row* const row = table_.find(limit);
        scale = row != nullptr ? row->scale : rates::Scale{};
        seconds = row != nullptr ? std::chrono::duration<float>(row->window).count() : 0;
      }
      *hash = static_cast<Key>(hash_of(target, seed));
      buckets.of(*hash++) +=
          seconds * scale.share({static_cast<float>(counts.bytes), static_cast<float>(counts.packets)});
    });
  });
}

std::uint32_t TargetSignaller::lend(const RateTarget& target, std::size_t slots) {
  for (std::size_t slot = hash_of(target, seed_);; ++slot) {
    std::uint32_t& found = index_[slot & (slots - 1)];
    if (found == 0) {
      tick_.targets.push_back(target);
      tick_.longest_label = std::max(tick_.longest_label, label_bytes(target));
      found = static_cast<std::uint32_t>(tick_.targets.size());
      return found - 1;
    }
    if (tick_.targets[found - 1] == target) {
      return found - 1;
    }
  }
}

}  // namespace tallycast
