#include "detector/reports/outlook.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "detector/alerts/sure_rate.hpp"
#include "detector/reports/figures.hpp"

namespace tallycast::detector {
namespace {

bool is_blind(const NodeStatus& status) {
  return std::ranges::any_of(status.weaknesses, [](const Weakness& weakness) { return !weakness.unseen; });
}

/// To two digits, so that the sentence does not change at every look.
double rounded_up(double value) {
  const double step = value > 0 ? std::pow(10, std::floor(std::log10(value)) - 1) : 1;
  return std::ceil(value / step) * step;
}

Rate rounded_sure_rate(const NodeStatus& status, const Rate& limit) {
  const Rate exact = sure_rate(status, limit).value_or(Rate{});
  const auto sure = [&](double Rate::* figure) {
    const double usual = kWeakestFlood * limit.*figure;
    return std::round(usual + rounded_up(exact.*figure - usual));
  };
  return {sure(&Rate::bits_per_s), sure(&Rate::packets_per_s)};
}

}  // namespace

void assess(NodeReport& report, const Rate& limit) {
  NodeStatus& status = report.status;
  if (!status.ready) {
    if (!is_blind(status)) {
      status.weaknesses.push_back({"not_ready"});
    }
    return;
  }
  if (is_blind(status)) {
    status.problems.emplace_back("Detection is blind: no flood is sure to be flagged, at any rate.");
    return;
  }
  report.sure = rounded_sure_rate(status, limit);
  if (!status.weaknesses.empty() && limit != Rate{}) {
    status.problems.push_back(
        fmt::format("Detection is weakened. Under the default limit, a flood is still sure to be flagged if the "
                    "ingresses that are seen carry {}.",
                    describe(*report.sure, " or ")));
  }
}

}  // namespace tallycast::detector
