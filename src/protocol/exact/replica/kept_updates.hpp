// A publisher's latest saved updates.
#pragma once

#include "protocol/base/fifo.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast {

/// Where replicas take sums, an update is in no replica's totals until a rollup brings it. If two witnesses lose their
/// disks before that, the publisher has the only copy. Without aggregators nobody takes sums, and nothing is kept.
class KeptUpdates {
 public:
  explicit KeptUpdates(const Cluster& cluster) : most_bytes_(cluster.aggregators.empty() ? 0 : kMostBytes) {}

  /// Adds the next saved update, and gives `recycle` the memory of each that it no longer keeps. Only later updates
  /// displace one, so none is dropped while saving has stopped.
  void add(Buffer frame, Time now, const auto& recycle) {
    bytes_ += frame.capacity();
    kept_.push_back({std::move(frame), now});
    for (; !kept_.empty() && (bytes_ > most_bytes_ || now - kept_.front().saved > kSpan); kept_.pop_front()) {
      bytes_ -= kept_.front().frame.capacity();
      recycle(std::move(kept_.front().frame));
    }
  }

  /// The update that came `back` before the latest. Empty if it is not kept.
  [[nodiscard]] Bytes find(std::uint64_t back) const {
    return back < kept_.size() ? Bytes(kept_[kept_.size() - 1 - back].frame) : Bytes{};
  }

 private:
  /// Under the heaviest load a replica's own totals are two seconds old.
  static constexpr Duration kSpan = std::chrono::milliseconds(2500);
  static constexpr std::size_t kMostBytes = std::size_t{16} << 20U;

  struct Kept {
    Buffer frame;
    Time saved;
  };

  std::size_t most_bytes_;
  std::size_t bytes_ = 0;
  Fifo<Kept> kept_;
};

}  // namespace tallycast
