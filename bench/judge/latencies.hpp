// The tail of a kind of wait.
#pragma once

#include <fmt/core.h>

#include <optional>
#include <string_view>
#include <vector>

#include "bench/judge/evidence.hpp"
#include "bench/judge/report.hpp"

namespace tallycast::bench {

/// Times, each with the moment of the run that it began at.
class Latencies {
 public:
  void add(Duration begin, Duration end) {
    begins_.push_back(begin);
    ms_.push_back(to_ms(end - begin));
  }

  /// Sets the figure `name`_p99_ms, and describes the tail.
  void report_tail(std::string_view name, Report& report) const {
    report.set(fmt::format("{}_p99_ms", name), at(0.99));
    describe_tail(name, report);
  }
  /// Says when the slowest hundredth began.
  void describe_tail(std::string_view name, Report& report) const {
    const std::optional<double> p99 = at(0.99);
    std::vector<Duration> slow;
    for (std::size_t i = 0; i < ms_.size(); ++i) {
      if (ms_[i] >= *p99) {
        slow.push_back(begins_[i]);
      }
    }
    if (p99) {
      report.details.push_back(fmt::format("{} ms: p90 {:.2f}, p99 {:.2f}, p99.9 {:.2f}, worst {:.2f}. Slowest 1%: {}",
                                           name, *at(0.9), *p99, *at(0.999), *at(1), when(slow)));
    }
  }

  [[nodiscard]] std::optional<double> at(double share) const {
    std::vector<double> values = ms_;
    return percentile(values, share);
  }

 private:
  std::vector<Duration> begins_;
  std::vector<double> ms_;
};

}  // namespace tallycast::bench
