// The run's folder, and what faults do to the nodes' folders in it.
#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <string>

#include "bench/workload/scenario.hpp"

namespace tallycast::bench {

/// A new folder that only its owner can enter.
class RunFolder {
 public:
  RunFolder(const std::filesystem::path& parent, bool keep);
  RunFolder(const RunFolder&) = delete;
  RunFolder& operator=(const RunFolder&) = delete;
  RunFolder(RunFolder&&) = delete;
  RunFolder& operator=(RunFolder&&) = delete;
  ~RunFolder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] bool in_memory() const;

 private:
  std::filesystem::path path_;
  bool keep_;
};

/// One node's data. The work is done in order on other threads, so that it delays no other fault.
class NodeFolder {
 public:
  explicit NodeFolder(std::filesystem::path path);

  /// Copies the folder, even while the node writes to it, for the fault with this number.
  void back_up(std::size_t fault);
  /// The node must be dead.
  void damage(Disk disk, std::size_t fault);
  /// Throws what the work threw.
  void wait();

 private:
  [[nodiscard]] std::filesystem::path backup_path(std::size_t fault) const;
  void enqueue(std::function<void()> work);

  std::filesystem::path path_;
  std::future<void> work_;
};

}  // namespace tallycast::bench
