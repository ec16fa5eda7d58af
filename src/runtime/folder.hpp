// A node's data folder.
#pragma once

#include <filesystem>
#include <string>

#include "protocol/wire/bytes.hpp"
#include "runtime/descriptor.hpp"

namespace tallycast {

/// The folder has been removed under the process.
struct Vanished : Error {
  using Error::Error;
};

/// Does nothing if it exists. Throws Error.
void make_folder(const std::filesystem::path& path);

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
  /// Makes the folder's own existence durable: it and any above it may be new.
  void sync_ancestors() const;
  /// It is still where it was, but a mount hides it. Not so if it has been moved, removed or unmounted.
  [[nodiscard]] bool is_covered() const;

 private:
  std::filesystem::path path_;
  Descriptor descriptor_;
  /// Where the kernel had it when it was opened.
  std::filesystem::path place_;
};

}  // namespace tallycast
