// Fetching the numbered pages of a snapshot or a rollup, in the room that live traffic leaves on the link.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "protocol/machine/recent_least.hpp"
#include "protocol/wire/messages.hpp"

namespace tallycast {

/// How many pages one node may ask for in a round trip. Its requests are spread over that time, because a long link
/// carries far more than its queue holds. Live frames share the queue and do not slow down, so loss behind a standing
/// queue shrinks the window quickly. Other loss does so only past one page in five.
class PullPace {
 public:
  /// How many pages a pull that awaits so many may ask for now. `timeout` stands in until an answer has been timed.
  std::size_t allowance(std::size_t awaited, Duration timeout, Time now);
  void spend(std::size_t pages) { credit_ -= static_cast<double>(pages); }
  /// The link's timeout, or more if the server is farther than the switch.
  [[nodiscard]] Duration timeout(Duration of_link) const;
  /// How soon to look again whether more may be asked for.
  [[nodiscard]] Duration step() const;

  /// It never falls below this rate, which the link is known to be meant for, unless nearly all is lost.
  void set_least_rate(double pages_per_s) { least_rate_ = pages_per_s; }

  /// Before the first loss: the link is known to carry so many pages in a round trip.
  void start_from(double pages) { window_ = starting_ ? std::max(window_, pages) : window_; }

  void sample(Duration round_trip, Time now);
  /// These two take the time at which the page was asked for.
  void on_arrived(Time asked);
  void on_lost(Time asked, Time now);
  /// Nothing comes, or more urgent traffic lacks room. It counts once in a round trip.
  void back_off(Time now);

 private:
  static constexpr double kFirstWindow = 64;

  double window_ = kFirstWindow;
  double least_rate_ = 0;
  /// The window grows by half in each round trip until an eighth of it has been lost, or a queue has overflowed.
  bool starting_ = true;
  double lost_ = 0;
  /// Of the last few hundred pages.
  double lost_share_ = 0;
  /// The pages that were asked for before then can together shrink the window only this far.
  Time round_began_ = kLongAgo;
  double least_in_round_ = 0;
  double lost_in_round_ = 0;
  Time overflowed_at_ = kLongAgo;
  /// The latest request that has been answered.
  Time answered_ = kLongAgo;
  Time backed_off_ = kLongAgo;
  double credit_ = 0;
  Time credited_ = kLongAgo;
  std::optional<Duration> round_trip_;
  RecentLeast quickest_;
  /// By how much the quickest answer of the last period was slower than usual, and the present period so far.
  Duration queue_{};
  Duration least_in_period_ = Duration::max();
  Time period_began_ = kLongAgo;
};

/// Asks for each wanted page until it has come.
class PagePull {
 public:
  using Has = std::function<bool(std::uint32_t page)>;

  /// The pace must outlive it, and may serve several.
  explicit PagePull(PullPace& pace) : pace_(&pace) {}

  void want(std::uint32_t page) { wanted_.push_back({page}); }
  /// For each new page, whether or not it was asked for.
  void on_page(std::uint32_t page, Time now);
  /// Finds the pages that are lost, and returns whether there were any. `timeout` is how long an answer may take.
  bool expire(Duration timeout, Time now);
  /// What to ask for now, which is often nothing.
  std::vector<PageRun> next(const Has& has, Duration timeout, Time now);
  /// When to call those two again, unless a page comes first.
  [[nodiscard]] Time due(Duration timeout, Time now) const;

  [[nodiscard]] bool is_silent() const { return asked_.empty(); }
  /// Since when it has been asking in vain, if it has.
  [[nodiscard]] Time unanswered_since() const { return unanswered_since_; }

 private:
  static constexpr std::uint8_t kMostSpares = 2;

  struct Page {
    std::uint32_t index = 0;
    /// It has been asked for before, so its answer cannot be timed.
    bool again = false;
    bool arrived = false;
    /// How often it has been asked for once more while it was awaited.
    std::uint8_t spares = 0;
    Time asked;

    [[nodiscard]] bool may_have_spare() const { return again && !arrived && spares < kMostSpares; }
  };

  /// Adds up to `allowed` of the awaited pages that have been lost before. Returns how many.
  std::size_t add_spares(std::vector<PageRun>& runs, std::size_t allowed, Duration timeout, Time now);
  [[nodiscard]] Time lost_at(Duration timeout) const;

  PullPace* pace_;
  std::deque<Page> wanted_;
  /// Oldest first. The first has not arrived.
  std::deque<Page> asked_;
  std::size_t awaited_ = 0;
  /// How many of those a later page has overtaken, and how long that one took.
  std::size_t overtaken_ = 0;
  Duration overtaker_took_{};
  Time heard_ = kLongAgo;
  Time unanswered_since_ = kNever;
};

}  // namespace tallycast
