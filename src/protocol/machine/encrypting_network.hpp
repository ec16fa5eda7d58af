// The one way out of a node, where every frame is encrypted.
#pragma once

#include <array>
#include <utility>

#include "protocol/machine/machine.hpp"
#include "protocol/wire/frame_cipher.hpp"

namespace tallycast {

/// Passes everything on to another network. A plain frame gets a new nonce each time that it is sent, so its owner may
/// change it in between.
class EncryptingNetwork final : public Network {
 public:
  /// Both must outlive it.
  EncryptingNetwork(Network& network, FrameCipher& cipher) : network_(&network), cipher_(&cipher) {}

  void send(NodeId to, Bytes datagram) override {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): all that is sent is written first.
    std::array<std::uint8_t, kMaxFrame> encrypted;
    if (const Frame frame(datagram); frame.is_plain()) {
      TALLYCAST_ASSERT(datagram.size() <= encrypted.size());
      datagram = cipher_->encrypt(frame, encrypted.data()).bytes();
    }
    network_->send(to, datagram);
  }
  /// For frames that are encrypted already.
  void multicast(Fanout fanout) override {
    for (const Train& train : fanout.trains) {
      TALLYCAST_ASSERT(!Frame(train.bytes).is_plain());
    }
    network_->multicast(std::move(fanout));
  }

 private:
  Network* network_;
  FrameCipher* cipher_;
};

}  // namespace tallycast
