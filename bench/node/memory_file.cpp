#include "bench/node/memory_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>
#include <system_error>

#include "tallycast/types.hpp"

namespace tallycast::bench {

MemoryFile::MemoryFile() : descriptor_(::memfd_create("tallycast-bench", MFD_CLOEXEC)) {
  if (descriptor_ < 0) {
    throw_errno("make a file in memory");
  }
}

MemoryFile::MemoryFile(const std::string& path, Access access)
    : descriptor_(::open(path.c_str(), (access == Access::kRead ? O_RDONLY : O_RDWR) | O_CLOEXEC)) {
  if (descriptor_ < 0) {
    throw_errno("open " + path);
  }
}

MemoryFile::~MemoryFile() {
  if (!mapped_.empty()) {
    ::munmap(mapped_.data(), mapped_.size());
  }
  ::close(descriptor_);
}

std::string MemoryFile::path() const { return fmt::format("/proc/{}/fd/{}", ::getpid(), descriptor_); }

void MemoryFile::write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t done = ::pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (done <= 0) {
      throw_errno("write a file in memory");
    }
    bytes = bytes.subspan(done);
    offset += done;
  }
}

void MemoryFile::read_bytes(std::uint64_t offset, std::span<std::byte> bytes) const {
  if (::pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)) != std::ssize(bytes)) {
    throw_errno("read a file in memory");
  }
}

void MemoryFile::discard(std::uint64_t from, std::uint64_t to) const {
  ::fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(from),
              static_cast<off_t>(to - from));
}

void* MemoryFile::map(std::size_t size) {
  void* address = ::ftruncate(descriptor_, static_cast<off_t>(size)) == 0
                      ? ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, descriptor_, 0)
                      : MAP_FAILED;
  if (address == MAP_FAILED) {
    throw_errno("map a file in memory");
  }
  // A core dump would fill in every untouched page.
  ::madvise(address, size, MADV_DONTDUMP);
  mapped_ = {static_cast<std::byte*>(address), size};
  return address;
}

std::uint64_t read_kib(const char* file, std::string_view field) {
  std::ifstream in(file);
  for (std::string line; std::getline(in, line);) {
    if (line.starts_with(field)) {
      return std::stoull(line.substr(field.size()));
    }
  }
  throw Error(fmt::format("{} has no {}", file, field));
}

void throw_errno(std::string_view action) {
  throw Error(fmt::format("cannot {}: {}", action, std::generic_category().message(errno)));
}

}  // namespace tallycast::bench
