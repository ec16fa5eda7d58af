#include "protocol/exact/shards/whole_watch.hpp"

namespace tallycast {

void WholeWatch::set_step(Counts step) {
  for (Watch* const part : parts_) {
    if (part != nullptr) {
      part->set_step(step);
    }
  }
}

void WholeWatch::tell_owner(Key key, void (Watch::*tell)(Key)) {
  if (raw(key) < kMaxKeys) {
    const std::uint8_t shard = map_->shard_of(variable_, key);
    if (Watch* const part = parts_[shard]) {
      (part->*tell)(map_->local_key(shard, variable_, key));
    }
  }
}

}  // namespace tallycast
