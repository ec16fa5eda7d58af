// Dating an sFlow exporter's samples by its uptime, so that no delay on the way can make them look like a flood.
#pragma once

#include <cstdint>
#include <optional>

#include "detector/ingest/exporter_pace.hpp"
#include "detector/ingest/tally.hpp"

namespace tallycast::ingest {

/// Lays the exporter's uptime on this host's clock, by the quickest datagram so far. It never squeezes a span of uptime
/// into a shorter one without leaving out as much of its traffic. It has no I/O and no clock.
class ExporterClock {
 public:
  struct Verdict {
    Dating dating;
    /// The part of the samples to which that applies. The time of the rest is in doubt.
    double share = 1;
    /// The datagram took too long for a flood in it to be flagged in time.
    bool late = false;
    /// Set if there is no clock. Traffic that it sent before it fell behind may have waited this long.
    std::optional<Arrears::Wait> arrears;
  };

  /// For each datagram that has flow samples, in the order of arrival. A sender that gives neither an uptime nor a
  /// sequence number has only its arrival to go by.
  Verdict date(std::optional<std::uint32_t> uptime_ms, Time arrival, std::size_t samples);
  /// The part of the samples that its uptime lets it date at present.
  [[nodiscard]] double share() const { return grain_ ? share_ : 1; }
  /// The latest samples were dated as they came, though the exporter may have held them.
  [[nodiscard]] bool may_be_catching_up() const {
    return !batches_.is_batch() && (reach_.may_be_catching_up() || batches_.is_in_doubt());
  }
  /// If it is taken to batch: over how long a flood that begins now may be spread.
  [[nodiscard]] Duration hold(Time now) const { return batches_.hold(now); }

 private:
  void advance(Duration step, Time arrival, Duration silence);
  [[nodiscard]] Verdict place(Time sent, Time earliest, Duration blur, std::size_t samples, bool is_paced);

  std::optional<std::uint32_t> uptime_ms_;
  /// The latest uptime on this host's clock, and when it first came.
  Time uptime_at_;
  Time advanced_;
  /// The smallest step of the uptime so far. Many exporters count whole seconds.
  std::optional<Duration> grain_;
  double share_ = 1;
  /// The latest step may have come this long before its first datagram, as nothing was sent meanwhile.
  Duration unheard_{};
  Time last_on_time_;
  Time in_doubt_until_;
  /// The last datagram was sent no earlier than the first, and is taken to have been sent at the second.
  Time earliest_;
  Time sent_;
  Time arrived_;
  /// For a ban, samples that follow a pause may have been held all through it, and come until the second of these.
  Time since_;
  Time burst_ends_;
  Reach reach_;
  Batches batches_;
  Arrears arrears_;
};

}  // namespace tallycast::ingest
