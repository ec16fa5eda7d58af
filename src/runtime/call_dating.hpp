// Says when the counts of a call to publish are taken to have passed.
#pragma once

#include <algorithm>
#include <bitset>
#include <chrono>
#include <optional>
#include <span>

#include "protocol/state/machine.hpp"
#include "tallycast/types.hpp"

namespace tallycast {

/// A retry cannot be told from new counts, so the first calls after refusals are dated evenly over the time since.
class CallDating {
 public:
  /// The longest that retries may take. Floods must be seen again 200 ms after an outage.
  static constexpr Duration kRetries = std::chrono::milliseconds(100);
  /// A call that comes this long after the last refusal is no retry. With none of the refused keys, kRetries is enough.
  static constexpr Duration kLatestRetry = std::chrono::seconds(10);

  void note_refused(std::span<const Entry> entries, Time now) {
    if (!refused_ || now - refused_->to >= kLatestRetry) {
      refused_ = Period{now, now};
      refused_keys_.reset();
    }
    refused_->to = now;
    // An empty call asks on behalf of any keys.
    if (entries.empty()) {
      refused_keys_.set();
    }
    std::ranges::for_each(entries, [this](const Entry& entry) { refused_keys_.set(slot_of(entry)); });
  }

  /// For a call that is accepted now, the time from which its counts have gathered.
  Time accept(std::span<const Entry> entries, Time now) {
    const auto was_refused = [this](const Entry& entry) { return refused_keys_.test(slot_of(entry)); };
    if (refused_ && now - refused_->to < (std::ranges::any_of(entries, was_refused) ? kLatestRetry : kRetries)) {
      stretched_ = {refused_->from, now + std::min(kRetries, (refused_->to - refused_->from) / kRefusedPerRetry)};
    }
    refused_.reset();
    return now <= stretched_.to ? stretched_.from : now;
  }

 private:
  /// New counts that are taken for retries pile up on the time of the refusals. This keeps them to a sixteenth of their
  /// rate, so that traffic at 0.9 times a limit stays below it.
  static constexpr int kRefusedPerRetry = 16;
  static constexpr std::size_t kSlots = 1U << 16U;

  static std::size_t slot_of(const Entry& entry) { return raw(entry.key) % kSlots; }

  /// The first and the last refusal since a call was accepted.
  std::optional<Period> refused_;
  std::bitset<kSlots> refused_keys_;
  /// Calls up to its end are dated from its start.
  Period stretched_{kLongAgo, kLongAgo};
};

}  // namespace tallycast
