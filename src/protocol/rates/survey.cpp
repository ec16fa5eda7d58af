#include "protocol/rates/survey.hpp"

#include <algorithm>

#include "protocol/rates/table.hpp"

namespace tallycast::rates {
namespace {

constexpr Duration kPeriod = std::chrono::seconds(1);
constexpr std::size_t kSamplesWanted = 8192;
constexpr std::size_t kMostEntries = 20'000;
constexpr std::size_t kMostKeys = 16'384;

Counts step_for(const Counts& total, Duration span) {
  const double part = std::chrono::duration<double>(kPeriod) / span / kSamplesWanted;
  return step_within(static_cast<double>(total.bytes) * part, static_cast<double>(total.packets) * part);
}

}  // namespace

bool Survey::wants(std::size_t entries) {
  offered_ += entries;
  random_ = random_ * 6'364'136'223'846'793'005U + 1;
  return ((random_ >> 32U) * one_in_) >> 32U == 0;
}

void Survey::add_entry(const Entry& entry, Counts step) {
  if (amounts_.size() >= kMostKeys && !amounts_.contains(entry.key)) {
    return;
  }
  // An entry of 1/n of a step stands for about n like it.
  const Amount amount = Amount::of(entry.counts);
  const Amount steps = Amount::of(step);
  const float part = std::max(amount.bytes / steps.bytes, amount.packets / steps.packets);
  const float weight = part >= 1 || part == 0 ? 1 : 1 / part + 0.5F;
  amounts_[entry.key].add(amount, weight * static_cast<float>(one_in_));
}

bool Survey::turn(Time now) {
  if (!began_) {
    began_ = now;
  }
  const Duration span = now - *began_;
  if (span >= kPeriod) {
    step_ = step_for(total_, span);
    publish(span);
    began_ = now;
    return true;
  }
  // Traffic has jumped, and the step is far too fine to wait for the period's end.
  if (offered_ > 2 * kMostEntries * one_in_ && span > Duration::zero()) {
    one_in_ *= 2;
    step_ = step_for(total_, span);
    return true;
  }
  return false;
}

void Survey::publish(Duration span) {
  std::vector<KeyRate> busiest;
  for (const auto& [key, amount] : amounts_) {
    busiest.push_back({key, rate_of(amount, span)});
  }
  const auto kept = busiest.begin() + static_cast<std::ptrdiff_t>(std::min(busiest.size(), kBusiestKeys));
  std::ranges::partial_sort(busiest, kept, [](const KeyRate& a, const KeyRate& b) {
    return a.rate.bits_per_s != b.rate.bits_per_s ? a.rate.bits_per_s > b.rate.bits_per_s : a.key < b.key;
  });
  busiest.erase(kept, busiest.end());
  finished_ = {rate_of(Amount::of(total_), span), std::move(busiest)};
  amounts_.erase(amounts_.begin(), amounts_.end());
  total_ = {};
  one_in_ = offered_ / kMostEntries + 1;
  offered_ = 0;
}

}  // namespace tallycast::rates
