// A copy of a publisher's unsaved updates that outlives its process.
#pragma once

#include <map>
#include <span>

#include "protocol/state/layout.hpp"
#include "protocol/wire/messages.hpp"

namespace tallycast {

/// Writes records into memory that the runtime has mapped from a file. Nothing is synced, and no promise rests on it.
/// Old records may show behind new ones, which is harmless: an update is applied once however often it is offered.
class Spool {
 public:
  /// `memory` may be empty.
  Spool(std::span<std::uint8_t> memory, const Layout& layout);

  /// What earlier runs left. Call before the first write.
  [[nodiscard]] std::map<UpdateId, Buffer> read() const;
  /// Does nothing once the memory is full.
  void append(Bytes frame);
  /// Starts again from the front, so that the same few pages are used over and over.
  void rewind();
  [[nodiscard]] std::size_t used() const { return used_; }

 private:
  void write(Bytes record);

  std::span<std::uint8_t> memory_;
  Digest layout_;
  Buffer format_;
  Buffer record_;
  std::size_t used_ = 0;
};

}  // namespace tallycast
