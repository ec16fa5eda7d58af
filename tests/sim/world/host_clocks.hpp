// The wall clocks of the nodes' hosts, which outlive their processes.
#pragma once

#include <map>

#include "sim/world/basics.hpp"

namespace tallycast::sim {

/// The seed makes none, all or some of them synchronised. In the last case some are also stepped by an hour and back
/// every few seconds, while their kernels still call them synchronised.
class HostClocks {
 public:
  struct Setting {
    bool synchronised = false;
    /// Of the true time.
    Duration ahead{};
    /// What the kernel says.
    Duration error{};
    Duration stepped_every{};
    Duration worst_error{};
  };

  explicit HostClocks(std::uint64_t seed) : seed_(seed) {}

  Setting& of(NodeId node) {
    const auto [found, is_new] = settings_.try_emplace(node);
    if (is_new) {
      const double share = Dice(~seed_).pick({0.0, 0.7, 1.0});
      Dice dice(seed_ + raw(node) + 1);
      found->second = {dice.chance(share), dice.between(-100us, 100us), 100us};
      if (share < 1 && dice.chance(0.3)) {
        found->second.stepped_every = dice.between(200ms, 3s);
      }
    }
    return found->second;
  }

  HostClock read(NodeId node, Time real, Time local) {
    const Setting& setting = of(node);
    const bool is_stepped = setting.stepped_every > 0s && real.time_since_epoch() / setting.stepped_every % 2 == 1;
    const Time wall = real + std::chrono::years(57) + setting.ahead + (is_stepped ? 1h : 0h);
    return {setting.synchronised, wall - local, setting.error, setting.worst_error};
  }

 private:
  std::uint64_t seed_;
  std::map<NodeId, Setting> settings_;
};

}  // namespace tallycast::sim
