#include "detector/intake/capture_start.hpp"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <fstream>
#include <iterator>
#include <string>

#include "runtime/config/cluster_file.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {
namespace {

constexpr unsigned kNoteVersion = 1;

}  // namespace

CaptureStart read_capture_start(const std::filesystem::path& file, std::vector<std::uint32_t> readers,
                                std::size_t nth) {
  const Descriptor lock(checked(::open(file.c_str(), O_RDONLY | O_CLOEXEC), "cannot read " + file.string()));
  checked(::flock(lock.fd(), LOCK_EX), "cannot lock " + file.string());
  std::int64_t start = 0;
  if (!absl::SimpleAtoi(read_text_file(file), &start)) {
    throw Error(fmt::format("{} must hold a time in nanoseconds since boot", file.string()));
  }
  std::string boot = "unknown";
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  const std::string name = fmt::format("{}.begun{}", file.string(), nth == 0 ? "" : fmt::format("-{}", nth));
  std::ifstream note(name);
  if (unsigned version = 0; note >> version && version != kNoteVersion) {
    throw Error(
        fmt::format("cannot read {}: it has version {}, and this release reads {}", name, version, kNoteVersion));
  }
  const std::int64_t now = Clock::now().time_since_epoch().count();
  std::int64_t noted_start = 0;
  std::string noted_boot;
  std::int64_t noted_at = 0;
  if (!(note >> noted_start >> noted_boot >> noted_at) || noted_start != start) {
    replace_file(name, fmt::format("{} {} {} {} {}\n", kNoteVersion, start, boot, now, fmt::join(readers, " ")));
  } else if (noted_boot != boot || now < noted_at) {
    // A container's clock can start again within one boot.
    readers.clear();
  } else {
    readers.assign(std::istream_iterator<std::uint32_t>(note), {});
  }
  return {Time(Duration(start)), std::move(readers)};
}

}  // namespace tallycast::detector
