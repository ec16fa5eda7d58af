// The file in a replica's folder that holds its marks. docs/wire.md has the layout.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "protocol/wire/messages.hpp"
#include "protocol/wire/sha256.hpp"

namespace tallycast {

/// A thread of its own writes it, so a full or frozen disk holds up nothing but the marks.
class MarkFile {
 public:
  /// Reads the file. One that is missing or damaged, or is of another cluster, layout or replica, holds no marks.
  MarkFile(const Cluster& cluster, std::uint16_t replica, const Digest& layout);
  MarkFile(const MarkFile&) = delete;
  MarkFile& operator=(const MarkFile&) = delete;
  MarkFile(MarkFile&&) = delete;
  MarkFile& operator=(MarkFile&&) = delete;
  ~MarkFile() { close(); }

  [[nodiscard]] ReplicaMark mark(std::uint8_t shard) const;
  /// Returns at once.
  void store(std::uint8_t shard, const ReplicaMark& mark);
  /// Waits a moment for the last write, and makes no more.
  void close();
  /// Empty unless the last write failed.
  [[nodiscard]] std::string problem() const;

 private:
  /// The thread outlives this object if its disk is frozen.
  struct Shared;

  std::shared_ptr<Shared> shared_;
  std::jthread thread_;
};

}  // namespace tallycast
