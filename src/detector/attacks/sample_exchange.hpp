// Both ends of the call by which an actor learns what the ingresses have sampled.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <future>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "detector/config/configuration.hpp"
#include "detector/http/peers.hpp"
#include "detector/packets/sampler.hpp"
#include "detector/proof/inquiry.hpp"

namespace tallycast::service {

inline constexpr std::string_view kSamplesPath = "/v1/peer/samples";
/// Bounds the work of one call, at both ends.
inline constexpr std::size_t kMostKeysInCall = 128;
/// Enough for as many victims in one prefix as an actor bans.
inline constexpr std::size_t kMostSharesOfKey = 8192;

struct SampleQuery {
  /// The caller's name for it, which comes back with the answer.
  std::uint64_t ticket = 0;
  Key key{};
  /// The `cursor` of this ingress's last reply for the key. Without one, its samples are wanted from `since` on.
  std::optional<std::int64_t> cursor;
  Time since;
  /// An address's traffic is added up over slices of this length.
  Duration slice{};
  /// How many packets to send, and how many sums.
  std::size_t samples = 0;
  std::size_t shares = 0;
  /// If it is not empty, the keys of this group's sum take the place of `key`.
  std::string sum;
  /// If there is one, its packets do.
  RateTarget target;
  /// Only a query about the past has this.
  std::optional<Time> until;
};

struct SampleCall {
  std::uint16_t ingress = 0;
  std::vector<SampleQuery> queries;
};

struct SampleReply {
  std::uint16_t ingress = 0;
  /// How far it has got, on the ingress's own clock.
  std::int64_t cursor = 0;
  /// It has every tick that ended before this. Empty if the ingress had not stored its latest tick yet.
  std::optional<Time> heard_until;
  /// By ticket. Their times are on this node's clock, and their spans are widened by the length of the call.
  std::vector<std::pair<std::uint64_t, act::SampledTraffic>> by_ticket;
};

/// A query with no cursor gives its start as an age, so a call that arrives late asks for too little. Its answer's
/// times are vague as well. This makes such a call once more, unless the ingress was slow just before. For one ingress.
class LateCallRepeater {
 public:
  /// Encodes the call anew, makes it and reads its answer.
  using Attempt = std::function<std::optional<SampleReply>(Duration timeout)>;

  std::optional<SampleReply> ask(const SampleCall& call, const Attempt& attempt, const std::function<Time()>& now);

 private:
  /// Until then a repeat would only add to the work of a busy ingress.
  Time slow_until_;
};

/// Calls many ingresses at once, so that one that is slow or blocked holds up no other. For one thread.
class SampleFetcher {
 public:
  explicit SampleFetcher(Peers peers) : peers_(std::move(peers)) {}

  /// Its last call has not been returned by fetch() yet. It must not get another, or its traffic would count twice.
  [[nodiscard]] bool is_busy(std::uint16_t ingress) const { return busy_.contains(ingress); }
  /// Starts the calls, and waits for them for at most `patience`. Returns the replies that have come since the last
  /// fetch(), to these calls or to earlier ones.
  /// It stops waiting within a few milliseconds once `hurries` is set.
  std::vector<SampleReply> fetch(std::vector<SampleCall> calls, Duration patience, const std::atomic<bool>& hurries);

 private:
  std::optional<SampleReply> ask(const SampleCall& call);
  std::optional<SampleReply> ask_once(const SampleCall& call, Duration timeout);

  Peers peers_;
  std::set<std::uint16_t> busy_;
  std::mutex mutex_;
  std::condition_variable arrival_;
  /// With no reply for a call that failed.
  std::vector<std::pair<std::uint16_t, std::optional<SampleReply>>> arrived_;
  /// By ingress: its clock when it last answered, and the earliest that this host's can then have shown.
  std::map<std::uint16_t, std::optional<std::pair<Time, Time>>> answered_;
  std::map<std::uint16_t, LateCallRepeater> repeaters_;
  /// Last, so that the calls end before what they use.
  std::list<std::future<void>> workers_;
};

/// The body of the call, and what its answer says. The second is empty for an answer that cannot be read.
std::string encode_queries(std::span<const SampleQuery> queries, Time now);
std::optional<SampleReply> decode_reply(const SampleCall& call, const Json& answer, Time sent, Time received);
/// An ingress's answer. `sampler` is null if it has no input.
Json answer_queries(std::string_view body, const ingest::Sampler* sampler, Time now,
                    const Configuration& configuration = {});

}  // namespace tallycast::service
