#include "protocol/fabric/switch/slots.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

constexpr double kWritesPerSecond = 100'000;
constexpr double kWriteBurst = 1000;
/// These have the first slots for good. The other topics of the protocol take their turn with those of the data.
constexpr std::array kPinnedTopics{kProgressTopic, kDigestTopic, kManifestTopic};
constexpr std::size_t kMostSwept = 4096;

}  // namespace

std::uint16_t group_of(const Layout& layout, Topic topic) {
  return topic >= kFirstOwnTopic ? own_group(topic) : layout.group_of(topic);
}

Slots::Slots(Context& context)
    : registers(context.cluster.tuning.registers), context_(&context), writes_(kWritesPerSecond, kWriteBurst) {
  table.reserve(std::min(registers.size(), context.layout.topics() + kOwnTopicCount));
  slots_.reserve(std::min<std::size_t>(registers.size(), context.layout.all_topics() + kOwnTopicCount));
  for (const Topic topic : kPinnedTopics) {
    install(topic, slots_.size());
  }
  // A few topics are mapped before the first packet. Any more take their turn at the write budget.
  const std::size_t at_start = std::min<std::size_t>(registers.size() - slots_.size(), kWriteBurst / 2);
  for (std::uint32_t topic = 0; topic < context.layout.topics() && topic < at_start; ++topic) {
    install(Topic{topic}, slots_.size());
  }
}

void Slots::install(Topic topic, std::size_t index) {
  const auto kept = evicted_.extract(topic);
  const std::uint64_t sequence = kept ? kept.mapped() : context_->cluster.tuning.counters_start;
  registers[index] = {sequence, group_of(context_->layout, topic)};
  slots_.resize(std::max(slots_.size(), index + 1));
  slots_[index] = {topic, sequence};
  table[topic] = static_cast<std::uint16_t>(index);
}

std::size_t Slots::find_cold() {
  const std::size_t evictable = slots_.size() - kPinnedTopics.size();
  for (std::size_t step = 1;; ++step) {
    const std::size_t index = kPinnedTopics.size() + (hand_++ % evictable);
    const std::uint64_t sequence = registers[index].sequence;
    if (std::exchange(slots_[index].seen, sequence) == sequence || step == kMostSwept) {
      return index;
    }
  }
}

bool Slots::admit(Topic topic, Time now) {
  if (table.contains(topic)) {
    return true;
  }
  const bool evicts = slots_.size() == registers.size();
  // One write to unmap, one for the register, one to map.
  if (!writes_.spend(evicts ? 3 : 2, now)) {
    return false;
  }
  const std::size_t index = evicts ? find_cold() : slots_.size();
  if (evicts) {
    // The control plane runs between batches, so the pipeline has drained by the time that the counter is read.
    table.erase(slots_[index].topic);
    evicted_[slots_[index].topic] = registers[index].sequence;
    ++context_->metrics.evictions;
  }
  install(topic, index);
  return true;
}

}  // namespace tallycast
