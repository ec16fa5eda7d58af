#include "detector/ingest/unwrapper.hpp"

#include <algorithm>

namespace tallycast::ingest {
namespace {

bool is_among(const Address& address, const std::vector<Prefix>& prefixes) {
  return std::ranges::any_of(prefixes, [&](const Prefix& prefix) { return prefix.contains(address); });
}

}  // namespace

Packet Unwrapper::look_inside(const Packet& outer, const Tally& tally) const {
  std::optional<Packet> inner = inside(mirror_.tunnel, outer);
  if (!inner) {
    return outer;
  }
  if (!mirror_.to.empty()) {
    return is_among(outer.destination, mirror_.to) && is_among(outer.source, mirror_.from) ? *inner : outer;
  }
  // A packet that shows nothing inside must not make a working input look unreadable.
  if (inner->kind != Packet::Kind::kIp || tally.tracks(outer.destination)) {
    return outer;
  }
  inner->is_hearsay = true;
  return *inner;
}

}  // namespace tallycast::ingest
