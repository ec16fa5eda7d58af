// Reading the datagrams of a cluster with its key, for tests.
#pragma once

#include <deque>

#include "protocol/wire/frame_cipher.hpp"
#include "protocol/wire/layout.hpp"

namespace tallycast::rig {

class Tap {
 public:
  /// Takes the view of one shard, or of the fast lane.
  void listen_to(const Cluster& view) {
    const Layout layout(view.variables, view.only_shard.value_or(0), view.shards, view.tuning);
    ciphers_.emplace_back(view, layout.frame_digest(), Nonce{});
  }

  /// The first frame of a datagram, plain. What it cannot decrypt stays as it is.
  Buffer read(Bytes datagram) {
    if (const std::optional<Frame> frame = Frame::open(datagram)) {
      Buffer plain(frame->bytes().size());
      for (FrameCipher& cipher : ciphers_) {
        if (cipher.decrypt(*frame, plain.data())) {
          return plain;
        }
      }
    }
    return {datagram.begin(), datagram.end()};
  }

 private:
  std::deque<FrameCipher> ciphers_;
};

}  // namespace tallycast::rig
