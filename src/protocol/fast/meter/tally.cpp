#include "protocol/fast/meter/tally.hpp"

#include <algorithm>
#include <utility>

namespace tallycast::rates {
namespace {

constexpr float kBinSeconds = std::chrono::duration<float>(kBin).count();
/// Of what the region's share of the limit brings in a bin. A flood's sums are then at most 1 ms of the limit behind.
constexpr float kUrgentPart = 0.2F;
/// A sum that crossed at once does so again at this many sweeps, which outlasts a burst of loss.
constexpr std::uint32_t kSweepsAfterUrgent = 2;
/// A sum counts whole while its other counts are under one part to this many.
constexpr float kWholeParts = 16;
/// Of the limit in one bin. Rounding that costs less than this gets no record of its own.
constexpr float kNegligible = 1.0F / 256;
/// The sums of a flood that the other regions know of wait 16 times as long as others of their size.
constexpr float kFavourOfNews = 256;
/// As in the Signaller.
constexpr int kMostRecordsOfSum = 1024;
/// A page keeps its memory unless it has had this many times too much.
constexpr std::size_t kSpareRows = 8;

constexpr std::uint32_t kNoRow = UINT32_MAX;
constexpr unsigned kPositionBits = 20;
constexpr std::size_t kRowsAhead = 16;
/// Most rows are of other regions. This bounds the time that a turn spends on a replay.
constexpr std::size_t kRowsSearchedForSum = 8;

std::uint64_t name_of(std::uint16_t sheet, Key key) { return (std::uint64_t{sheet} << 27U) | raw(key); }

bool is_empty(Amount amount) { return amount.bytes + amount.packets <= 0; }

Amount most_of(Amount one, Amount other) {
  return {std::max(one.bytes, other.bytes), std::max(one.packets, other.packets)};
}

Amount beyond(Amount amount, Amount counted) {
  return most_of({amount.bytes - counted.bytes, amount.packets - counted.packets}, {});
}

DatedCounts in_one_bin(Key key, Amount amount, std::size_t bin) {
  return {key, amount.bytes, amount.packets, bin == 0 ? DatedCounts::kParts : 0, bin <= 1 ? DatedCounts::kParts : 0};
}

}  // namespace

void RegionTally::Page::reset(std::uint64_t next) {
  if (rows.capacity() > kSpareRows * (rows.size() + 128)) {
    *this = {};
  }
  number = next;
  sheets.clear();
  rows.clear();
  sheet_of.clear();
  std::ranges::fill(slots, 0);
}

std::uint64_t& RegionTally::Page::slot_of(std::uint64_t name) {
  std::size_t at = first_slot(name);
  while (slots[at] != 0 && slots[at] >> kPositionBits != name) {
    at = (at + 1) & (slots.size() - 1);
  }
  return slots[at];
}

void RegionTally::Page::grow() {
  rows.reserve(slots.size());
  for (const std::uint64_t slot : std::exchange(slots, std::vector<std::uint64_t>(2 * slots.size()))) {
    if (slot != 0) {
      slot_of(slot >> kPositionBits) = slot;
    }
  }
}

void RegionTally::Place::anticipate(Key key) const {
  if (page != nullptr) {
    __builtin_prefetch(&page->slots[page->first_slot(name_of(sheet, key))]);
  }
}

void RegionTally::set_table(const Table& table, const SumKeys& sum_keys) {
  table_ = &table;
  sum_keys_ = &sum_keys;
  std::ranges::transform(table.windows(), seconds_.begin(),
                         [](Duration window) { return std::chrono::duration<float>(window).count(); });
}

void RegionTally::show(std::span<const Key> keys) {
  shown_.erase(shown_.begin(), shown_.end());
  shown_.insert(keys.begin(), keys.end());
}

void RegionTally::forget() {
  std::ranges::for_each(pages_, [](Page& page) { page.reset(0); });
  due_.clear();
  unswept_.clear();
  replay_end_ = 0;
}

Scale RegionTally::weight_of(Key key) const {
  const Profile* const profile = raw(key) < kMaxKeys ? &table_->profile(key) : sum_keys_->find(key);
  if (profile == nullptr) {
    return {};
  }
  const float seconds = seconds_.at(profile->window);
  return {profile->scale.per_byte * seconds, profile->scale.per_packet * seconds};
}

RegionTally::Place RegionTally::open(const Heading& heading) {
  const std::uint64_t number = heading.first_bin / kBinsInSlice;
  Page& page = pages_.at(number % kPagesKept);
  if (page.number < number) {
    page.reset(number);
  }
  if (page.number > number || (page.sheets.size() == UINT16_MAX && !page.sheet_of.contains(heading))) {
    strain_.is_full = true;
    return {};
  }
  const auto [found, is_new] = page.sheet_of.try_emplace(heading, page.sheets.size());
  if (is_new) {
    page.sheets.push_back({heading});
  }
  return {&page, found->second};
}

RegionTally::Place RegionTally::open_for(const Piece& piece, std::uint64_t first_bin) {
  Heading heading = piece.heading;
  heading.first_bin = first_bin;
  const Place place = open(heading);
  if (place.page != nullptr) {
    Sheet& sheet = place.page->sheets[place.sheet];
    sheet.error_us = std::max(sheet.error_us, heading.clock_class == ClockClass::kSure ? 0 : piece.error_us);
    sheet.urgent = kUrgentPart * piece.region_share * kBinSeconds;
  }
  return place;
}

std::uint32_t RegionTally::row_of(Place place, Key key, std::size_t most_rows) {
  if (place.page == nullptr) [[unlikely]] {
    return kNoRow;
  }
  Page& page = *place.page;
  if (2 * page.rows.size() >= page.slots.size()) [[unlikely]] {
    page.grow();
  }
  const std::uint64_t name = name_of(place.sheet, key);
  std::uint64_t& slot = page.slot_of(name);
  if (slot == 0) {
    if (page.rows.size() >= most_rows || page.sheets[place.sheet].is_closed) [[unlikely]] {
      strain_.is_full = true;
      return kNoRow;
    }
    Row& row = page.rows.emplace_back();
    row.key = raw(key);
    row.sheet = place.sheet;
    slot = (name << kPositionBits) | page.rows.size();
    __builtin_prefetch(&row + std::min(kRowsAhead, page.rows.capacity() - page.rows.size()), 1);
  }
  const std::uint32_t position = (slot % (1U << kPositionBits)) - 1;
  __builtin_prefetch(&page.rows[position], 1);
  return position;
}

RegionTally::Row* RegionTally::find(const Waiting& waiting) {
  Page& page = pages_.at(waiting.page % kPagesKept);
  return page.number == waiting.page ? &page.rows[waiting.row] : nullptr;
}

bool RegionTally::add(Place place, std::uint32_t position, BinSums& bins, Scale weight, bool is_whole,
                      std::uint16_t ingress) {
  const Amount all = sum_of(bins);
  if (is_empty(all)) {
    return true;
  }
  if (place.page == nullptr) [[unlikely]] {
    bins = {};
    return false;
  }
  Sheet& sheet = place.page->sheets[place.sheet];
  if (position == kNoRow) [[unlikely]] {
    sheet.is_closed = true;
    return true;
  }
  Row* const row = &place.page->rows[position];
  bool is_news = true;
  for (std::size_t bin = 0; bin < kBinsInSlice; ++bin) {
    Amount& heard = row->heard[bin];
    const Amount ahead = beyond(row->told[bin], heard);
    heard.add(bins[bin], 1);
    if (row->is_told != 0 && !is_empty(ahead) && !is_empty(bins[bin])) [[unlikely]] {
      bins[bin] = beyond(bins[bin], ahead);
      is_news = false;
    }
  }
  const float gain = weight.share(all);
  row->growth += gain;
  row->wholeness += is_whole ? gain : -kWholeParts * gain;
  // The golden ratio, whose multiples fill the range more evenly than chance would.
  draw_ += 0x9E37'79B9U;
  row->ingress = static_cast<float>(draw_) * 0x1p-32F * row->growth <= gain ? ingress : row->ingress;
  if (gain > 0 || shown_.contains(Key{row->key})) {
    const Waiting waiting{place.page->number, position};
    if (row->sweeps == 0) {
      row->sweeps = 1;
      unswept_.push_back(waiting);
    }
    if (row->is_due == 0 && row->growth > sheet.urgent) {
      row->is_due = 1;
      row->sweeps = kSweepsAfterUrgent;
      due_.push_back(waiting);
    }
  }
  return is_news;
}

std::size_t RegionTally::hear(const Piece& piece, std::uint16_t ingress, std::uint8_t* out) {
  const Slice& slice = piece.slice;
  if (slice.size() == 0) {
    return 0;
  }
  const bool has_interval = piece.heading.interval_bins > 0;
  const std::size_t skipped = has_interval ? 0 : piece.heading.first_bin % kBinsInSlice;
  const Place early = open_for(piece, piece.heading.first_bin - skipped);
  const Place late = skipped == 0 ? early : open_for(piece, piece.heading.first_bin - skipped + kBinsInSlice);
  for (std::size_t index = 0; index < slice.size(); ++index) {
    early.anticipate(slice[index].key());
    late.anticipate(slice[index].key());
  }
  positions_.resize(2 * slice.size());
  for (std::size_t index = 0; index < slice.size(); ++index) {
    const DatedCounts record = slice[index];
    const std::uint32_t early_parts = std::array{DatedCounts::kParts, record.first_two(), record.first()}[skipped];
    positions_[2 * index] = early_parts > 0 ? row_of(early, record.key(), most_rows_) : kNoRow;
    positions_[(2 * index) + 1] = early_parts < DatedCounts::kParts ? row_of(late, record.key(), most_rows_) : kNoRow;
  }
  std::size_t count = 0;
  const auto put = [&](DatedCounts record) {
    store<DatedCounts::kBytes>(out + (count++ * DatedCounts::kBytes), record.word());
  };
  for (std::size_t index = 0; index < slice.size(); ++index) {
    const DatedCounts record = slice[index];
    const Amount amount = Amount::of(record);
    const std::array shares = has_interval ? std::array<float, kBinsInSlice>{1} : record.shares();
    const Scale weight = weight_of(record.key());
    const bool is_whole = weight.share(amount) * std::ranges::max(shares) > kBinSeconds;
    std::array<BinSums, 2> parts{};
    const auto part_of = [&](std::size_t bin) -> Amount& {
      return parts[(skipped + bin) / kBinsInSlice][(skipped + bin) % kBinsInSlice];
    };
    for (std::size_t bin = 0; bin < kBinsInSlice; ++bin) {
      part_of(bin).add(amount, shares[bin]);
    }
    const bool is_early_news = add(early, positions_[2 * index], parts[0], weight, is_whole, ingress);
    if (add(late, positions_[(2 * index) + 1], parts[1], weight, is_whole, ingress) && is_early_news) [[likely]] {
      put(record);
      continue;
    }
    for (std::size_t bin = 0; bin < kBinsInSlice; ++bin) {
      if (!is_empty(part_of(bin))) {
        put(in_one_bin(record.key(), part_of(bin), bin));
      }
    }
  }
  return count;
}

void RegionTally::learn(const Heading& heading, std::span<const RegionalSum> sums, Buffer& out,
                        std::vector<std::uint16_t>& ingresses) {
  const Place place = sums.empty() ? Place{} : open(heading);
  std::ranges::for_each(sums, [place](const RegionalSum& sum) { place.anticipate(sum.key); });
  positions_.resize(sums.size());
  std::ranges::transform(sums, positions_.begin(),
                         [&](const RegionalSum& sum) { return row_of(place, sum.key, 2 * most_rows_); });
  for (std::size_t index = 0; place.page != nullptr && index < sums.size(); ++index) {
    if (positions_[index] != kNoRow) {
      learn(place.page->rows[positions_[index]], sums[index], heading.interval_bins > 0 ? 1 : kBinsInSlice, out);
      ingresses.resize(out.size() / DatedCounts::kBytes, sums[index].ingress);
    }
  }
}

void RegionTally::learn(Row& row, const RegionalSum& sum, std::size_t bins, Buffer& out) const {
  const Scale weight = weight_of(sum.key);
  for (std::size_t bin = 0; bin < bins; ++bin) {
    const Amount whole = sum.bins[bin];
    Amount counted = most_of(row.heard[bin], row.told[bin]);
    for (int nth = 0; nth < kMostRecordsOfSum; ++nth) {
      const Amount gain = beyond(whole, counted);
      // What rounding has left behind is no new entry.
      const bool is_news = nth == 0 && (gain.bytes > whole.bytes / 256 || gain.packets > whole.packets / 64);
      const DatedCounts record = in_one_bin(sum.key, gain, bin);
      if (is_empty(Amount::of(record)) || (!is_news && weight.share(gain) <= kNegligible * kBinSeconds)) {
        break;
      }
      Writer{out}(record.word());
      counted.add(Amount::of(record), 1);
      row.told[bin] = counted;
      row.is_told = 1;
    }
  }
}

void RegionTally::sweep() {
  std::erase_if(unswept_, [this](const Waiting& waiting) {
    Row* const row = find(waiting);
    if (row != nullptr && row->is_due == 0) {
      row->is_due = 1;
      due_.push_back(waiting);
    }
    return row == nullptr || row->sweeps-- == 1;
  });
}

/// A sum's rank rises as it waits. Its growth then goes in fewer steps, so far more sums fit before any is given up.
void RegionTally::rank(std::size_t most, absl::FunctionRef<bool(Key)> is_known, Time now) {
  for (Waiting& waiting : due_) {
    const Row& row = *find(waiting);
    if (waiting.favour == 0) {
      waiting.favour = is_known(Key{row.key}) ? 1 : kFavourOfNews;
    }
    const float waited = std::chrono::duration<float>(now - waiting.since).count() + kBinSeconds;
    waiting.rank = waiting.favour * weight_of(Key{row.key}).share(sum_of(row.heard)) * row.growth * waited * waited;
  }
  std::ranges::nth_element(due_, due_.end() - static_cast<std::ptrdiff_t>(most), {}, &Waiting::rank);
}

void RegionTally::pick(std::size_t most, bool sweeps, absl::FunctionRef<bool(Key)> is_known, Time now) {
  // Only what has just become urgent is new here. A known flood needs neither haste nor repeats.
  std::erase_if(due_, [&](const Waiting& waiting) {
    Row* const row = waiting.since == kNever ? find(waiting) : nullptr;
    const bool can_wait = row != nullptr && is_known(Key{row->key});
    if (can_wait) {
      row->is_due = 0;
      row->sweeps = 1;
    }
    return can_wait;
  });
  if (sweeps) {
    sweep();
  }
  std::erase_if(due_, [&](Waiting& waiting) {
    Row* const row = find(waiting);
    waiting.since = std::min(waiting.since, now);
    const bool is_given_up = row != nullptr && now - waiting.since > (row->growth > 0 ? kLongestWait : kBin);
    if (is_given_up) {
      row->is_due = 0;
      strain_.cut = std::max(strain_.cut, row->growth / kBinSeconds);
    }
    return row == nullptr || is_given_up;
  });
  if (due_.size() > most) {
    rank(most, is_known, now);
  }
  const auto picked = due_.end() - static_cast<std::ptrdiff_t>(std::min(most, due_.size()));
  outgoing_.clear();
  for (const Waiting& waiting : std::span(picked, due_.end())) {
    Row& row = *find(waiting);
    put_out(pages_.at(waiting.page % kPagesKept), row);
    row.growth = 0;
    row.is_due = 0;
  }
  due_.erase(picked, due_.end());
  replay_up_to(most);
}

void RegionTally::put_out(const Page& page, const Row& row) {
  const Sheet& sheet = page.sheets[row.sheet];
  outgoing_.push_back({{sheet.heading, sheet.error_us, row.wholeness > 0}, {Key{row.key}, row.ingress, row.heard}});
}

void RegionTally::replay(std::uint64_t first_bin, std::uint64_t last_bin) {
  replayed_ = {first_bin / kBinsInSlice};
  replay_end_ = (last_bin / kBinsInSlice) + 1;
}

/// The oldest go first, since they are the first to be of no use.
void RegionTally::replay_up_to(std::size_t most) {
  for (std::size_t left = kRowsSearchedForSum * most;
       replayed_.page < replay_end_ && outgoing_.size() < most && left > 0; --left) {
    const Page& page = pages_.at(replayed_.page % kPagesKept);
    if (page.number != replayed_.page || replayed_.row >= page.rows.size()) {
      replayed_ = {replayed_.page + 1};
    } else if (const Row& row = page.rows[replayed_.row++]; weight_of(Key{row.key}).share(sum_of(row.heard)) > 0) {
      put_out(page, row);
    }
  }
}

}  // namespace tallycast::rates
