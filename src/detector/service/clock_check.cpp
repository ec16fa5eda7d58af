#include "detector/service/clock_check.hpp"

#include <unistd.h>

#include <cmath>

namespace tallycast::service {

std::optional<std::string> clock_problem(const timex& kernel) {
  constexpr double kMostPpm = 500;
  constexpr double kMillion = 1e6;
  constexpr double kFrequencyUnitsInPpm = 65'536;
  // `tick` is the microseconds in one of the kernel's nominal ticks.
  const double ppm = static_cast<double>(kernel.tick * ::sysconf(_SC_CLK_TCK)) - kMillion +
                     (static_cast<double>(kernel.freq) / kFrequencyUnitsInPpm);
  if (std::abs(ppm) <= kMostPpm) {
    return std::nullopt;
  }
  return "This host's clock is being slewed by over 500 ppm, so ages may be understated. With chrony, set maxslewrate "
         "400.";
}

std::optional<std::string> clock_problem() {
  timex kernel{};
  return ::adjtimex(&kernel) < 0 || kernel.tick == 0 ? std::nullopt : clock_problem(kernel);
}

}  // namespace tallycast::service
