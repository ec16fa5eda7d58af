#include "protocol/fabric/link/probe.hpp"

#include <algorithm>

namespace tallycast {

Buffer Probe::datagram(Context& context, Kind kind, NodeId to, std::size_t size) const {
  Buffer frame;
  Context::begin(frame, {});
  Writer{frame}(*this);
  context.finish(frame, kind, to);
  context.encrypt(frame);
  frame.resize(std::max(frame.size(), size));
  return frame;
}

void answer_probe(Context& context, const Frame& frame) {
  context.with<Probe>(frame, [&](const Probe& probe) {
    if (!probe.is_answer && is_fabric(frame.sender())) {
      const std::size_t size = std::min<std::size_t>(probe.bytes, context.cluster.tuning.datagram_bytes);
      context.network.send(frame.sender(), Probe{probe.sent_ns, probe.bytes, true}.datagram(context, frame.kind(),
                                                                                            frame.sender(), size));
    }
  });
}

}  // namespace tallycast
