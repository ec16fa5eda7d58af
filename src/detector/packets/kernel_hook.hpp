// Loads the program of detector/kernel, and keeps it at one of an interface's hooks.
#pragma once

#include <cstdint>
#include <cstring>
#include <map>
#include <memory>
#include <string>

namespace tallycast::detector {

enum class Hook : std::uint8_t {
  kXdp,
  /// tc's, by a link, or as a filter before Linux 6.6.
  kTc,
  kTcFilter,
};

/// It runs before the other programs at its hook, and passes frames on to them. The kernel ends a link with its
/// process. What a killed process has left elsewhere drops nothing, and the next one removes it.
class KernelHook {
 public:
  KernelHook() = default;
  KernelHook(const KernelHook&) = delete;
  KernelHook& operator=(const KernelHook&) = delete;
  KernelHook(KernelHook&&) = delete;
  KernelHook& operator=(KernelHook&&) = delete;
  virtual ~KernelHook() = default;

  /// False once somebody has removed it.
  [[nodiscard]] virtual bool is_attached() const = 0;
};

/// Descriptors, by the program's names for them.
using KernelMaps = std::map<std::string, int>;

/// Throws Error with the cause, as the end of a sentence.
std::unique_ptr<KernelHook> attach_program(Hook hook, std::uint32_t index, const KernelMaps& maps);

/// libbpf refuses options whose padding is not zero.
void clear_options(auto& options) {
  std::memset(&options, 0, sizeof options);
  options.sz = sizeof options;
}

/// Passes on a result of libbpf's that is not negative, and otherwise throws Error with `what` and the cause.
int checked_bpf(int result, const std::string& what);

/// Whether the interface has any XDP program.
bool has_xdp_program(std::uint32_t index);
/// Removes those of replicas that were killed, if this process may.
void remove_dead_xdp_programs(std::uint32_t index);

}  // namespace tallycast::detector
