#include "protocol/fast/meter/trickles.hpp"

#include <algorithm>

#include "protocol/wire/instructions.hpp"

namespace tallycast::rates {
namespace {

constexpr std::int64_t kBinsInSpan = 4;
constexpr std::uint64_t kSpansInPage = 8;
/// A slice reaches so many spans.
constexpr std::uint64_t kSpansOfSlice = kBinsInSpan + kBinsInSlice - 1;
/// A span is full at this many units, which leaves its byte a bit to overflow into.
constexpr float kFullSpan = 127;
constexpr std::uint64_t kOverflows = 0x8080'8080'8080'8080U;

TALLYCAST_CLONES void weigh_alike(const Slice& slice, Scale scale, float* __restrict units) {
  const std::uint8_t* const records = slice.records.data();
  for (std::size_t index = 0, size = slice.size(); index < size; ++index) {
    units[index] =
        scale.share(Amount::of(DatedCounts(load<DatedCounts::kBytes>(records + (index * DatedCounts::kBytes)))));
  }
}

/// A record that no bucket could hold fills none, or a carpet would let every light key pass.
TALLYCAST_CLONES void spread_over_spans(const Slice& slice, const float* units, std::uint64_t* __restrict loads) {
  const std::uint8_t* const records = slice.records.data();
  for (std::size_t index = 0, size = slice.size(); index < size; ++index) {
    const DatedCounts record(load<DatedCounts::kBytes>(records + (index * DatedCounts::kBytes)));
    const bool is_light = units[index] > 0 && units[index] < kFullSpan;
    const auto all = static_cast<std::uint32_t>(static_cast<int>(is_light ? units[index] + 1 : 0));
    // Rounded up, as parts of 63.
    const auto part = [all](std::uint32_t parts) { return ((all * parts) + DatedCounts::kParts - 1) * 16'645 >> 20U; };
    const std::uint32_t early = part(record.first()) | (part(record.first_two()) << 8U) | (all << 16U) | (all << 24U);
    const std::uint32_t late =
        part(DatedCounts::kParts - record.first()) | (part(DatedCounts::kParts - record.first_two()) << 8U);
    loads[index] = early | (std::uint64_t{late} << 32U);
  }
}

/// With `passes` all ones, it adds only a quarter. So a key that is just too heavy still has some records left out,
/// and a flood has none.
std::uint64_t poured(std::uint64_t spans, std::uint64_t load, std::uint64_t passes) {
  const std::uint64_t sums = spans + ((load & ~passes) | ((load >> 2U) & 0x3F3F'3F3F'3F3F'3F3FU & passes));
  const std::uint64_t over = sums & kOverflows;
  return (sums | (over - (over >> 7U))) & ~kOverflows;
}

}  // namespace

void Trickles::set_table(const Table& table, const SumKeys& sum_keys) {
  table_ = &table;
  sum_keys_ = &sum_keys;
  // So many spans cover a window.
  std::ranges::transform(table.windows(), fullness_.begin(), [](Duration window) {
    const std::int64_t spans = ((window / kBin) + kBinsInSpan - 1) / kBinsInSpan;
    return static_cast<float>(spans) / kCutPart;
  });
}

void Trickles::show(std::span<const Key> keys) {
  shown_.reset();
  std::ranges::for_each(keys, [this](Key key) { shown_.set(bucket_of(key)); });
}

std::uint64_t* Trickles::open(std::uint64_t number) {
  std::uint64_t& kept = numbers_.at(number % kPagesKept);
  std::uint64_t* const page = &pages_[number % kPagesKept * kBuckets];
  if (kept < number) {
    kept = number;
    std::fill_n(page, kBuckets, 0);
  }
  return kept == number ? page : nullptr;
}

void Trickles::weigh(const Slice& slice, float share) {
  const auto scale_of = [&](const Profile& profile) {
    const float units = kFullSpan * fullness_.at(profile.window) / share;
    return Scale{profile.scale.per_byte * units, profile.scale.per_packet * units};
  };
  units_.resize(std::max(units_.size(), slice.size()));
  loads_.resize(units_.size());
  light_.resize(units_.size());
  if (table_->is_plain()) {
    weigh_alike(slice, scale_of(table_->general()), units_.data());
  } else {
    for (std::size_t index = 0; index < slice.size(); ++index) {
      const Key key = slice[index].key();
      const Profile* const profile = raw(key) < kMaxKeys ? &table_->profile(key) : sum_keys_->find(key);
      units_[index] = profile != nullptr ? scale_of(*profile).share(Amount::of(slice[index])) : 0;
    }
  }
  spread_over_spans(slice, units_.data(), loads_.data());
}

Bytes Trickles::pass(const Piece& piece) {
  const Slice& slice = piece.slice;
  // Samples are judged by their number, and an interval may lie in any number of spans.
  if (slice.size() == 0 || slice.interval_bins > 0 || piece.sampling > 1) {
    return slice.records;
  }
  // Spans are numbered by their last bins.
  const std::uint64_t skipped = slice.first_bin % kSpansInPage;
  const bool is_in_two = skipped + kSpansOfSlice > kSpansInPage;
  std::uint64_t* const early = open((slice.first_bin / kSpansInPage) + 1);
  std::uint64_t* const late = is_in_two ? open((slice.first_bin / kSpansInPage) + 2) : early;
  if (early == nullptr || late == nullptr) [[unlikely]] {
    return slice.records;
  }
  weigh(slice, piece.region_share);
  passed_.resize(std::max(passed_.size(), slice.records.size()));
  std::uint8_t* end = passed_.data();
  // Stores of bytes could change the members, as far as the compiler knows.
  const Slice records = slice;
  const std::uint64_t* const loads = loads_.data();
  std::uint32_t* const light = light_.data();
  std::size_t count = 0;
  for (std::uint32_t index = 0; index < records.size(); ++index) {
    const auto is_light = static_cast<std::size_t>(loads[index] != 0);
    store<DatedCounts::kBytes>(end, records[index].word());
    end += (1 - is_light) * DatedCounts::kBytes;
    light[count] = index;
    count += is_light;
  }
  for (const std::uint32_t index : std::span(light, count)) {
    __builtin_prefetch(early + bucket_of(records[index].key()), 1);
    __builtin_prefetch(late + bucket_of(records[index].key()), 1);
  }
  // The pages are one if the slice lies in one, and the second store then counts.
  const unsigned early_shift = 8 * skipped;
  const unsigned late_shift = is_in_two ? 8 * (kSpansInPage - skipped) : 56;
  for (const std::uint32_t index : std::span(light, count)) {
    const DatedCounts record = records[index];
    const std::uint32_t bucket = bucket_of(record.key());
    const std::array spans{early[bucket], late[bucket]};
    const std::array load{loads[index] << early_shift, loads[index] >> late_shift};
    const std::uint64_t objections =
        (((spans[0] + load[0]) | (spans[1] + load[1])) & kOverflows) | static_cast<std::uint64_t>(shown_[bucket]);
    const std::uint64_t passes = -static_cast<std::uint64_t>(objections != 0);
    late[bucket] = poured(spans[1], load[1], passes);
    early[bucket] = poured(spans[0], load[0], passes);
    store<DatedCounts::kBytes>(end, record.word());
    end += passes & DatedCounts::kBytes;
  }
  return {passed_.data(), end};
}

}  // namespace tallycast::rates
