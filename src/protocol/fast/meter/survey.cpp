#include "protocol/fast/meter/survey.hpp"

#include <algorithm>
#include <array>
#include <cstring>

#include "protocol/wire/instructions.hpp"

namespace tallycast::rates {
namespace {

constexpr Duration kPeriod = std::chrono::seconds(1);
/// In a period, by each counter.
constexpr float kSamplesWanted = 16'384;
constexpr std::size_t kMostSamples = 65'536;
constexpr std::size_t kMostKeys = 16'384;
/// The golden ratio, whose multiples fill the range more evenly than chance would.
constexpr std::uint32_t kPhaseStep = 0x9E37'79B9;

/// Half of the usual window, since a burst may lie across two calls.
constexpr double kMomentS = 0.01;
constexpr std::size_t kMostBursts = 4;

constexpr std::size_t kSurveyRun = 16;

/// Where the first run from `first` on begins that may have a record which passes either figure.
TALLYCAST_CLONES std::size_t skip_small(const Slice& slice, std::size_t first, Amount least) {
  for (; first + kSurveyRun <= slice.size(); first += kSurveyRun) {
    std::array<std::uint64_t, kSurveyRun> words{};
    std::memcpy(words.data(), &slice.records[first * DatedCounts::kBytes], sizeof(words));
    int found = 0;
    for (const std::uint64_t word : words) {
      found |= static_cast<int>(DatedCounts(word).bytes() > least.bytes) |
               static_cast<int>(DatedCounts(word).packets() > least.packets);
    }
    if (found != 0) {
      break;
    }
  }
  return first;
}

}  // namespace

void keep_busiest(std::vector<KeyRate>& keys, std::size_t most) {
  const auto by = [](double Rate::* figure) {
    return [figure](const KeyRate& a, const KeyRate& b) {
      return a.rate.*figure != b.rate.*figure ? a.rate.*figure > b.rate.*figure : a.key < b.key;
    };
  };
  const auto kept = keys.begin() + static_cast<std::ptrdiff_t>(std::min(keys.size(), most));
  const auto leaders = keys.begin() + static_cast<std::ptrdiff_t>(std::min(keys.size(), kLeaders));
  std::ranges::partial_sort(keys, leaders, by(&Rate::packets_per_s));
  std::partial_sort(leaders, kept, keys.end(), by(&Rate::bits_per_s));
  keys.erase(kept, keys.end());
  std::ranges::sort(keys, by(&Rate::bits_per_s));
}

void Survey::add_totals(const Signal& signal, Time now) {
  total_ += signal.totals;
  if (const auto& [bytes, packets, bins] = signal.lasting; bins > 0) {
    keep({std::nullopt, {bytes.value(), packets.value()}, {now, now + (kBin * bins)}});
  }
}

void Survey::keep(const Lasting& lasting) {
  if (lasting_.size() == kMostSamples) {
    const auto rank = [](const Lasting& one) {
      return std::pair(!one.key, rate_of(one.amount, one.shown.to - one.shown.from).bits_per_s);
    };
    std::ranges::nth_element(lasting_, lasting_.begin() + (kMostSamples / 2), std::greater<>(), rank);
    lasting_.resize(kMostSamples / 2);
  }
  lasting_.push_back(lasting);
}

Amount Survey::take_lasting(Period period) {
  Amount total;
  for (const auto& [key, amount, shown] : lasting_) {
    const std::chrono::duration<float> within = std::min(shown.to, period.to) - std::max(shown.from, period.from);
    (key ? amounts_[*key] : total).add(amount, within / (shown.to - shown.from));
  }
  std::erase_if(lasting_, [&](const Lasting& one) { return one.shown.to <= period.to; });
  return total;
}

void Survey::add(const Slice& slice, Time now) {
  if (slice.interval() >= kLastingInterval) [[unlikely]] {
    for (std::size_t index = 0; index < slice.size(); ++index) {
      if (raw(slice[index].key()) < kMaxKeys) {
        keep({slice[index].key(), Amount::of(slice[index]), {now, now + slice.interval()}});
      }
    }
    return;
  }
  const float phase = static_cast<float>(phase_ += kPhaseStep) * 0x1p-32F;
  const Amount least{step_.bytes * phase, step_.packets * phase};
  for (std::size_t index = 0;
       (index = index % kSurveyRun == 0 ? skip_small(slice, index, least) : index) < slice.size(); ++index) {
    const DatedCounts record = slice[index];
    if ((record.bytes() > least.bytes || record.packets() > least.packets) && raw(record.key()) < kMaxKeys) {
      ++taken_;
      const float chance = std::max(record.bytes() / step_.bytes, record.packets() / step_.packets);
      // When there is no room, a key that is busy enough to be shown still gets in.
      if (amounts_.size() < kMostKeys || chance > 1 || amounts_.contains(record.key())) {
        amounts_[record.key()].add(Amount::of(record), 1 / std::min(chance, 1.0F));
      }
      if (lately_.size() < kMostKeys) {
        lately_[record.key()].add(Amount::of(record), 1 / std::min(chance, 1.0F));
      }
    }
  }
  // Traffic has jumped, and the step is far too fine to wait for the period's end.
  if (taken_ > kMostSamples) {
    step_ = {std::max(2 * step_.bytes, static_cast<float>(total_.bytes) / 256),
             std::max(2 * step_.packets, static_cast<float>(total_.packets) / 256)};
    taken_ = kMostSamples / 2;
  }
}

std::vector<Key> Survey::take_bursts(std::span<const Key> known) {
  std::vector<Key> bursts;
  for (const auto counter : {&Amount::bytes, &Amount::packets}) {
    std::vector<std::pair<float, Key>> rivals;
    for (const auto& [key, amount] : lately_) {
      if (amount.*counter > rival_.*counter && std::ranges::find(known, key) == known.end()) {
        rivals.emplace_back(amount.*counter, key);
      }
    }
    const auto last = rivals.begin() + static_cast<std::ptrdiff_t>(std::min(rivals.size(), kMostBursts));
    std::ranges::partial_sort(rivals, last, std::greater<>());
    std::transform(rivals.begin(), last, std::back_inserter(bursts), [](const auto& rival) { return rival.second; });
  }
  lately_.erase(lately_.begin(), lately_.end());
  return bursts;
}

std::optional<RateSurvey> Survey::turn(Time now) {
  began_ = began_.value_or(now);
  const Duration span = now - *began_;
  if (span < kPeriod) {
    return std::nullopt;
  }
  Amount all = take_lasting({*began_, now});
  std::vector<KeyRate> busiest;
  for (const auto& [key, amount] : amounts_) {
    busiest.push_back({key, rate_of(amount, span)});
  }
  keep_busiest(busiest, kBusiestKeys);
  Rate most;
  std::ranges::for_each(busiest, [&most](const KeyRate& busy) { most = highest(most, busy.rate); });
  rival_ = {static_cast<float>(most.bits_per_s / 8 * kMomentS), static_cast<float>(most.packets_per_s * kMomentS)};
  const Amount total{static_cast<float>(total_.bytes), static_cast<float>(total_.packets)};
  step_ = {std::max(total.bytes / kSamplesWanted, 1.0F), std::max(total.packets / kSamplesWanted, 1.0F)};
  amounts_.erase(amounts_.begin(), amounts_.end());
  total_ = {};
  taken_ = 0;
  began_ = now;
  all.add(total, 1);
  return RateSurvey{rate_of(all, span), {busiest.begin(), busiest.end()}};
}

}  // namespace tallycast::rates
