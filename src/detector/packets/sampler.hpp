// Keeps a sample of the last second's packets, and a thin one of the last minute's, so that an attack can be examined
// after it has been flagged.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <random>
#include <utility>
#include <vector>

#include "detector/packets/packet.hpp"
#include "detector/packets/traffic_match.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

struct Sample {
  /// The packet passed between these two times. If that is in doubt, the first is zero.
  Time since;
  Time time;
  /// How many packets it stands for. With none it may repeat another sample, and proves nothing.
  std::uint64_t packets = 0;
  /// The sampler was taking one in so many of the packets, samples and records that it was offered.
  std::uint32_t stride = 1;
  /// So many of its packets were measured with it, in one flow. They make the sample less of a matter of chance.
  std::uint64_t rest_of_flow = 0;
  Key key{};
  /// As many as were measured.
  std::uint32_t ip_bytes = 0;
  std::uint8_t size = 0;
  std::array<std::uint8_t, 79> bytes{};
  /// Of the whole capture or record, which may show more than `bytes` do.
  MatchedFields fields;
  /// The totals have more of it than `ip_bytes`, on its sender's word.
  bool has_claimed_bytes = false;
  /// How long before `time` it had surely passed, as in a backlog or a flow that was exported late. Proofs ignore it.
  std::chrono::duration<std::uint32_t, std::milli> delay{};

  /// From the IP header on. It is never shorter than that header's fixed part.
  [[nodiscard]] Bytes captured() const { return Bytes(bytes).first(size); }
  [[nodiscard]] Address destination() const { return parse_packet(Link::kRawIp, captured(), ip_bytes).destination; }
};

/// Takes every packet while there are few, and about 25,000 a second at random when there are more. One thread feeds
/// it, and never waits for the threads that read it.
class PacketSampler {
 public:
  PacketSampler();

  /// The sample, if this packet is taken. It lasts until end_tick(), and the caller sets its key.
  Sample* offer(const Packet& packet, std::uint32_t rate) {
    if (packet.rest_of_flow.packets != 0) [[unlikely]] {
      return offer_flow(packet, rate);
    }
    return --skip_ == 0 ? take(packet, rate, stride_) : nullptr;
  }
  /// This tick's last sample, or null.
  [[nodiscard]] const Sample* latest() const { return staged_.empty() ? nullptr : &staged_.back(); }
  /// The packets that are offered from now on may have passed as early as `since`, and did by `until`.
  void backdate(Time since, Time until = Time::max()) {
    backdated_ = since;
    passed_by_ = until;
  }
  /// Some packets that passed between these times were not offered, or stand for none.
  void note_loss(Time from, Time until) {
    lost_ = {std::min({lost_.first, from, until - kShortestLoss}), std::max(lost_.second, until)};
  }
  /// A tick is one turn of reading the sources, here from `began` to `ended`.
  void end_tick(Time began, Time ended);

  /// The ticks whose samples are all kept.
  struct Range {
    /// Those that ended after the first time, and no later than the second.
    Time after;
    Time until;
    /// A later tick has ended, but found a reader in its way.
    bool behind = false;
    /// The latest spell of losses, and the end of the last tick that had one.
    std::pair<Time, Time> lost;
    Time loss_noted;
  };
  /// Visits the samples of the ticks that ended after `after`, newest first. Any thread may call it.
  Range visit(Time after, const std::function<void(const Sample&)>& visitor) const;

 private:
  /// A record takes a shorter absence for rounding.
  static constexpr Duration kShortestLoss = std::chrono::milliseconds(100);
  static constexpr std::pair kNothingLost{Time::max(), Time::min()};

  Sample* offer_flow(const Packet& packet, std::uint32_t rate);
  /// It had one chance in `stride`.
  Sample* take(const Packet& packet, std::uint32_t rate, std::uint64_t stride);
  void draw_skip();
  /// A rule with a long window raises its alert only once that is full, and its proof needs the same traffic.
  void keep_longer(const Sample& sample);

  /// One packet in `stride_` is taken, and the next is `skip_` packets away.
  std::uint64_t stride_ = 1;
  std::uint64_t skip_ = 1;
  std::uint64_t offered_ = 0;
  std::size_t taken_ = 0;
  std::minstd_rand random_;
  Time stride_chosen_;
  Time backdated_ = Time::max();
  Time passed_by_ = Time::max();
  /// Since the last tick that was kept.
  std::pair<Time, Time> lost_ = kNothingLost;
  /// Its capacity is fixed, so that the packet path allocates nothing.
  std::vector<Sample> staged_;
  /// How many of those are of ticks that have ended. The `time` of the others is when they had passed.
  std::size_t dated_ = 0;

  mutable std::mutex mutex_;
  std::deque<Sample> kept_;
  std::deque<Sample> older_;
  Range range_;
  std::atomic<bool> behind_ = false;
};

}  // namespace tallycast::detector
