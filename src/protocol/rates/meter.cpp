// Adds each signal's records to their cells, and has the warm ones judged.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <bitset>
#include <optional>
#include <ranges>
#include <utility>

#include "protocol/fast/signal_sink.hpp"
#include "protocol/fast/timers.hpp"
#include "protocol/rates/gate.hpp"
#include "protocol/rates/judge.hpp"
#include "protocol/rates/reporter.hpp"
#include "protocol/rates/survey.hpp"
#include "protocol/state/handover.hpp"
#include "protocol/targets/target_meter.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {
namespace rates {
namespace {

/// Bounds the time that one turn spends on reviews.
constexpr std::size_t kReviewsInTurn = 1024;
constexpr std::size_t kReviewsAhead = 8;
/// What signals of one frame fill in 300 ms. The index has as many keys.
constexpr std::size_t kCellsOfIngress = 8192;
constexpr std::size_t kMostReserved = std::size_t{1} << 21U;
/// Cells are kept for this long past the lateness of signals, whatever the memory costs.
constexpr Duration kNeeded = std::chrono::milliseconds(60);
/// Lateness is remembered for this many times its length.
constexpr int kLatenessKept = 1000;
/// A common clock that steps back by more than this has started anew.
constexpr Duration kNewClock = std::chrono::milliseconds(50);
/// The cells of sums have keys past those of any variable. They move on with each change of the groups, so that no sum
/// inherits another's counts.
constexpr std::uint32_t kFirstSumKey = (1U << 26U) + kMostSums;
constexpr std::uint32_t kSumKeyRanges = 512;
constexpr int kWindowOverHarmlessError = 20;

/// What the subjects with one length of window share.
struct Lane {
  Lane(Duration window, Cells::Room room) : cells(window, room) {}

  Cells cells;
  /// The bins that have had records since this round began, and in the round before.
  std::pair<std::uint64_t, std::uint64_t> bins{UINT64_MAX, 0};
  std::pair<std::uint64_t, std::uint64_t> bins_before = bins;
  /// Of the slice in hand, where keys differ in their limits.
  Buffer records;
  std::vector<Scale> scales;
};

/// What a record counts for, unless it is over the limit by itself. One that may be misdated could fall on traffic that
/// has moved to another ingress, so it is thinned until that adds no more to a window than a harmless error would.
float weight_of(const Piece& piece, Duration window) {
  const Duration harmless = std::max(kMostClockError, window / kWindowOverHarmlessError);
  const std::chrono::duration<float> error = std::max(piece.misdated, harmless);
  // Up to twice that, only a second clock that errs the other way does harm, and then that one is thinned too.
  return error > 2 * harmless ? harmless / error : (window + (2 * harmless)) / (window + (2 * error));
}

/// A cell that awaits the next review.
struct Warm {
  /// In place of a page: the key's evidence.
  static constexpr std::int64_t kEvidence = -1;

  Key key{};
  bool is_busiest = false;
  std::int64_t page = 0;
};

}  // namespace
}  // namespace rates

using namespace rates;  // NOLINT(google-build-using-namespace): the public class is built from these parts.

class RateMeter::State final : public SignalSink {
 public:
  explicit State(RateMeterOptions options) : options_(std::move(options)) {}

  void join(const Cluster& cluster) override {
    const bool has_lent_keys = options_.variable == kTargetStream;
    if ((options_.variable >= cluster.variables.size() && !has_lent_keys) || reception_) {
      throw Error(reception_ ? "a meter can run at only one node"
                             : fmt::format("the cluster has no variable {}", options_.variable));
    }
    targets_.join(cluster);
    keys_ = has_lent_keys ? kMaxKeys : cluster.variables[options_.variable].keys;
    const auto wanted = static_cast<std::uint32_t>(std::min(cluster.replicas.size() * kCellsOfIngress, kMostReserved));
    room_.keys = std::min(keys_, std::max(wanted, room_.cheap));
    // With no aggregators every replica has a meter, and those take their memory as they need it.
    room_.reserved =
        options_.reserved_tracks > 0 && !cluster.aggregators.empty() ? std::min(wanted / 32, keys_) * 32 : 0;
    gate_.emplace(keys_);
    reception_.emplace(cluster, options_.variable);
    if (options_.survey) {
      survey_.emplace(keys_);
    }
    reporter_.set_freshness_bound(cluster.tuning.freshness_bound);
    take_table(kLongAgo);
  }

