#include "protocol/exact/witness/detours.hpp"

namespace tallycast {

bool Detours::add(const Detour& detour, std::optional<Topic> topic, Time now) {
  const std::size_t switches = context_->cluster.switches.size();
  const auto is_avoided = [&detour](std::size_t index) { return ((detour.avoided >> index) & 1U) != 0; };
  // The switch that is asked for may be out of this witness's reach. Any other that the node does not avoid will do.
  std::size_t through = detour.through_switch % switches;
  for (std::size_t step = 1; step < switches && !link_->usable(through, now); ++step) {
    const std::size_t other = (detour.through_switch + step) % switches;
    through = !is_avoided(other) && link_->usable(other, now) ? other : through;
  }
  std::erase_if(until_, [now](const auto& asked) { return now >= asked.second; });
  const std::size_t known = until_.size();
  for (std::size_t index = 0; index < switches; ++index) {
    if (is_avoided(index)) {
      until_[{node_id(Role::kSwitch, index), node_id(Role::kSwitch, through), topic}] = now + timers::kDetourKept;
    }
  }
  return until_.size() > known;
}

Detours::Switches Detours::around(NodeId avoided, Topic topic, Time now) const {
  const auto is_asked = [&](NodeId through, std::optional<Topic> of) {
    const auto found = until_.find({avoided, through, of});
    return found != until_.end() && now < found->second;
  };
  Switches asked;
  for (std::size_t index = 0; index < context_->cluster.switches.size(); ++index) {
    if (const NodeId through = node_id(Role::kSwitch, index);
        is_asked(through, topic) || is_asked(through, std::nullopt)) {
      asked.push_back(through);
    }
  }
  return asked;
}

}  // namespace tallycast
