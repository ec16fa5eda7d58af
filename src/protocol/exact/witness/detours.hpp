// The other switches through which nodes have asked a witness to send its digests and Progress.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <tuple>

#include "protocol/fabric/link/switch_link.hpp"

namespace tallycast {

class Detours {
 public:
  using Switches = absl::InlinedVector<NodeId, 4>;

  /// Both must outlive it.
  Detours(const Context& context, const SwitchLink& link) : context_(&context), link_(&link) {}

  /// Without a topic it is for all. Returns whether it asks for anything new.
  bool add(const Detour& detour, std::optional<Topic> topic, Time now);
  /// Those that have lately been asked for in place of `avoided`.
  [[nodiscard]] Switches around(NodeId avoided, Topic topic, Time now) const;

 private:
  const Context* context_;
  const SwitchLink* link_;
  /// By the switch to be avoided, the one to send through, and the topic.
  std::map<std::tuple<NodeId, NodeId, std::optional<Topic>>, Time> until_;
};

}  // namespace tallycast
