#include "protocol/fast/ingress/tick_counts.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "tallycast/rates.hpp"

namespace tallycast {
namespace {

/// A long interval is widened by up to this part of it, so that those of one tick share few slices.
constexpr std::uint64_t kWidenedPart = 32;
/// The held counts wait for memory at the start of each batch.
constexpr std::size_t kSpilledAtOnce = 2048;
static_assert(kMaxKeys + kMostSums <= 1U << AddWords::kKeyBits);
static_assert(kMaxInterval / kBin * (kWidenedPart + 2) / kWidenedPart <= UINT16_MAX);

TickCounts::Bins bins_of(const Period& passed, const BinGrid& grid) {
  if (passed.from == Time{} || passed.from < passed.to - kMaxInterval) {
    return {};
  }
  const auto bins_back = [&grid](Time time) {
    return static_cast<std::uint64_t>(std::max(grid.newest_ends - Duration(1) - time, Duration{}) / kBin);
  };
  const Time from = std::min(passed.from + BinGrid::kHeadStart, passed.to);
  const std::uint64_t newest = bins_back(std::max(from, passed.to - grid.overhang));
  const std::uint64_t exact = bins_back(from) - newest + 1;
  if (newest >= TickCounts::kMostBins || newest + exact > grid.open) {
    return {};
  }
  const std::uint64_t count = ((exact - 1) | (std::bit_floor((exact / kWidenedPart) | 1U) - 1)) + 1;
  return {static_cast<std::uint16_t>(count), static_cast<std::uint16_t>(newest)};
}

}  // namespace

template <typename Adds>
void TickCounts::add(Adds adds, Period passed, Lanes lanes, const SumGroups& groups) {
  if (adds.size() == 0) {
    return;
  }
  if (runs_.empty() || runs_.back().passed != passed || runs_.back().lanes != lanes) {
    runs_.push_back({passed, lanes});
  }
  runs_.back().total += adds_.add(adds, static_cast<std::uint32_t>(runs_.size() - 1));
  if (groups.size() > 0) {
    add_to_sums(adds, groups);
  }
}

template void TickCounts::add(PackedAdds, Period, Lanes, const SumGroups&);
template void TickCounts::add(std::span<const Entry>, Period, Lanes, const SumGroups&);

void TickCounts::add_to_sums(const auto& adds, const SumGroups& groups) {
  sums_.resize(groups.size());
  for (std::size_t nth = 0; nth < adds.size(); ++nth) {
    const Entry entry = adds[nth];
    for (const std::uint32_t sum : groups.of(entry.key)) {
      if (sums_[sum] == Counts{}) {
        touched_sums_.push_back(sum);
      }
      sums_[sum] += entry.counts;
    }
  }
  for (const std::uint32_t sum : touched_sums_) {
    adds_.add(std::array{Entry{Key{keys_ + sum}, std::exchange(sums_[sum], {})}},
              static_cast<std::uint32_t>(runs_.size() - 1));
  }
  touched_sums_.clear();
}

void TickCounts::thin(Sieve& sieve, const KeyLimits& limits, const Sieve::Terms& terms, const Spill& spill) {
  const Sieve::Buckets buckets = sieve.weigh(adds_, limits, terms);
  note_thinned(buckets.level);
  const bool all_are_exact = limits.sums().size() == 0 && !has_fast_only();
  const auto take = [&](std::span<const AddWords::Word> light) {
    std::array<Entry, kSpilledAtOnce> entries;
    for (std::size_t at = 0; at < light.size(); at += entries.size()) {
      const std::span words = light.subspan(at, std::min(entries.size(), light.size() - at));
      adds_.open(words, entries.data());
      std::size_t count = all_are_exact ? words.size() : 0;
      for (std::size_t nth = count; nth < words.size(); ++nth) {
        entries[count] = entries[nth];
        count += is_exact(words[nth]) ? 1 : 0;
      }
      spill(std::span(entries).first(count));
    }
  };
  adds_.thin([buckets](Key key) { return buckets.keeps(key); }, take, static_cast<std::uint32_t>(runs_.size() - 1));
  kept_ = adds_.size();
}

std::span<const Entry> TickCounts::finish(const BinGrid& grid, bool has_samples) {
  dating_ = {.is_mixed = has_samples && std::ranges::count(runs_, Lanes::kUnsampled, &Run::lanes) > 0};
  intervals_.clear();
  for (Run& run : runs_) {
    run.bins = bins_of(run.passed, grid);
    run.bins.newest |= dating_.is_mixed && run.lanes != Lanes::kUnsampled ? Bins::kOfSamples : 0;
    run.bit = run.bins.count == 1 && run.bins.newest < 32 ? 1U << run.bins.newest : UINT32_MAX;
    dating_.omits = dating_.omits || (run.bins.count == 0 && run.passed.to != Time{});
    if (run.bins.count > 0 && !run.bins.is_plain()) {
      dating_.longest = std::max(dating_.longest, run.bins.count > 1 ? run.passed.to - run.passed.from : Duration{});
      intervals_.push_back(run.bins);
    }
  }
  std::ranges::sort(intervals_);
  dating_.intervals = intervals_.size() - std::ranges::unique(intervals_).size();
  return summed_ = adds_.sum();
}

void TickCounts::put_in_slice(std::size_t nth, InSlice& in) const {
  const std::span<const AddWords::Word> words = adds_.of_sum(nth);
  std::uint32_t bits = 0;
  for (const AddWords::Word word : words) {
    bits |= runs_[adds_.open(word).tag].bit;
  }
  const auto newest = static_cast<std::uint32_t>(std::countr_zero(bits));
  if (bits >> newest >> kBinsInSlice != 0) {
    in.newest = InSlice::kNoSlice;
    return;
  }
  // Most keys share the slices that are counted from the tick's newest bin.
  const std::uint32_t usual = newest - (newest % kBinsInSlice);
  const std::uint32_t last = bits >> usual >> kBinsInSlice == 0 ? usual : newest;
  Counts all;
  Counts first_two;
  Counts first;
  for (const AddWords::Word word : words) {
    const auto [counts, run] = adds_.open(word);
    const std::uint32_t bit = runs_[run].bit >> last;
    all += counts;
    first_two += bit > 1 ? counts : Counts{};
    first += bit > 2 ? counts : Counts{};
  }
  const auto amount_of = [](Counts counts) {
    return Amount{static_cast<float>(counts.bytes), static_cast<float>(counts.packets)};
  };
  in = {last, amount_of(first), amount_of(first_two), amount_of(all)};
}

TickCounts::Split TickCounts::split(std::size_t nth) {
  std::fill_n(bins_.begin(), std::exchange(used_bins_, 0), Amount{});
  across_bins_.clear();
  const auto place_of = [this](Bins bins) -> Amount& {
    if (bins.is_plain()) [[likely]] {
      used_bins_ = std::max<std::size_t>(used_bins_, bins.newest + 1);
      return bins_[bins.newest];
    }
    const auto found = std::ranges::lower_bound(across_bins_, bins, {}, &std::pair<Bins, Amount>::first);
    return (found != across_bins_.end() && found->first == bins ? found : across_bins_.insert(found, {bins, {}}))
        ->second;
  };
  for (const AddWords::Word word : adds_.of_sum(nth)) {
    const auto [counts, run] = adds_.open(word);
    if (const Bins bins = runs_[run].bins; bins.count > 0) {
      Amount& amount = place_of(bins);
      amount.bytes += static_cast<float>(counts.bytes);
      amount.packets += static_cast<float>(counts.packets);
    }
  }
  return {std::span(bins_).first((used_bins_ + kBinsInSlice - 1) / kBinsInSlice * kBinsInSlice), across_bins_};
}

std::span<const Entry> TickCounts::of_keys() const {
  if (summed_.empty() || raw(summed_.back().key) < keys_) {
    return summed_;
  }
  return {summed_.begin(), std::ranges::lower_bound(summed_, Key{keys_}, {}, &Entry::key)};
}

std::pair<Counts, LastingTotals> TickCounts::totals() const {
  Counts brief;
  double bytes = 0;
  double packets = 0;
  double in_bin = 0;
  for (const auto& [passed, lanes, bins, bit, total] : runs_) {
    if (kBin * bins.count >= kLastingInterval) {
      bytes += static_cast<double>(total.bytes);
      packets += static_cast<double>(total.packets);
      in_bin +=
          (static_cast<double>(total.bytes) + static_cast<double>(total.packets)) * kBin / (passed.to - passed.from);
    } else if (bins.count > 0) {
      brief += total;
    }
  }
  return {brief == Counts{} ? Counts{.packets = 1} : brief,
          {Single::of(bytes), Single::of(packets),
           static_cast<std::uint16_t>(in_bin > 0 ? (bytes + packets) / in_bin : 0)}};
}

std::span<const Entry> TickCounts::take() {
  std::span<const Entry> taken = of_keys();
  if (has_fast_only()) {
    for (const AddWords::Word word : adds_.all()) {
      if (is_exact(word)) {
        exact_.add(std::array{Entry{AddWords::key_of(word), adds_.open(word).counts}});
      }
    }
    taken = exact_.sum();
    exact_.clear();
  }
  adds_.clear();
  runs_.clear();
  summed_ = {};
  kept_ = 0;
  thinned_last_ = thinned_before_ = 0;
  return taken;
}

}  // namespace tallycast
