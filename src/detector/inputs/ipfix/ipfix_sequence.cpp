#include "detector/inputs/ipfix/ipfix_sequence.hpp"

#include <algorithm>
#include <utility>

#include "detector/inputs/sequence_numbers.hpp"

namespace tallycast::detector {
namespace {

constexpr std::size_t kMostRuns = 16;
/// No router numbers more records than this in a millisecond.
constexpr std::int64_t kFastestExport = 1000;
/// A longer step is one back.
constexpr std::uint32_t kLongestStep = INT32_MAX;

}  // namespace

FlowSequence::Run& FlowSequence::run_of(const FlowHeader& header, std::uint16_t port) {
  const auto distance = [&](const Run& run) {
    const std::uint32_t ahead = header.sequence - run.number;
    const std::uint32_t behind = run.number - header.sequence;
    const std::int64_t passed_ms = header.unix_ms - run.unix_ms;
    if (run.port != port) {
      return UINT32_MAX;
    }
    // A long step that ends at a lower number is more likely a restart than a loss.
    const std::int64_t lost = header.sequence < run.number ? 0 : passed_ms * kFastestExport;
    if (ahead <= std::clamp<std::int64_t>(kLargestGap + lost, kLargestGap, kLongestStep)) {
      return ahead == run.size ? 0 : ahead;
    }
    // A lower number with a later time is a restart.
    return passed_ms <= 0 && behind <= kLargestGap ? behind : UINT32_MAX;
  };
  if (const auto best = std::ranges::min_element(runs_, {}, distance);
      best != runs_.end() && distance(*best) != UINT32_MAX) {
    runs_.splice(runs_.begin(), runs_, best);
  } else {
    runs_.push_front({.port = port, .number = header.sequence});
    runs_.resize(std::min(runs_.size(), kMostRuns));
  }
  return runs_.front();
}

void FlowSequence::add(const FlowHeader& header, std::uint16_t port, std::optional<std::uint32_t> records,
                       std::uint32_t templates, Time now) {
  Run& run = run_of(header, port);
  const std::optional<std::uint32_t> size = header.version == kNetflow9 ? 1 : records;
  const std::uint32_t step = header.sequence - run.number;
  if (step > kLongestStep) {
    run.awaited -= std::min(run.awaited, size.value_or(run.awaited));
    return;
  }
  templates = header.version == kIpfix ? templates : 0;
  const auto fits = [step](std::uint32_t own, std::uint32_t more) { return step == own || step == own + more; };
  if (run.size && size && step > std::max(*run.size, 1U) && !fits(*run.size, run.templates) &&
      !fits(*size, templates)) {
    run.awaited_until = run.awaited == 0 ? now + kReorderingLasts : run.awaited_until;
    run.awaited += step - *run.size;
  }
  run.templates = templates;
  run.number = header.sequence;
  run.unix_ms = header.unix_ms;
  run.size = size;
}

std::uint64_t FlowSequence::take_missed(Time now) {
  std::uint64_t missed = 0;
  for (Run& run : runs_) {
    missed += now >= run.awaited_until ? std::exchange(run.awaited, 0) : 0;
  }
  return missed;
}

}  // namespace tallycast::detector
