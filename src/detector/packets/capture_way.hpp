// The choice of how an interface is captured.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tallycast::detector {

enum class CaptureWay : std::uint8_t {
  /// A program at tc's hook, or in XDP if the interface has a program there already. Rings where neither can be had.
  kAuto,
  /// It sees and drops frames before the kernel has built anything for them. It is not the default, because it needs
  /// CAP_SYS_ADMIN, makes many cards reset their link, and costs a veth a copy of each frame. Turn it on for a card
  /// whose driver has XDP. See journal/capture-in-the-kernel.md.
  kXdp,
  /// The kernel's rings, which load no program, and cannot drop.
  kRing,
};
/// As the cluster file spells them, in that order.
inline constexpr std::array<std::string_view, 3> kCaptureWayNames{"auto", "xdp", "ring"};

}  // namespace tallycast::detector