  RateMeterOptions& options() override { return options_; }
  TargetMeter& targets() override { return targets_; }
  void set_table(std::shared_ptr<const Table> table) override { tables.offer(std::move(table)); }
  [[nodiscard]] bool remembers(Key key) const override { return judge_.remembers(subject_of(key)); }

  void receive(const Signal& signal, const SignalArrival& arrival) override {
    if (signal.variable == kTargetStream && options_.variable != kTargetStream) {
      targets_.receive(signal, arrival);
      return;
    }
    take_table(arrival.now);
    if (arrival.common.basis == ClockBasis::kNone) {
      return;
    }
    const bool is_new_era = std::exchange(era_, arrival.common.era) != arrival.common.era;
    if (std::exchange(offset_, arrival.common.offset) - arrival.common.offset > kNewClock || is_new_era) [[unlikely]] {
      forget_traffic();
      reception_->forget_times();
    }
    judge_.set_offset(offset_);
    const std::span<const Piece> pieces = reception_->receive(signal, arrival, table_->general().limit.rate);
    const bool has_sums = signal.sums_digest == table_->members().digest();
    for (Piece piece : pieces) {
      if (const Bytes agreed = table_->names().agreed(piece.slice, agreed_);
          agreed.size() < piece.slice.records.size()) {
        reception_->note_misnamed(arrival);
        piece.slice.records = agreed;
      }
      reporter_.note(piece);
      entries_ += piece.slice.size();
      if (survey_) {
        survey_->add(piece.slice, arrival.now);
      }
      if (piece.slice.interval_bins > 0) {
        coarse_until_ = std::max(coarse_until_, coarse_until(piece.slice, arrival.now));
      } else if (has_sums || table_->sums().empty()) {
        piece.slice.records = judge_.resting().awake(piece.slice);
      }
      if (table_->is_plain() && piece.misdated == Duration{}) {
        add(*lanes_.front(), piece, {&table_->general().scale, 1}, arrival);
      } else {
        route(piece, has_sums, arrival);
      }
    }
    if (survey_ && !pieces.empty()) {
      survey_->add_totals(signal, arrival.now);
    }
    flush(arrival.now);
  }

  Time poll(Time now) override {
    take_table(now);
    if (!in_round_ && now >= next_round_) {
      begin_round(now);
    }
    review(kReviewsInTurn, now);
    if (in_round_ && unreviewed_.empty()) {
      in_round_ = false;
      judge_.end_round();
      reporter_.end_round(now);
    }
    if (std::optional<RateSurvey> finished = survey_ ? survey_->turn(now) : std::nullopt) {
      keep_busiest(finished->busiest);
      reporter_.report_survey(*std::move(finished), now);
    }
    stats.draft() = {entries_, judge_.listing().subjects().size(), judge_.dropped()};
    stats.publish();
    return std::min(in_round_ ? now : next_round_, targets_.poll(now));
  }

  Replacement<std::shared_ptr<const Table>> tables;
  Latest<RateMeterStats> stats;

 private:
  /// A key keeps its sums for as long as its window stays.
  void take_table(Time now) {
    std::shared_ptr<const Table>* const offered = tables.take();
    if (offered == nullptr) [[likely]] {
      return;
    }
    std::ranges::copy(std::exchange(warm_, {}), std::back_inserter(unreviewed_));
    review(SIZE_MAX, now);
    table_.swap(*offered);
    if (*offered && (*offered)->members().digest() != table_->members().digest()) {
      ++sum_changes_;
    }
    if (*offered && table_->names().renames_any((*offered)->names())) {
      forget_traffic();
      judge_.listing().subjects().clear();
      judge_.listing().restart(now);
      busiest_.clear();
      if (survey_) {
        survey_.emplace(keys_);
      }
    }
    judge_.set_table(*table_, offered->get());
    reporter_.set_table(*table_);
    std::vector<std::unique_ptr<Lane>> old = std::exchange(lanes_, {});
    for (const Duration window : table_->windows()) {
      const auto kept = std::ranges::find_if(old, [&](auto& lane) { return lane && lane->cells.window() == window; });
      lanes_.push_back(kept != old.end() ? std::move(*kept) : std::make_unique<Lane>(window, room_));
      room_.reserved = 0;
    }
  }

