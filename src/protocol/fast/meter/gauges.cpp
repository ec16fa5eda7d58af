#include "protocol/fast/meter/gauges.hpp"

#include <algorithm>
#include <array>

namespace tallycast::rates {
namespace {

/// These bound a turn's work, and what every replica is sent. With all gauges in use, each is read every 160 ms.
constexpr std::size_t kGaugesInTurn = 512;
constexpr std::size_t kReadingsInTurn = 128;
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
/// These two are shares of the fullest bin, and the third is a multiple of the limit.
constexpr float kLeastPulse = 0.25F;
constexpr float kMostInPause = 0.125F;
constexpr double kLeastMeanOfPulses = 1.5;

bool is_far_above(double one, double other) { return one > kChangeOfRate * other; }

}  // namespace

Gauges::Gauges(Cells::Room room) : sector_bits_(room.skipped_bits), bins_(kBin, room) { bins_.set_bars(1, 1); }

void Gauges::add(const Piece& piece, absl::FunctionRef<bool(Key)> is_policed) {
  // Samples, and counts that are dated worse than by their tick, say too little of the present.
  Slice slice = piece.slice;
  if (piece.sampling > 1 || slice.interval_bins > kBinsInSlice) {
    return;
  }
  slice.interval_bins = std::min<std::uint16_t>(slice.interval_bins, 1);
  for (std::size_t index = 0; index < piece.slice.size();) {
    records_.clear();
    for (; index < piece.slice.size() && records_.size() < Cells::kBatch * DatedCounts::kBytes; ++index) {
      if (is_policed(piece.slice[index].key())) {
        Writer{records_}(piece.slice[index].word());
      }
    }
    slice.records = records_;
    const Scale none;
    bins_.add(slice, {&none, 1}, false);
  }
}

void Gauges::open(Key key) {
  if (keys_.size() < (kMostPoliced >> sector_bits_) && keys_.insert(key).second) {
    gauges_.push_front({key});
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
Rate Gauges::of_pulses(Key key, const RateLimit& limit, std::int64_t end) const {
  const Scale scale = Scale::of(limit);
  std::array<float, kBinsOfPulses> shares{};
  each_bin(key, end, kBinsOfPulses, [&](std::int64_t nth, Amount amount) { shares.at(nth) = scale.share(amount); });
  const float peak = std::ranges::max(shares);
  // The last bins of the last three pauses, latest first.
  std::array<std::int64_t, 3> pauses{};
  std::size_t found = 0;
  bool is_in_pulse = false;
  for (std::int64_t bin = kBinsOfPulses - 1; bin > 0 && found < pauses.size(); --bin) {
    is_in_pulse = is_in_pulse || shares.at(bin) > kLeastPulse * peak;
    if (is_in_pulse && std::max(shares.at(bin), shares.at(bin - 1)) < kMostInPause * peak) {
      pauses.at(found++) = bin;
      is_in_pulse = false;
    }
  }
  const std::int64_t both = pauses[0] - pauses[2];
  if (found < pauses.size() || kBinsOfPulses - pauses[0] > (both / 2) + kPulseOverdue) {
    return {};
  }
  const Rate rate = mean(key, end - kBinsOfPulses + pauses[0], both);
  return exceeds(rate, limit.rate * kLeastMeanOfPulses) ? rate : Rate{};
}

/// A whole window evens out bursts. But it is slow to show a change, so then the last bins count if they go further.
Rate Gauges::present(Key key, const RateLimit& limit, std::int64_t end) const {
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
  return is_changing ? last : whole;
}

void Gauges::read(const Turn& turn, absl::FunctionRef<Gauged(Key)> find, PresentRates& out) {
  const std::size_t most = out.rates.size() + (kReadingsInTurn >> sector_bits_);
  for (std::size_t left = std::min(gauges_.size(), kGaugesInTurn >> sector_bits_); left > 0 && out.rates.size() < most;
       --left, gauges_.pop_front()) {
    Gauge gauge = gauges_.front();
    gauge.last_read = turn.end_bin;
    const auto [subject, limit, is_over] = find(gauge.key);
    gauge.last_over = is_over || gauge.times > 1 || gauge.last_over == 0 ? turn.end_bin : gauge.last_over;
    if (limit == nullptr || std::abs(turn.end_bin - gauge.last_over) > kGaugeLingers) {
      keys_.erase(gauge.key);
      continue;
    }
    Rate rate = is_over ? present(gauge.key, *limit, turn.end_bin) : Rate{};
    if (is_over && turn.far_bins > 0) {
      rate = highest(rate, present(gauge.key, *limit, turn.end_bin - turn.far_bins));
    }
    rate = highest(rate, of_pulses(gauge.key, *limit, turn.end_bin));
    const double times = std::max(share_of(rate, limit->rate), 1.0);
    const bool is_news = is_far_above(times, gauge.times) || is_far_above(gauge.times, times);
    // It is reported again in the next turn, which outlasts a loss. Otherwise all meters report the same turns.
    if (is_news || turn.end_bin >= gauge.due || gauge.due > turn.end_bin + kReadingEvery) {
      out.is_news = out.is_news || is_news || (gauge.is_unconfirmed && times > 1);
      gauge.is_unconfirmed = is_news;
      gauge.due = is_news ? turn.end_bin + 1 : ((turn.end_bin / kReadingEvery) + 1) * kReadingEvery;
      gauge.times = times;
      out.rates.push_back({subject, rate});
    }
    gauges_.push_back(gauge);
  }
  for (Gauge& gauge : gauges_) {
    gauge.last_read = gauge.last_read == 0 ? turn.end_bin - 1 : gauge.last_read;
    out.lag = std::max<Duration>(out.lag, kBin * std::min(turn.end_bin - gauge.last_read, kMostBinsUnread));
  }
}

}  // namespace tallycast::rates
