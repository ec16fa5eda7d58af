// Follows the busy keys exactly, and lets the sieve choose which those are.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>

#include "protocol/fast/signal_sink.hpp"
#include "protocol/fast/timers.hpp"
#include "protocol/rates/reception.hpp"
#include "protocol/rates/reporter.hpp"
#include "protocol/rates/ring.hpp"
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
/// The ring holds about 300 ms of signals of one full frame each.
constexpr std::size_t kRingOfReplica = 8192;
constexpr std::size_t kLeastRing = std::size_t{1} << 19U;
constexpr std::size_t kMostRing = std::size_t{1} << 21U;

/// An entry that passed the sampler by its size.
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
  /// Of the piece in hand.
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

class RateMeter::State final : public SignalSink {
 public:
  explicit State(RateMeterOptions options)
      : variable_(options.variable),
        lists_busiest_(options.list_busiest),
        survey_(options.survey ? std::make_unique<Survey>() : nullptr),
        pool_(std::min(options.reserved_tracks, options.max_tracks)),
        max_tracks_(std::max<std::size_t>(options.max_tracks, 1)),
        reporter_(std::move(options)) {}

  void join(const Cluster& cluster) override {
    if (variable_ >= cluster.variables.size() || ring_) {
      throw Error(ring_ ? "a meter can run at only one node"
                        : fmt::format("the cluster has no variable {}", variable_));
    }
    keys_ = cluster.variables[variable_].keys;
    ring_.emplace(keys_ + kMostSums, std::clamp(cluster.replicas.size() * kRingOfReplica, kLeastRing, kMostRing));
    reception_.emplace(cluster, variable_);
    reporter_.set_freshness_bound(cluster.tuning.freshness_bound);
    set_marks();
  }

  RateMeterOptions& options() override { return reporter_.options(); }

  void receive(const Signal& signal, const SignalArrival& arrival) override {
    const std::span<const Reception::Block> blocks = reception_->receive(signal, arrival, table_->general().limit.rate);
    if (survey_ && !blocks.empty()) {
      survey_->add_totals(signal.totals);
    }
    for (const Reception::Block& block : blocks) {
      apply(block, signal.sums_digest == table_->members().digest(), arrival.now);
    }
    reporter_.flush(arrival.now);
  }

  void apply(const Reception::Block& block, bool has_sums, Time now) {
    const Piece& piece = block.piece;
    const std::span<const Entry> entries = ring_->push(piece, block.entries);
    reporter_.note(piece, ring_->last());
    if (survey_ && survey_->wants(entries.size())) {
      add_to_survey(entries);
    }
    stats_.entries_seen += entries.size();
    const bool adds_up = !has_sums && !sums_.empty();
    if ((entries.empty() && !adds_up) || !spread(piece, now)) {
      return;
    }
    // A turn starts with cold caches. A few tracks take most entries, and fetching them together overlaps the misses.
    const Lane& general = lanes_.front();
    if (std::exchange(is_cold_, false) && tracks_.size() <= kMostTracksFetched) {
      std::ranges::for_each(tracks_, [&](const auto& track) { track->prefetch(general.spread); });
    }
    for (const Entry& entry : entries) {
      if (raw(entry.key) >= keys_) [[unlikely]] {
        const std::size_t sum = raw(entry.key) - keys_;
        expect(has_sums && sum < sums_.size() ? sums_[sum] : nullptr, entry);
      } else if (const auto found = by_key_.find(entry.key); found != by_key_.end()) {
        expect(found->second, entry);
      } else if (const Lane& lane = lanes_.size() == 1 ? general : lanes_[table_->profile(entry.key).window];
                 lane.is_recent) {
        lane.sieve.prefetch(entry.key);
        sightings_.push_back({entry.key, Amount::of(entry.counts), piece.end, piece.span});
      }
    }
    if (adds_up) {
      expect_members();
    }
    add_expected(piece, now);
    if (sightings_.size() >= kSightingsAtOnce) {
      sift();
    }
  }

  Time poll(Time now) override {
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
    return std::min(in_round_ ? now : next_round_, promoted_.empty() ? kNever : next_recall_);
  }

