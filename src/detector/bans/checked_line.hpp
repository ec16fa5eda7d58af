// Lines of JSON that carry a checksum, so that a damaged one is never taken for what was written.
#pragma once

#include <cstdint>
#include <string>

namespace tallycast::detector {

/// Adds a last field, "crc", to the text of a JSON object that has other fields. Neither text has a line's end.
std::string with_checksum(std::string object);

enum class LineCheck : std::uint8_t {
  kSound,
  kDamaged,
  /// It is cut short, damaged at its end, or of a release before checksums. Trust it only if its version is that old.
  kUnchecked,
};

/// Restores a sound line to what with_checksum() was given.
LineCheck take_checksum(std::string& line);

}  // namespace tallycast::detector
