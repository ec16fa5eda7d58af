#include "detector/detect/detector.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "detector/detect/alert_book.hpp"
#include "detector/detect/recent_updates.hpp"
#include "detector/detect/rule_table.hpp"
#include "detector/detect/sieve.hpp"
#include "detector/detect/survey.hpp"
#include "detector/detect/timeline.hpp"
#include "detector/detect/track.hpp"

namespace tallycast::detect {
namespace {

/// Bounds the time that one turn spends on reviews.
constexpr std::size_t kReviewsInTurn = 1024;
/// How many tracks are compared to find one that gives way.
constexpr std::size_t kEvictionSample = 8;
constexpr Duration kUsualTick = std::chrono::milliseconds(10);
constexpr Duration kUsualReach = std::chrono::milliseconds(80);
constexpr Duration kLongestRecallPause = std::chrono::milliseconds(20);
/// The sieve takes them in batches, so that its cache misses overlap.
constexpr std::size_t kSightingsAtOnce = 32;
constexpr std::size_t kMostTracksFetched = 64;
constexpr int kSlotsRecalled = 150;
constexpr Counts kEveryEntry{1, 1};

/// An entry that passed the Watch by its size.
struct Sighting {
  Key key{};
  Amount amount;
  Time end;
  Duration span{};
};

Duration checked(Duration window) {
  if (window < kMinWindow || window > kMaxWindow) {
    throw Error("the detector's window must be from 1 ms to 60 s");
  }
  return window;
}

}  // namespace

class Detector::State {
 public:
  State(Watch& watch, std::function<Freshness()> freshness, DetectorOptions options)
      : variable_(options.variable),
        grid_(checked(options.window)),
        sieve_(options.window),
        watch_(watch),
        max_tracks_(options.max_tracks),
        book_(options.window, std::move(freshness), std::move(options.on_alert)) {
    if (options.survey) {
      survey_ = std::make_unique<Survey>();
    }
    set_rules(std::move(options.rules));
  }

  void apply(const AppliedUpdate& update, Time now) {
    if (update.variable != variable_) {
      return;
    }
    recent_.add(update);
    if (survey_ && survey_->add_update(update)) {
      add_to_survey(update);
    }
    if (update.entries.empty()) {
      return;
    }
    stats_.entries_seen += update.entries.size();
    grid_.spread(update, now, spread_);
    if (spread_.empty()) {
      return;
    }
    // A turn starts with cold caches. A few tracks take most entries, and fetching them together overlaps the misses.
    if (std::exchange(is_cold_, false) && tracks_.size() <= kMostTracksFetched) {
      std::ranges::for_each(tracks_, [this](const auto& track) { track->prefetch(spread_); });
    }
    // Windows this far behind the rest are past recall. A healed ingress's backlog would only make work.
    const bool is_recent = std::min(recent_.latest_end(), now) - update.end < grid_.slot() * kSlotsRecalled;
    // A track is seldom in the cache, so all are asked for before any is used.
    tracked_.clear();
    for (const Entry& entry : update.entries) {
      if (const auto found = by_key_.find(entry.key); found != by_key_.end()) {
        found->second->prefetch(spread_);
        tracked_.emplace_back(found->second, Amount::of(entry.counts));
      } else if (is_recent) {
        sieve_.prefetch(entry.key);
        sightings_.push_back({entry.key, Amount::of(entry.counts), update.end, update.end - update.begin});
      }
    }
    for (const auto& [track, amount] : tracked_) {
      add(*track, amount, update.id.publisher, now);
    }
    if (!sums_.empty()) {
      add_to_sums(update, now);
    }
    if (sightings_.size() >= kSightingsAtOnce) {
      sift();
    }
  }

  void turn(Time now) {
    if (!watch_is_set_) [[unlikely]] {
      set_watch();
    }
    is_cold_ = true;
    sift();
    if (!promoted_.empty() && now >= next_recall_) {
      start_tracks(now);
    }
    if (survey_ && survey_->turn(now)) {
      set_step();
    }
    if (unreviewed_ == 0 && now >= next_review_) {
      next_review_ = now + period();
      unreviewed_ = tracks_.size();
    }
    for (std::size_t done = 0; unreviewed_ > 0 && done < kReviewsInTurn; ++done) {
      review(--unreviewed_, now);
    }
  }

  /// The updates inside a snapshot were never seen, so the time before it proves no calm.
  void restart_holds() {
    recent_.clear();
    for (const auto& track : tracks_) {
      if (Track::Raised* raised = track->raised()) {
        raised->quiet = {};
      }
    }
  }

  void set_rules(Rules rules) { set_table(std::make_unique<RuleTable>(std::move(rules), grid_.window())); }

  std::unique_ptr<RuleTable> set_table(std::unique_ptr<RuleTable> table) {
    auto old = std::exchange(table_, std::move(table));
    if (old) {
      std::ranges::copy(old->pinned_keys(), std::back_inserter(unpinned_));
    }
    watch_is_set_ = false;
    rebind_sums();
    for (const auto& [key, track] : by_key_) {
      track->set_rule(*table_->profile(key).rule, grid_.window());
    }
    return old;
  }

