// Notices that one line card or probe of a flow router has stopped, while others go on. It has no I/O and no clock.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "detector/inputs/pulse.hpp"
#include "detector/prefixes/prefix.hpp"

namespace tallycast::detector {

/// A *sender* is one process's export for one domain, at any of the router's addresses. In each call, `patience` is how
/// long the router may keep its records.
class FlowSenders {
 public:
  struct Name {
    Address address;
    /// As in FlowSession.
    std::uint64_t session = 0;
    std::uint32_t domain = 0;
    std::uint16_t port = 0;
  };

  /// Senders that bring the same records have the same.
  using Kin = std::uint32_t;

  [[nodiscard]] Kin kin_of(const Name& name) const;
  /// For each datagram with traffic. `copied` is of another sender that has brought some of that.
  void note(const Name& name, std::optional<Kin> copied, Duration patience, Time now);
  /// Forgets those of this address whose place another has taken, or that nobody would miss.
  void sweep(const Address& address, Duration patience, Time now);
  /// One at this address. There is none while the whole router is silent.
  [[nodiscard]] std::optional<Name> stopped(const Address& address, Duration patience, Time now) const;

 private:
  struct One {
    Name name;
    Pulse traffic;
    /// So many of its datagrams have come with no long pause.
    std::uint64_t steady = 0;
    /// Absent once it has taken another's place.
    std::optional<Time> began;
    Kin kin = 0;
    /// When it last brought a copy.
    std::optional<Time> copied;

    [[nodiscard]] bool was_busy(Time now) const;
  };

  std::map<std::pair<Address, std::uint64_t>, One> all_;
  Pulse traffic_;
  /// The latest beginning or copy.
  Time newest_;
};

}  // namespace tallycast::detector
