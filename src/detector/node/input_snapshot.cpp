#include "detector/node/input_snapshot.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "detector/alerts/outlook.hpp"

namespace tallycast::service {
namespace {

/// Several times as long as between two snapshots.
constexpr Duration kOverdue = std::chrono::milliseconds(1500);

}  // namespace

void InputSnapshot::add(const ingest::Source& source) {
  finished += source.finished() ? 1 : 0;
  sampling = std::max(sampling, source.sampling());
  interval = std::max(interval, source.interval(taken));
  std::ranges::move(source.troubles(), std::back_inserter(troubles));
}

void InputSnapshot::report(NodeStatus& status, const RateLimit& limit, Duration within, Time now) const {
  for (const auto& [cause, sentence] : troubles) {
    const auto unseen = cause == ingest::kLongerHold ? std::optional(Counts{}) : std::nullopt;
    cause.empty() ? status.problems.push_back(sentence) : status.weaken(cause, sentence, unseen);
  }
  if (is_reading && now - taken > kOverdue) {
    status.weaken("input_late",
                  "Its inputs are read over a second late, so floods there are not flagged. Give the replica a free "
                  "core, or less traffic.");
  }
  // The meters learn of an interval only from tracked samples, and there may be none until a flood comes.
  if (interval > Duration{} && limit.rate != Rate{}) {
    detect::add_if_long(status, limit, interval, within, sampling, "an exporter");
  }
  if (sampling > 1 && limit.rate != Rate{} && time_to_prove(limit, 2, sampling).value_or(Duration::max()) > within) {
    status.weaken(
        "sparse_samples",
        fmt::format("Samples of 1 in {} are too rare to prove a flood of twice the limit within {} ms. To flag "
                    "floods sooner, sample more often.",
                    sampling, within / std::chrono::milliseconds(1)),
        Counts{});
  }
  std::ranges::copy(counters.metrics(), std::back_inserter(status.metrics));
  status.metrics.push_back({"captures_finished", "Capture files that have been read to their end.", false, finished});
}

}  // namespace tallycast::service
