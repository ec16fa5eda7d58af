#include "detector/inputs/ipfix/ipfix_sequence.hpp"

#include <algorithm>
#include <utility>

#include "detector/inputs/exporter_trail.hpp"

namespace tallycast::ingest {
namespace {

constexpr std::size_t kMostRuns = 16;

}  // namespace

FlowSequence::Run& FlowSequence::run_of(const FlowHeader& header, std::uint16_t port) {
  const auto distance = [&](const Run& run) {
    const std::uint32_t ahead = header.sequence - run.number;
    // A lower number with a later time is a restart.
    const std::uint32_t behind = header.unix_ms <= run.unix_ms ? run.number - header.sequence : UINT32_MAX;
    return run.port != port ? UINT32_MAX : std::min(ahead == run.size ? 0 : ahead, behind);
  };
  if (const auto best = std::ranges::min_element(runs_, {}, distance);
      best != runs_.end() && distance(*best) <= kLargestGap) {
    runs_.splice(runs_.begin(), runs_, best);
  } else {
    runs_.push_front({.port = port, .number = header.sequence, .used_until = header.sequence});
    runs_.resize(std::min(runs_.size(), kMostRuns));
  }
  return runs_.front();
}

FlowSequence::Place FlowSequence::add(const FlowHeader& header, std::uint16_t port,
                                      std::optional<std::uint32_t> records, bool has_traffic, Time now) {
  Run& run = run_of(header, port);
  const std::optional<std::uint32_t> size = header.version == kNetflow9 ? 1 : records;
  const std::uint32_t step = header.sequence - run.number;
  Place place{.run = &run, .is_first = !run.last_traffic, .is_numbered = run.last_traffic != header.sequence};
  run.last_traffic = has_traffic ? header.sequence : run.last_traffic;
  if (step > kLargestGap) {
    run.awaited -= std::min(run.awaited, size.value_or(run.awaited));
    return place;
  }

  const bool follows = step <= std::max(run.size.value_or(0), 1U);
  if (!follows && run.size && size && step != size) {
    run.awaited_until = run.awaited == 0 ? now + kReorderingLasts : run.awaited_until;
    run.awaited += step - *run.size;
  }
  place.unused = follows ? std::max(header.sequence - run.used_until, 1U) - 1 : 0;
  run.used_until = has_traffic || !follows ? header.sequence : run.used_until;
  run.number = header.sequence;
  run.unix_ms = header.unix_ms;
  run.size = size;
  return place;
}

std::uint64_t FlowSequence::take_missed(Time now) {
  std::uint64_t missed = 0;
  for (Run& run : runs_) {
    missed += now >= run.awaited_until ? std::exchange(run.awaited, 0) : 0;
  }
  return missed;
}

}  // namespace tallycast::ingest
