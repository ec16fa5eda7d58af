// Any frames, validly signed or raw, from any member into any machine of a running cluster.
#include "fuzz/core_cluster.hpp"

namespace tallycast {
namespace {

void play(Bytes input) {
  rig::Machines machines;
  const auto member = [&](std::size_t index) -> auto& { return machines.members[index % machines.members.size()]; };
  Reader reader(input);
  for (unsigned turns_left = 40; !reader.rest().empty();) {
    rig::Step step;
    reader(step);
    const Bytes body = reader.take(std::min({std::size_t{step.size}, reader.rest().size(), kMaxBody}));
    const unsigned turns = std::min<unsigned>(step.turns, turns_left);
    turns_left -= turns;
    machines.run(turns);
    Buffer datagram(body.begin(), body.end());
    if (step.kind != Kind{}) {
      datagram = member(step.signer).peer.sign(step.kind, body, step.topic);
      Frame::set_stamp(datagram.data(), step.stamp);
    }
    if (&member(step.from) != &member(step.to)) {
      member(step.to).machine->receive(member(step.from).peer.context.self, datagram, machines.now);
    }
  }
  machines.run(5);
  for (const rig::Machines::Member& each : machines.members) {
    rig::require(!each.machine->status(machines.now).metrics.empty());
  }
}

}  // namespace
}  // namespace tallycast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tallycast::play({data, size});
  return 0;
}
