// One machine for each shard, behind one address.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/machine/machine.hpp"

namespace tallycast {

/// Gives each datagram to the machine of the shard that its header names.
class Multiplexer : public Machine {
 public:
  /// Call for each shard in turn, before anything else. The machine must outlive the multiplexer's last use.
  void add(Machine& machine) { machines_.push_back(&machine); }

  void anticipate(Bytes train, std::size_t segment) const override { machine_for(train).anticipate(train, segment); }
  void receive(NodeId from, Bytes datagram, Time now) override { machine_for(datagram).receive(from, datagram, now); }
  Time poll(Time now) override;
  [[nodiscard]] bool dozes() const override { return std::ranges::all_of(machines_, &Machine::dozes); }
  /// It is ready when all are, and has failed when one has. Metrics are summed, and `run` is the first shard's.
  [[nodiscard]] NodeStatus status(Time now) const override;

 private:
  /// The first machine refuses, and counts, what belongs to no shard.
  [[nodiscard]] Machine& machine_for(Bytes datagram) const {
    return *machines_[Frame::shard_of(datagram, machines_.size())];
  }

  std::vector<Machine*> machines_;
};

}  // namespace tallycast
