// Walks through received bytes, with no check left to the caller but the last.
#pragma once

#include <cstddef>
#include <cstdint>

#include "detector/packets/bytes.hpp"

namespace tallycast::detector {

/// Reads big-endian fields. Past the end it gives zeros and empty spans, and stays failed.
class FieldReader {
 public:
  explicit FieldReader(Bytes bytes) : rest_(bytes) {}

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] Bytes rest() const { return rest_; }

  Bytes take(std::size_t size) {
    ok_ = ok_ && size <= rest_.size();
    if (!ok_) {
      return {};
    }
    const Bytes taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }

  std::uint8_t byte() {
    const Bytes bytes = take(1);
    return ok_ ? bytes[0] : 0;
  }

  std::uint16_t half() {
    const Bytes bytes = take(2);
    return ok_ ? u16_at(bytes, 0) : 0;
  }

  std::uint32_t word() {
    const Bytes bytes = take(4);
    return ok_ ? u32_at(bytes, 0) : 0;
  }

  /// XDR's bytes with their length in front. Padding may be missing where nothing follows.
  Bytes opaque() {
    const Bytes bytes = take(word());
    if (!rest_.empty()) {
      take((4 - bytes.size() % 4) % 4);
    }
    return bytes;
  }

 private:
  Bytes rest_;
  bool ok_ = true;
};

}  // namespace tallycast::detector
