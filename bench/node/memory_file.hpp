// Files that live in memory, so that the benchmark's own data never competes with the witnesses for the disk.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace tallycast::bench {

/// It has no name in any folder, and is gone when the last process that holds it ends. Errors throw Error.
class MemoryFile {
 public:
  enum class Access : std::uint8_t { kRead, kReadWrite };

  /// A new, empty one.
  MemoryFile();
  /// Opens another process's, by its path().
  MemoryFile(const std::string& path, Access access);
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  MemoryFile(MemoryFile&&) = delete;
  MemoryFile& operator=(MemoryFile&&) = delete;
  ~MemoryFile();

  /// Valid while this object lives.
  [[nodiscard]] std::string path() const;

  template <typename T>
  void write(std::uint64_t offset, std::span<T> items) {
    write_bytes(offset, std::as_bytes(items));
  }
  template <typename T>
  void read(std::uint64_t offset, std::span<T> items) const {
    read_bytes(offset, std::as_writable_bytes(items));
  }

  /// Gives back the memory between two offsets.
  void discard(std::uint64_t from, std::uint64_t to) const;

  /// Sets the size and maps it all, once. Pages take memory only when they are touched.
  void* map(std::size_t size);

 private:
  void write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) const;
  void read_bytes(std::uint64_t offset, std::span<std::byte> bytes) const;

  int descriptor_;
  std::span<std::byte> mapped_;
};

/// A figure in KiB from a file such as /proc/meminfo. `field` includes its colon.
std::uint64_t read_kib(const char* file, std::string_view field);

/// Throws Error with `action` and the text of errno.
[[noreturn]] void throw_errno(std::string_view action);

}  // namespace tallycast::bench
