// Follows the busy keys exactly, and lets the sieve choose which those are.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>

#include "protocol/rates/recent_updates.hpp"
#include "protocol/rates/reporter.hpp"
#include "protocol/rates/sieve.hpp"
#include "protocol/rates/survey.hpp"
#include "protocol/rates/table.hpp"
#include "protocol/rates/track_pool.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {
namespace rates {
namespace {

/// Bounds the time that one turn spends on reviews.
constexpr std::size_t kReviewsInTurn = 1024;
/// When there is no room, at least one track in this many gives way, so that the search for the quietest is rare.
constexpr std::size_t kEvictedPart = 8;
/// The sieve lets through what is above a third of the limit. This keeps out what is no busier than the evicted.
constexpr float kPressureOfLevel = 3;
/// In each round. As it falls, the evicted get another turn, so each of them is reported sooner or later.
constexpr float kPressureKept = 0.9F;
/// Past this many tracks, one that is over its limit is measured in only one round of a few, and rests in the others.
/// So floods that have been reported take little time from those that have not.
constexpr std::size_t kCrowd = 256;
constexpr std::uint32_t kRoundsOfCycle = 5;
constexpr Duration kUsualTick = std::chrono::milliseconds(10);
constexpr Duration kUsualReach = std::chrono::milliseconds(80);
constexpr Duration kLongestRecallPause = std::chrono::milliseconds(20);
/// The sieve takes them in batches, so that its cache misses overlap.
constexpr std::size_t kSightingsAtOnce = 32;
constexpr std::size_t kMostTracksFetched = 64;
constexpr int kSlotsRecalled = 150;
constexpr std::size_t kBusiestListed = 16;
constexpr Counts kEveryEntry{1, 1};

/// An entry that passed the Watch by its size.
struct Sighting {
  Key key{};
  Amount amount;
  Time end;
  Duration span{};
};

/// What the subjects with one length of window share.
struct Lane {
  explicit Lane(Duration window) : grid(window), sieve(window) {}

  Grid grid;
  Sieve sieve;
  /// Of the update in hand.
  Spread spread;
  /// Windows far behind the rest are past recall. A healed ingress's backlog would only make work.
  bool is_recent = false;
  Time period_end = kLongAgo;
  /// In the present round.
  bool ends_period = false;
};

}  // namespace
}  // namespace rates

using namespace rates;  // NOLINT(google-build-using-namespace): the public class is built from these parts.

class RateMeter::State {
 public:
  State(Watch& watch, std::function<Freshness()> freshness, RateMeterOptions options)
      : variable_(options.variable),
        lists_busiest_(options.list_busiest),
        survey_(options.survey ? std::make_unique<Survey>() : nullptr),
        watch_(watch),
        pool_(std::min(options.reserved_tracks, options.max_tracks)),
        max_tracks_(std::max<std::size_t>(options.max_tracks, 1)),
        reporter_(std::move(freshness), std::move(options)) {}

  void apply(const AppliedUpdate& update, Time now) {
    if (update.variable != variable_) {
      return;
    }
    recent_.add(update);
    reporter_.note(update, now);
    if (survey_ && survey_->add_update(update)) {
      add_to_survey(update);
    }
    stats_.entries_seen += update.entries.size();
    if (update.entries.empty() || !spread(update, now)) {
      return;
    }
    // A turn starts with cold caches. A few tracks take most entries, and fetching them together overlaps the misses.
    const Lane& general = lanes_.front();
    if (std::exchange(is_cold_, false) && tracks_.size() <= kMostTracksFetched) {
      std::ranges::for_each(tracks_, [&](const auto& track) { track->prefetch(general.spread); });
    }
    for (const Entry& entry : update.entries) {
      if (const auto found = by_key_.find(entry.key); found != by_key_.end()) {
        expect(found->second, entry);
      } else if (const Lane& lane = lanes_.size() == 1 ? general : lanes_[table_->profile(entry.key).window];
                 lane.is_recent) {
        lane.sieve.prefetch(entry.key);
        sightings_.push_back({entry.key, Amount::of(entry.counts), update.end, update.end - update.begin});
      }
    }
    add_expected(update, now);
    if (!sums_.empty()) {
      add_to_sums(update, now);
    }
    if (sightings_.size() >= kSightingsAtOnce) {
      sift();
    }
    reporter_.flush(now);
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
    if (!in_round_ && now >= next_round_) {
      begin_round(now);
    }
    for (std::size_t done = 0; unreviewed_ > 0 && done < kReviewsInTurn; ++done) {
      review(--unreviewed_, now);
    }
    unmark();
    reporter_.flush(now);
    if (in_round_ && unreviewed_ == 0) {
      in_round_ = false;
      reporter_.end_round(now);
    }
    if (survey_ && survey_->turn(now)) {
      set_step();
      if (std::optional<RateSurvey> finished = survey_->take()) {
        keep_busiest(finished->busiest);
        reporter_.report_survey(*std::move(finished), now);
      }
    }
  }

