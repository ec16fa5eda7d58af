// The report, for people and for programs.
#pragma once

#include <string>

#include "bench/judge/report.hpp"

namespace tallycast::bench {

/// Details are left out of a run that passed, unless `verbose`.
std::string report_as_text(const Report& report, bool verbose);
/// One object. A figure that nothing was measured for is null.
std::string report_as_json(const Report& report, bool verbose);

}  // namespace tallycast::bench
