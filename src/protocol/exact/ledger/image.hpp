// A ledger as bytes: the form of both a snapshot and a checkpoint.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/exact/ledger/ledger.hpp"

namespace tallycast {

/// The most that a key's total takes in an image. Take the room first: a large buffer that grew would stall the node,
/// and would take three times its size meanwhile.
inline constexpr std::size_t kImageBytesOfKey = 17;

/// An image starts with a list of these. Blocks follow, which add up to all that is applied, saved or not.
struct StreamRow {
  Mark applied;
  std::uint64_t released = 0;
  /// The frames after `released`, which may exist nowhere else.
  std::vector<Bytes> bodies;
  static void fields(auto& io, auto& m) { io(m.applied, U48(m.released), m.bodies); }
};

/// Captures a full subscriber's ledger at one instant, now or later, and codes it a little at a time while merging goes
/// on. A ledger can have only one at a time, and must not install an image meanwhile.
std::unique_ptr<ImageWork> begin_image(Ledger& ledger);

/// Codes totals as they follow an image's list. The keys must rise.
void append_totals(Buffer& image, std::uint32_t variable, std::span<const Entry> entries);
/// The same for the totals of the keys from `first` on, of which it leaves out zeros.
void append_totals(Buffer& image, std::uint32_t variable, Key first, std::span<const Counts> totals);

/// The part of an image that is released, or within `saved`, which must be sorted. Nothing if the image is malformed.
std::optional<Recount> saved_part(const Layout& layout, Bytes image, std::span<const Mark> saved = {});

/// The vector of an image that starts with these bytes, if they reach to its end.
std::optional<std::vector<Mark>> vector_of(Bytes start);

/// What an image has that a ledger lacks.
struct ImageLead {
  bool has_updates = false;
  /// The bodies of some of them are not in the image.
  bool has_released = false;
};
/// Nothing if the image is malformed.
std::optional<ImageLead> lead_of(Bytes image, const Streams& streams);

/// Makes the ledger the union of itself and the image. Changes nothing and returns false if the image is malformed, or
/// lacks an update whose body the ledger has dropped: sums cannot be merged, so that update would be lost.
/// The totals gain only what the image has released. Afterwards call Ledger::drain_all.
bool install_image(Ledger& ledger, Bytes image, Time now);

}  // namespace tallycast