  void on_snapshot(Time now) {
    recent_.clear();
    reporter_.restart(now);
  }

  /// A subject keeps its track for as long as its window stays.
  void set_table(std::shared_ptr<const Table> table) {
    if (const auto old = std::exchange(table_, std::move(table))) {
      std::ranges::copy(old->pinned_keys(), std::back_inserter(unpinned_));
    }
    watch_is_set_ = false;
    reporter_.set_table(*table_);
    set_lanes();
    sums_.assign(table_->sums().size(), nullptr);
    for (std::size_t position = tracks_.size(); position-- > 0;) {
      Track& track = *tracks_[position];
      const Profile* const profile = table_->find(track.subject());
      if (profile == nullptr || profile->limit.window != track.limit().window) {
        drop(position);
        continue;
      }
      track.set_profile(*profile);
      if (!key_of(track.subject())) {
        sums_[profile->group.value_or(0)] = &track;
      }
    }
    for (const auto& [subject, profile] : table_->sums()) {
      if (Track*& sum = sums_[profile.group.value_or(0)]; sum == nullptr) {
        sum = tracks_.emplace_back(pool_.make(subject, profile)).get();
      }
    }
  }

  [[nodiscard]] RateMeterStats stats() const {
    RateMeterStats stats = stats_;
    stats.tracks = by_key_.size();
    return stats;
  }

 private:
  void set_lanes() {
    std::vector<Lane> old = std::exchange(lanes_, {});
    for (const Duration window : table_->windows()) {
      const auto kept = std::ranges::find(old, window, [](const Lane& lane) { return lane.grid.window(); });
      lanes_.push_back(kept != old.end() ? std::move(*kept) : Lane(window));
    }
  }

  /// False if no part of the update may enter a window.
  bool spread(const AppliedUpdate& update, Time now) {
    const Duration behind = std::min(recent_.latest_end(), now) - update.end;
    bool counts = false;
    for (Lane& lane : lanes_) {
      lane.grid.spread(update, now, lane.spread);
      lane.is_recent = !lane.spread.empty() && behind < lane.grid.slot() * kSlotsRecalled;
      counts = counts || !lane.spread.empty();
    }
    return counts;
  }

  /// A track is seldom in the cache, so all of an update's are asked for before any is used.
  void expect(Track* track, const Entry& entry) {
    if (track != nullptr) {
      track->prefetch(lanes_.front().spread);
      expected_.emplace_back(track, Amount::of(entry.counts));
    }
  }

  void add_expected(const AppliedUpdate& update, Time now) {
    for (const auto& [track, amount] : expected_) {
      add(*track, update, amount, now);
    }
    expected_.clear();
  }

  void add_to_sums(const AppliedUpdate& update, Time now) {
    for (const Entry& entry : update.entries) {
      for (const std::uint32_t sum : table_->profile(entry.key).sums) {
        add(*sums_[sum], update, Amount::of(entry.counts), now);
      }
    }
  }

  void add(Track& track, const AppliedUpdate& update, Amount amount, Time now) {
    const Lane& lane = lanes_[track.window()];
    if (lane.spread.empty()) [[unlikely]] {
      return;
    }
    if (update.sampling > 1 || track.is_sampled()) [[unlikely]] {
      track.add_evidence(update, lane.grid.believed_end(update, now), amount);
    }
    if (track.add(lane.spread, amount, update.id.publisher) &&
        reporter_.evaluate(track, lane.grid, update.id.publisher, now)) [[unlikely]] {
      set_resting(track, may_rest(track));
    }
  }

  /// One round must be enough to fill its window, and samples are too rare to miss any.
  [[nodiscard]] bool may_rest(const Track& track) const {
    return by_key_.size() > kCrowd && track.limit().window <= Sieve::kRecalledWindow && !track.is_sampled();
  }

  void set_resting(Track& track, bool resting) {
    if (const std::optional<Key> key = key_of(track.subject()); key && resting != track.is_resting()) {
      track.set_resting(resting);
      by_key_[*key] = resting ? nullptr : &track;
      if (!resting) {
        watch_.mark(*key);
      } else if (!table_->profile(*key).pinned) {
        watch_.unmark(*key);
      }
    }
  }