  void forget_traffic() {
    std::ranges::for_each(lanes_, [](auto& lane) { lane->cells.forget_before(kNever, kNever); });
    judge_.forget_evidence();
  }

  [[nodiscard]] std::uint32_t first_sum() const { return kFirstSumKey + (sum_changes_ % kSumKeyRanges * kMostSums); }

  /// Of the key of a cell. The profile is null for a key that is nobody's.
  [[nodiscard]] std::pair<Subject, const Profile*> identify(Key key) const {
    if (raw(key) < keys_) {
      return {subject_of(key), &table_->profile(key)};
    }
    const std::uint32_t sum = raw(key) - first_sum();
    return sum < table_->sums().size() ? std::pair(table_->sums()[sum].subject, &table_->sums()[sum])
                                       : std::pair(Subject{}, nullptr);
  }

  /// Gives each record to the lane of its window, with its own limit. An ingress with other groups has not added up
  /// these sums, so they get what it says of their members.
  void route(Piece piece, bool has_sums, const SignalArrival& arrival) {
    const auto put = [&](DatedCounts record, std::uint32_t key, const Profile& profile) {
      Lane& lane = *lanes_[profile.window];
      const Duration window = lane.cells.window();
      if (const float weight = weight_of(piece, window);
          weight < 1 && profile.scale.share(Amount::of(record)) * std::ranges::max(record.shares()) * window <= kBin) {
        if (weight == 0) {
          return;
        }
        record = {record.key(), record.bytes() * weight, record.packets() * weight, record.first(), record.first_two()};
      }
      Writer(lane.records)(record.word() - raw(record.key()) + key);
      lane.scales.push_back(profile.scale);
    };
    for (std::size_t index = 0; index < piece.slice.size(); ++index) {
      table_->prefetch(piece.slice[index].key());
    }
    for (std::size_t index = 0; index < piece.slice.size(); ++index) {
      const DatedCounts record = piece.slice[index];
      if (raw(record.key()) < keys_) {
        put(record, raw(record.key()), table_->profile(record.key()));
        for (const std::uint32_t sum :
             has_sums ? std::span<const std::uint32_t>{} : table_->members().of(record.key())) {
          put(record, first_sum() + sum, table_->sums()[sum]);
        }
      } else if (const std::uint32_t sum = raw(record.key()) - keys_; has_sums && sum < table_->sums().size()) {
        put(record, first_sum() + sum, table_->sums()[sum]);
      }
    }
    for (const std::unique_ptr<Lane>& lane : lanes_) {
      piece.slice.records = lane->records;
      add(*lane, piece, lane->scales, arrival);
      lane->records.clear();
      lane->scales.clear();
    }
  }

  /// `scales` has one for each record, or one for all.
  void add(Lane& lane, Piece piece, std::span<const Scale> scales, const SignalArrival& arrival) {
    const Slice whole = piece.slice;
    for (std::size_t first = 0; first < whole.size(); first += Cells::kBatch) {
      const std::size_t count = std::min(whole.size() - first, Cells::kBatch);
      piece.slice.records = whole.records.subspan(first * DatedCounts::kBytes, count * DatedCounts::kBytes);
      lane.bins = {std::min(lane.bins.first, whole.first_bin), std::max(lane.bins.second, whole.first_bin)};
      lane.cells.set_bars(judge_.warm(), judge_.limit());
      const std::span<const Cells::Alarm> alarms =
          lane.cells.add(piece.slice, scales.size() == 1 ? scales : scales.subspan(first, count), piece.sampling > 1);
      add_evidence(lane.cells, piece, alarms, arrival);
      look(lane.cells, piece.slice, alarms, arrival);
    }
  }