  [[nodiscard]] std::vector<Alert> active_alerts(std::size_t most) const {
    std::vector<std::pair<std::uint64_t, const Alert*>> by_id;
    for (const auto& track : tracks_) {
      if (const Track::Raised* raised = track->raised()) {
        by_id.emplace_back(raised->alert.id, &raised->alert);
      }
    }
    std::vector<Alert> alerts(std::min(most, by_id.size()));
    std::ranges::partial_sort(by_id, by_id.begin() + std::ssize(alerts));
    for (std::size_t i = 0; i < alerts.size(); ++i) {
      alerts[i] = *by_id[i].second;
    }
    return alerts;
  }

  [[nodiscard]] DetectorStats stats() const {
    DetectorStats stats = stats_;
    stats.tracks = by_key_.size();
    stats.alerts_started = book_.started();
    stats.alerts_active = book_.active();
    return stats;
  }

  [[nodiscard]] const AlertBook& book() const { return book_; }
  [[nodiscard]] const Survey* survey() const { return survey_.get(); }

 private:
  void add_to_sums(const AppliedUpdate& update, Time now) {
    for (const Entry& entry : update.entries) {
      for (const std::uint32_t sum : table_->profile(entry.key).sums) {
        add(*sums_[sum], Amount::of(entry.counts), update.id.publisher, now);
      }
    }
  }

  [[nodiscard]] Duration period() const { return grid_.slot() * Track::kPeriodSlots; }

  void add(Track& track, Amount amount, std::uint16_t ingress, Time now) {
    if (track.add(spread_, amount, ingress)) [[unlikely]] {
      evaluate(track, ingress, now);
    }
  }

  void evaluate(Track& track, std::optional<std::uint16_t> ingress, Time now) {
    ++stats_.evaluations;
    const Peak peak = track.evaluate(grid_, ingress);
    if (peak.share > 1 && track.raised() == nullptr && track.rests_on(table_->rules().min_samples)) {
      book_.start(track, peak, now);
    }
  }

  /// Notes the entries of keys that have no track, and which keys now deserve one.
  void sift() {
    for (const Sighting& seen : sightings_) {
      const Profile& profile = table_->profile(seen.key);
      // A sampled entry stands for a step of traffic.
      const float share = std::max(profile.scale.share(seen.amount), profile.pinned ? 0 : profile.scale.share(unseen_));
      if (share > 0 && sieve_.note(seen.key, share, seen.end, std::max(seen.span - kUsualTick, Duration{}))) {
        promoted_.push_back(seen.key);
        recall_from_ = std::min(recall_from_, seen.end - std::min(seen.span, kUsualTick) - grid_.window() - kUsualTick);
      }
    }
    sightings_.clear();
  }

  /// Starts the tracks of the keys that the sieve let through, and fills in what they gathered before.
  void start_tracks(Time now) {
    std::erase_if(promoted_, [this](Key key) {
      return by_key_.contains(key) || start_track(key, *table_->profile(key).rule) == nullptr;
    });
    // Waiting loses nothing, so a storm of new keys shares a few searches.
    const Duration reach = now - std::min(recall_from_, now);
    next_recall_ = now + std::min<Duration>(reach / (reach < kUsualReach ? 32 : 8), kLongestRecallPause);
    watch_.recall(promoted_, recent_.count_since(recall_from_), [&](std::size_t distance, const Entry& entry) {
      const AppliedUpdate update = recent_.at(distance);
      grid_.spread(update, now, spread_);
      if (const auto found = by_key_.find(entry.key); found != by_key_.end() && !spread_.empty()) {
        add(*found->second, Amount::of(entry.counts), update.id.publisher, now);
      }
    });
    promoted_.clear();
    recall_from_ = Time::max();
  }

  Track* start_track(Key key, const Rule& rule) {
    if (by_key_.size() >= max_tracks_) {
      ++stats_.tracks_dropped;
      if (!evict()) {
        return nullptr;
      }
    }
    ++stats_.tracks_started;
    sieve_.forget(key);
    watch_.mark(key);
    Track* track = tracks_.emplace_back(std::make_unique<Track>(key, rule, grid_.window())).get();
    by_key_.emplace(key, track);
    return track;
  }

  /// Gives up the quietest of a few tracks, unless all of them have alerts.
  bool evict() {
    std::optional<std::size_t> quietest;
    for (std::size_t tried = 0; tried < std::min(kEvictionSample, tracks_.size()); ++tried) {
      eviction_hand_ = (eviction_hand_ + 1) % tracks_.size();
      const Track& track = *tracks_[eviction_hand_];
      if (track.key() && track.raised() == nullptr && (!quietest || track.level() < tracks_[*quietest]->level())) {
        quietest = eviction_hand_;
      }
    }
    if (quietest) {
      drop(*quietest);
    }
    return quietest.has_value();
  }