  /// Notes the entries of keys that have no track, and which keys now deserve one.
  void sift() {
    for (const Sighting& seen : sightings_) {
      const Profile& profile = table_->profile(seen.key);
      // A sampled entry stands for a step of traffic.
      const float share = std::max(profile.scale.share(seen.amount), profile.pinned ? 0 : profile.scale.share(unseen_));
      if (share == 0) {
        continue;
      }
      const Duration extra = std::max(seen.span - kUsualTick, Duration{});
      if (const float level = lanes_[profile.window].sieve.note(seen.key, share / pressure_, seen.end, extra);
          level > 0) {
        float& noted = promoted_[seen.key];
        noted = std::max(noted, level);
        const Time from = seen.end - std::min(seen.span, kUsualTick) - profile.limit.window - kUsualTick;
        recall_from_ = std::min(recall_from_, from);
      }
    }
    sightings_.clear();
  }

  /// Starts the tracks of the keys that the sieve let through, and fills in what they gathered before.
  void start_tracks(Time now) {
    const std::vector<Key> keys = admit();
    const bool in_crowd = keys.size() > kCrowd / 4;
    for (const Key key : keys) {
      const Profile& profile = table_->profile(key);
      lanes_[profile.window].sieve.forget(key);
      watch_.mark(key);
      by_key_.emplace(key, tracks_.emplace_back(pool_.make(subject_of(key), profile, in_crowd)).get());
    }
    // Waiting loses nothing, so a storm of new keys shares a few searches.
    const Duration reach = now - std::min(recall_from_, now);
    next_recall_ = now + std::min<Duration>(reach / (reach < kUsualReach ? 32 : 8), kLongestRecallPause);
    std::size_t in_hand = SIZE_MAX;
    AppliedUpdate update;
    watch_.recall(keys, recent_.count_since(recall_from_), [&](std::size_t distance, const Entry& entry) {
      if (std::exchange(in_hand, distance) != distance) {
        add_expected(update, now);
        update = recent_.at(distance);
        spread(update, now);
      }
      if (const auto found = by_key_.find(entry.key); found != by_key_.end()) {
        expect(found->second, entry);
      }
    });
    add_expected(update, now);
    recall_from_ = Time::max();
  }

  /// Makes room for the promoted keys, and returns those that fit, the busiest first. The others come again.
  std::vector<Key> admit() {
    std::vector<std::pair<float, Key>> ranked;
    for (const auto& [key, level] : std::exchange(promoted_, {})) {
      if (!by_key_.contains(key)) {
        ranked.emplace_back(level, key);
      }
    }
    std::ranges::sort(ranked, std::greater<>());
    if (by_key_.size() + ranked.size() > max_tracks_) {
      evict((by_key_.size() + kEvictedPart - 1) / kEvictedPart);
    }
    std::vector<Key> keys(std::min(ranked.size(), max_tracks_ - by_key_.size()));
    std::ranges::transform(std::span(ranked).first(keys.size()), keys.begin(), &std::pair<float, Key>::second);
    stats_.tracks_dropped += ranked.size() - keys.size();
    return keys;
  }

  void evict(std::size_t count) {
    std::vector<std::pair<float, std::size_t>> quietest;
    for (std::size_t position = 0; position < tracks_.size(); ++position) {
      if (key_of(tracks_[position]->subject())) {
        quietest.emplace_back(tracks_[position]->level(), position);
      }
    }
    if (count == 0) {
      return;
    }
    std::ranges::nth_element(quietest, quietest.begin() + static_cast<std::ptrdiff_t>(count) - 1);
    quietest.resize(count);
    stats_.tracks_dropped += count;
    pressure_ = std::max(pressure_, kPressureOfLevel * quietest.back().first);
    reporter_.note_pressure(pressure_);
    // From the back, because a drop moves only tracks that lie behind it.
    std::ranges::sort(quietest, std::greater<>(), &std::pair<float, std::size_t>::second);
    for (const auto& [level, position] : quietest) {
      drop(position);
    }
  }

  void drop(std::size_t position) {
    if (const std::optional<Key> key = key_of(tracks_[position]->subject())) {
      by_key_.erase(*key);
      unpinned_.push_back(*key);
    }
    // The tracks that await review stay at the front, so that none is reviewed twice in a round.
    if (position < unreviewed_) {
      std::swap(tracks_[position], tracks_[--unreviewed_]);
      position = unreviewed_;
    }
    std::swap(tracks_[position], tracks_.back());
    tracks_.pop_back();
  }

  void begin_round(Time now) {
    in_round_ = true;
    ++rounds_;
    next_round_ = now + kRound;
    unreviewed_ = tracks_.size();
    pressure_ = by_key_.size() < max_tracks_ / 2 ? 1 : std::max(pressure_ * kPressureKept, 1.0F);
    reporter_.note_pressure(pressure_);
    reporter_.begin_round(now);
    for (Lane& lane : lanes_) {
      lane.ends_period = now >= lane.period_end;
      lane.period_end = lane.ends_period ? now + (lane.grid.slot() * Track::kPeriodSlots) : lane.period_end;
    }
  }

