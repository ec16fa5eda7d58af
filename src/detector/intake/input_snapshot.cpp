#include "detector/intake/input_snapshot.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

namespace tallycast::detector {
namespace {

/// Several times as long as between two snapshots.
constexpr Duration kOverdue = std::chrono::milliseconds(1500);

}  // namespace

void InputSnapshot::add(const Source& source) {
  finished += source.finished() ? 1 : 0;
  sampling = std::max(sampling, source.sampling());
  interval = std::max(interval, source.interval(taken));
  std::ranges::move(source.troubles(), std::back_inserter(troubles));
}

bool InputSnapshot::is_overdue(Time now) const { return is_reading && now - taken > kOverdue; }

bool InputSnapshot::is_blind(Time now) const {
  return is_overdue(now) ||
         std::ranges::any_of(troubles, [](const InputTrouble& it) { return it.blinds && !it.cause.empty(); });
}

std::vector<std::uint16_t> InputSnapshot::heirs(std::uint16_t self) const {
  std::vector<std::uint16_t> owners;
  for (std::size_t nth = 0; nth < gates.size(); ++nth) {
    const std::uint16_t owner = routers->all().at(nth).owner;
    if (owner != self && gates[nth].is_counted_here() && std::ranges::count(owners, owner) == 0) {
      owners.push_back(owner);
    }
  }
  return owners;
}

void InputSnapshot::report(NodeStatus& status, Time now) const {
  for (const auto& [cause, sentence, blinds] : troubles) {
    const auto unseen = cause == kLongerHold ? std::optional(Counts{}) : std::nullopt;
    cause.empty() ? status.problems.push_back(sentence) : status.weaken(cause, sentence, unseen);
  }
  if (is_overdue(now)) {
    status.weaken("input_late",
                  "Its inputs are read over a second late, so floods there are not flagged. Give the replica a free "
                  "core, or less traffic.");
  }
  std::ranges::copy(counters.metrics(), std::back_inserter(status.metrics));
  status.metrics.push_back({"captures_finished", "Capture files that have been read to their end.", false, finished});
}

}  // namespace tallycast::detector
