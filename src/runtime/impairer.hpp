// Damages what a node receives, as an Impairment says.
#pragma once

#include <map>
#include <random>
#include <vector>

#include "protocol/state/metrics.hpp"
#include "runtime/test_hooks.hpp"
#include "runtime/udp.hpp"

namespace tallycast {

class Impairer {
 public:
  Impairer(const Impairment& impairment, NodeId self, Metrics& metrics);

  /// False if it would change nothing.
  [[nodiscard]] bool active() const;
  void take(NodeId from, const Delivery& delivery, Time now);
  /// Counts a datagram as lost on purpose.
  void lose(Bytes datagram);

  /// Passes on the deliveries that are due, and returns when the next one is.
  Time release(Time now, const auto& deliver) {
    while (!parcels_.empty() && parcels_.begin()->first <= now) {
      Parcels::node_type node = parcels_.extract(parcels_.begin());
      const Parcel& parcel = node.mapped();
      deliver(Delivery{parcel.from, parcel.train.bytes, parcel.train.segment});
      if (spare_.size() < kMostSpare) {
        spare_.push_back(std::move(node));
      }
    }
    return parcels_.empty() ? kNever : parcels_.begin()->first;
  }

 private:
  struct Parcel {
    NodeId from{};
    Train train;
  };

  using Parcels = std::multimap<Time, Parcel>;
  /// Whether a link is in a run of losses, and in how many datagrams that changes.
  struct Link {
    bool losing = false;
    std::uint64_t left = 0;
  };
  static constexpr std::size_t kMostSpare = 16;

  double uniform() { return static_cast<double>(random_() >> 11U) * 0x1p-53; }
  /// How many trials it takes to succeed once. One draw then serves a whole run of datagrams.
  std::uint64_t trials(double chance);
  bool happens(std::uint64_t& left, double chance);
  bool loses(Link& link);
  Duration up_to(Duration most) { return std::chrono::duration_cast<Duration>(most * uniform()); }
  /// The empty train of a new parcel.
  Buffer& post(Time due, NodeId from, std::size_t segment);

  Impairment impairment_;
  Metrics* metrics_;
  std::mt19937_64 random_;
  /// The chances that a link's state changes at its next datagram: while it is sound, and while it is losing.
  std::array<double, 2> change_{};
  /// By sender.
  std::vector<Link> links_;
  std::uint64_t until_duplicate_ = 0;
  std::uint64_t until_reorder_ = 0;
  Parcels parcels_;
  std::vector<Parcels::node_type> spare_;
};

}  // namespace tallycast
