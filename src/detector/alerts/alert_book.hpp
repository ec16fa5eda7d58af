// Follows the alerts that have started, and finds when they should end.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "detector/alerts/flags.hpp"

namespace tallycast::detector {

inline constexpr std::size_t kEndedAlertsKept = 1000;

/// It takes each report after the Flags have, maybe much later, and no flag waits for it.
class AlertBook {
 public:
  /// The first two are as in DetectorOptions.
  AlertBook(std::size_t max_alerts, std::function<void(const Alert&)> on_shown, bool may_prove)
      : max_alerts_(max_alerts), on_shown_(std::move(on_shown)), may_prove_(may_prove) {}

  /// Takes a report, with its Judgment::ids and the rules that gave those. False if a brief peak shows a flood that
  /// should have an alert, and has none.
  bool enter(const RateReport& report, std::span<const std::uint64_t> ids, const RuleTable& rules, Time now);
  void enter(const EndVerdict& ending);
  /// Active alerts go on under these rules, unless their keys now have other names, or their targets no limit.
  void follow(const RuleTable& rules, Time now);
  /// For Flags::tell. The caller empties it.
  [[nodiscard]] std::vector<News>& news() { return news_; }

  /// These three are for any thread.
  [[nodiscard]] bool takes_proofs() const { return may_prove_ && takes_proofs_; }
  void set_takes_proofs(bool takes) { takes_proofs_ = takes; }
  /// The share of its limit that a flood must pass to get an alert. Above 1 only while the book is nearly full.
  [[nodiscard]] double bar() const { return bar_; }

  [[nodiscard]] std::uint64_t started() const { return started_; }
  [[nodiscard]] std::size_t size() const { return active_.size(); }
  /// Goes through the active alerts, oldest first, while `use` returns true. They lack what only copy() fills in.
  void for_each(const auto& use) const {
    for (auto next = by_id_.begin(); next != by_id_.end() && use(std::as_const(next->second->alert));) {
      ++next;
    }
  }
  /// Of the active alert with this id, or an empty one.
  [[nodiscard]] Alert copy(std::uint64_t id) const;
  /// The last kEndedAlertsKept, in the order that they ended.
  [[nodiscard]] const std::deque<Alert>& ended() const { return ended_; }

 private:
  /// A time throughout which one source saw no rate over the limit.
  struct Calm {
    std::uint16_t source = 0;
    Time from = Time::min();
    Time to = Time::min();
    /// Doubts have followed each other from the one to the other, with no sign of the flood and no proof between them.
    Time doubted_from = Time::min();
    Time doubted_to = Time::min();
  };
  /// Every source counts the same traffic, so an alert takes its sums from one at a time.
  struct Counter {
    std::uint16_t source = 0;
    /// When it last saw the rate over the limit, and since when only others have.
    Time last_over;
    std::optional<Time> doubted;
    /// When its last list with a sum was made.
    Time made;
    /// Its sums ended by the first of these times, and those of the source before it by the second.
    Time counted_to;
    Time took_over;
  };
  /// What every list needs of it comes first.
  struct Active {
    Calm& calm_of(std::uint16_t source);
    /// Adds what `alert` lacks to a copy of it.
    void fill_in(Alert& whole) const;
    [[nodiscard]] Alert copy() const;
    /// Whether much of its flood may come through an ingress that the list doubts.
    [[nodiscard]] bool enters_by_doubted(const SignalHealth& health) const;

    Time last_over;
    /// As rates::calm_from.
    Time calm_from;
    /// The limit of the meter that last listed it.
    Rate metered;
    /// The longest interval of the counts that were over the limit. Those of the present may come that much later.
    Duration interval{};
    /// The Flags have yet to answer the news of its end.
    bool is_ending = false;
    /// By source. One source's word never fills a gap in another's, which may have seen what the first had not yet.
    absl::InlinedVector<Calm, 3> calm;
    Counter counter;
    IngressLoads carried;
    /// What has passed since a meter last named the ingresses, in seconds at the limit.
    double unshared_s = 0;
    /// Of the traffic that raised it.
    Time began;
    Alert alert;
  };
  /// What a list says of a subject that is on it.
  struct Word {
    Time calm_from;
    /// Null in a brief peak.
    const Rate* rate = nullptr;
  };

  void start(std::uint64_t id, const RatePeak& peak, const RateReport& report, const RuleTable& rules, Time now);
  void update(Active& active, const RatePeak& peak, const RateReport& report, const RuleTable& rules);
  static void update(Active& active, const BriefPeak& brief, std::uint16_t source, const Rule& rule);
  void take_proof(const RatePeak& peak, const TargetRule& rule, const RuleTable& rules);
  static void take_shares(Active& active, const RatePeak& peak);
  static void choose_counter(Counter& counter, std::uint16_t source, Time last_over);
  static void take_sum(Active& active, const RatePeak& peak, const RateReport& report);
  /// Goes through the alerts that a part of a list covers. Returns what enter() does.
  bool take_list(const RateReport& report, const RateCoverage& coverage, const RuleTable& rules, Time now);
  /// `listed` is empty if the list lacks the subject. Returns why the alert should end, if it should.
  static std::optional<News::Kind> judge_end(Active& active, const Rule& rule, const Rate& metered,
                                             const std::optional<Word>& listed, std::uint16_t source,
                                             const RateCoverage& coverage, Duration window);
  void end(Active& active, News::Kind why, Time calm_to);
  void end_smallest(Time now);
  void show(const Alert& alert) const;

  std::size_t max_alerts_;
  std::function<void(const Alert&)> on_shown_;
  bool may_prove_;
  std::atomic<bool> takes_proofs_ = true;
  std::atomic<double> bar_ = 1;
  /// A report finds every alert cold, so a search must not touch them.
  absl::btree_map<WholeSubject, std::unique_ptr<Active>> active_;
  std::map<std::uint64_t, Active*> by_id_;
  /// How many of them are ending.
  std::size_t ending_ = 0;
  std::deque<Alert> ended_;
  std::vector<News> news_;
  std::uint64_t started_ = 0;
  /// For each peak of the report in hand. It is kept for the sake of its memory.
  std::vector<Active*> found_;
};

}  // namespace tallycast::detector