  /// A subject keeps its track for as long as its window stays.
  void set_table(std::shared_ptr<const Table> table) {
    if (const auto old = std::exchange(table_, std::move(table))) {
      std::ranges::copy(old->pinned_keys(), std::back_inserter(unpinned_));
    }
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
    if (ring_) {
      set_marks();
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

  /// False if no part of the piece may enter a window.
  bool spread(const Piece& piece, Time now) {
    const Duration behind = std::min(ring_->latest_end(), now) - piece.end;
    bool counts = false;
    for (Lane& lane : lanes_) {
      lane.grid.spread(piece, now, lane.spread);
      lane.is_recent = !lane.spread.empty() && behind < lane.grid.slot() * kSlotsRecalled;
      counts = counts || !lane.spread.empty();
    }
    return counts;
  }

  /// A track is seldom in the cache, so all of a piece's are asked for before any is used.
  void expect(Track* track, const Entry& entry) {
    if (track != nullptr) {
      track->prefetch(lanes_.front().spread);
      expected_.emplace_back(track, Amount::of(entry.counts));
    }
  }

  void add_expected(const Piece& piece, Time now) {
    for (const auto& [track, amount] : expected_) {
      add(*track, piece, amount, now);
    }
    expected_.clear();
  }

  /// A replica with other groups has not added up these sums, so they get what its signal has of their members.
  void expect_members() {
    const Columns& entries = ring_->last();
    for (std::size_t index = 0; index < entries.size; ++index) {
      const Entry entry = entries[index];
      for (const std::uint32_t sum : table_->members().of(entry.key)) {
        expect(raw(entry.key) < keys_ ? sums_[sum] : nullptr, entry);
      }
    }
  }

  void add(Track& track, const Piece& piece, Amount amount, Time now) {
    const Lane& lane = lanes_[track.window()];
    if (lane.spread.empty()) [[unlikely]] {
      return;
    }
    // Spread evenly, its counts could fall on traffic that replaced them. They prove a flood only by themselves.
    if (piece.stalled_alone && piece.span > track.limit().window &&
        !exceeds(rate_of(amount, piece.span), track.limit().rate)) [[unlikely]] {
      return;
    }
    if (piece.sampling > 1 || track.is_sampled()) [[unlikely]] {
      track.add_evidence(piece, lane.grid.believed_end(piece, now), amount);
    }
    if (track.add(lane.spread, amount, piece.publisher) && reporter_.evaluate(track, lane.grid, piece.publisher, now))
        [[unlikely]] {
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
        ring_->sampler().set_marked(*key, true);
      } else if (!table_->profile(*key).pinned) {
        ring_->sampler().set_marked(*key, false);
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
      ring_->sampler().set_marked(key, true);
      by_key_.emplace(key, tracks_.emplace_back(pool_.make(subject_of(key), profile, in_crowd)).get());
    }
    // Waiting loses nothing, so a storm of new keys shares a few searches.
    const Duration reach = now - std::min(recall_from_, now);
    next_recall_ = now + std::min<Duration>(reach / (reach < kUsualReach ? 32 : 8), kLongestRecallPause);
    const Piece* in_hand = nullptr;
    ring_->recall(keys, recall_from_, [&](const Piece& piece, const Entry& entry) {
      if (const Piece* const before = std::exchange(in_hand, &piece); before != &piece) {
        add_expected(before != nullptr ? *before : piece, now);
        spread(piece, now);
      }
      if (const auto found = by_key_.find(entry.key); found != by_key_.end()) {
        expect(found->second, entry);
      }
    });
    add_expected(in_hand != nullptr ? *in_hand : Piece{}, now);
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
    next_round_ = now + timers::kRound;
    unreviewed_ = tracks_.size();
    pressure_ = by_key_.size() < max_tracks_ / 2 ? 1 : std::max(pressure_ * kPressureKept, 1.0F);
    reporter_.note_pressure(pressure_);
    reporter_.begin_round(reception_->review(now), now);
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
        ring_->sampler().set_marked(key, false);
      }
    }
    unpinned_.clear();
  }

  void set_marks() {
    for (std::uint32_t sum = 0; sum < sums_.size(); ++sum) {
      ring_->sampler().set_marked(Key{keys_ + sum}, true);
    }
    for (const Key key : table_->pinned_keys()) {
      ring_->sampler().set_marked(key, true);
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
      ring_->sampler().set_step(step);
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

  void add_to_survey(std::span<const Entry> entries) {
    for (const Entry& entry : entries | std::views::filter([this](const Entry& one) { return raw(one.key) < keys_; })) {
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
  /// These three are set when it joins a node.
  std::uint32_t keys_ = 0;
  std::optional<Reception> reception_;
  std::optional<Ring> ring_;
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
  bool is_cold_ = true;
  bool in_round_ = false;
  std::uint64_t rounds_ = 0;
  Time next_round_ = Time::min();
  /// The first this many of `tracks_` await this round's review.
  std::size_t unreviewed_ = 0;
  std::vector<std::pair<Track*, Amount>> expected_;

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

RateMeter::RateMeter(const RatePlan& plan, RateMeterOptions options)
    : state_(std::make_unique<State>(std::move(options))) {
  set_plan(plan);
}

RateMeter::RateMeter(Watch& watch, const std::function<Freshness()>& /*unused*/, const RatePlan& plan,
                     RateMeterOptions options)
    : RateMeter(plan, std::move(options)) {
  watch.set_step(kNoEntries);
}

RateMeter::~RateMeter() = default;

SignalSink& RateMeter::sink() { return *state_; }
void RateMeter::set_plan(const RatePlan& plan) { state_->set_table(plan.table_); }
RateMeterStats RateMeter::stats() const { return state_->stats(); }

}  // namespace tallycast
