// Gathers what the ingresses have sampled of attacks.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "detector/attacks/sample_exchange.hpp"
#include "detector/proof/inquiry.hpp"

namespace tallycast::service {

/// Hands each piece of traffic to its inquiry once. For one thread.
class SamplePoller {
 public:
  struct Sources {
    Peers peers;
    /// False for a replica that is known to have no input.
    std::function<bool(std::uint16_t)> may_have_input;
  };

  /// How far the evidence on one attack has got.
  class Notes {
    friend class SamplePoller;
    struct Ingress {
      std::int64_t cursor = 0;
      Time heard_until;
      /// How many of the sums in its last answer were those of victims that are already proved.
      std::size_t shares_of_victims = 0;
      /// They took all of an answer that left addresses out, and asking for more did not help.
      bool is_crowded = false;
    };
    std::map<std::uint16_t, Ingress> ingresses_;
    /// The last look asked only the ingresses that the alert names.
    bool is_partial_ = false;
    /// The start of the past, until that has been asked for.
    std::optional<Time> past_;

   public:
    Notes() = default;
    /// No other attack on the subject has had the traffic since then.
    explicit Notes(Time quiet_since) : past_(quiet_since) {}

    /// The query about the past that goes with `query`, if one is due.
    [[nodiscard]] std::optional<SampleQuery> about_past(SampleQuery query, const act::Inquiry& inquiry) const;
    /// Proved victims leave some ingress too little room to name the next ones.
    [[nodiscard]] bool is_crowded() const;
    /// Notes an answer, before the inquiry hears it.
    void take(const SampleReply& reply, const act::SampledTraffic& sampled, const act::Inquiry& inquiry);
    /// How many sums to ask the ingress for on top of its quota, so that proved victims do not use that up.
    [[nodiscard]] std::size_t more_shares(std::uint16_t ingress) const;
  };

  struct File {
    std::uint64_t ticket = 0;
    const detect::Alert* alert = nullptr;
    act::Inquiry* inquiry = nullptr;
    Notes* notes = nullptr;
  };
  /// Finds the file of a late answer, if it is still open.
  using Finder = std::function<std::optional<File>(std::uint64_t ticket)>;

  explicit SamplePoller(const Sources& sources) : sources_(sources), fetcher_(sources.peers) {}

  /// For at most kMostKeysInCall files. It waits a few milliseconds for answers, and takes later ones at a later look.
  void look(std::span<const File> files, const Finder& find, const std::atomic<bool>& hurries);

  struct Laggard {
    NodeName name;
    Time heard_until;
  };
  /// Of the ingresses that may have the attack's packets, the one that is furthest behind in giving them.
  [[nodiscard]] Laggard laggard(const Notes& notes, const detect::Alert& alert) const;
  /// Up to when the ingress has given the attack's packets.
  [[nodiscard]] Time heard_until(const Notes& notes, std::uint16_t ingress) const;
  /// Whether most of the alert's traffic passed ingresses that never answered. The rest would show its neighbours.
  [[nodiscard]] bool lacks_most(const Notes& notes, const detect::Alert& alert) const;
  /// Whether an ingress that carried the alert's flood has yet to give its last packets. A starved one seems dead.
  [[nodiscard]] bool awaits_packets(const Notes& notes, const detect::Alert& alert) const;

 private:
  std::vector<SampleCall> calls_for(std::span<const File> files);
  static void hand_over(const SampleReply& reply, act::SampledTraffic sampled, const File& file);

  Sources sources_;
  SampleFetcher fetcher_;
  /// The replicas that were not silent at the last look.
  std::set<std::uint16_t> heard_;
};

}  // namespace tallycast::service
