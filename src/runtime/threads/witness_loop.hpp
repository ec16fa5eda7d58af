// The first thread of a witness.
#pragma once

#include "runtime/threads/loop.hpp"

namespace tallycast {

/// A turn's fixed cost is that of about fifty updates, so under a heavy stream it rests between turns.
class WitnessLoop final : public Loop {
 public:
  WitnessLoop(Socket& socket, Work& work) : Loop(socket, work) {}

 private:
  void run(const std::stop_token& stop) override;
};

}  // namespace tallycast
