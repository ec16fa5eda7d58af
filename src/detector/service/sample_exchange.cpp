#include "detector/service/sample_exchange.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <random>

namespace tallycast::service {
namespace {

using ingest::Sample;
using std::chrono::microseconds;

/// For all keys of a call, and for one. A thousand give each share to within a few hundredths.
constexpr std::size_t kSamplesInCall = 32'768;
constexpr std::size_t kSamplesForKey = 1024;
constexpr std::size_t kLargestIngresses = 5;
constexpr std::size_t kPacketsInPcap = 500;

/// A sample as it travels. Hosts' clocks differ, so its time is an age.
struct Packed {
  std::uint64_t packets = 0;
  std::uint32_t age_us = 0;
  std::uint32_t ip_bytes = 0;
  std::uint8_t size = 0;
  decltype(Sample::bytes) bytes{};
};
static_assert(std::endian::native == std::endian::little && std::has_unique_object_representations_v<Packed>);

template <typename Plain>
void append_bytes(std::string& out, const Plain& value) {
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

/// Keeps at most `quota`, which then stand for the others too.
std::string pack(const std::vector<Sample>& samples, std::size_t quota, Time now) {
  std::vector<Sample> kept;
  std::ranges::sample(samples, std::back_inserter(kept), static_cast<std::ptrdiff_t>(quota),
                      std::minstd_rand(std::random_device()()));
  std::string bytes;
  std::uint64_t owed = 0;
  for (const Sample& sample : kept) {
    owed += sample.packets * samples.size();
    const auto age = std::chrono::duration_cast<microseconds>(std::max(now - sample.time, Duration::zero()));
    append_bytes(bytes, Packed{owed / kept.size(), static_cast<std::uint32_t>(age.count()), sample.ip_bytes,
                               sample.size, sample.bytes});
    owed %= kept.size();
  }
  return absl::Base64Escape(bytes);
}

void unpack(const std::string& text, Time now, std::vector<Sample>& samples) {
  std::string bytes;
  absl::Base64Unescape(text, &bytes);
  for (std::size_t at = 0; at + sizeof(Packed) <= bytes.size(); at += sizeof(Packed)) {
    Packed packed;
    std::memcpy(&packed, &bytes[at], sizeof packed);
    const Sample sample{
        {}, now - microseconds(packed.age_us), packed.packets, 1, {}, packed.ip_bytes, packed.size, packed.bytes};
    if (sample.size <= sample.bytes.size() &&
        parse_packet(ingest::Link::kRawIp, sample.captured(), sample.ip_bytes).kind == ingest::Packet::Kind::kIp) {
      samples.push_back(sample);
    }
  }
}

}  // namespace

FetchedSamples fetch_samples(const Peers& peers, std::span<const NodeName> ingresses,
                             std::span<const SampleQuery> queries, Duration timeout) {
  const Time now = Clock::now();
  const std::size_t for_key = std::min(kSamplesInCall / queries.size(), kSamplesForKey);
  const std::size_t askable = std::max<std::size_t>(ingresses.size(), 1);
  Json body{{"quota", 1 + for_key / askable}, {"large_quota", for_key / std::min(askable, kLargestIngresses)}};
  for (const SampleQuery& query : queries) {
    body["keys"].push_back(
        {{"key", raw(query.key)}, {"span_us", (now - query.since) / microseconds(1)}, {"largest", query.largest}});
  }
  const std::vector<Answer> answers = peers.ask_all(
      ingresses,
      {.path = std::string(kSamplesPath), .method = Method::kPost, .body = to_text(body), .timeout = timeout});
  FetchedSamples fetched;
  fetched.samples.resize(queries.size());
  for (std::size_t i = 0; i < answers.size(); ++i) {
    const Json& answer = answers[i].body;
    if (answers[i].ok() && answer.at("samples").size() == queries.size()) {
      fetched.answered[ingresses[i].id] = answer.at("complete");
      for (std::size_t query = 0; query < queries.size(); ++query) {
        unpack(answer["samples"][query], answers[i].midway, fetched.samples[query]);
      }
    }
  }
  return fetched;
}

Response serve_samples(const Request& request, std::uint16_t id, const ingest::Sampler* sampler) try {
  struct Wanted {
    Time since;
    std::vector<Sample> samples;
  };
  const Time now = Clock::now();
  const Json body = Json::parse(request.body);
  const Json& queries = body.at("keys");
  if (queries.size() > kMostKeysInCall) {
    throw HttpError(http_status::kTooLarge, "too many keys");
  }
  absl::flat_hash_map<Key, Wanted> wanted;
  Time earliest = now;
  for (const Json& query : queries) {
    const Time since = now - microseconds(query.at("span_us").get<std::uint32_t>());
    wanted[Key{query.at("key").get<std::uint32_t>()}].since = since;
    earliest = std::min(earliest, since);
  }
  bool complete = true;
  const auto collect = [&](const Sample& sample) {
    complete = complete && sample.stride == 1;
    if (const auto found = wanted.find(sample.key); found != wanted.end() && sample.time > found->second.since) {
      found->second.samples.push_back(sample);
    }
  };
  if (sampler != nullptr && sampler->visit(earliest, collect).after > earliest) {
    complete = false;
  }
  Json answer{{"complete", complete}, {"samples", Json::array()}};
  for (const Json& query : queries) {
    const bool is_large = std::ranges::count(query.at("largest").get<std::vector<std::uint16_t>>(), id) != 0;
    const std::size_t quota = std::min(body.at(is_large ? "large_quota" : "quota").get<std::size_t>(), kSamplesForKey);
    answer["samples"].push_back(pack(wanted[Key{query.at("key").get<std::uint32_t>()}].samples, quota, now));
  }
  return Response::json(answer);
} catch (const Json::exception& error) {
  throw HttpError(http_status::kMalformed, error.what());
}

std::string to_pcap(std::span<const Sample> samples) {
  constexpr std::uint32_t kRawIp = 101;
  std::string file;
  append_bytes(file, std::array<std::uint32_t, 6>{0xA1B2'C3D4, 0x0004'0002, 0, 0, sizeof(Sample::bytes), kRawIp});
  const auto clock_offset = std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  std::uint64_t total = 0;
  std::uint64_t heaviest = 1;
  for (const Sample& sample : samples) {
    total += sample.packets;
    heaviest = std::max(heaviest, sample.packets);
  }
  // Samples differ in how many packets they stand for, and those in the file must each stand for as many.
  const std::uint64_t step = std::max(heaviest, 1 + total / kPacketsInPcap);
  std::uint64_t passed = 0;
  for (const Sample& sample : samples) {
    passed += sample.packets;
    if (passed < step) {
      continue;
    }
    passed -= step;
    const auto us = (sample.time.time_since_epoch() + clock_offset) / microseconds(1);
    // What follows the packet is the frame's padding.
    const std::uint32_t size = std::min<std::uint32_t>(sample.size, sample.ip_bytes);
    append_bytes(file, std::array{static_cast<std::uint32_t>(us / 1'000'000),
                                  static_cast<std::uint32_t>(us % 1'000'000), size, sample.ip_bytes});
    file.append(sample.bytes.begin(), sample.bytes.begin() + size);
  }
  return file;
}

}  // namespace tallycast::service
