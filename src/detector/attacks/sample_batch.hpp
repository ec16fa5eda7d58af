// What an ingress sends to the actors of its samples, and what an actor may wish for. Times travel as the common time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <random>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "detector/config/json.hpp"
#include "detector/proof/inquiry.hpp"
#include "protocol/fast/signal/common_clock.hpp"

namespace tallycast::detector {

inline constexpr const char* kSamplesPath = "/v1/peer/samples";
inline constexpr const char* kWishesPath = "/v1/peer/samples/wishes";
/// Enough for as many victims in one prefix as an actor bans.
inline constexpr std::size_t kMostShares = 8192;

/// The traffic of an alert's subject, from about some time on.
struct SampleInterest {
  WholeSubject subject;
  Key key{};
  /// If it is not empty, the keys of this group's sum take the place of `key`. A target's packets do too.
  std::string sum;
  Time since;
  /// The ingress carries much of the flood, so it sends more packets.
  bool is_large = false;
  /// How many sums to send on top of the quota, which proved victims would else use up.
  std::size_t more_shares = 0;

  static SampleInterest of(const Alert& alert, std::uint16_t ingress);
};

/// All that one ingress sampled of one subject, in the ticks from `from` until its batch's end.
struct SamplePiece {
  WholeSubject subject;
  Time from;
  /// Until a last piece, a batch that has no piece of the subject says that it had no traffic.
  bool is_last = false;
  SampledTraffic traffic;
  /// Between these times the ingress has kept too few samples to tell what passed.
  std::pair<Time, Time> unseen;
};

struct BatchHead {
  std::uint16_t ingress = 0;
  /// Drawn at each start of the ingress, whose batches then count from 1.
  std::uint64_t run = 0;
  std::uint64_t number = 0;
  /// It has every tick that ended by then.
  Time until;
  /// The declared owners of the routers that it counts in their place. It may pass those on at any moment.
  std::vector<std::uint16_t> heirs;
};

/// Its times are on the reader's clock, give or take `error`.
struct Batch : BatchHead {
  Duration error{};
  std::vector<SamplePiece> pieces;
};

class BatchWriter {
 public:
  BatchWriter(const BatchHead& head, const CommonTime& common);

  struct Quota {
    /// An address's traffic is added up over slices of this length.
    Duration slice{};
    /// How many packets to send, and how many sums.
    std::size_t samples = 0;
    std::size_t shares = 0;
    /// So many of the busiest addresses have short slices besides, so that a flood which moves from one ingress to
    /// another does not seem to pass both at once.
    std::size_t fine_hosts = 0;
    /// If it is set, the slices end then, and each sum takes all of its slice. The few packets that an address has in a
    /// long one would else seem to crowd into its middle.
    std::optional<Time> fills_until;
  };
  /// The piece's shares and packets are made from `samples`.
  void add(const SamplePiece& piece, std::span<const Sample> samples, const Quota& quota);
  /// Those of several batches may be joined.
  [[nodiscard]] const std::string& bytes() const { return bytes_; }

 private:
  Time until_;
  std::minstd_rand random_;
  std::string bytes_;
};

/// Leaves out the batches that cannot be dated, since they are of another era. Throws Error if it cannot read them.
std::vector<Batch> read_batches(std::string_view bytes, const CommonTime& common);

/// In calls between nodes. The second throws Error or Json::exception.
Json subject_json(const WholeSubject& subject);
WholeSubject subject_in(const Json& json);

std::string write_wishes(std::span<const SampleInterest> wishes, const CommonTime& common);
/// A wish that cannot be dated is for the traffic from `now` on. Throws Error if it cannot read them.
std::vector<SampleInterest> read_wishes(std::string_view text, const CommonTime& common, Time now);

}  // namespace tallycast::detector
