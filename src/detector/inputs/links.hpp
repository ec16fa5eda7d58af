// What the kernel says of its network interfaces, over netlink.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "detector/packets/bytes.hpp"
#include "detector/packets/packet.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

using Attributes = std::map<unsigned, Bytes>;

/// Splits a list of them, such as one attribute may hold.
Attributes attributes_in(Bytes list);

/// One message about an interface. Its attributes last for as long as the call that hands it over.
struct LinkState {
  std::uint32_t index = 0;
  unsigned flags = 0;
  Attributes attributes;

  /// Its bridge or bond, or zero.
  [[nodiscard]] std::uint32_t master() const;
  /// For a VLAN or the like, the interface whose frames it gets. Otherwise zero.
  [[nodiscard]] std::uint32_t parent() const;
  /// For a tunnel that ends in this network, the interface that it names for its outer packets, or zero for any.
  [[nodiscard]] std::optional<std::uint32_t> underlay() const;
  /// Whether it is the end of a tunnel of that kind.
  [[nodiscard]] bool ends(Tunnel tunnel) const;
  /// Zero unless it is a VLAN.
  [[nodiscard]] std::uint16_t vlan() const;
};

/// Visits none if the kernel cannot be asked.
void visit_links(const std::function<void(const LinkState&)>& visitor);

/// Of the interface with this name, or alternative name. Zero if there is none.
std::uint32_t interface_index(const std::string& name);
/// The name by which the kernel lists it, or `name` if there is none.
std::string first_name_of(const std::string& name);

/// The kernel's notices of changes to any interface.
class LinkNotices {
 public:
  LinkNotices();

  /// Visits those since the last call. False if the kernel has had no room for some. Never waits.
  bool visit(const std::function<void(const LinkState&)>& visitor);

 private:
  Descriptor socket_;
};

/// Hears of each change to an interface, so that no outage falls between two looks at it.
class LinkWatch {
 public:
  explicit LinkWatch(std::uint32_t index) : index_(index) {}

  /// Whether since the last call it has been down, or one of `stack` has lost its carrier or left that. Never waits.
  bool has_lapsed(const std::set<std::uint32_t>& stack);

 private:
  bool shows_lapse(const LinkState& link);

  std::uint32_t index_;
  LinkNotices notices_;
  std::map<std::uint32_t, std::uint32_t> carrier_losses_;
};

}  // namespace tallycast::detector
