// A capture file at its recorded pace.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "detector/inputs/source.hpp"
#include "detector/packets/capture.hpp"

namespace tallycast::detector {
namespace {

/// Skipping through a long file is spread over pulls, so that it does not stall the other sources.
constexpr unsigned kMaxSkipsPerPull = 65'536;

/// Turns recorded timestamps into time since the first frame, which never runs backwards.
class Pace {
 public:
  Duration advance(Duration timestamp) {
    const Duration step = timestamp - latest_.value_or(timestamp);
    if (step < -kMaxDisorder) {
      // A stepped clock or joined files. Waiting for the old time would play all that follows in one tick.
      const bool follows_stray = before_step_ && elapsed_ == elapsed_before_step_;
      before_step_ = follows_stray ? before_step_ : latest_;
      elapsed_before_step_ = elapsed_;
      latest_ = timestamp;
    } else if (step > kMaxDisorder && before_step_ &&
               std::chrono::abs(timestamp - *before_step_) <= std::max<Duration>(kMaxDisorder, step / kNearPart)) {
      // The step back was a few stray stamps, so the way forward again is no silence. If that keeps happening there are
      // two clocks, and the first one's own advance sets the pace.
      if (const Duration gap = timestamp - *before_step_; std::exchange(has_returned_, true) || gap > kMaxDisorder) {
        elapsed_ = std::max(elapsed_, after(elapsed_before_step_, gap));
      }
      before_step_.reset();
      latest_ = timestamp;
    } else if (step >= Duration::zero()) {
      elapsed_ = after(elapsed_, step);
      latest_ = timestamp;
    }
    return elapsed_;
  }

 private:
  /// Captures from several queues are out of order by less than this. Such a frame plays with the one before it.
  static constexpr Duration kMaxDisorder = std::chrono::milliseconds(10);
  static constexpr Duration kForever = std::chrono::years(100);
  /// A step forward that ends within this part of its length from where the clock was is a return.
  static constexpr int kNearPart = 10;
  /// A longer one is a clock that was set, or a damaged stamp.
  static constexpr Duration kLongestSilence = std::chrono::days(1);

  static Duration after(Duration elapsed, Duration silence) {
    return silence > kLongestSilence ? elapsed : std::min(elapsed + silence, kForever);
  }

  std::optional<Duration> latest_;
  std::optional<Duration> before_step_;
  Duration elapsed_{};
  Duration elapsed_before_step_{};
  bool has_returned_ = false;
};

class ReplaySource final : public Source {
 public:
  explicit ReplaySource(const ReplayOptions& options)
      : Source("the capture " + options.file.string(), options.inside),
        options_(options),
        capture_(Capture::of_file(options.file)) {}

  [[nodiscard]] bool finished() const override { return start_ && !next_; }
  [[nodiscard]] Time due() const override { return finished() ? Time::max() : due_; }

 private:
  void read(Time now, TrafficTally& tally) override {
    if (!start_) {
      const Time wanted = options_.start.value_or(now);
      start_ = options_.skip_missed ? wanted : std::max(wanted, now);
      read_next(tally);
    }
    caught_up_ = caught_up_ || skip_before(now, tally);
    while (caught_up_ && next_ && due_ <= now) {
      if (is_ours(*next_)) {
        tally.date(Dating::at(due_));
        tally.count(*next_);
      }
      read_next(tally);
    }
  }

  void add_troubles(Time /*now*/, std::vector<InputTrouble>& troubles) const override {
    add_if_unreadable(troubles);
    if (!capture_.error().empty()) {
      troubles.push_back({"input_damaged", fmt::format("The capture {} was read only as far as frame {}: {}.",
                                                       options_.file.string(), frames_, capture_.error())});
    }
  }

  /// True once no frame from before `now` is left.
  bool skip_before(Time now, TrafficTally& tally) {
    for (unsigned skips = 0; next_ && due_ < now; ++skips) {
      if (skips == kMaxSkipsPerPull) {
        return false;
      }
      tally.counters().skipped += is_ours(*next_) ? 1 : 0;
      read_next(tally);
    }
    return true;
  }

  void read_next(TrafficTally& tally) {
    const std::optional<CapturedFrame> frame = capture_.next();
    if (!frame) {
      next_.reset();
      tally.counters().malformed += !capture_.error().empty() && options_.share == 0 ? 1 : 0;
      return;
    }
    ++frames_;
    next_ = unwrapper().unwrap(frame->packet, tally);
    due_ = *start_ + pace_.advance(frame->timestamp);
  }

  [[nodiscard]] bool is_ours(const Packet& packet) const {
    return (packet.kind == Packet::Kind::kIp ? packet.source.hash() % options_.shares : 0) == options_.share;
  }

  ReplayOptions options_;
  Capture capture_;
  Pace pace_;
  std::optional<Time> start_;
  bool caught_up_ = false;
  std::optional<Packet> next_;
  Time due_;
  std::uint64_t frames_ = 0;
};

}  // namespace

std::unique_ptr<Source> open_replay(const ReplayOptions& options) {
  if (options.share >= options.shares) {
    throw Error(fmt::format("there is no share {} of {}: shares are numbered from 0", options.share, options.shares));
  }
  return std::make_unique<ReplaySource>(options);
}

}  // namespace tallycast::detector
