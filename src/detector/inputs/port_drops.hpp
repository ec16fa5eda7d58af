// Frames that a port loses before any capture can see them, such as those over its MTU.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

/// The kernel's count of drops includes frames that arrived whole, and that no protocol of the host then wanted. A
/// filter at each port counts those.
class PortDrops {
 public:
  struct Counters {
    /// Damaged, too long for the card, or missed by it.
    std::uint64_t errors = 0;
    std::uint64_t dropped = 0;
  };
  /// What takes a port's frames, beside the host's protocols.
  struct Takers {
    bool has_master = false;
    /// A macvlan or the like, which takes frames by their address.
    bool has_guest = false;
    std::set<std::uint16_t> vlans;
    friend bool operator==(const Takers&, const Takers&) = default;
  };

  struct Losses {
    std::uint64_t frames = 0;
    /// The index of the interface that has lost the most.
    std::uint32_t worst = 0;
  };

  /// Since the last call. `way` has the captured interface, which has that index, and those that its frames pass.
  /// With `has_hook`, that one is known to have a program at tc's hook.
  Losses look(std::uint32_t index, const std::set<std::uint32_t>& way, bool has_hook);

 private:
  struct Port {
    Takers takers;
    Descriptor filter;
    /// It also counts those that the kernel drops only if the port has a hook, such as a filter of tc's.
    /// It is closed where it would count the same, since each filter costs every frame some time.
    Descriptor wide_filter;
    Counters last;
    /// Unwanted frames that may not have been in the counters yet.
    std::uint64_t unmatched = 0;

    /// Gives the frames lost since the last look, in which the two filters counted so many.
    std::uint64_t settle(const Counters& now, std::uint64_t surely_unwanted, std::uint64_t most_unwanted);
  };

  std::map<std::uint32_t, Port> ports_;
};

}  // namespace tallycast::detector
