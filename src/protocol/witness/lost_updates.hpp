// Noticing that an update which was saved is on none of the three witnesses.
#pragma once

#include <optional>

#include "protocol/sync/vectors.hpp"
#include "protocol/wire/identity.hpp"

namespace tallycast {

/// That takes the loss of two disks, and it stops all saving, since no witness can get past the hole. The proof is a
/// sign that the update was saved, and vectors without it that both other witnesses gave after that sign. One update is
/// followed at a time, because the snapshot that brings it brings the rest.
class LostUpdates {
 public:
  /// Both must outlive it.
  LostUpdates(const Streams& streams, const VectorExchange& vectors) : streams_(&streams), vectors_(&vectors) {}

  /// From a replica or aggregator, which drops a body only once it is saved.
  void on_gone(NodeId from, const Gone& gone, Time now);
  /// Only from a witness whose word counts, while this one's does.
  void on_vector(std::size_t witness, const PeerVector& vector, Time now);

  [[nodiscard]] bool proven(Time now) const;
  /// The node whose snapshot has what is lost, if one is known. It is named only while this witness lacks the update,
  /// or `is_behind` otherwise, because the other witnesses can take nothing from one that keeps replacing its totals.
  [[nodiscard]] std::optional<NodeId> holder(bool is_behind, Time now) const;

 private:
  struct Suspect {
    const Stream* stream = nullptr;
    std::uint64_t number = 0;
    /// The last question for a vector before the first sign, and when the last sign came.
    std::uint32_t question = 0;
    Time signed_at = kLongAgo;
    WitnessSet lacking{};
    std::optional<NodeId> holder;
  };

  [[nodiscard]] bool is_open(Time now) const;
  /// Returns whether that stream is the one that is followed.
  bool on_saved(const Stream& stream, std::uint64_t number, Time now);

  const Streams* streams_;
  const VectorExchange* vectors_;
  Suspect suspect_;
};

}  // namespace tallycast
