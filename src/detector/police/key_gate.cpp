#include "detector/police/key_gate.hpp"

#include <algorithm>

#include "detector/police/key_terms.hpp"

namespace tallycast::detector {
namespace {

constexpr unsigned kPassBits = 24;
constexpr std::uint64_t kAllPass = (std::uint64_t{1} << kPassBits) - 1;

std::uint64_t ms_of(Time time) { return time.time_since_epoch() / std::chrono::milliseconds(1); }

}  // namespace

KeyGate::KeyGate(const std::vector<GroupRule>& sums) : slots_(kMaxKeys + sums.size(), Touch::kLater) {
  std::ranges::for_each(sums, [this](const GroupRule& sum) { sums_.add(sum.keys); });
}

void KeyGate::take(const RateReport& report, const RuleTable& rules, Time now) {
  if (!report.present) {
    return;
  }
  const auto find = [&](const PresentRate& one) { return terms_of(one, rules); };
  if (const std::pair current(rules.general(), rules.plan().digest()); std::exchange(rules_, current) != current) {
    shares_.restate(find, [](const PresentRate&) { return false; });
  }
  if (now >= next_expiry_) {
    next_expiry_ = now + kReadingLasts;
    shares_.expire(now);
  }
  shares_.note_lag(std::min(report.present->at, now), report.present->lag);
  for (const PresentRate& one : report.present->rates) {
    const Shares::Share* const share = shares_.take(report.source, std::min(report.present->at, now), one, find);
    const std::size_t slot =
        key_of(one.subject) ? raw(one.subject) : kMaxKeys + rules.plan().group_of(one.subject).value_or(0);
    if (share != nullptr && slot < slots_.size()) {
      const std::uint64_t end = share->pass < 1 ? ms_of(share->until) : 0;
      std::atomic_ref(slots_[slot])
          .store((end << kPassBits) | static_cast<std::uint64_t>(share->pass * kAllPass), std::memory_order_relaxed);
    }
  }
  if (const bool is_used = shares_.drops_any(); is_used != is_used_) {
    is_used_ = is_used;
  }
}

double KeyGate::pass(Key key, Time now) const noexcept {
  const auto of = [&](std::size_t slot) {
    const std::uint64_t word = std::atomic_ref(slots_[slot]).load(std::memory_order_relaxed);
    return (word >> kPassBits) > ms_of(now) ? static_cast<double>(word & kAllPass) / kAllPass : 1;
  };
  double pass = raw(key) < kMaxKeys ? of(raw(key)) : 1;
  for (const std::uint32_t sum : sums_.of(key)) {
    pass *= of(kMaxKeys + sum);
  }
  return pass;
}

bool KeyGate::draw(Key key) const noexcept {
  // Another key's flood must not cost this one a look at the clock.
  if (pass(key, Time{}) == 1) {
    return true;
  }
  const Time now = Clock::now();
  // The clock's low bits serve as the dice, so that packet threads share nothing that changes.
  auto dice = static_cast<std::uint64_t>(now.time_since_epoch().count());
  for (const std::uint64_t odd : {0xBF58'476D'1CE4'E5B9U, 0x94D0'49BB'1331'11EBU}) {
    dice = (dice ^ (dice >> 29U)) * odd;
  }
  return static_cast<double>(dice >> 11U) * 0x1p-53 < pass(key, now);
}

}  // namespace tallycast::detector
