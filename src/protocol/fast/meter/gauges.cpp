#include "protocol/fast/meter/gauges.hpp"

#include <algorithm>
#include <array>
#include <cmath>

namespace tallycast::rates {
namespace {

/// These bound a turn's work, and what every replica is sent. With all gauges in use, each is read every 160 ms.
constexpr std::size_t kGaugesInTurn = 512;
constexpr std::size_t kReadingsInTurn = 128;
/// Beyond those bounds, so many floods with at least so many packets a second are read in every turn.
constexpr std::size_t kMostLargeFloods = 64;
constexpr double kLargeFlood = 10'000;
/// In bins. It is over two rounds of all gauges, so only a step of the clock makes more.
constexpr std::int64_t kMostBinsUnread = 80;
/// In bins: a reading is of the limit's window, within these bounds.
constexpr std::int64_t kShortestReading = 2;
constexpr std::int64_t kLongestReading = 10;
/// In bins: how often a steady reading is repeated, and for how long a gauge goes on saying that its flood is over.
constexpr std::int64_t kReadingEvery = 4;
constexpr std::int64_t kGaugeLingers = 20;
/// A rate has changed if it differs by this factor.
constexpr double kChangeOfRate = 1.15;
/// In bins: how far back pulses are sought, and how late the next may be. So pulses count up to 150 ms apart.
constexpr std::int64_t kBinsOfPulses = 100;
constexpr std::int64_t kPulseOverdue = 6;
/// In bins: pulses have a pause within this.
constexpr std::int64_t kLongestPeriod = 32;
/// Pulses are at least this many times the traffic in their pauses.
constexpr float kPulseOverPause = 2.5F;
/// These two are shares of a pulse's height above a pause, and the third is a multiple of the limit.
constexpr float kLeastPulse = 0.25F;
constexpr float kMostInPause = 0.125F;
constexpr double kLeastMeanOfPulses = 1.5;
/// In bins: the longest interval or delay of a count that still says something of the present.
constexpr std::int64_t kMostBinsLate = 60;
/// Where samples are rarer than an interface thins its frames, a record with few of them may be mostly chance.
constexpr std::uint32_t kDenseSampling = 64;
constexpr float kLeastSamples = 4;
/// The last bins bear a reading out if they have this share of it.
constexpr double kBorneOut = 0.85;
/// A fall may leave a wider limit with more to hold, so up to this many gauges are all read in the next turn.
constexpr std::size_t kGaugesAfterFall = 16;

bool is_far_above(double one, double other) { return one > kChangeOfRate * other; }

}  // namespace

Gauges::Gauges(Cells::Room room) : sector_bits_(room.skipped_bits), bins_(kBin, room) { bins_.set_bars(1, 1); }

// It falls slowly, or a nearer ingress's counts would hide a farther one's.
void Gauges::Lateness::note(std::int64_t late, std::int64_t now) {
  if (late >= bins || now > until || now > since + kReadingEvery) {
    bins = now > until ? late : std::max(late, bins - 1);
    since = now;
  }
  until = now + bins + kReadingEvery;
}

void Gauges::add(const Piece& piece, absl::FunctionRef<bool(Key)> is_policed) {
  Slice slice = piece.slice;
  if (slice.interval_bins > kMostBinsLate) {
    return;
  }
  const auto first = static_cast<std::int64_t>(slice.interval_bins == 0 ? slice.first_bin
                                                                        : slice.last_bin() + 1 - slice.interval_bins);
  const std::int64_t late = piece.is_sum ? 0 : std::min(end_bin_ - first, kMostBinsLate);
  const float least_packets = piece.sampling > kDenseSampling ? kLeastSamples * static_cast<float>(piece.sampling) : 0;
  for (std::size_t index = 0; index < piece.slice.size();) {
    records_.clear();
    for (; index < piece.slice.size() && records_.size() < Cells::kBatch * DatedCounts::kBytes; ++index) {
      const DatedCounts record = piece.slice[index];
      if (record.packets() < least_packets || !is_policed(record.key())) {
        continue;
      }
      Writer{records_}(record.word());
      if (const auto gauge = late > 0 ? keys_.find(record.key()) : keys_.end(); gauge != keys_.end()) {
        gauge->second.note(late, end_bin_);
      }
    }
    slice.records = records_;
    const Scale none;
    slice.interval_bins == 0 ? static_cast<void>(bins_.add(slice, {&none, 1}, false)) : spread(slice);
  }
}

// That is an estimate, but a gauge has a reading only while the judge has proof that the limit is passed.
void Gauges::spread(const Slice& slice) {
  const float part = 1 / static_cast<float>(slice.interval_bins);
  parts_.clear();
  for (std::size_t index = 0; index < slice.size(); ++index) {
    const DatedCounts record = slice[index];
    Writer{parts_}(DatedCounts(record.key(), record.bytes() * part, record.packets() * part, 0, 0).word());
  }
  const Scale none;
  for (std::uint16_t back = 0; back < slice.interval_bins && !parts_.empty(); ++back) {
    bins_.add({.first_bin = slice.first_bin - back, .records = parts_, .interval_bins = 1}, {&none, 1}, false);
  }
}

void Gauges::open(Key key) {
  if (keys_.size() < (kMostPoliced >> sector_bits_) && keys_.try_emplace(key).second) {
    others_.push_front({key});
  }
}

void Gauges::each_bin(Key key, std::int64_t end, std::int64_t bins, const auto& take) const {
  const std::int64_t first = bins_.last_window(end) - bins;
  const Cell* cell = nullptr;
  for (std::int64_t bin = first; bin < first + bins; ++bin) {
    cell = bin == first || bin % Cell::kWindows == 0 ? bins_.find(key, bin / Cell::kWindows) : cell;
    take(bin - first, cell != nullptr ? cell->sums.at(bin % Cell::kWindows) : Amount{});
  }
}

Rate Gauges::mean(Key key, std::int64_t end, std::int64_t bins) const {
  Amount sum;
  each_bin(key, end, bins, [&](std::int64_t, Amount amount) { sum.add(amount, 1); });
  return rate_of(sum, kBin * bins);
}

/// A short pulse is over before its reading has reached the ingresses. So once three have come, the next is expected.
Gauges::Measure Gauges::of_pulses(Key key, const RateLimit& limit, std::int64_t end) const {
  const Scale scale = Scale::of(limit);
  std::array<float, kBinsOfPulses> shares{};
  each_bin(key, end, kBinsOfPulses, [&](std::int64_t nth, Amount amount) { shares.at(nth) = scale.share(amount); });
  const float peak = std::ranges::max(shares);
  const auto of_two = [&](std::int64_t bin) { return std::max(shares.at(bin), shares.at(bin - 1)); };
  float pause = peak;
  for (std::int64_t bin = kBinsOfPulses - kLongestPeriod; bin < kBinsOfPulses; ++bin) {
    pause = std::min(pause, of_two(bin));
  }
  if (peak < kPulseOverPause * pause) {
    return {};
  }
  // The last bins of the last three pauses, latest first.
  std::array<std::int64_t, 3> pauses{};
  std::size_t found = 0;
  bool is_in_pulse = false;
  for (std::int64_t bin = kBinsOfPulses - 1; bin > 0 && found < pauses.size(); --bin) {
    is_in_pulse = is_in_pulse || shares.at(bin) > std::lerp(pause, peak, kLeastPulse);
    if (is_in_pulse && of_two(bin) < std::lerp(pause, peak, kMostInPause)) {
      pauses.at(found++) = bin;
      is_in_pulse = false;
    }
  }
  const std::int64_t both = pauses[0] - pauses[2];
  if (found < pauses.size() || kBinsOfPulses - pauses[0] > (both / 2) + kPulseOverdue) {
    return {};
  }
  const Rate rate = mean(key, end - kBinsOfPulses + pauses[0], both);
  return exceeds(rate, limit.rate * kLeastMeanOfPulses) ? Measure{rate, kBinsOfPulses - pauses[2]} : Measure{};
}

/// A whole window evens out bursts. But it is slow to show a change, so then the last bins count if they go further.
Gauges::Measure Gauges::present(Key key, const RateLimit& limit, std::int64_t end) const {
  const std::int64_t bins = std::clamp(in_whole_bins(limit.window) / kBin, kShortestReading, kLongestReading);
  const Rate whole = mean(key, end, bins);
  const double times = share_of(whole, limit.rate);
  if (times <= 1) {
    return {};
  }
  const Rate last = mean(key, end, kShortestReading);
  const double before = share_of(mean(key, end - bins, bins), limit.rate);
  const bool is_changing =
      share_of(last, limit.rate) > times ? is_far_above(times, before) : is_far_above(before, times);
  if (is_changing) {
    return {last, kShortestReading};
  }
  return {whole, share_of(last, limit.rate) >= kBorneOut * times ? kShortestReading : bins};
}

Gauges::Measure Gauges::measure(Key key, const Gauged& gauged, const Turn& turn) const {
  const RateLimit& limit = *gauged.limit;
  const Lateness& lateness = keys_.at(key);
  const std::int64_t late = turn.end_bin <= lateness.until ? lateness.bins : 0;
  Measure most;
  const auto take = [&](const Measure& one, std::int64_t ago) {
    most.bins = share_of(one.rate, limit.rate) > share_of(most.rate, limit.rate) ? one.bins + ago : most.bins;
    most.rate = highest(most.rate, one.rate);
  };
  if (gauged.is_over) {
    take(present(key, limit, turn.end_bin), 0);
  }
  if (const std::int64_t ago = std::max(late, turn.far_bins); gauged.is_over && ago > 0) {
    take(present(key, limit, turn.end_bin - ago), ago);
  }
  take(of_pulses(key, limit, turn.end_bin - late), late);
  return most;
}

void Gauges::read_next(std::deque<Gauge>& queue, const Turn& turn, absl::FunctionRef<Gauged(Key)> find,
                       PresentRates& out) {
  Gauge gauge = queue.front();
  queue.pop_front();
  gauge.last_read = turn.end_bin;
  const Gauged gauged = find(gauge.key);
  gauge.last_over = gauged.is_over || gauge.times > 1 || gauge.last_over == 0 ? turn.end_bin : gauge.last_over;
  if (gauged.limit == nullptr || std::abs(turn.end_bin - gauge.last_over) > kGaugeLingers) {
    keys_.erase(gauge.key);
    return;
  }
  const auto [rate, bins] = measure(gauge.key, gauged, turn);
  const double times = std::max(share_of(rate, gauged.limit->rate), 1.0);
  const bool is_news = is_far_above(times, gauge.times) || is_far_above(gauge.times, times);
  const bool is_prompt = is_news || (is_after_fall_ && times > 1);
  has_fallen_ = has_fallen_ || is_far_above(gauge.times, times);
  // It is reported again in the next turn, which outlasts a loss. Otherwise all meters report the same turns.
  if (is_prompt || turn.end_bin >= gauge.due || gauge.due > turn.end_bin + kReadingEvery) {
    out.is_news = out.is_news || is_prompt || (gauge.is_unconfirmed && times > 1);
    gauge.is_unconfirmed = is_news;
    gauge.due = is_news ? turn.end_bin + 1 : ((turn.end_bin / kReadingEvery) + 1) * kReadingEvery;
    gauge.times = times;
    out.rates.push_back({.subject = gauged.subject, .rate = rate, .span = kBin * bins});
  }
  const bool has_room = large_.size() < std::max<std::size_t>(kMostLargeFloods >> sector_bits_, 1);
  (has_room && rate.packets_per_s >= kLargeFlood ? large_ : queue).push_back(gauge);
}

void Gauges::read(const Turn& turn, absl::FunctionRef<Gauged(Key)> find, PresentRates& out) {
  end_bin_ = turn.end_bin;
  is_after_fall_ = std::exchange(has_fallen_, false) && keys_.size() <= kGaugesAfterFall;
  for (std::size_t left = large_.size(); left > 0; --left) {
    read_next(large_, turn, find, out);
  }
  const std::size_t most = out.rates.size() + (kReadingsInTurn >> sector_bits_);
  for (std::size_t left = std::min(others_.size(), kGaugesInTurn >> sector_bits_); left > 0 && out.rates.size() < most;
       --left) {
    read_next(others_, turn, find, out);
  }
  for (Gauge& gauge : others_) {
    gauge.last_read = gauge.last_read == 0 ? turn.end_bin - 1 : gauge.last_read;
    out.lag = std::max<Duration>(out.lag, kBin * std::min(turn.end_bin - gauge.last_read, kMostBinsUnread));
  }
}

}  // namespace tallycast::rates
