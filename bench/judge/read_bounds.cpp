#include "bench/judge/read_bounds.hpp"

#include <algorithm>
#include <atomic>
#include <numeric>
#include <ranges>

namespace tallycast::bench {

// The answer was given at some time from `asked` to `answered`, so each deadline takes the end that asks less of it.
Duration deadline_of(const Brief& brief, const Read& read, Step step) {
  if (step == Step::kFed) {
    return read.answered + brief.clock_error;
  }
  const bool fresh = read.answer == Answer::kFresh;
  Duration age = fresh ? std::min(read.age, kFreshnessBound) : read.age;
  if (step == Step::kStamped) {
    const Duration bound = brief.scenario.cluster.takes_sums() ? kStampBoundWithSums : kFreshnessBound;
    age = fresh ? bound : kNever;
  }
  return age == kNever ? Duration::min() : read.asked - age - brief.clock_error;
}

std::size_t ReadBounds::Column::find(Range range, Duration time) const {
  const auto own = std::span(deadlines).subspan(range.first, range.size);
  return range.first + (std::ranges::lower_bound(own, time) - own.begin());
}

ReadBounds::ReadBounds(const Brief& brief, const RunEvidence& evidence)
    : brief_(&brief), was_read_(brief.scenario.cluster.prefixes) {
  absl::flat_hash_map<Key, std::vector<const Read*>> by_key;
  for (const LifeEvidence& life : evidence.lives) {
    for (const Read& read : std::views::join(std::array{std::span(life.reads), std::span(life.local_reads)})) {
      if (read.key) {
        by_key[*read.key].push_back(&read);
      }
    }
  }
  for (const auto& [key, reads] : by_key) {
    was_read_.at(raw(key)) = true;
    ranges_[key] = {columns_.front().deadlines.size(), reads.size()};
    for (const Step step : kSteps) {
      Column& column = columns_.at(raw(step));
      for (const Read* read : reads) {
        column.deadlines.push_back(deadline_of(brief, *read, step));
      }
      std::ranges::sort(std::span(column.deadlines).last(reads.size()));
      column.bytes.resize(column.deadlines.size());
    }
  }
}

void ReadBounds::add(Key key, std::uint64_t bytes, const StepTimes& times) {
  const Range range = ranges_.at(key);
  for (std::size_t step = 0; step < times.size(); ++step) {
    Column& column = columns_.at(step);
    if (const std::size_t first = column.find(range, times.at(step)); first < range.first + range.size) {
      std::atomic_ref(column.bytes[first]).fetch_add(bytes, std::memory_order_relaxed);
    }
  }
}

void ReadBounds::finish() {
  for (Column& column : columns_) {
    for (const auto& [key, range] : ranges_) {
      const auto own = std::span(column.bytes).subspan(range.first, range.size);
      std::partial_sum(own.begin(), own.end(), own.begin());
    }
  }
}

std::uint64_t ReadBounds::bytes_by(const Read& read, Step step) const {
  const Column& column = columns_.at(raw(step));
  return column.bytes.at(column.find(ranges_.at(read.key.value_or(Key{})), deadline_of(*brief_, read, step)));
}

}  // namespace tallycast::bench
