// What a detector adds to the report of any node that has one.
#pragma once

#include "detector/alerts/detector.hpp"
#include "detector/reports/node_report.hpp"

namespace tallycast::detector {

/// Its metrics and weaknesses, and the lapses of both the detector and the node. Call assess() afterwards.
inline void add_detector(NodeReport& report, Detector& detector, const Outlook::Namer& name = {},
                         const Coarseness& of_inputs = {}) {
  report.proved_to = detector.proved_to(Clock::now());
  detector.add_status(report.status, Clock::now(), name, of_inputs);
  report.lapses = detector.lapses(report.status, Clock::now());
  report.detects = true;
}

}  // namespace tallycast::detector
