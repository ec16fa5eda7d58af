// Any bytes, as an sFlow datagram.
#include <cstdlib>

#include "detector/ingest/sflow.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using tallycast::ingest::Packet;
  std::size_t samples = 0;
  tallycast::ingest::parse_sflow({data, size}, [&](const Packet& packet, std::uint32_t rate) {
    // A sample takes at least its format and its length.
    if (++samples > size / 8 || (packet.kind == Packet::Kind::kIp && rate == 0)) {
      std::abort();
    }
  });
  return 0;
}
