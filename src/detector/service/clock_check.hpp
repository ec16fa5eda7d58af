// Proofs of freshness assume that any two nodes' clocks run within 1 part in 1,000 of each other.
#pragma once

#include <sys/timex.h>

#include <optional>
#include <string>

namespace tallycast::service {

/// A problem, if a time daemon has set the kernel's clock to run so fast or slow that it uses over half of that margin.
std::optional<std::string> clock_problem(const timex& kernel);
/// The same for this host, now.
std::optional<std::string> clock_problem();

}  // namespace tallycast::service
