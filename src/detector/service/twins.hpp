// Finds the sFlow that one exporter sends to several replicas, so that only the first of them counts it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "detector/service/inputs.hpp"
#include "detector/service/peers.hpp"

namespace tallycast::service {

inline constexpr std::string_view kPrintsPath = "/v1/peer/prints";

/// Twice a second, each replica shows the prints of its latest samples to the first actor that answers, and learns
/// which of them a replica with a lower id has shown, and which one with a higher id leaves to it. No ban rests on
/// this: see SampleFetcher.
class Twins {
 public:
  /// An ingress's side, for one thread. It may wait for the call.
  void poll(Inputs& inputs, std::uint16_t id, const Peers& peers, std::span<const std::uint16_t> actors);
  /// The actor's side, for any thread.
  Json answer(std::string_view body, Time now);

 private:
  Time next_call_;

  struct Holder {
    std::uint16_t id = 0;
    Time until;
    /// Until then a replica with a higher id is taken to be leaving the print to this one.
    Time followed_until;
  };
  std::mutex mutex_;
  absl::flat_hash_map<ingest::Print, Holder> holders_;
  Time next_sweep_;
};

}  // namespace tallycast::service
