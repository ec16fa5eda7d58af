// Making the names in a folder durable.
#pragma once

#include <fcntl.h>

#include <filesystem>

#include "runtime/os/descriptor.hpp"

namespace tallycast {

/// Throws Error. A folder that cannot be opened, or whose file system is read-only or syncs no folders, is passed over.
inline void sync_folder(const std::filesystem::path& path) {
  const Descriptor folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (folder.fd() >= 0 && TEMP_FAILURE_RETRY(::fsync(folder.fd())) != 0 && errno != EINVAL && errno != EROFS) {
    checked(-1, "cannot sync " + path.string());
  }
}

}  // namespace tallycast
