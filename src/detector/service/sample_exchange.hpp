// Both ends of the call by which an actor fetches sampled packets from the ingresses.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "detector/ingest/sampler.hpp"
#include "detector/service/peers.hpp"

namespace tallycast::service {

inline constexpr std::string_view kSamplesPath = "/v1/peer/samples";
/// Bounds the work of one call, at both ends.
inline constexpr std::size_t kMostKeysInCall = 128;

struct SampleQuery {
  Key key{};
  Time since;
  /// The replicas that carry most of the key's traffic, which send more of their samples.
  std::vector<std::uint16_t> largest;
};

struct FetchedSamples {
  /// For each query. Their times are on this node's clock.
  std::vector<std::vector<ingest::Sample>> samples;
  /// The replicas that answered, and whether each had kept every packet of the time asked for.
  std::map<std::uint16_t, bool> answered;
};

FetchedSamples fetch_samples(const Peers& peers, std::span<const NodeName> ingresses,
                             std::span<const SampleQuery> queries, Duration timeout);

/// The answer of replica `id`. `sampler` is null if it has no input.
Response serve_samples(const Request& request, std::uint16_t id, const ingest::Sampler* sampler);

/// A pcap file of raw IP, with at most 500 of the samples.
std::string to_pcap(std::span<const ingest::Sample> samples);

}  // namespace tallycast::service
