// The mark on the copy of a signal that may travel as updates do.
#pragma once

#include "protocol/wire/frame.hpp"

namespace tallycast {

/// A spare copy shares the train of its tick's updates, and so their class on a link and their socket at the switch.
/// Its mark is this byte of the stamp, which is not signed, so both copies keep one tag.
inline constexpr std::size_t kSpareAt = 1;

inline void set_spare(std::uint8_t* signal, bool is_spare) { signal[kSpareAt] = is_spare ? 1 : 0; }

/// Whether a datagram goes ahead of updates, and to sockets that they cannot fill. Nothing in it need be valid.
inline bool is_expedited(Bytes datagram) { return Frame::is_for_fast_lane(datagram) && datagram[kSpareAt] == 0; }

}  // namespace tallycast
