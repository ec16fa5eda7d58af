// How three witnesses that have lost the cluster's identity find the history that running nodes still hold.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "protocol/witness/lost_updates.hpp"

namespace tallycast {

/// Three empty folders of a founded cluster draw an identity that no running node has. While they wait, they ask the
/// replicas and aggregators for theirs, and tell each other. They take nothing until an operator accepts the loss,
/// since their disks may only be unmounted, and then only if all three find one and the same history.
class Refill {
 public:
  /// The context must outlive it.
  Refill(Context& context, Time now) : context_(&context), since_(now) {}

  /// A replica or aggregator has answered under that identity.
  void on_holder(NodeId from, ClusterId history, Time now) { holders_[from] = {{.history = history}, now}; }
  void on_finding(std::size_t witness, Finding finding, Time now) { others_.at(witness) = {finding, now}; }
  /// Passes the acceptance of the loss on, and keeps `lost` from giving up a history that it has yet to fetch.
  Time poll(LostUpdates& lost, Time now);

  /// The identity under which to fetch. It never changes once it is given.
  [[nodiscard]] std::optional<ClusterId> agreed() const { return agreed_; }
  /// The running nodes hold several histories, and only an operator knows which is right.
  [[nodiscard]] bool is_torn(Time now) const { return !agreed_ && with_others(now).is_torn; }
  /// Adds to LostUpdates::advice().
  [[nodiscard]] std::string advice(Time now) const;

 private:
  struct Heard {
    Finding finding;
    Time at = kLongAgo;
  };

  [[nodiscard]] Finding own(Time now) const;
  [[nodiscard]] Finding with_others(Time now) const;
  void ask(Finding told);

  Context* context_;
  Time since_;
  std::map<NodeId, Heard> holders_;
  std::array<Heard, kWitnesses> others_;
  std::optional<ClusterId> agreed_;
  Time ask_due_ = kLongAgo;
};

}  // namespace tallycast