  void drop(std::size_t position) {
    if (const std::optional<Key> key = tracks_[position]->key()) {
      by_key_.erase(*key);
      if (!table_->profile(*key).pinned) {
        watch_.unmark(*key);
      }
    }
    // The tracks that await review stay at the front, so that none is reviewed twice in a period.
    if (position < unreviewed_) {
      std::swap(tracks_[position], tracks_[--unreviewed_]);
      position = unreviewed_;
    }
    std::swap(tracks_[position], tracks_.back());
    tracks_.pop_back();
  }

  void review(std::size_t position, Time now) {
    Track& track = *tracks_[position];
    evaluate(track, std::nullopt, now);
    const Peak peak = track.end_period();
    if (track.raised() != nullptr) {
      book_.review(track, peak, period(), now);
    } else if (track.cold(sieve_.leak()) && (track.key() || &track.rule() == &removed_sum_)) {
      drop(position);
    }
  }

  /// A sum keeps its track, and any alert, for as long as its name stays.
  void rebind_sums() {
    absl::flat_hash_map<std::string_view, Track*> by_name;
    for (Track* track : std::exchange(sums_, {})) {
      by_name.emplace(track->rule().name, track);
      track->set_rule(removed_sum_, grid_.window());
    }
    for (const GroupRule& group : table_->rules().sums) {
      Track*& track = by_name[group.rule.name];
      if (track == nullptr) {
        track = tracks_.emplace_back(std::make_unique<Track>(std::nullopt, group.rule, grid_.window())).get();
      }
      track->set_rule(group.rule, grid_.window());
      sums_.push_back(track);
    }
  }

  void set_watch() {
    watch_is_set_ = true;
    for (const Key key : std::exchange(unpinned_, {})) {
      if (!by_key_.contains(key)) {
        watch_.unmark(key);
      }
    }
    for (const Key key : table_->pinned_keys()) {
      watch_.mark(key);
    }
    set_step();
  }

  void set_step() {
    Counts step = table_->step();
    if (survey_) {
      step = {std::min(step.bytes, survey_->step().bytes), std::min(step.packets, survey_->step().packets)};
    }
    if (step != step_) {
      step_ = step;
      unseen_ = Amount::of({step.bytes - 1, step.packets - 1});
      watch_.set_step(step);
    }
  }

  void add_to_survey(const AppliedUpdate& update) {
    for (const Entry& entry : update.entries) {
      const bool marked = !step_ || by_key_.contains(entry.key) || table_->profile(entry.key).pinned;
      survey_->add_entry(entry, marked ? kEveryEntry : *step_);
    }
  }

  std::uint32_t variable_;
  Grid grid_;
  absl::flat_hash_map<Key, Track*> by_key_;
  std::unique_ptr<RuleTable> table_;
  std::unique_ptr<Survey> survey_;
  Sieve sieve_;
  RecentUpdates recent_;
  std::vector<Sighting> sightings_;
  /// Keys that get a track at the end of this turn, and the time from which their traffic is wanted.
  std::vector<Key> promoted_;
  Time recall_from_ = Time::max();
  Time next_recall_ = Time::min();
  /// What an unmarked key gathers between two passed entries, on average.
  Amount unseen_;
  DetectorStats stats_;
  bool watch_is_set_ = false;
  bool is_cold_ = true;
  Time next_review_ = Time::min();
  /// The first this many of `tracks_` await this period's review.
  std::size_t unreviewed_ = 0;
  /// Of the update being applied.
  Spread spread_;
  std::vector<std::pair<Track*, Amount>> tracked_;

  Watch& watch_;
  std::optional<Counts> step_;
  std::vector<Key> unpinned_;
  std::vector<std::unique_ptr<Track>> tracks_;
  /// In the order of Rules::sums.
  std::vector<Track*> sums_;
  /// Has no limit, so that the alert of a sum that is no longer in the rules runs out.
  Rule removed_sum_;
  std::size_t max_tracks_;
  std::size_t eviction_hand_ = 0;
  AlertBook book_;
};

Detector::Detector(Watch& watch, std::function<Freshness()> freshness, DetectorOptions options)
    : state_(std::make_unique<State>(watch, std::move(freshness), std::move(options))) {}

Detector::~Detector() = default;

void Detector::on_applied(const AppliedUpdate& update, Time now) { state_->apply(update, now); }
void Detector::on_snapshot(Time /*now*/) { state_->restart_holds(); }
void Detector::on_turn(Time now) { state_->turn(now); }
void Detector::set_rules(Rules rules) { state_->set_rules(std::move(rules)); }

std::unique_ptr<RuleTable> Detector::set_table(std::unique_ptr<RuleTable> table) {
  return state_->set_table(std::move(table));
}

std::vector<Alert> Detector::active_alerts(std::size_t most) const { return state_->active_alerts(most); }

std::vector<Alert> Detector::ended_alerts() const {
  return {state_->book().ended().begin(), state_->book().ended().end()};
}

std::vector<KeyRate> Detector::busiest(std::size_t count) const {
  return state_->survey() != nullptr ? state_->survey()->busiest(count) : std::vector<KeyRate>();
}

Rate Detector::network_rate() const { return state_->survey() != nullptr ? state_->survey()->network_rate() : Rate{}; }

DetectorStats Detector::stats() const { return state_->stats(); }

}  // namespace tallycast::detect
