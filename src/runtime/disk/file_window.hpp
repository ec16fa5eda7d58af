// Reads a long file through a short buffer.
#pragma once

#include "protocol/wire/bytes.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast {

/// A block that is bad counts as the file's end.
class FileWindow {
 public:
  /// Throws Error.
  explicit FileWindow(Descriptor file);

  /// Gives fewer than `most` bytes only at the end. They are valid until the next call.
  Bytes at(std::size_t offset, std::size_t most);
  Buffer take_all();
  /// Makes durable what has been read. Returns false if that fails, or if a block was bad.
  [[nodiscard]] bool finish() const;

 private:
  void load(std::size_t offset, std::size_t bytes);

  Descriptor file_;
  std::size_t size_ = 0;
  bool has_bad_block_ = false;
  /// The file's bytes from `offset_` on.
  Buffer bytes_;
  std::size_t offset_ = 0;
};

}  // namespace tallycast
