// Rates as people read them.
#pragma once

#include <string>
#include <string_view>

#include "tallycast/limits.hpp"

namespace tallycast::detector {

/// As "1.25 Mbit/s".
std::string scaled(double value, std::string_view unit);

/// The figures that are not zero.
std::string describe(const Rate& rate, std::string_view between = ", ");

}  // namespace tallycast::detector
