// Damages what a node receives, as an Impairment says.
#pragma once

#include <map>
#include <random>
#include <vector>

#include "runtime/udp.hpp"
#include "state/metrics.hpp"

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
      const Parcel& parcel = parcels_.begin()->second;
      deliver(Delivery{parcel.from, parcel.train.bytes, parcel.train.segment});
      parcels_.erase(parcels_.begin());
    }
    return parcels_.empty() ? kNever : parcels_.begin()->first;
  }

 private:
  struct Parcel {
    NodeId from{};
    Train train;
  };

  double uniform() { return static_cast<double>(random_() >> 11U) * 0x1p-53; }
  bool happens(double chance) { return chance > 0 && uniform() < chance; }
  Duration up_to(Duration most) { return std::chrono::duration_cast<Duration>(most * uniform()); }

  Impairment impairment_;
  Metrics* metrics_;
  std::mt19937_64 random_;
  /// The chances that a link's next datagram is lost, after one that was not and after one that was.
  std::array<double, 2> loss_after_{};
  /// By sender.
  std::vector<bool> losing_;
  std::multimap<Time, Parcel> parcels_;
};

}  // namespace tallycast
