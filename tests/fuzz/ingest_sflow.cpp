// Any bytes, as an sFlow datagram.
#include <cstdlib>

#include "detector/inputs/sflow.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace detector = tallycast::detector;
  const auto datagram = detector::parse_sflow({data, size}).value_or(detector::SflowDatagram{});
  for (const detector::FlowSample& sample : datagram.samples) {
    // A sample takes at least its format and its length.
    if (datagram.samples.size() > size / 8 || (sample.packet.kind == detector::Packet::Kind::kIp && sample.rate == 0)) {
      std::abort();
    }
  }
  return 0;
}
