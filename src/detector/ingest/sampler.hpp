// Keeps a sample of the last second's packets, so that an attack can be examined after it has been flagged.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <random>
#include <vector>

#include "detector/ingest/packet.hpp"
#include "tallycast/types.hpp"

namespace tallycast::ingest {

struct Sample {
  /// The end of the tick that counted it.
  Time time;
  /// How many packets it stands for.
  std::uint64_t packets = 0;
  Key key{};
  std::uint32_t ip_bytes = 0;
  std::uint8_t size = 0;
  std::array<std::uint8_t, 79> bytes{};

  /// From the IP header on. It is never shorter than that header's fixed part.
  [[nodiscard]] Bytes captured() const { return Bytes(bytes).first(size); }
  [[nodiscard]] Address destination() const { return parse_packet(Link::kRawIp, captured(), ip_bytes).destination; }
};

/// Takes every packet while there are few, and about 25,000 a second at random when there are more. One thread feeds
/// it, and never waits for the threads that read it.
class Sampler {
 public:
  Sampler();

  /// The sample, if this packet is taken. It lasts until end_tick(), and the caller sets its key.
  Sample* offer(const Packet& packet, std::uint32_t rate) { return --skip_ == 0 ? take(packet, rate) : nullptr; }
  /// This tick's last sample, or null.
  [[nodiscard]] const Sample* latest() const { return staged_.empty() ? nullptr : &staged_.back(); }
  void end_tick(Time now);

  /// Visits the samples of the ticks that ended after `since`, newest first. True if they are all the packets of that
  /// time. Any thread may call it.
  bool visit(Time since, const std::function<void(const Sample&)>& visitor) const;

 private:
  Sample* take(const Packet& packet, std::uint32_t rate);
  void draw_skip();

  /// One packet in `stride_` is taken, and the next is `skip_` packets away.
  std::uint64_t stride_ = 1;
  std::uint64_t skip_ = 1;
  std::uint64_t offered_ = 0;
  std::size_t taken_ = 0;
  std::minstd_rand random_;
  Time last_tick_;
  Time last_thinned_;
  /// Its capacity is fixed, so that the packet path allocates nothing.
  std::vector<Sample> staged_;

  mutable std::mutex mutex_;
  std::deque<Sample> kept_;
  /// `kept_` has every packet since.
  Time whole_since_;
};

}  // namespace tallycast::ingest
