// An actor's end of the samples' way from the ingresses. It has no I/O and no clock.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "detector/attacks/chronicle.hpp"
#include "detector/attacks/sample_batch.hpp"

namespace tallycast::detector {

/// Hands each piece once to the proof of bans and once to the records, and knows how far each ingress has been heard.
/// A piece that comes before this actor's own flag waits for that.
class SampleFeed {
 public:
  /// Call it at each turn, with the replicas that have inputs and those whose counts are not heard. A subject
  /// with an open record is remembered, however long that waits for its turn.
  void follow(std::span<const std::uint16_t> ingresses, std::span<const std::uint16_t> silent,
              const std::function<bool(const WholeSubject&)>& has_record, Time now);
  /// A batch may come twice, and some may never come.
  void take(Batch batch, Time now);

  /// Both also wish for the samples of each ingress that does not send them.
  void give(const Alert& alert, Inquiry& inquiry, Time now);
  void give(const Alert& alert, Chronicle& chronicle, Time now);
  /// By ingress, what it is to be asked for now.
  std::map<std::uint16_t, std::vector<SampleInterest>> take_wishes() { return std::exchange(wishes_, {}); }

  /// All that the ingress read of the subject's traffic by then has come. It is zero if nothing has, and the
  /// latest time for a replica with no input.
  [[nodiscard]] Time heard_until(const WholeSubject& subject, std::uint16_t ingress) const;
  struct Laggard {
    std::uint16_t ingress = 0;
    Time heard_until;
  };
  /// Of the ingresses that the alert names, and the others that are not silent, the one that is furthest behind.
  [[nodiscard]] Laggard laggard(const Alert& alert, Time now) const;
  /// Whether an ingress that carried the alert's flood has yet to give its last packets.
  [[nodiscard]] bool awaits_packets(const Alert& alert) const;
  /// Proved victims leave some ingress too little room to name the next ones.
  [[nodiscard]] bool is_crowded(const WholeSubject& subject) const;

 private:
  struct Ingress {
    BatchHead last;
    /// Counts the times that batches were lost, or it was restarted.
    std::uint32_t breaks = 1;
    /// When its last batch came.
    Time arrived;
    bool has_input = false;
    std::optional<Time> silent_since;
  };
  /// What one ingress sends of one subject.
  struct Stream {
    /// As of its last piece.
    Time until;
    /// The same when batches were last lost, or the ingress restarted.
    Time until_break;
    Time next_wish;
    /// While this equals the ingress's, the stream is open, and each batch speaks for it.
    std::uint32_t breaks = 0;
    std::uint32_t more_shares = 0;
    /// The times of the pieces that waited too long for their record, which has yet to learn of that.
    std::optional<std::pair<Time, Time>> dropped;
  };
  struct Delivery {
    SamplePiece piece;
    Duration error{};
    Time arrived;
    /// The traffic from then until the piece's start is lost.
    Time lost_from;
    Time until;
    /// This actor has had no earlier piece of its stream.
    bool is_first = false;
  };
  enum Reader : std::uint8_t { kProof, kRecord };
  struct Flow {
    /// By ingress.
    std::vector<Stream> streams;
    /// By reader.
    std::array<std::vector<std::shared_ptr<const Delivery>>, 2> unread;
    Time used;
    /// When the first alert of its records was raised.
    Time recorded_since = Time::max();
    bool is_crowded = false;
  };

  [[nodiscard]] std::uint16_t replicas() const { return static_cast<std::uint16_t>(ingresses_.size()); }
  Flow& flow_of(const WholeSubject& subject, Time now);
  [[nodiscard]] Time heard_until(const Flow& flow, std::uint16_t ingress) const;
  void wish(const Alert& alert, std::uint16_t ingress, Flow& flow, Time now);
  void wish_for_the_missing(const Alert& alert, Flow& flow, Time now);

  std::vector<Ingress> ingresses_;
  absl::flat_hash_map<WholeSubject, Flow> flows_;
  std::map<std::uint16_t, std::vector<SampleInterest>> wishes_;
  Time followed_;
  Time next_tidy_;
  /// An ingress whose samples end before this time is no longer waited for.
  Time deadline_;
};

}  // namespace tallycast::detector