  void review(std::size_t position, Time now) {
    Track& track = *tracks_[position];
    const Lane& lane = lanes_[track.window()];
    // Sums are few, and always followed.
    const std::optional<Key> key = key_of(track.subject());
    track.set_busiest(key ? busiest_.contains(*key) : !busiest_.empty());
    const bool is_over = reporter_.evaluate(track, lane.grid, std::nullopt, now);
    const bool has_turn = (rounds_ + raw(track.subject())) % kRoundsOfCycle == 0;
    set_resting(track, (is_over || track.is_resting()) && !has_turn && may_rest(track));
    if (lane.ends_period) {
      track.end_period(lane.grid, lane.sieve.leak());
      if (track.cold(lane.sieve.leak()) && key) {
        drop(position);
      }
    }
  }

  void unmark() {
    for (const Key key : unpinned_) {
      if (!by_key_.contains(key) && !table_->profile(key).pinned) {
        watch_.unmark(key);
      }
    }
    unpinned_.clear();
  }

  void set_watch() {
    watch_is_set_ = true;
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

  void keep_busiest(std::vector<KeyRate> busy) {
    if (!lists_busiest_ && table_->general().limit.rate != Rate{}) {
      busy.clear();
    }
    busiest_.clear();
    for (const auto figure : {&Rate::bits_per_s, &Rate::packets_per_s}) {
      std::ranges::stable_sort(busy, std::greater<>(), [figure](const KeyRate& key) { return key.rate.*figure; });
      for (const KeyRate& key : busy | std::views::take(kBusiestListed)) {
        busiest_.insert(key.key);
        if (!by_key_.contains(key.key)) {
          promoted_.try_emplace(key.key);
        }
      }
    }
  }

  void add_to_survey(const AppliedUpdate& update) {
    for (const Entry& entry : update.entries) {
      const auto tracked = by_key_.find(entry.key);
      const bool marked =
          !step_ || (tracked != by_key_.end() && tracked->second != nullptr) || table_->profile(entry.key).pinned;
      survey_->add_entry(entry, marked ? kEveryEntry : *step_);
    }
  }

  std::uint32_t variable_;
  bool lists_busiest_;
  /// Null for a track that rests, so that its entries cost one look.
  absl::flat_hash_map<Key, Track*> by_key_;
  std::shared_ptr<const Table> table_;
  /// In the order of Table::windows.
  std::vector<Lane> lanes_;
  std::unique_ptr<Survey> survey_;
  absl::flat_hash_set<Key> busiest_;
  RecentUpdates recent_;
  std::vector<Sighting> sightings_;
  /// Keys that get a track at the end of this turn with their levels, and the time from which their traffic is wanted.
  absl::flat_hash_map<Key, float> promoted_;
  Time recall_from_ = Time::max();
  Time next_recall_ = Time::min();
  /// What an unmarked key gathers between two passed entries, on average.
  Amount unseen_;
  /// The sieve treats every limit as this many times higher.
  float pressure_ = 1;
  RateMeterStats stats_;
  bool watch_is_set_ = false;
  bool is_cold_ = true;
  bool in_round_ = false;
  std::uint64_t rounds_ = 0;
  Time next_round_ = Time::min();
  /// The first this many of `tracks_` await this round's review.
  std::size_t unreviewed_ = 0;
  std::vector<std::pair<Track*, Amount>> expected_;

  Watch& watch_;
  std::optional<Counts> step_;
  /// Keys that may be marked for no reason.
  std::vector<Key> unpinned_;
  TrackPool pool_;
  std::vector<TrackPool::Handle> tracks_;
  /// In the order of RateQuery::sums.
  std::vector<Track*> sums_;
  std::size_t max_tracks_;
  Reporter reporter_;
};

RateMeter::RateMeter(Watch& watch, std::function<Freshness()> freshness, const RatePlan& plan, RateMeterOptions options)
    : state_(std::make_unique<State>(watch, std::move(freshness), std::move(options))) {
  set_plan(plan);
}

RateMeter::~RateMeter() = default;

void RateMeter::on_applied(const AppliedUpdate& update, Time now) { state_->apply(update, now); }
void RateMeter::on_snapshot(Time now) { state_->on_snapshot(now); }
void RateMeter::on_turn(Time now) { state_->turn(now); }
void RateMeter::set_plan(const RatePlan& plan) { state_->set_table(plan.table_); }
RateMeterStats RateMeter::stats() const { return state_->stats(); }

}  // namespace tallycast
