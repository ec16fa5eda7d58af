#include "runtime/os/process_limits.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace tallycast {

std::uint64_t group_limit(std::string_view name) {
  std::uint64_t lowest = UINT64_MAX;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with("0::")) {
      std::filesystem::path folder = "/sys/fs/cgroup";
      for (const std::filesystem::path& part : std::filesystem::path(line.substr(3))) {
        folder /= part.relative_path();
        if (std::uint64_t most = 0; std::ifstream(folder / name) >> most) {
          lowest = std::min(lowest, most);
        }
      }
    }
  }
  return lowest;
}

std::uint64_t mapping_limit() {
  rlimit data{};
  rlimit addresses{};
  ::getrlimit(RLIMIT_DATA, &data);
  ::getrlimit(RLIMIT_AS, &addresses);
  return std::min(data.rlim_cur, addresses.rlim_cur);
}

std::uint64_t memory_limit() {
  const auto host = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  return std::min({host, mapping_limit() - (mapping_limit() / kPartForRealTime), group_limit("memory.max")});
}

}  // namespace tallycast