  void add_evidence(const Cells& cells, const Piece& piece, std::span<const Cells::Alarm> alarms,
                    const SignalArrival& arrival) {
    for (const Cells::Alarm& alarm : alarms | std::views::filter([](auto& one) { return one.cell->is_sampled(); })) {
      if (const auto [subject, profile] = identify(piece.slice[alarm.record].key()); profile != nullptr) {
        judge_.expect_evidence(subject, *profile);
      }
    }
    const Duration interval = piece.slice.interval();
    if (interval == Duration{} && !judge_.takes_evidence()) [[likely]] {
      return;
    }
    for (std::size_t index = 0; interval > Duration{} && index < piece.slice.size(); ++index) {
      gate_->prefetch(piece.slice[index].key());
    }
    const bool in_cells = cells.can_hold(piece.slice);
    for (std::size_t index = 0; index < piece.slice.size(); ++index) {
      const DatedCounts record = piece.slice[index];
      const auto [subject, profile] = identify(record.key());
      if (profile == nullptr) {
        continue;
      }
      if (interval > Duration{} && gate_->passes(record.key(), profile->scale.share(Amount::of(record)), cells.window(),
                                                 interval, arrival.now)) {
        judge_.expect_evidence(subject, *profile);
      }
      if (judge_.add_evidence(subject, *profile, record, piece, in_cells, arrival)) {
        warm_.push_back({record.key(), false, Warm::kEvidence});
      }
    }
  }

  void look(const Cells& cells, const Slice& slice, std::span<const Cells::Alarm> alarms,
            const SignalArrival& arrival) {
    // A record that lies in two pages is one entry all the same.
    std::bitset<Cells::kBatch> seen;
    const std::int64_t first = alarms.empty() ? 0 : cells.first_window(slice.first_bin);
    for (const Cells::Alarm& alarm : alarms) {
      judge_.listing().subjects().prefetch(subject_of(slice[alarm.record].key()));
    }
    for (const auto& [cell, page, index] : alarms) {
      const DatedCounts record = slice[index];
      const auto [subject, profile] = identify(record.key());
      if (profile == nullptr) {
        cell->set_bar(Bar::kNone);
        continue;
      }
      if (cell->bar() == Bar::kWarm) {
        warm_.push_back({record.key(), false, page});
      }
      const float share = seen[index] ? 0 : profile->scale.share(Amount::of(record));
      seen[index] = true;
      cell->set_bar(
          judge_.look(sight_of(subject, *profile, *cell, page, first), arrival.publisher, share, arrival.now));
    }
  }

  [[nodiscard]] Judge::Sight sight_of(Subject subject, const Profile& profile, const Cell& cell, std::int64_t page,
                                      std::int64_t first) const {
    Cells::Peak fullest = lanes_[profile.window]->cells.fullest(cell, page, first, profile.scale);
    fullest.end -= offset_;
    return {subject, &profile, fullest, cell.is_sampled()};
  }

  void flush(Time now) {
    if (!judge_.risen().empty()) [[unlikely]] {
      reporter_.report_risen(judge_.risen(), now);
    }
  }

  void begin_round(Time now) {
    in_round_ = true;
    next_round_ = now + timers::kRound;
    Reception::Review review = reception_->review(now);
    lateness_ = std::max(lateness_ - (timers::kRound / kLatenessKept), review.health.delay);
    // A meter that falls behind finds all signals late alike, and needs the rest most.
    const bool prompt = review.skew <= timers::kLateSignal;
    std::vector<LossyIngress> lossy = std::exchange(review.lossy, {});
    judge_.begin_round(reporter_.begin_round(std::move(review), now), std::move(lossy), prompt, now);
    unreviewed_.swap(warm_);
    for (const std::unique_ptr<Lane>& lane : lanes_) {
      lane->bins_before = std::exchange(lane->bins, {UINT64_MAX, 0});
      lane->cells.forget_before(now + offset_ - timers::kTooOld - timers::kRound, now + offset_ - kNeeded - lateness_);
      if (lane->cells.take_overflow()) {
        judge_.listing().note({.floor = kNoFloor});
      }
    }
    std::ranges::for_each(busiest_, [&](Key key) { list_at_any_rate(key, now); });
    if (survey_ && lists_busiest()) {
      std::ranges::for_each(survey_->take_bursts(busiest_), [&](Key key) { list_at_any_rate(key, now); });
    }
    for (std::uint32_t sum = 0; !busiest_.empty() && sum < table_->sums().size(); ++sum) {
      list_at_any_rate(Key{first_sum() + sum}, now);
    }
  }

