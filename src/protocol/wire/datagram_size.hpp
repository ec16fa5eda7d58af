// How large a frame's body may be, on a network whose datagrams must be smaller than usual.
#pragma once

#include "protocol/wire/frame.hpp"

namespace tallycast {

/// Fits under any setting. Messages that carry little of the traffic keep to it, so that their limits are constants.
inline constexpr std::size_t kLeastMaxBody = kMinDatagramBytes - kHeaderBytes - kSignatureBytes;

/// The limit for updates, rollups and receipts of progress. A node receives larger frames too, so the setting can be
/// changed one node at a time.
constexpr std::size_t max_body(const Tuning& tuning) { return tuning.datagram_bytes - kHeaderBytes - kSignatureBytes; }

}  // namespace tallycast
