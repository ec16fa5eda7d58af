// What the kernel says of its network interfaces, over netlink.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "detector/packets/bytes.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::ingest {

/// One message about an interface. Its attributes last for as long as the call that hands it over.
struct LinkState {
  std::uint32_t index = 0;
  unsigned flags = 0;
  std::map<unsigned, Bytes> attributes;
};

/// Visits none if the kernel cannot be asked.
void visit_links(const std::function<void(const LinkState&)>& visitor);

/// Hears of each change to an interface, so that no outage falls between two looks at it.
class LinkWatch {
 public:
  explicit LinkWatch(std::uint32_t index);

  /// Whether it has been down or without a carrier since the last call. Never waits.
  bool has_lapsed();

 private:
  bool shows_lapse(const LinkState& link);

  std::uint32_t index_;
  Descriptor socket_;
  std::optional<std::uint32_t> carrier_losses_;
};

}  // namespace tallycast::ingest
