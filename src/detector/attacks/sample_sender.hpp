// An ingress's end of the samples' way to the actors. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "detector/attacks/sample_batch.hpp"
#include "detector/config/configuration.hpp"

namespace tallycast::detector {

/// While a subject is flagged, it cuts that subject's samples into batches. No sample is in two of them. Every actor
/// gets the same batches in the same order, so all have the same evidence, however late they get it.
class SampleSender {
 public:
  SampleSender(std::uint16_t ingress, std::uint64_t run, Time began = {})
      : ingress_(ingress), run_(run), began_(began) {}

  /// This node's own flag has gone up or down.
  void flag(const SampleInterest& interest, bool is_up, Time now);
  /// An actor lacks these samples, as when this node has missed the flag.
  void wish(const SampleInterest& interest, Time now);

  struct Source {
    /// Null if it has no input.
    const PacketSampler* sampler = nullptr;
    const Configuration* configuration = nullptr;
    /// Without it, nothing can be dated, and no batch is made.
    CommonTime common;
    /// In the whole cluster.
    std::size_t ingresses = 1;
    /// The most packets of one subject in the batches of all ingresses together, and the most sums in one. A thousand
    /// packets give each share to within a few hundredths.
    std::size_t samples = 1024;
    std::size_t shares = 1024;
    /// As in BatchHead.
    std::vector<std::uint16_t> heirs;
  };
  [[nodiscard]] Time due() const { return due_; }
  /// Makes the next batch. Call it when that is due.
  void cut(const Source& source, Time now);

  struct Parcel {
    /// Empty if the actor lacks nothing.
    std::string bytes;
    std::uint64_t last = 0;
  };
  [[nodiscard]] Parcel parcel_for(std::uint16_t actor) const;
  void delivered(std::uint16_t actor, const Parcel& parcel) { taken_[actor] = parcel.last; }
  /// Drops the batches that all these actors have, and those that have waited too long.
  void forget(std::span<const std::uint16_t> actors, Time now);
  [[nodiscard]] bool has_parcels() const { return !waiting_.empty(); }

 private:
  struct Stream {
    SampleInterest interest;
    Time sent_until;
    bool has_begun = false;
    /// The next batch has a piece of it, even with no traffic.
    bool must_show = true;
    bool is_flagged = false;
    Time lasts_until;
  };
  struct Waiting {
    std::uint64_t number = 0;
    Time made;
    std::string bytes;
  };

  /// Null if there are too many.
  Stream* open(const SampleInterest& interest, Time now);
  /// As SamplePiece::unseen, given the stream's new samples.
  [[nodiscard]] std::optional<std::pair<Time, Time>> unseen_of(const Stream& stream, const PacketSampler::Range& kept,
                                                               std::span<const Sample> samples) const;
  std::string pack(const Source& source, Time now);

  std::uint16_t ingress_;
  std::uint64_t run_;
  Time began_;
  std::map<WholeSubject, Stream> streams_;
  /// Of the streams that have ended lately.
  std::map<WholeSubject, Time> sent_until_;
  Time due_ = Time::max();
  Time last_cut_;
  Duration least_interval_{};
  Time early_until_;
  Time next_tidy_;

  std::uint64_t batches_ = 0;
  std::deque<Waiting> waiting_;
  std::size_t waiting_bytes_ = 0;
  /// By actor, the number of the last batch that it has.
  std::map<std::uint16_t, std::uint64_t> taken_;
};

}  // namespace tallycast::detector
