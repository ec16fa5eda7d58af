#include "protocol/fast/meter/sector.hpp"

#include <algorithm>
#include <bitset>
#include <ranges>
#include <utility>

namespace tallycast::rates {
namespace {

constexpr std::size_t kReviewsAhead = 8;
/// Cells are kept for this long past the lateness of signals, whatever the memory costs.
constexpr Duration kNeeded = std::chrono::milliseconds(60);
constexpr int kWindowOverHarmlessError = 20;
/// It leaves room in Cells::kBatch for a sector's share of one more frame.
constexpr std::size_t kLeastBatch = 192;
/// Under a window of this length, a spray's keys stay in the cells for so long that they can fill them. It is crowded
/// with this part of the most that it may have.
constexpr Duration kLongWindow = std::chrono::seconds(1);
constexpr std::uint32_t kCrowdedPart = 8;
/// The index of the thinned counts, which only floods have.
constexpr std::uint32_t kThinnedKeys = 4096;

auto dating_of(const Piece& piece) {
  return std::tie(piece.slice.first_bin, piece.slice.interval_bins, piece.sampling, piece.largest_sample,
                  piece.misdated, piece.is_general);
}

/// What a record counts for, unless it is over the limit by itself. One that may be misdated could fall on traffic that
/// has moved to another ingress, so it is thinned until that adds no more to a window than a harmless error would.
float weight_of(const Piece& piece, Duration window) {
  const Duration harmless = std::max(kMostClockError, window / kWindowOverHarmlessError);
  const std::chrono::duration<float> error = std::max(piece.misdated, harmless);
  // Up to twice that, only a second clock that errs the other way does harm, and then that one is thinned too.
  return error > 2 * harmless && !piece.is_general ? harmless / error
                                                   : (window + (2 * harmless)) / (window + (2 * error));
}

DatedCounts part_of(DatedCounts record, float part) {
  return {record.key(), record.bytes() * part, record.packets() * part, record.first(), record.first_two()};
}

}  // namespace

Sector::Sector(Division division, std::uint32_t nth, std::uint32_t keys, const RateMeterOptions& options,
               Cells::Room room)
    : division_(division),
      nth_(nth),
      room_{.keys = ((room.keys - 1) >> division.bits) + 1,
            .reserved = room.reserved >> division.bits,
            .cheap = room.cheap >> division.bits,
            .most = room.most >> division.bits,
            .skipped_bits = division.bits,
            .later_keys = room.later_keys >> division.bits,
            .page_bits = room.page_bits},
      keys_(keys),
      gate_(keys, division.bits),
      judge_(options, division.bits) {}

void Sector::set_table(const Table& table, const Table* old, const SumKeys& sum_keys) {
  table_ = &table;
  sum_keys_ = &sum_keys;
  judge_.set_table(table, old);
  if (tally_) {
    tally_->set_table(table, sum_keys);
  }
  std::vector<std::unique_ptr<Lane>> lanes = std::exchange(lanes_, {});
  for (const Duration window : table.windows()) {
    const auto kept = std::ranges::find_if(lanes, [&](auto& lane) { return lane && lane->cells.window() == window; });
    lanes_.push_back(kept != lanes.end() ? std::move(*kept) : std::make_unique<Lane>(window, room_));
    room_.reserved = 0;
  }
  if (table.polices() != (gauges_ != nullptr)) {
    gauges_ = table.polices() ? std::make_unique<Gauges>(room_) : nullptr;
  }
}

void Sector::set_offset(Duration offset) {
  offset_ = offset;
  judge_.set_offset(offset);
}

void Sector::forget_traffic() {
  for (const std::unique_ptr<Lane>& lane : lanes_) {
    lane->cells.forget_before(kNever, kNever);
    lane->thinned.reset();
  }
  judge_.forget_evidence();
  if (gauges_) {
    gauges_->forget_before(kNever);
  }
  if (tally_) {
    tally_->forget();
  }
}

void Sector::gather(const Intake& intake, const Intake::Run& run) {
  const std::size_t most = (run.end - run.begin + Intake::kSlack) * DatedCounts::kBytes;
  const std::size_t used = ingresses_.size() * DatedCounts::kBytes;
  batch_.resize(std::max(batch_.size(), used + (kBinsInSlice * most)));
  std::span own = std::span(batch_).subspan(used);
  const auto pick = [&](std::uint8_t* out) {
    const std::span picked(out, intake.pick(run, division_, nth_, out) * DatedCounts::kBytes);
    return run.piece.slice.interval_bins > 0 ? picked : judge_.keep_awake(picked, run.piece.slice.first_bin);
  };
  if (tally_) {
    untallied_.resize(std::max(untallied_.size(), most));
    Piece piece = run.piece;
    piece.slice.records = pick(untallied_.data());
    own = own.first(tally_->hear(piece, run.ingress, own.data()) * DatedCounts::kBytes);
  } else {
    own = pick(own.data());
  }
  ingresses_.resize(ingresses_.size() + (own.size() / DatedCounts::kBytes), run.ingress);
}

/// Pieces that are dated alike go together, since a share of one frame is too short to hide its cache misses.
void Sector::take(const Intake& intake, Time now) {
  const std::span<const Intake::Run> runs = intake.runs();
  for (std::size_t nth = 0; nth < runs.size(); ++nth) {
    const Intake::Run& run = runs[nth];
    gather(intake, run);
    if (ingresses_.size() >= kLeastBatch || nth + 1 == runs.size() ||
        dating_of(runs[nth + 1].piece) != dating_of(run.piece)) {
      add_batch(run.piece, now);
    }
  }
  for (const Intake::Import& import : intake.imports()) {
    sums_.clear();
    // Far regions learn of a flood later, and go on sending all of it meanwhile.
    const Heading& heading = import.piece.heading;
    std::ranges::copy_if(intake.sums_of(import), std::back_inserter(sums_), [&](const RegionalSum& sum) {
      return division_.sector_of(sum.key) == nth_ &&
             (heading.interval_bins > 0 || !judge_.resting().leaves_out(sum.key, heading.first_bin));
    });
    batch_.clear();
    tally_->learn(heading, sums_, batch_, ingresses_);
    add_batch(import.piece, now);
  }
}

void Sector::add_batch(Piece piece, Time now) {
  piece.slice.records = Bytes(batch_).first(ingresses_.size() * DatedCounts::kBytes);
  if (gauges_) [[unlikely]] {
    gauges_->add(piece, [this](Key key) {
      const Profile* const profile = identify(key).second;
      return profile != nullptr && profile->limit.polices;
    });
  }
  if (table_->is_plain() && piece.misdated == Duration{} && !is_crowded(*lanes_.front())) {
    add(*lanes_.front(), piece, {&table_->general().scale, 1}, ingresses_, now);
  } else {
    route(piece, ingresses_, now);
  }
  ingresses_.clear();
}

/// Gives each record to the lane of its window, with its own limit.
void Sector::route(Piece piece, Ingresses ingresses, Time now) {
  for (std::size_t index = 0; index < piece.slice.size(); ++index) {
    table_->prefetch(piece.slice[index].key());
  }
  for (const std::unique_ptr<Lane>& lane : lanes_) {
    lane->weight = weight_of(piece, lane->cells.window());
    lane->is_crowded = is_crowded(*lane);
  }
  for (std::size_t index = 0; index < piece.slice.size(); ++index) {
    DatedCounts record = piece.slice[index];
    const auto [subject, profile] = identify(record.key());
    if (profile == nullptr) {
      continue;
    }
    Lane& lane = *lanes_[profile->window];
    if (lane.is_crowded && shed(lane, record.key(), profile->scale.share(Amount::of(record)), now)) [[unlikely]] {
      continue;
    }
    const Duration window = lane.cells.window();
    if (const float weight = lane.weight;
        weight < 1 && (piece.is_sum ||
                       profile->scale.share(Amount::of(record)) * std::ranges::max(record.shares()) * window <= kBin)) {
      if (judge_.listing().subjects().contains(subject)) [[unlikely]] {
        keep_thinned(lane, piece.slice, part_of(record, 1 - weight), profile->scale);
      }
      record = part_of(record, weight);
    }
    Writer(lane.records)(record.word());
    lane.scales.push_back(profile->scale);
    lane.ingresses.push_back(ingresses[index]);
  }
  for (const std::unique_ptr<Lane>& lane : lanes_) {
    piece.slice.records = lane->records;
    add(*lane, piece, lane->scales, lane->ingresses, now);
    lane->records.clear();
    lane->scales.clear();
    lane->ingresses.clear();
  }
}

void Sector::keep_thinned(Lane& lane, Slice slice, DatedCounts record, Scale scale) {
  if (!lane.thinned) {
    Cells::Room room = room_;
    room.keys = room.later_keys = kThinnedKeys;
    // Every cell is reviewed, since thinning can leave a flood far from warm.
    lane.thinned.emplace(lane.cells.window(), room).set_bars(0, 0);
  }
  std::array<std::uint8_t, DatedCounts::kBytes> bytes{};
  store<DatedCounts::kBytes>(bytes.data(), record.word());
  slice.records = bytes;
  for (const Cells::Alarm& alarm : lane.thinned->add(slice, {&scale, 1}, false)) {
    alarm.cell->set_bar(CellBar::kNone);
    warm_.push_back({record.key(), false, alarm.page});
  }
}

bool Sector::is_crowded(const Lane& lane) const {
  return lane.cells.size() > room_.most / kCrowdedPart && lane.cells.window() >= kLongWindow;
}

/// A bucket holds a third of kShedPart, and leaks as much in a window. The rest allows for signals that come late.
bool Sector::shed(Lane& lane, Key key, float share, Time now) {
  const Duration window = lane.cells.window();
  Gate& sieve = lane.sieve ? *lane.sieve : lane.sieve.emplace(keys_, division_.bits);
  shed_until_ = std::max(shed_until_, now + window);
  return !sieve.overflows(key, window * (3 * double{share} / kShedPart), window, now);
}

void Sector::begin_round(const Round& round, Time now) {
  judge_.begin_round(round.unseen, round.lossy, round.prompt, now);
  unreviewed_.swap(warm_);
  for (const std::unique_ptr<Lane>& lane : lanes_) {
    lane->bins_before = std::exchange(lane->bins, {UINT64_MAX, 0});
    const auto forget = [&](Cells& cells) {
      cells.forget_before(now + offset_ - round.oldest - timers::kRound, now + offset_ - kNeeded - round.lateness);
      if (cells.take_overflow()) {
        judge_.listing().note({.floor = kNoFloor});
      }
    };
    forget(lane->cells);
    if (lane->thinned) {
      forget(*lane->thinned);
    }
  }
  if (gauges_) {
    gauges_->forget_before(now + offset_ - timers::kTooOld);
  }
  if (tally_) {
    tally_->show(round.busiest);
  }
  for (const Key key : round.busiest) {
    if (division_.sector_of(key) == nth_) {
      list_at_any_rate(key, round.is_coarse, now);
    }
  }
}

void Sector::pick_sums(std::size_t most, bool sweeps, Time now) {
  tally_->pick(most, sweeps, [this](Key key) { return judge_.is_old_flood(key); }, now);
}

void Sector::review_all(Time now) {
  std::ranges::copy(std::exchange(warm_, {}), std::back_inserter(unreviewed_));
  review(SIZE_MAX, now);
}

std::pair<Subject, const Profile*> Sector::identify(Key key) const {
  if (raw(key) < kMaxKeys) {
    return {subject_of(key), &table_->profile(key)};
  }
  const Profile* const sum = sum_keys_->find(key);
  return {sum != nullptr ? sum->subject : Subject{}, sum};
}

/// `scales` has one for each record, or one for all.
void Sector::add(Lane& lane, Piece piece, std::span<const Scale> scales, Ingresses ingresses, Time now) {
  const Slice whole = piece.slice;
  // A program may state no size, and a record's mean is then the best that is known.
  for (std::size_t index = 0; piece.sampling > 1 && index < whole.size(); ++index) {
    const float mean = whole[index].bytes() / std::max(whole[index].packets(), 1.0F);
    lane.largest_sample.note(piece.sampling, std::max(static_cast<float>(piece.largest_sample), mean), now);
  }
  for (std::size_t first = 0; first < whole.size(); first += Cells::kBatch) {
    const std::size_t count = std::min(whole.size() - first, Cells::kBatch);
    piece.slice.records = whole.records.subspan(first * DatedCounts::kBytes, count * DatedCounts::kBytes);
    lane.bins = {std::min(lane.bins.first, whole.first_bin), std::max(lane.bins.second, whole.first_bin)};
    lane.cells.set_bars(judge_.warm(), judge_.limit());
    const std::span<const Cells::Alarm> alarms =
        lane.cells.add(piece.slice, scales.size() == 1 ? scales : scales.subspan(first, count), piece.sampling > 1);
    add_evidence(lane.cells, piece, alarms, ingresses.subspan(first), now);
    look(lane.cells, piece.slice, alarms, ingresses.subspan(first), now);
  }
}

void Sector::add_evidence(const Cells& cells, const Piece& piece, std::span<const Cells::Alarm> alarms,
                          Ingresses ingresses, Time now) {
  for (const Cells::Alarm& alarm : alarms | std::views::filter([](auto& one) { return one.cell->is_sampled(); })) {
    if (const auto [subject, profile] = identify(piece.slice[alarm.record].key()); profile != nullptr) {
      judge_.expect_evidence(subject, *profile);
    }
  }
  const Duration interval = piece.slice.interval();
  if (interval == Duration{} && !judge_.takes_evidence()) [[likely]] {
    return;
  }
  for (std::size_t index = 0; interval > Duration{} && index < piece.slice.size(); ++index) {
    gate_.prefetch(piece.slice[index].key());
  }
  const bool in_cells = cells.can_hold(piece.slice);
  // In a crowd, a short flow must not overflow the bucket that a harmless long one has filled.
  longest_interval_.note(std::max(interval, kBin), now, interval);
  const bool is_crowded = interval > Duration{} && judge_.rations_evidence(coarse_until(piece.slice, now));
  const Duration depth = is_crowded ? longest_interval_.worst(now) : interval;
  const int part = is_crowded ? Gate::kLeakedPartInCrowd : Gate::kLeakedPart;
  for (std::size_t index = 0; index < piece.slice.size(); ++index) {
    const DatedCounts record = piece.slice[index];
    const auto [subject, profile] = identify(record.key());
    if (profile == nullptr) {
      continue;
    }
    if (interval > Duration{} &&
        gate_.passes(record.key(), profile->scale.share(Amount::of(record)), cells.window(), depth, now, part)) {
      judge_.expect_evidence(subject, *profile);
    }
    if (judge_.add_evidence(subject, *profile, record, piece, in_cells, {.publisher = ingresses[index], .now = now})) {
      warm_.push_back({record.key(), false, Warm::kEvidence});
    }
  }
}

void Sector::look(const Cells& cells, const Slice& slice, std::span<const Cells::Alarm> alarms, Ingresses ingresses,
                  Time now) {
  // A record that lies in two pages is one entry all the same.
  std::bitset<Cells::kBatch> seen;
  const std::int64_t first = alarms.empty() ? 0 : cells.first_window(slice.first_bin);
  for (const Cells::Alarm& alarm : alarms) {
    judge_.listing().subjects().prefetch(subject_of(slice[alarm.record].key()));
  }
  for (const auto& [cell, page, index] : alarms) {
    const DatedCounts record = slice[index];
    const auto [subject, profile] = identify(record.key());
    if (profile == nullptr) {
      cell->set_bar(CellBar::kNone);
      continue;
    }
    if (cell->bar() == CellBar::kWarm) {
      warm_.push_back({record.key(), false, page});
    }
    const float share = seen[index] ? 0 : profile->scale.share(Amount::of(record));
    seen[index] = true;
    cell->set_bar(judge_.look(sight_of(subject, *profile, *cell, page, first),
                              Suspect::Record::of(record, slice, ingresses[index], share), now));
    gauge(record.key(), subject, *profile);
  }
}

void Sector::gauge(Key key, Subject subject, const Profile& profile) {
  if (profile.limit.polices && judge_.is_over(subject)) [[unlikely]] {
    gauges_->open(key);
  }
}

void Sector::read_gauges(const Gauges::Turn& turn, PresentRates& out) {
  const auto find = [this](Key key) {
    const auto [subject, profile] = identify(key);
    const bool polices = profile != nullptr && profile->limit.polices;
    return Gauges::Gauged{subject, polices ? &profile->limit : nullptr, judge_.is_over(subject)};
  };
  if (gauges_) {
    gauges_->read(turn, find, out);
  }
}

Judge::Sight Sector::sight_of(Subject subject, const Profile& profile, const Cell& cell, std::int64_t page,
                              std::int64_t first) const {
  const Cells& cells = lanes_[profile.window]->cells;
  Cells::Peak fullest = cells.fullest(cell, page, first, profile.scale);
  fullest.end -= offset_;
  return {subject, &profile,     fullest, &cells, &cell, page, &lanes_[profile.window]->largest_sample,
          &cell,   fullest.share};
}

void Sector::list_at_any_rate(Key key, bool is_coarse, Time now) {
  const auto [subject, profile] = identify(key);
  if (is_coarse) {
    judge_.expect_evidence(subject, *profile).busiest_until = now + timers::kLatenessShown;
  }
  const Lane& lane = *lanes_[profile->window];
  if (const auto [first, last] = lane.bins_before; first <= last) {
    // The common time may have stepped by years during the round.
    const std::uint64_t earliest = last - std::min<std::uint64_t>(last - first, kMaxWindow / kBin);
    for (std::int64_t page = lane.cells.first_window(earliest) / Cell::kWindows;
         page <= lane.cells.last_window(last) / Cell::kWindows; ++page) {
      unreviewed_.push_back({key, true, page});
    }
  }
}

/// Windows that no record has reached since the round before are old news.
void Sector::review(std::size_t most, Time now) {
  for (; most > 0 && !unreviewed_.empty(); --most, unreviewed_.pop_back()) {
    const auto [key, is_busiest, page] = unreviewed_.back();
    const Key soon = unreviewed_[unreviewed_.size() - std::min(unreviewed_.size(), kReviewsAhead)].key;
    judge_.listing().subjects().prefetch(subject_of(soon));
    lanes_.front()->cells.prefetch(soon);
    const auto [subject, profile] = identify(key);
    const Lane& lane = *lanes_[profile->window];
    if (page == Warm::kEvidence) {
      judge_.review_evidence(subject, *profile, now);
    } else if (Cell* const cell = lane.cells.find(key, page)) {
      cell->set_bar(CellBar::kWarm);
      const std::int64_t first = lane.cells.first_window(std::min(lane.bins.first, lane.bins_before.first));
      Judge::Sight sight = sight_of(subject, *profile, *cell, page, first);
      Cell upper;
      if (Cell* const thinned = lane.thinned ? lane.thinned->find(key, page) : nullptr) {
        thinned->set_bar(CellBar::kWarm);
        std::ranges::transform(cell->sums, thinned->sums, upper.sums.begin(), [](Amount one, Amount other) {
          return Amount{one.bytes + other.bytes, one.packets + other.packets};
        });
        sight.upper = &upper;
        sight.most = lane.cells.fullest(upper, page, first, profile->scale).share;
      }
      judge_.review(sight, is_busiest, now);
      judge_.count(subject, lane.cells, *cell, page, now);
      gauge(key, subject, *profile);
    }
  }
}

}  // namespace tallycast::rates
