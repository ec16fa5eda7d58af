#include "protocol/fast/meter/cells.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

#include "protocol/base/invariant.hpp"

namespace tallycast::rates {
namespace {

constexpr unsigned kKeyBits = 27;
/// A slice reaches no more windows than two pages are sure to hold.
constexpr std::size_t kPagesOfSlice = 2;
/// Records are unpacked in runs of this many, which the compiler turns into vector instructions.
constexpr std::size_t kRun = 16;
constexpr std::size_t kLanes = sizeof(Cell) / sizeof(float);

using Floats4 = float __attribute__((vector_size(16)));
using Floats8 = float __attribute__((vector_size(32)));
using Floats16 = float __attribute__((vector_size(64)));

std::uint32_t tag_of(std::uint32_t key, std::int64_t page) {
  return key | (static_cast<std::uint32_t>(page) << kKeyBits);
}

/// Whether any lane is negative.
inline bool any_sign(const Floats4& lanes) {
  const auto halves = std::bit_cast<std::array<std::uint64_t, 2>>(lanes);
  return ((halves[0] | halves[1]) & 0x8000'0000'8000'0000U) != 0;
}
#ifdef __x86_64__
TALLYCAST_AVX2 inline bool any_sign(const Floats8& lanes) { return _mm256_movemask_ps(lanes) != 0; }
TALLYCAST_AVX512 inline bool any_sign(const Floats16& lanes) { return _mm512_cmplt_ps_mask(lanes, Floats16{}) != 0; }
#endif

/// What a slice adds to the cells of one page, in vectors of any width.
template <typename Floats>
class Weights {
 public:
  /// The page's first window begins `begin` bins after the slice. `interval` is Slice::interval_bins.
  [[gnu::always_inline]] Weights(std::int64_t begin, std::int64_t stride, std::int64_t bins, std::int64_t interval) {
    constexpr auto kEnd = std::int64_t{kBinsInSlice};
    // A window gets the part of a record that passed by its end, less the part that passed before it began.
    std::array<std::array<float, kLanes>, 4> plain{};
    for (std::size_t lane = 0; lane < 2 * Cell::kWindows; lane += 2, begin += stride) {
      const auto holds = [&](std::int64_t bin) {
        return static_cast<float>(interval == 0 ? bin >= begin && bin < begin + bins
                                                : kEnd - interval >= begin && kEnd <= begin + bins);
      };
      plain[0][lane] = plain[0][lane + 1] = holds(0) - holds(1);
      plain[1][lane] = plain[1][lane + 1] = holds(1) - holds(2);
      plain[2][lane] = plain[2][lane + 1] = holds(2);
      plain[3][lane] = plain[3][lane + 1] = std::max({holds(0), holds(1), holds(2)});
    }
    std::memcpy(&lanes_, &plain, sizeof(plain));
  }

  /// `amount` and `scale` are pairs of floats. True if a window that the slice reaches is then past the bar.
  [[gnu::always_inline]] bool add(Cell& cell, std::uint64_t amount, float first, float first_two, std::uint64_t scale,
                                  float bar) const {
    using Words = decltype(Floats{} < Floats{});
    using Pairs [[gnu::vector_size(sizeof(Floats))]] = std::uint64_t;
    constexpr std::array<std::int32_t, kLanes> kIsSum{-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1};
    const auto& [of_first, of_first_two, of_all, reached] = lanes_;
    Words past{};
#pragma GCC unroll 4
    for (std::size_t part = 0; part < kParts; ++part) {
      std::byte* const place = reinterpret_cast<std::byte*>(&cell) + (part * sizeof(Words));
      Words words;
      Words is_sum;
      std::memcpy(&words, place, sizeof(Words));
      std::memcpy(&is_sum, &kIsSum[part * kLanes / kParts], sizeof(Words));
      const Floats weight = (first * of_first[part]) + of_all[part] + (first_two * of_first_two[part]);
      const Floats sums = (Floats)(words & is_sum) + ((Floats)(Pairs{} + amount) * weight);
      past |= (Words)(bar - (sums * (Floats)(Pairs{} + scale) * reached[part]));
      words = ((Words)sums & is_sum) | (words & ~is_sum);
      std::memcpy(place, &words, sizeof(Words));
    }
    return any_sign((Floats)past);
  }

 private:
  static constexpr std::size_t kParts = sizeof(Cell) / sizeof(Floats);

  std::array<std::array<Floats, kParts>, 4> lanes_;
};

}  // namespace

/// A slice's records, unpacked.
// NOLINTNEXTLINE(*-member-init): only what is written is read.
struct Cells::Batch {
  template <typename T>
  using Column = std::array<T, kBatch>;

