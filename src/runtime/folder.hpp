// A node's data folder, and files mapped from it.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "protocol/wire/bytes.hpp"
#include "runtime/descriptor.hpp"

namespace tallycast {

/// Does nothing if it exists. Throws Error.
void make_folder(const std::filesystem::path& path);

/// Made if it is missing, and locked against a second process. Methods throw Error.
class Folder {
 public:
  explicit Folder(std::filesystem::path path);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] Descriptor open(const std::string& name, int flags) const;
  /// Makes the creation and renaming of its files durable.
  void sync() const;
  /// Makes the folder's own existence durable: it and any above it may be new.
  void sync_ancestors() const;

 private:
  std::filesystem::path path_;
  Descriptor descriptor_;
};

class MappedFile {
 public:
  /// The whole of an existing file, to read.
  MappedFile(const Folder& folder, const std::string& name);
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  MappedFile(MappedFile&&) = delete;
  MappedFile& operator=(MappedFile&&) = delete;
  ~MappedFile();

  [[nodiscard]] std::span<std::uint8_t> bytes() const { return bytes_; }

 private:
  std::span<std::uint8_t> bytes_;
};

}  // namespace tallycast
