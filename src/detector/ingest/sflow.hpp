// The sFlow version 5 datagram.
#pragma once

#include <cstdint>
#include <functional>

#include "detector/ingest/bytes.hpp"
#include "detector/ingest/packet.hpp"

namespace tallycast::ingest {

/// Gets one sampled packet, and the number of packets that it stands for.
using SampleHandler = std::function<void(const Packet&, std::uint32_t rate)>;

/// Calls `handle` once for each flow sample, however many records describe it. Other samples are passed over.
/// False if the datagram is not sFlow version 5 or is cut short; the samples before the damage have been handled.
bool parse_sflow(Bytes datagram, const SampleHandler& handle);

}  // namespace tallycast::ingest
