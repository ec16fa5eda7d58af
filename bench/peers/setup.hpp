// How a broker and its summing tier are arranged. Replicas publish their ticks, three summers each merge them all and
// publish flags, and the replicas take the first copy of each flag.
#pragma once

#include <cstdint>

#include "tallycast/types.hpp"

namespace tallycast::peers {

enum class Broker : std::uint8_t { kValkey, kNats };

/// As many as a Tallycast cluster has aggregators.
inline constexpr unsigned kSummers = 3;
inline constexpr unsigned kMostServers = 16;
/// The servers that keep each JetStream stream.
inline constexpr unsigned kStreamCopies = 3;

struct Setup {
  Broker broker = Broker::kValkey;
  /// They are independent, and each summer reads them all, unless they keep streams.
  unsigned servers = 1;
  /// For each server: Valkey's io-threads, or NATS's GOMAXPROCS.
  unsigned threads = 1;
  /// A replica sends each tick to this many servers, and takes flags from them all.
  unsigned ways = 1;
  /// Each summer is this many processes, each with a range of the keys.
  unsigned parts = 1;
  /// A summer reads this often, so that no server has to wake it.
  unsigned rest_us = 500;
  /// Only the entries above this part of a replica's even share of the limit are metered, as in Tallycast's signals.
  /// All are merged.
  double cut = 0.08;
  /// JetStream streams on file, which acknowledge what they store. With any, the servers form one cluster.
  unsigned streams = 0;
  /// This many ticks are stored as one message. The summers get each tick at once all the same.
  unsigned store_every = 1;
  /// The servers sync what they store before they answer. A Valkey server stands still meanwhile, which would delay
  /// flags. So each then has a twin, where the replicas append the same ticks to a stream.
  bool fsync = false;
  /// The servers run in real time, as the fast lane of Tallycast's switches does. Otherwise they have a nice value.
  bool real_time = true;

  [[nodiscard]] bool clustered() const { return streams > 0; }
  [[nodiscard]] bool saves() const { return clustered() || fsync; }
  /// The twins come last.
  [[nodiscard]] unsigned all_servers() const { return fsync && !clustered() ? 2 * servers : servers; }
  /// The first of a part's keys, out of `keys`.
  [[nodiscard]] Key first_key(unsigned part, std::uint32_t keys) const {
    return Key{static_cast<std::uint32_t>(std::uint64_t{keys} * part / parts)};
  }
};

}  // namespace tallycast::peers
