#include "protocol/fast/lane/grapevine.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/fast_timers.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// By then every replica on this side has acted on news, and what it signalled before is too old to count.
constexpr Duration kActedOn = 2s;
/// News spreads well within this time, and a rival tells of itself for longer before it signals.
constexpr Duration kSpreads = 1500ms;
/// As in detector::Rivals: a number counts as rising for this long, and a replica that hears nothing for as long stops
/// signalling the routers that it may have lost.
constexpr Duration kRiseLasts = 2s;
/// A node sees within this time of its first rumour which numbers are rising.
constexpr Duration kLearning = 500ms;

/// The low bits of a mark. The others are a hash of all that decides which replicas are silenced.
constexpr std::uint32_t kIsTold = 1;
constexpr std::uint32_t kIsActedOn = 2;
constexpr std::uint32_t kHearsNothing = 4;
constexpr unsigned kMarkFlags = 3;

}  // namespace

void Grapevine::Spell::note(bool is_news, Time now) {
  began = goes_on(now) || !is_news ? began : now;
  last = now;
}

bool Grapevine::Spell::goes_on(Time now) const { return now - last < kRiseLasts; }

void Grapevine::merge(const Rumour& other, Time now) {
  const Rumour before = rumour_;
  rumour_.merge(other);
  if (first_told_ && rumour_ != before) {
    // Those who follow the rumour take the first number that they hear to be rising, and so have acted already.
    const bool is_learning = now < *first_told_ + kLearning && !has_agreed_;
    was_idle_ = now - took_routers_ >= kActedOn;
    revised_ = rumour_.revision != before.revision ? now : revised_;
    if (rumour_.stand_ins != before.stand_ins) {
      stand_ins_.note(!is_learning || before.stand_ins == 0, now);
    }
    if (rumour_.forcings != before.forcings) {
      forcings_.note(!is_learning || before.forcings == 0, now);
    }
  }
}

void Grapevine::hear(const Rumour& heard, Time now) {
  merge(heard, now);
  told_ = now;
  if (!first_told_ && heard != Rumour{}) {
    first_told_ = now;
  }
}

std::optional<Rumour> Grapevine::exchange(const Rumour& own, Time now) {
  is_followed_ = true;
  merge(own, now);
  return now - told_ <= timers::kFastSilence ? std::optional(rumour_) : std::nullopt;
}

Topic Grapevine::mark(Time now) const {
  const bool is_meter = role_of(context_->self) == Role::kAggregator;
  return Topic{is_meter || is_followed_ ? own_mark(is_meter, now) : 0};
}

std::uint32_t Grapevine::own_mark(bool is_of_meter, Time now) const {
  if (!first_told_) {
    return 0;
  }
  // Nodes never have the same value of a number that is rising.
  std::uint64_t hash = 0;
  for (const std::uint64_t part : {rumour_.revision, std::uint64_t{stand_ins_.goes_on(now) ? 1U : 0U},
                                   forcings_.goes_on(now) ? UINT64_MAX : rumour_.forcings}) {
    hash = (hash + part) * 0x9E37'79B9'7F4A'7C15U;
    hash ^= hash >> 32U;
  }
  const Time changed = std::max({revised_, stand_ins_.began, forcings_.began});
  const bool is_acted_on = now - changed >= kActedOn || (is_of_meter && was_idle_);
  return static_cast<std::uint32_t>(hash << kMarkFlags) | kIsTold | (is_acted_on ? kIsActedOn : 0) |
         (now - told_ >= kRiseLasts ? kHearsNothing : 0);
}

bool Grapevine::admits(const Frame& frame, Time now) {
  if (raw(frame.sender()) >= kNodeIds) {
    return false;
  }
  senders_.resize(kNodeIds);
  Sender& sender = senders_[raw(frame.sender())];
  sender.came = now - std::exchange(sender.heard, now) > kSpreads ? now : sender.came;
  Time& of_region = regions_[context_->places.region_of(frame.sender())];
  const bool is_meter = role_of(frame.sender()) == Role::kAggregator;
  const bool is_admitted = now <= sender.admitted_until || (!is_meter && now <= of_region);

  const std::uint32_t theirs = raw(frame.topic());
  const std::uint32_t own = own_mark(true, now);
  const bool agrees =
      own != 0 && theirs >> kMarkFlags == own >> kMarkFlags && (is_admitted || (theirs & own & kIsActedOn) != 0);
  // A deaf replica has silenced itself, and its Hellos have by then told this side what it knows.
  const bool is_harmless = !is_meter && (theirs & kHearsNothing) != 0 && (is_admitted || now - sender.came >= kActedOn);
  took_routers_ = theirs != 0 && !is_harmless && (agrees || is_admitted) ? now : took_routers_;
  if (theirs == 0 || agrees || is_harmless) {
    has_agreed_ = has_agreed_ || agrees;
    sender.admitted_until = now + kSpreads;
    of_region = is_meter && !context_->places.same_region(frame.sender(), context_->self) ? now + kSpreads : of_region;
    return true;
  }
  return is_admitted;
}

}  // namespace tallycast
