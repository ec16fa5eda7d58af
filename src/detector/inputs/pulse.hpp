// Telling when an input has gone wrong, from the times at which things happen to it.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <utility>

#include "detector/packets/packet.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// Follows something that should keep happening, at whatever pace it has.
class Pulse {
 public:
  static constexpr Duration kLeastPatience = std::chrono::milliseconds(1500);

  /// From now on it waits for exactly so long, whatever the pace.
  void set_patience(Duration stated) { stated_ = stated; }
  /// The first call starts the wait for the first beat.
  void begin(Time now) { last_ = last_.value_or(now); }

  /// Beats at one instant count as one.
  void beat(Time now) {
    if (beaten_ && now > *last_) {
      // An outage must not teach it that long gaps are usual, so a gap counts as no more than the patience.
      mean_gap_ += (std::min(now - *last_, patience()) - mean_gap_) / 8;
    }
    last_ = now;
    beaten_ = true;
  }

  [[nodiscard]] bool beaten() const { return beaten_; }
  [[nodiscard]] Duration quiet_for(Time now) const { return now - last_.value_or(now); }
  [[nodiscard]] bool overdue(Time now) const { return quiet_for(now) > patience(); }

 private:
  /// With random arrivals, one gap in nine million is 16 times the mean. sFlow exporters may hold samples for 1 s.
  [[nodiscard]] Duration patience() const {
    return stated_.value_or(std::clamp<Duration>(16 * mean_gap_, kLeastPatience, std::chrono::minutes(2)));
  }

  std::optional<Duration> stated_;
  std::optional<Time> last_;
  Duration mean_gap_{};
  bool beaten_ = false;
};

/// Follows something that should not happen, and keeps it in view for long enough that a scrape sees it.
class Lately {
 public:
  void note(Time now) { last_ = now; }
  [[nodiscard]] bool at(Time now) const { return last_ && now - *last_ < std::chrono::seconds(30); }
  /// It has only just happened, so it may not be over.
  [[nodiscard]] bool goes_on(Time now) const { return last_ && now - *last_ < std::chrono::seconds(2); }

 private:
  std::optional<Time> last_;
};

/// Follows how much of a stream of datagrams, samples or frames is lost.
class Losses {
 public:
  void note_arrived(std::uint64_t count, Time now) { round_at(now).arrived += count; }
  void note_lost(std::uint64_t count, Time now) {
    any_.note(now);
    round_at(now).lost += count;
    if (kArrivedForLost * (older_.lost + newer_.lost) > older_.arrived + newer_.arrived) {
      heavy_.note(now);
    }
  }

  [[nodiscard]] bool at(Time now) const { return any_.at(now); }
  /// Over a fifth is being lost, which could hide a flood that is well over its limit.
  [[nodiscard]] bool are_heavy(Time now) const { return heavy_.goes_on(now); }

 private:
  static constexpr std::uint64_t kArrivedForLost = 4;
  /// A missing datagram is awaited for a while, and what came beside it must still count then.
  static constexpr Duration kRound = std::chrono::seconds(2);
  struct Round {
    std::uint64_t arrived = 0;
    std::uint64_t lost = 0;
  };

  Round& round_at(Time now) {
    if (now >= round_ends_) {
      older_ = now < round_ends_ + kRound ? newer_ : Round{};
      newer_ = {};
      round_ends_ = now + kRound;
    }
    return newer_;
  }

  Round older_;
  Round newer_;
  Time round_ends_;
  Lately any_;
  Lately heavy_;
};

/// The highest value of the last two to four minutes in which there were any.
template <typename Value>
class RecentMost {
 public:
  void note(Value value, Time now) {
    if (now >= round_ends_) {
      older_ = std::exchange(newer_, {});
      round_ends_ = now + std::chrono::minutes(2);
    }
    newer_ = std::max(newer_, value);
  }
  [[nodiscard]] Value value() const { return std::max(older_, newer_); }

 private:
  Value newer_{};
  Value older_{};
  Time round_ends_;
};

/// Fewer frames than this may be a link's own chatter.
inline constexpr std::uint64_t kEnoughToJudge = 20;

/// Follows how much of what arrives can be read as IP.
class Legibility {
 public:
  struct Frames {
    std::uint64_t ip = 0;
    std::uint64_t not_ip = 0;
    std::uint64_t malformed = 0;

    void add(Packet::Kind kind) {
      ip += kind == Packet::Kind::kIp ? 1 : 0;
      not_ip += kind == Packet::Kind::kNotIp ? 1 : 0;
      malformed += kind == Packet::Kind::kMalformed ? 1 : 0;
    }
  };

  void note(const Frames& frames, Time now) {
    read_.begin(now);
    if (frames.ip != 0 && read_.overdue(now)) {
      round_ = {};
      often_malformed_ = false;
    }
    if (frames.ip != 0) {
      read_.beat(now);
    }
    doubt_ = frames.ip != 0 ? 0 : doubt_ + frames.not_ip + (frames.malformed * kEnoughToJudge);
    round_.ip += frames.ip;
    round_.malformed += frames.malformed;
    const std::uint64_t all = round_.ip + round_.malformed;
    if (all >= kEnoughToJudge && now >= round_ends_) {
      often_malformed_ = round_.malformed * (round_.malformed >= kEnoughToJudge ? 100 : 4) > all;
      round_ = {};
      round_ends_ = now + std::chrono::milliseconds(500);
    }
  }

  /// Enough is malformed to hide a flood, or no IP has come for too long while other things have.
  [[nodiscard]] bool poor(Time now) const {
    return often_malformed_ || (doubt_ >= kEnoughToJudge && read_.overdue(now));
  }

 private:
  Pulse read_;
  /// Grows with what has come since the last IP packet.
  std::uint64_t doubt_ = 0;
  Frames round_;
  Time round_ends_;
  bool often_malformed_ = false;
};

}  // namespace tallycast::detector