  void list_at_any_rate(Key key, Time now) {
    const auto [subject, profile] = identify(key);
    if (now <= coarse_until_) {
      judge_.expect_evidence(subject, *profile).busiest_until = now + timers::kLatenessShown;
    }
    const Lane& lane = *lanes_[profile->window];
    if (const auto [first, last] = lane.bins_before; first <= last) {
      for (std::int64_t page = lane.cells.first_window(first) / Cell::kWindows;
           page <= lane.cells.last_window(last) / Cell::kWindows; ++page) {
        unreviewed_.push_back({key, true, page});
      }
    }
  }

  /// Windows that no record has reached since the round before are old news.
  void review(std::size_t most, Time now) {
    for (; most > 0 && !unreviewed_.empty(); --most, unreviewed_.pop_back()) {
      const auto [key, is_busiest, page] = unreviewed_.back();
      const Key soon = unreviewed_[unreviewed_.size() - std::min(unreviewed_.size(), kReviewsAhead)].key;
      judge_.listing().subjects().prefetch(subject_of(soon));
      lanes_.front()->cells.prefetch(soon);
      const auto [subject, profile] = identify(key);
      const Lane& lane = *lanes_[profile->window];
      if (page == Warm::kEvidence) {
        judge_.review_evidence(subject, *profile, now);
      } else if (Cell* const cell = lane.cells.find(key, page)) {
        cell->set_bar(Bar::kWarm);
        const std::int64_t first = lane.cells.first_window(std::min(lane.bins.first, lane.bins_before.first));
        judge_.review(sight_of(subject, *profile, *cell, page, first), is_busiest, now);
        judge_.count(subject, lane.cells, *cell, page, now);
      }
    }
    flush(now);
  }

  [[nodiscard]] bool lists_busiest() const { return options_.list_busiest || table_->general().limit.rate == Rate{}; }

  void keep_busiest(std::vector<KeyRate> busy) {
    if (!lists_busiest()) {
      busy.clear();
    }
    busiest_.clear();
    for (const auto figure : {&Rate::bits_per_s, &Rate::packets_per_s}) {
      std::ranges::stable_sort(busy, std::greater<>(), [figure](const KeyRate& key) { return key.rate.*figure; });
      std::ranges::transform(busy | std::views::take(kLeaders), std::back_inserter(busiest_), &KeyRate::key);
    }
  }

  RateMeterOptions options_;
  std::shared_ptr<const Table> table_;
  std::uint32_t sum_changes_ = 0;
  /// In the order of Table::windows.
  std::vector<std::unique_ptr<Lane>> lanes_;
  /// These five are set when it joins a node.
  std::uint32_t keys_ = 0;
  Cells::Room room_;
  std::optional<Gate> gate_;
  std::optional<Reception> reception_;
  std::optional<Survey> survey_;
  std::vector<Key> busiest_;
  /// The common time less this node's, as of the last signal.
  Duration offset_{};
  std::uint32_t era_ = 0;
  /// About the most by which signals have been late.
  Duration lateness_{};
  /// Until then, cells may lack counts whose intervals lie across bins.
  Time coarse_until_ = kLongAgo;
  /// Scratch space for KeyNames::agreed.
  Buffer agreed_;
  std::uint64_t entries_ = 0;
  bool in_round_ = false;
  Time next_round_ = Time::min();
  /// Of this round and of the last.
  std::vector<Warm> warm_;
  std::vector<Warm> unreviewed_;
  Judge judge_{options_};
  Reporter reporter_{options_, judge_.listing()};
  TargetMeter targets_{options_};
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

RateMeter::~RateMeter() { state_.abandon_if_inherited(); }

SignalSink& RateMeter::sink() { return *state_; }
void RateMeter::set_plan(const RatePlan& plan) { state_->tables.offer(plan.table_); }
RateMeterStats RateMeter::stats() const { return state_->stats.read(std::identity{}); }

}  // namespace tallycast
