// When a capture starts to play, and which replicas share it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast::detector {

struct CaptureStart {
  Time time;
  /// Each counts one share of the packets.
  std::vector<std::uint32_t> replicas;
};

/// Reads a start file. The first replica to see a time there notes its `readers` and the boot beside the file, and
/// later ones go by that. After a reboot no replica has a share. Throws Error if the file holds no time.
/// Several inputs may start by one file, and this is the `nth` of them.
CaptureStart read_capture_start(const std::filesystem::path& file, std::vector<std::uint32_t> readers,
                                std::size_t nth = 0);

}  // namespace tallycast::detector
