// The control plane's allocation of registers to topics.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "protocol/fabric/switch/pipeline.hpp"
#include "protocol/machine/budget.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// The multicast group of a data topic, or of one of the protocol's own.
std::uint16_t group_of(const Layout& layout, Topic topic);

/// An evicted topic's counter waits in the control plane's memory and is written back on its next use, so eviction
/// neither repeats a stamp nor makes a gap.
class Slots {
 public:
  explicit Slots(Context& context);

  /// Gives a topic a register, evicting a cold one. False if the write budget is spent.
  bool admit(Topic topic, Time now);

  TopicTable table;
  RegisterArray<TopicRegister> registers;

 private:
  struct Slot {
    Topic topic{};
    /// The counter when the sweep last passed. If it has moved since, the topic is in use.
    std::uint64_t seen = 0;
  };

  void install(Topic topic, std::size_t index);
  std::size_t find_cold();

  Context* context_;
  /// How many slots at the start are never evicted.
  std::vector<Slot> slots_;
  std::size_t hand_ = 0;
  absl::flat_hash_map<Topic, std::uint64_t> evicted_;
  Budget writes_;
};

}  // namespace tallycast
