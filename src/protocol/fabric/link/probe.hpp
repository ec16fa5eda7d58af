// The frame by which a switch or a leaf tries a size of datagram, and the answer to it.
#pragma once

#include <cstdint>

#include "protocol/machine/context.hpp"

namespace tallycast {

/// Of Kind::kProbe or Kind::kFastProbe.
struct Probe {
  /// The prober's clock.
  std::int64_t sent_ns = 0;
  /// Of the datagram in which it left.
  std::uint16_t bytes = 0;
  bool is_answer = false;
  static void fields(auto& io, auto& m) { io(m.sent_ns, m.bytes, m.is_answer); }

  /// Encrypted, and padded to `size` if that is more.
  [[nodiscard]] Buffer datagram(Context& context, Kind kind, NodeId to, std::size_t size) const;
};

/// For an admitted frame of either kind. The answer is as large as the probe, up to `datagram_bytes`, and so tries the
/// way back.
void answer_probe(Context& context, const Frame& frame);

}  // namespace tallycast
