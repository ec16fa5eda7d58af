// Names for the runs and lives of a process, which must differ from all earlier ones.
#pragma once

#include <cstdint>
#include <random>

namespace tallycast {

/// Never zero.
inline std::uint64_t random_id() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

}  // namespace tallycast
