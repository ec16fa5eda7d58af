// A node's data folder.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "protocol/wire/records.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast {

/// The folder has been removed under the process.
struct Vanished : Error {
  using Error::Error;
};

/// Does nothing if it exists. Throws Error.
void make_folder(const std::filesystem::path& path);

/// Makes the existence of a file or folder durable: it and any folder above it may be new. Throws Error.
void sync_ancestors(const std::filesystem::path& path);

/// The first record of a witness's checkpoint. Nothing if that is missing or damaged, or cannot be read.
std::optional<Format> format_of_checkpoint(const std::filesystem::path& folder);

/// Made if it is missing, and locked against a second process. Methods throw Error.
class Folder {
 public:
  explicit Folder(std::filesystem::path path);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] Descriptor open(const std::string& name, int flags) const;
  /// Reads a file, and makes durable what it has read. Returns false, with what came first, at a block that is bad.
  bool read(const std::string& name, Buffer& bytes) const;
  /// Makes the creation and renaming of its files durable.
  void sync() const;

 private:
  std::filesystem::path path_;
  Descriptor descriptor_;
};

}  // namespace tallycast
