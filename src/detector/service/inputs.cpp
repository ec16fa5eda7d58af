#include "detector/service/inputs.hpp"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "runtime/cluster_file.hpp"

namespace tallycast::service {
namespace {

constexpr Duration kReopenInterval = std::chrono::seconds(1);
constexpr Duration kPromisedFlag = std::chrono::milliseconds(50);

Time read_start_file(const std::filesystem::path& file) {
  std::int64_t nanoseconds = 0;
  if (!absl::SimpleAtoi(read_text_file(file), &nanoseconds)) {
    throw Error(fmt::format("{} must hold a time in nanoseconds since boot", file.string()));
  }
  return Time(Duration(nanoseconds));
}

}  // namespace

void write_start_file(const std::filesystem::path& file, Time start) {
  replace_file(file, fmt::format("{}\n", start.time_since_epoch().count()));
}

Inputs::Inputs(const Settings& settings, std::uint16_t id, const Replica& replica)
    : replica_(&replica), traffic_(replica.variable(kTrafficVariable)) {
  for (const InputSpec& input : settings.inputs) {
    const auto place = std::ranges::find(input.replicas, id);
    if (place == input.replicas.end()) {
      continue;
    }
    if (input.sflow) {
      sources_.push_back(ingest::open_sflow(*input.sflow));
    } else if (input.pcap.empty()) {
      interfaces_.emplace(sources_.size(), input);
      sources_.push_back(ingest::open_interface(input.interface, input.inside));
    } else {
      // If the capture has already begun, an earlier life has counted that part.
      waiting_.push_back({input.start_file,
                          {.file = input.pcap,
                           .skip_missed = std::filesystem::exists(input.start_file),
                           .share = static_cast<std::uint32_t>(place - input.replicas.begin()),
                           .shares = static_cast<std::uint32_t>(input.replicas.size()),
                           .inside = input.inside}});
    }
  }
  if (!sources_.empty() || !waiting_.empty()) {
    adder_ = &traffic_.make_adder();
  }
}

void Inputs::use(const ingest::PrefixTable& table) {
  if (adder_ == nullptr) {
    return;
  }
  // The new matcher is built, and the old one freed, while the replica runs on.
  ingest::Matcher matcher(table);
  replica_->exclusively([&] {
    if (tally_) {
      matcher = tally_->replace(matcher);
    } else {
      tally_.emplace(matcher, *adder_);
    }
  });
}

void Inputs::reopen_lost_interfaces() {
  if (interfaces_.empty() || Clock::now() < next_reopening_) {
    return;
  }
  next_reopening_ = Clock::now() + kReopenInterval;
  for (const auto& [place, input] : interfaces_) {
    std::unique_ptr<ingest::Source>& source = sources_[place];
    bool lost = false;
    replica_->exclusively([&] { lost = source->lost(); });
    try {
      if (lost) {
        std::unique_ptr<ingest::Source> other = ingest::open_interface(input.interface, input.inside);
        replica_->exclusively([&] { source.swap(other); });
      }
    } catch (const Error&) {
      continue;  // It is not back yet, and the lost source goes on saying so.
    }
  }
}

void Inputs::poll() {
  reopen_lost_interfaces();
  const auto due = std::ranges::find_if(waiting_, [](const auto& replay) { return exists(replay.start_file); });
  if (due != waiting_.end()) {
    due->options.start = read_start_file(due->start_file);
    std::unique_ptr<ingest::Source> source = ingest::open_replay(due->options);
    waiting_.erase(due);
    replica_->exclusively([&] { sources_.push_back(std::move(source)); });
  }
}

void Inputs::pull(Time now) {
  if (tally_) {
    for (const auto& source : sources_) {
      source->pull(now, *tally_);
    }
    tally_->sampler().end_tick(now, Clock::now());
    if (const std::uint64_t packets = tally_->take_largest_sample(); packets > 1) {
      traffic_.note_sampled(static_cast<std::uint32_t>(std::min<std::uint64_t>(packets, UINT32_MAX)));
    }
  }
}

void Inputs::report(NodeStatus& status, const RateLimit& limit) const {
  ingest::TrafficCounters counters;
  std::uint64_t finished = 0;
  std::uint32_t sampling = 1;
  replica_->exclusively([&] {
    counters = tally_ ? tally_->counters() : counters;
    for (const auto& source : sources_) {
      finished += source->finished() ? 1 : 0;
      sampling = std::max(sampling, source->sampling());
      for (const auto& [cause, sentence] : source->troubles()) {
        status.weaken(cause, sentence);
      }
    }
  });
  if (sampling > 1 && limit.rate != Rate{} &&
      time_to_prove(limit, 2, sampling).value_or(Duration::max()) > kPromisedFlag) {
    status.weaken(
        "sparse_samples",
        fmt::format("Samples of 1 in {} are too rare to prove a flood of twice the limit within 50 ms. To flag "
                    "floods sooner, sample more often.",
                    sampling),
        Counts{});
  }
  std::ranges::copy(counters.metrics(), std::back_inserter(status.metrics));
  status.metrics.push_back({"captures_finished", "Capture files that have been read to their end.", false, finished});
}

}  // namespace tallycast::service
