// What one sFlow exporter's datagrams show about it.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "detector/ingest/pulse.hpp"
#include "detector/ingest/sflow.hpp"
#include "detector/ingest/source.hpp"

namespace tallycast::ingest {

class SflowExporter {
 public:
  /// False for a datagram that has come before. Otherwise corrects its samples' lengths if the exporter needs that.
  bool admit(SflowDatagram& datagram, Bytes bytes, Time now, Tally& tally);
  /// Says what one of its samples turned out to be.
  void note(Packet::Kind kind);
  void end_pull(Time now, Tally& tally);

  void add_troubles(const Address& address, Time now, std::vector<Trouble>& troubles) const;
  [[nodiscard]] std::uint32_t sampling() const { return sampling_; }
  /// It has been silent for so long that it must have been retired.
  [[nodiscard]] bool forgotten(Time now) const { return datagrams_.quiet_for(now) > std::chrono::hours(24); }

 private:
  void follow_sequence(const SflowDatagram& datagram, Time now);
  void follow_drops(const FlowSample& sample, Time now, Tally& tally);
  Time held_since(Time now);
  void follow_rate(std::uint32_t rate, Time now);
  void correct_length(FlowSample& sample);

  /// Hashes of the latest datagrams, placed by sequence number.
  std::array<std::size_t, 256> seen_{};
  std::optional<std::uint32_t> highest_sequence_;
  std::uint32_t uptime_ms_ = 0;
  /// Skipped numbers that may yet come out of order, and since when.
  std::uint32_t awaited_ = 0;
  Time awaited_since_;
  std::map<std::uint64_t, std::uint32_t> drops_by_source_;
  bool gives_true_lengths_ = false;
  /// The packets that this pull's samples stand for.
  std::uint64_t pulled_ = 0;
  Legibility::Frames kinds_pulled_;
  Legibility legibility_;
  /// The largest rate in use, and the samples that have it.
  std::uint32_t sampling_ = 1;
  Pulse sparsest_;
  Time last_pull_;
  /// The latest pause between samples that was long enough to have held some back, and until when those may come.
  Time pause_began_;
  Time burst_ends_;
  Pulse datagrams_;
  Pulse samples_;
  Lately skipped_;
  Lately dropped_;
};

}  // namespace tallycast::ingest
