// Seeded chance, simulated time, and the way that a check fails.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <queue>
#include <stdexcept>
#include <string_view>
#include <utility>
#include <vector>

#include "bench/workload/random.hpp"
#include "bench/workload/scenario.hpp"
#include "protocol/machine/context.hpp"

namespace tallycast::sim {

using namespace std::chrono_literals;
using bench::to_ms;

/// Ends a run. Its text starts with the promise that was broken: "P1" to "P10", "liveness" or "bounds".
class Violation : public std::runtime_error {
 public:
  template <typename... Args>
  Violation(std::string_view promise, fmt::format_string<Args...> what, Args&&... args)
      : std::runtime_error(fmt::format("{}: {}", promise, fmt::format(what, std::forward<Args>(args)...))) {}
};

/// What a run prints.
struct Telling {
  /// Each fault and turning point.
  bool story = false;
  /// With the story: every datagram that is received from this time on.
  Time datagrams_from = kNever;
};

/// Compilers differ in the order in which they evaluate arguments, so never throw twice in one argument list.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(bench::Random::hash(seed, 0)) {}

  std::uint64_t bits() { return random_(); }
  std::size_t below(std::size_t bound) { return random_.below(static_cast<std::uint32_t>(bound)); }
  bool chance(double share) { return share > 0 && random_.share() < share; }
  Duration between(Duration least, Duration most) {
    return least + std::chrono::duration_cast<Duration>((most - least) * random_.share());
  }
  Seed seed() {
    Seed seed{};
    std::ranges::generate(seed, [this] { return static_cast<std::uint32_t>(bits()); });
    return seed;
  }
  template <typename T>
  T pick(std::initializer_list<T> choices) {
    return std::data(choices)[below(choices.size())];
  }

 private:
  bench::Random random_;
};

/// True time, which no node can see. Events at one instant run in the order in which they were scheduled.
class Scheduler {
 public:
  [[nodiscard]] Time now() const { return now_; }

  void at(Time when, std::function<void()> action) {
    if (free_.empty()) {
      free_.push_back(static_cast<std::uint32_t>(actions_.size()));
      actions_.emplace_back();
    }
    actions_[free_.back()] = std::move(action);
    events_.push({std::max(when, now_), scheduled_++, free_.back()});
    free_.pop_back();
  }
  void after(Duration wait, std::function<void()> action) { at(now_ + wait, std::move(action)); }

  void run_until(Time end) {
    while (!events_.empty() && events_.top().when <= end) {
      const Event event = events_.top();
      events_.pop();
      now_ = event.when;
      free_.push_back(event.action);
      std::exchange(actions_[event.action], nullptr)();
    }
    now_ = std::max(now_, end);
  }

 private:
  struct Event {
    Time when;
    std::uint32_t order = 0;
    std::uint32_t action = 0;
    bool operator<(const Event& other) const { return when != other.when ? when > other.when : order > other.order; }
  };

  Time now_;
  std::uint32_t scheduled_ = 0;
  std::priority_queue<Event> events_;
  std::vector<std::function<void()>> actions_;
  std::vector<std::uint32_t> free_;
};

/// One process's clock. Any two run apart by less than one part in 1,000.
class LocalClock {
 public:
  explicit LocalClock(Dice& dice)
      : offset_(dice.between(1s, dice.pick<Duration>({2s, 1h, 2400h}))), ppm_(dice.pick({-499, 0, 17, 499})) {}

  [[nodiscard]] Time local(Time real) const { return real + offset_ + (real.time_since_epoch() * ppm_ / kMillion); }
  [[nodiscard]] Time real(Time local) const {
    const Duration elapsed = local.time_since_epoch() - offset_;
    return Time(elapsed - (elapsed * ppm_ / (kMillion + ppm_)));
  }

 private:
  static constexpr int kMillion = 1'000'000;

  Duration offset_;
  int ppm_;
};

}  // namespace tallycast::sim
