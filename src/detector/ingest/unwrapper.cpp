#include "detector/ingest/unwrapper.hpp"

#include <bit>

namespace tallycast::ingest {

Packet Unwrapper::look_inside(const Packet& outer, const Tally& tally) {
  const std::optional<Packet> inner = inside(tunnel_, outer);
  if (!inner) {
    return outer;
  }
  const std::uint64_t ends = outer.source.hash() ^ std::rotl(outer.destination.hash(), 1);
  std::uint64_t& known = mirrors_[ends % mirrors_.size()];
  if (inner->kind == Packet::Kind::kIp && known != ends && tally.tracks(inner->destination)) {
    known = ends;
  }
  // A packet that shows nothing inside must not make a working input look unreadable.
  const bool is_copy = known == ends || (inner->kind == Packet::Kind::kIp && !tally.tracks(outer.destination));
  return is_copy ? *inner : outer;
}

}  // namespace tallycast::ingest
