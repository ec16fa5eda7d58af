#include "protocol/fast/meter_pool.hpp"

#include <algorithm>

#include "protocol/fast/timers.hpp"

namespace tallycast {

void MeterPool::on_hello(NodeId from, std::uint8_t feeds, Time now) {
  if ((feeds & kPoolFeed) == 0 || role_of(from) != Role::kReplica) {
    return;
  }
  replicas_.resize(std::max<std::size_t>(replicas_.size(), index_of(from) + 1));
  Replica& replica = replicas_[index_of(from)];
  replica = {now, now, (feeds & kIsMetering) != 0 ? now : replica.metering};
  choice_due_ = ports_ ? choice_due_ : now;
}

const std::shared_ptr<const std::vector<NodeId>>& MeterPool::ports(Time now) {
  if (now < choice_due_) {
    return ports_;
  }
  choice_due_ = now + (timers::kMeterBeat / 4);
  std::vector<NodeId> chosen;
  for (std::size_t index = 0; index < replicas_.size() && chosen.size() < kMeters; ++index) {
    if (now - replicas_[index].metering <= timers::kMeterSilence) {
      chosen.push_back(node_id(Role::kReplica, index));
    }
  }
  const auto rank = [now](const Replica& replica) {
    const bool is_free = now - replica.offered <= timers::kFastLapse && now - replica.metering > timers::kMeterSilence;
    return is_free ? replica.heard : kLongAgo;
  };
  while (chosen.size() < kMeters) {
    const auto next = std::ranges::max_element(replicas_, {}, rank);
    if (rank(*next) == kLongAgo) {
      break;
    }
    next->metering = now;
    chosen.push_back(node_id(Role::kReplica, static_cast<std::size_t>(next - replicas_.begin())));
  }
  ports_ = chosen.empty() ? nullptr : std::make_shared<const std::vector<NodeId>>(std::move(chosen));
  return ports_;
}

}  // namespace tallycast
