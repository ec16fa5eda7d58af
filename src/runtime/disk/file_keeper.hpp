// The one way in which a running node stores a copy of something that it holds in memory.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast {

/// Keeps one file up to date on a thread of its own, so a full or frozen disk holds up nothing but that file. A write
/// that fails is tried again until it succeeds. Only close() is not for any thread.
class FileKeeper {
 public:
  /// Makes the contents durable, or throws. It may outlive the keeper, so it must own all that it uses.
  using Write = std::function<void(const std::filesystem::path& file, std::string_view contents)>;

  /// A write that has taken this long is reported, and nobody waits for it any more.
  static constexpr Duration kStalled = std::chrono::seconds(5);

  /// The usual Write: it makes the folder, and replaces the file in one step.
  static void replace(const std::filesystem::path& file, std::string_view contents);

  /// `cost` says what an old file means, and follows the word "so". With an empty `folder` nothing is kept.
  FileKeeper(const std::filesystem::path& folder, std::string_view name, std::string cost, Write write = replace);
  FileKeeper(const FileKeeper&) = delete;
  FileKeeper& operator=(const FileKeeper&) = delete;
  FileKeeper(FileKeeper&&) = delete;
  FileKeeper& operator=(FileKeeper&&) = delete;
  ~FileKeeper() { close(); }

  [[nodiscard]] const std::filesystem::path& file() const;
  /// Returns at once. Contents that are still waiting are never written.
  void store(std::string contents);
  /// Waits until all that was stored before the call is durable. False as soon as a write of it fails or stalls.
  bool await(Duration limit = kStalled) const;  // NOLINT(modernize-use-nodiscard): problem() tells the outcome too.
  /// Waits as await() does, and begins no other write.
  void close(Duration limit = kStalled);

  /// A sentence for the node's status. Empty unless the last write failed or the present one has stalled.
  [[nodiscard]] std::string problem() const;
  void report(std::vector<std::string>& problems) const;

 private:
  /// The thread outlives this object if its disk is frozen.
  struct Shared;

  std::shared_ptr<Shared> shared_;
  std::jthread thread_;
};

}  // namespace tallycast