  std::int64_t first_bin;
  std::int64_t interval_bins;
  std::size_t size;
  std::span<const Scale> scales;
  bool sampled;
  Column<std::uint32_t> keys;
  Column<std::uint32_t> slots;
  Column<std::array<float, 2>> amounts;
  Column<float> firsts;
  Column<float> first_twos;
};

Cells::Cells(Duration window, Room room, Instructions instructions)
    : bins_(in_whole_bins(window) / kBin),
      stride_(stride_of(window) / kBin),
      room_(room),
      index_bits_(std::bit_width(std::max(room.keys, room.later_keys) - 1)),
      instructions_(instructions),
      index_(std::size_t{std::bit_ceil(room.keys)} << room.page_bits, room.reserved > 0 ? Touch::kNow : Touch::kLater),
      memory_(room.most, Touch::kInBulk) {
  index_.grow(std::size_t{1} << (index_bits_ + room.page_bits), Touch::kLater);
  free_.reserve(room.most / kChunk);
  for (; used_ < std::min(room.reserved, room.most); used_ += kChunk) {
    free_.push_back(std::fill_n(&memory_[used_], kChunk, Cell{}) - kChunk);
  }
  alarms_.reserve(kPagesOfSlice * kBatch);
}

void Cells::set_bars(float warm, float limit) { bars_ = {warm, limit, -1, std::numeric_limits<float>::infinity()}; }

/// The first cell of the key's chain, or a new one if the page is younger than that. It does not branch on which, since
/// that is anyone's guess.
[[gnu::always_inline]] inline Cell* Cells::place(std::uint32_t& latest, std::uint32_t from, std::uint32_t tag) {
  const std::uint32_t next = next_;
  const std::uint32_t back = next - latest;
  const auto is_new = static_cast<std::uint32_t>(latest - from >= next - from);
  Cell& fresh = at(next);
  Cell& cell = at(latest += back & -is_new);
  __builtin_prefetch(&cell, 1);
  next_ = next + is_new;
  fresh.tag = tag;
  fresh.word = back << Cell::kBackAt;
  return &cell;
}

/// One pass fetches the slots and the next the cells, so that the misses of each overlap.
template <typename Floats, std::size_t kPages>
[[gnu::always_inline]] inline void Cells::add_to_pages(const Batch& batch, std::int64_t first_page) {
  const std::array froms{open(first_page), open(first_page + kPages - 1)};
  const std::int64_t begin = (first_page * Cell::kWindows * stride_) - kBias - batch.first_bin;
  const std::array<Weights<Floats>, 2> weights{
      {{begin, stride_, bins_, batch.interval_bins},
       {begin + (Cell::kWindows * stride_), stride_, bins_, batch.interval_bins}}};
  std::uint32_t* const index = &index_[0];
  const std::array turns{turn_of(first_page), turn_of(first_page + 1)};
  const std::size_t size = batch.size;
  const std::size_t scale_mask = batch.scales.size() == 1 ? 0 : SIZE_MAX;
  Batch::Column<std::array<Cell*, kPages>> cells;  // NOLINT(*-member-init): only what is written is read.
  for (std::size_t record = 0; record < size; ++record) {
    __builtin_prefetch(&index[batch.slots[record]], 1);
  }
  for (std::size_t record = 0; record < size; ++record) {
#pragma GCC unroll 2
    for (std::size_t nth = 0; nth < kPages; ++nth) {
      const std::int64_t page = first_page + static_cast<std::int64_t>(nth);
      cells[record][nth] = place(index[batch.slots[record] + turns[nth]], froms[nth], tag_of(batch.keys[record], page));
    }
  }
  for (std::size_t record = 0; record < size; ++record) {
    const auto amount = std::bit_cast<std::uint64_t>(batch.amounts[record]);
    const auto scale = std::bit_cast<std::uint64_t>(batch.scales[record & scale_mask]);
    const float first = batch.firsts[record];
    const float first_two = batch.first_twos[record];
    const std::uint32_t key = batch.keys[record];
#pragma GCC unroll 2
    for (std::size_t nth = 0; nth < kPages; ++nth) {
      const std::int64_t page = first_page + static_cast<std::int64_t>(nth);
      Cell* cell = cells[record][nth];
      if (cell->tag != tag_of(key, page)) [[unlikely]] {
        cell = &find_or_make(Key{key}, page);
      }
      if (weights[nth].add(*cell, amount, first, first_two, scale, bars_[raw(cell->bar())])) [[unlikely]] {
        alarms_.push_back({cell, page, static_cast<std::uint32_t>(record)});
      }
    }
  }
  for (std::size_t record = 0; batch.sampled && record < size; ++record) {
    for (std::int64_t page = first_page; page < first_page + std::int64_t{kPages}; ++page) {
      find_or_make(Key{batch.keys[record]}, page).word |= Cell::kSampled;
    }
  }
}

template <typename Floats>
[[gnu::always_inline]] inline void Cells::add_with(const Slice& slice, std::span<const Scale> scales, bool sampled) {
  Batch batch;
  batch.first_bin = static_cast<std::int64_t>(slice.first_bin);
  batch.interval_bins = slice.interval_bins;
  batch.size = slice.size();
  batch.scales = scales;
  batch.sampled = sampled;
  const unsigned index_bits = index_bits_;
  const unsigned skipped_bits = room_.skipped_bits;
  const unsigned page_bits = room_.page_bits;
  for (std::size_t run = 0; run < batch.size; run += kRun) {
    std::array<std::uint64_t, kRun> words{};
    std::array<std::array<float, kRun>, 2> counts;  // NOLINT(*-member-init): the loop fills it.
    const std::size_t count = batch.size - run;
    count >= kRun ? std::memcpy(&words, &slice.records[run * DatedCounts::kBytes], sizeof(words))
                  : std::memcpy(&words, &slice.records[run * DatedCounts::kBytes], count * DatedCounts::kBytes);
    for (std::size_t within = 0; within < kRun; ++within) {
      constexpr float kPart = 1.0F / DatedCounts::kParts;
      const DatedCounts record(words[within]);
      batch.keys[run + within] = raw(record.key());
      batch.slots[run + within] = slot_of(raw(record.key()) >> skipped_bits, index_bits, page_bits);
      counts[0][within] = record.bytes();
      counts[1][within] = record.packets();
      batch.firsts[run + within] = static_cast<float>(static_cast<int>(record.first())) * kPart;
      batch.first_twos[run + within] = static_cast<float>(static_cast<int>(record.first_two())) * kPart;
    }
    for (std::size_t within = 0; within < kRun; ++within) {
      batch.amounts[run + within][0] = counts[0][within];
      batch.amounts[run + within][1] = counts[1][within];
    }
  }
  const auto [earliest, latest] = windows_of(slice);
  const std::int64_t first = earliest / Cell::kWindows;
  const std::int64_t last = latest / Cell::kWindows;
  TALLYCAST_ASSERT(last - first < std::int64_t{kPagesOfSlice});
  first == last ? add_to_pages<Floats, 1>(batch, first) : add_to_pages<Floats, 2>(batch, first);
}

std::uint32_t Cells::open(std::int64_t page) {
  Page& kept = pages_[page % kPagesKept];
  kept = kept.number == page ? kept : Page{page, next_};
  overflowed_ = overflowed_ || page <= lost_page_;
  return kept.from;
}

void Cells::add_plain(const Slice& slice, std::span<const Scale> scales, bool sampled) {
  add_with<Floats4>(slice, scales, sampled);
}

#ifdef __x86_64__
TALLYCAST_AVX2 void Cells::add_avx2(const Slice& slice, std::span<const Scale> scales, bool sampled) {
  add_with<Floats8>(slice, scales, sampled);
}

TALLYCAST_AVX512 void Cells::add_avx512(const Slice& slice, std::span<const Scale> scales, bool sampled) {
  add_with<Floats16>(slice, scales, sampled);
}
#endif

std::span<const Cells::Alarm> Cells::add(const Slice& slice, std::span<const Scale> scales, bool sampled) {
  TALLYCAST_ASSERT(slice.size() <= kBatch);
  alarms_.clear();
  if (!can_hold(slice)) {
    return {};
  }
  make_room();
#ifdef __x86_64__
  if (instructions_ != Instructions::kPlain) {
    instructions_ == Instructions::kAvx2 ? add_avx2(slice, scales, sampled) : add_avx512(slice, scales, sampled);
    return alarms_;
  }
#endif
  add_plain(slice, scales, sampled);
  return alarms_;
}

Cell* Cells::find(Key key, std::int64_t page) const {
  const Page& kept = pages_[page % kPagesKept];
  // Positions and distances wrap, so a slot that was long idle may lead into another's chain. The tags tell.
  for (std::uint32_t position = slot(raw(key), page);
       kept.number == page && position - kept.from < next_ - kept.from;) {
    Cell& cell = at(position);
    if (cell.tag == tag_of(raw(key), page)) {
      return &cell;
    }
    const std::uint32_t back = cell.word >> Cell::kBackAt;
    position = back == 0 ? next_ : position - back;
  }
  return nullptr;
}

Cell& Cells::find_or_make(Key key, std::int64_t page) {
  if (Cell* const found = find(key, page)) {
    return *found;
  }
  Cell& cell = at(next_);
  cell.tag = tag_of(raw(key), page);
  cell.word = (next_ - std::exchange(slot(raw(key), page), next_)) << Cell::kBackAt;
  ++next_;
  return cell;
}

Cells::Peak Cells::fullest(const Cell& cell, std::int64_t page, std::int64_t first, Scale scale) const {
  Peak peak;
  std::int64_t fullest = first;
  for (std::int64_t window = std::max(first, page * Cell::kWindows); window < (page + 1) * Cell::kWindows; ++window) {
    const Amount sum = cell.sums[window - (page * Cell::kWindows)];
    peak.amount = {std::max(peak.amount.bytes, sum.bytes), std::max(peak.amount.packets, sum.packets)};
    fullest = scale.share(sum) >= peak.share ? window : fullest;
    peak.share = std::max(peak.share, scale.share(sum));
  }
  peak.end = end_of(fullest);
  return peak;
}

Time Cells::calm_from(const Cell& cell, std::int64_t page, Scale scale, float share) const {
  std::int64_t next = Cell::kWindows;
  while (next > 0 && scale.share(cell.sums[next - 1]) <= share) {
    --next;
  }
  return end_of((page * Cell::kWindows) + next) - window();
}

std::pair<Period, Amount> Cells::passed(const Cell& cell, std::int64_t page) const {
  const std::int64_t windows_of_bin = (bins_ + stride_ - 1) / stride_;
  Period period{Time::max(), Time::min()};
  Amount amount;
  for (std::int64_t number = page * Cell::kWindows; const Amount sum : cell.sums) {
    if (sum.bytes + sum.packets > 0) {
      period = {std::min(period.from, end_of(number) - window()), end_of(number)};
      amount.add(sum, 1 / static_cast<float>(windows_of_bin));
    }
    ++number;
  }
  return {period, amount};
}

/// Touching fresh memory can take milliseconds, so a large meter gives up pages that nobody has needed instead.
void Cells::make_room() {
  while (ready_ - next_ <= kPagesOfSlice * kBatch) {
    if (!free_.empty()) {
      // This also brings the cells into the cache.
      std::memset(static_cast<void*>(free_.back()), 0, kChunk * sizeof(Cell));
      chunks_[ready_ / kChunk % chunks_.size()] = free_.back();
      free_.pop_back();
      ready_ += kChunk;
      continue;
    }
    const auto age = [this](Page page) { return page.number == 0 ? 0 : next_ - page.from + 1; };
    Page& oldest = *std::ranges::max_element(pages_, {}, age);
    if (used_ < room_.most && (used_ < room_.cheap || oldest.number == 0 || end_of_page(oldest.number) >= needed_)) {
      free_.push_back(&memory_[std::exchange(used_, used_ + kChunk)]);
    } else {
      lost_page_ = std::max(lost_page_, std::exchange(oldest.number, 0));
      free_chunks();
    }
  }
}

void Cells::forget_before(Time useful, Time needed) {
  for (Page& page : pages_) {
    page.number = end_of_page(page.number) >= useful ? page.number : 0;
  }
  lost_page_ = end_of_page(lost_page_) >= useful ? lost_page_ : 0;
  needed_ = needed;
  free_chunks();
}

void Cells::free_chunks() {
  std::uint32_t needed = 0;
  for (const Page& page : pages_) {
    needed = std::max(needed, page.number == 0 ? 0 : next_ - page.from);
  }
  for (; next_ - oldest_ >= needed + kChunk; oldest_ += kChunk) {
    free_.push_back(&at(oldest_));
  }
}

}  // namespace tallycast::rates
