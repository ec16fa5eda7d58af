// Capture files, through libpcap.
#pragma once

#include <pcap/pcap.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "detector/packets/packet.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

struct CapturedFrame {
  /// The recorded time, since 1970. It wraps in 2106.
  Duration timestamp{};
  Packet packet;
};

class Capture {
 public:
  /// Throws Error with the cause.
  static Capture of_file(const std::filesystem::path& file);

  /// The frame lasts until the next call. Empty at the end of the file, and after an error.
  std::optional<CapturedFrame> next();
  /// Why reading has stopped for good, or empty.
  [[nodiscard]] const std::string& error() const { return error_; }

 private:
  using Handle = std::unique_ptr<pcap_t, decltype(&pcap_close)>;
  Capture(Handle handle, const std::string& name);

  Handle handle_;
  Link link_;
  std::string error_;
};

}  // namespace tallycast::detector
