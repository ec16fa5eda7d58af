// Gives each signal's records to the sectors, and reports what those find.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <optional>
#include <ranges>
#include <utility>

#include "protocol/base/fast_timers.hpp"
#include "protocol/base/handover.hpp"
#include "protocol/fast/meter/exchange.hpp"
#include "protocol/fast/meter/reporter.hpp"
#include "protocol/fast/meter/sector.hpp"
#include "protocol/fast/meter/survey.hpp"
#include "protocol/fast/meter/target_meter.hpp"
#include "protocol/fast/meter/trickles.hpp"
#include "protocol/fast/signal/signal_sink.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {
namespace rates {
namespace {

/// Bounds the time that one turn spends on reviews.
constexpr std::size_t kReviewsInTurn = 1024;
/// What signals of one frame fill in 300 ms. The index has as many keys.
constexpr std::size_t kCellsOfIngress = 8192;
constexpr std::size_t kMostReserved = std::size_t{1} << 21U;
/// Lateness is remembered for this many times its length.
constexpr int kLatenessKept = 1000;
/// A common clock that steps back by more than this has started anew.
constexpr Duration kNewClock = std::chrono::milliseconds(50);
/// In records: the work of a turn that is worth waking other threads for, and what a review and a listed subject cost.
constexpr std::size_t kWorkForCrew = 16'384;
constexpr std::size_t kWorkOfReview = 8;
constexpr std::size_t kWorkOfListed = 4;
/// Gauges are read this long after the last tick that has some of a bin should have ended.
constexpr Duration kWayOfSignal = std::chrono::milliseconds(3);
/// Past this many, records do not wait for the end of the turn.
constexpr std::size_t kMostWaiting = std::size_t{1} << 17U;

}  // namespace
}  // namespace rates

using namespace rates;  // NOLINT(google-build-using-namespace): the public class is built from these parts.

class RateMeter::State final : public SignalSink {
 public:
  explicit State(RateMeterOptions options) : options_(std::move(options)) {}

  void set_place(RegionId region, std::uint16_t /*aggregator*/, std::function<void(Bytes)> send_sums) override {
    if (!reception_) {
      region_ = region;
      send_sums_ = std::move(send_sums);
    }
  }
  [[nodiscard]] bool shares_sums() const override { return exchange_.has_value(); }
  void set_naming(Naming& naming) override { naming_ = &naming; }

  void join(const Cluster& cluster) override {
    const bool has_lent_keys = options_.variable == kTargetStream;
    if ((options_.variable >= kMaxVariables && !has_lent_keys) || reception_) {
      throw Error(reception_ ? "a meter can run at only one node"
                             : fmt::format("the cluster has no variable {}", options_.variable));
    }
    targets_.join(cluster, region_, send_sums_);
    // It meters any key, and only takes its first memory by this number.
    std::uint32_t keys = has_lent_keys ? kMaxKeys : 1;
    if (options_.variable < cluster.variables.size()) {
      keys = cluster.variables[options_.variable].keys;
    }
    const auto wanted = static_cast<std::uint32_t>(std::min(cluster.replicas.size() * kCellsOfIngress, kMostReserved));
    Cells::Room room;
    // On a map, far sums come for pages that are long past, and few keys get cells.
    room.page_bits = send_sums_ ? 3 : 1;
    room.later_keys = std::max(wanted >> (room.page_bits - 1), room.cheap);
    room.keys = std::min(keys, room.later_keys);
    // With no aggregators every replica has a meter, and those take their memory as they need it.
    room.reserved = options_.reserved_tracks > 0 && !cluster.aggregators.empty() ? std::min(wanted / 32, keys) * 32 : 0;
    // A lent key must be judged before it can pass to another target.
    const Division division{cluster.aggregators.empty() || has_lent_keys ? 0 : Division::kMostBits};
    const RegionMap& map = reception_.emplace(cluster, options_.variable, region_).map();
    standings_.emplace(map);
    if (send_sums_) {
      exchange_.emplace(cluster, map, *standings_, *naming_, options_.variable, send_sums_);
      trickles_.emplace(room.reserved > 0 ? Touch::kNow : Touch::kLater);
    }
    for (std::uint32_t nth = 0; nth < division.sectors(); ++nth) {
      Sector& sector = *sectors_.emplace_back(std::make_unique<Sector>(division, nth, keys, options_, room));
      sector.judge().set_map(map);
      reporter_.add_listing(sector.judge().listing());
      if (exchange_) {
        sector.keep_tally();
      }
    }
    if (options_.survey) {
      surveys_.resize(exchange_ ? map.size() : 1);
    }
    reporter_.set_tuning(cluster.tuning);
    gauge_lag_ = cluster.tuning.tick + kWayOfSignal;
    gauge_turn_.far_bins = map.size() > 1 ? in_whole_bins(map.reach() + RegionTally::kSweep) / kBin : 0;
    take_table(kLongAgo);
  }

  RateMeterOptions& options() override { return options_; }
  TargetMeter& targets() override { return targets_; }
  void set_table(std::shared_ptr<const Table> table) override { tables.offer(std::move(table)); }
  [[nodiscard]] bool remembers(Key key) const override {
    return std::ranges::any_of(sectors_, [key](const auto& one) { return one->judge().remembers(subject_of(key)); });
  }
  void set_crew(Crew crew) override { crew_ = std::move(crew); }

  void receive(const Signal& signal, const SignalArrival& arrival) override {
    if (signal.variable == kTargetStream && options_.variable != kTargetStream) {
      targets_.receive(signal, arrival);
      return;
    }
    reporter_.note_waits(signal, arrival);
    if (!follow(arrival)) {
      return;
    }
    Survey* const survey =
        surveys_.empty() ? nullptr : &surveys_[exchange_ ? reception_->map().home_of(arrival.publisher) : 0];
    const std::span<const Piece> pieces = reception_->receive(signal, arrival, table_->general().limit.rate);
    const bool has_sums = signal.sums_digest == table_->members().digest();
    for (Piece piece : pieces) {
      if (const Bytes agreed = table_->names().agreed(piece.slice, agreed_);
          agreed.size() < piece.slice.records.size()) {
        reception_->note_misnamed(arrival);
        piece.slice.records = agreed;
      }
      note(piece, piece.slice.size(), arrival.now);
      if (survey != nullptr) {
        survey->add(piece.slice, arrival.now);
      }
      if (!table_->sums().empty()) {
        piece.slice.records = with_sums(piece.slice, has_sums);
      }
      piece.slice.records = trickles_ ? trickles_->pass(piece) : piece.slice.records;
      intake_.add(piece, arrival.publisher);
    }
    if (survey != nullptr && !pieces.empty()) {
      survey->add_totals(signal, arrival.now);
    }
    drain_if_due(arrival.now);
  }

  void receive_sums(Bytes body, const SignalArrival& arrival) override {
    targets_.receive_sums(body, arrival);
    const SumsFrame* const frame = exchange_ && follow(arrival) ? exchange_->admit(body, arrival) : nullptr;
    if (frame == nullptr) {
      return;
    }
    // Replicas whose own core is lost may turn to it for the floods of that time.
    if (standings_->take_newcomer()) [[unlikely]] {
      const auto last_bin = static_cast<std::uint64_t>((arrival.now + offset_).time_since_epoch() / kBin);
      for (const std::unique_ptr<Sector>& sector : sectors_) {
        sector->tally().replay(last_bin - std::min<std::uint64_t>(last_bin, timers::kTooOld / kBin), last_bin);
      }
    }
    const bool is_apart = exchange_->is_apart(*frame, arrival.now);
    if (is_apart) {
      standings_->note_apart(arrival);
    }
    exchange_->read(*frame, arrival, [&](const SumsLabel& label, std::span<const RegionalSum> sums) {
      if (const std::optional<Piece> piece = reception_->receive(label, arrival, is_apart)) {
        note(*piece, sums.size(), arrival.now);
        intake_.add(*piece, sums);
      } else {
        standings_->discard(arrival);
      }
    });
    drain_if_due(arrival.now);
  }

  Time poll(Time now) override {
    take_table(now);
    const auto round = !in_round_ && now >= next_round_ ? std::optional(begin_round(now)) : std::nullopt;
    const std::size_t reviews = sum_of_sectors(&Sector::unreviewed);
    const std::optional<Exchange::Turn> turn = exchange_ ? exchange_->turn(now) : std::nullopt;
    work((kWorkOfReview * reviews) + (round ? kWorkOfListed * reporter_.listed() : 0), now, [&](Sector& sector) {
      if (round) {
        sector.begin_round(*round, now);
      }
      sector.review(kReviewsInTurn / sectors_.size(), now);
      if (turn) {
        sector.pick_sums(turn->most / sectors_.size(), turn->sweeps, now);
      }
    });
    const Time sums_due = exchange_ ? send_sums(turn, now) : kNever;
    if (in_round_ && sum_of_sectors(&Sector::unreviewed) == 0) {
      in_round_ = false;
      std::ranges::for_each(sectors_, [](const auto& sector) { sector->judge().end_round(); });
      reporter_.end_round(now);
    }
    if (std::optional<RateSurvey> finished = turn_surveys(now)) {
      keep_leaders(finished->busiest);
      reporter_.report_survey(*std::move(finished), now);
    }
    stats.draft() = {entries_, reporter_.listed(), sum_of_sectors([](Sector& one) { return one.judge().dropped(); })};
    stats.publish();
    return std::min({in_round_ ? now : next_round_, sums_due, read_gauges(now), targets_.poll(now)});
  }

  Replacement<std::shared_ptr<const Table>> tables;
  Latest<RateMeterStats> stats;

 private:
  /// Takes up the latest table and time. False if there is no common time.
  bool follow(const SignalArrival& arrival) {
    take_table(arrival.now);
    if (arrival.common.basis == ClockBasis::kNone) {
      return false;
    }
    const bool is_new_era = std::exchange(era_, arrival.common.era) != arrival.common.era;
    if (offset_ - arrival.common.offset > kNewClock || is_new_era) [[unlikely]] {
      work(0, arrival.now, std::mem_fn(&Sector::forget_traffic));
      reception_->forget_times();
      if (trickles_) {
        trickles_->forget();
      }
    }
    offset_ = arrival.common.offset;
    if (exchange_) {
      exchange_->set_time(arrival.common, arrival.now);
    }
    return true;
  }

  void note(const Piece& piece, std::size_t entries, Time now) {
    reporter_.note(piece, entries);
    entries_ += entries;
    if (piece.slice.interval_bins > 0) {
      coarse_until_ = std::max(coarse_until_, coarse_until(piece.slice, now));
    }
  }

  /// Returns when more are due.
  Time send_sums(const std::optional<Exchange::Turn>& turn, Time now) {
    if (turn) {
      outgoing_.clear();
      for (const std::unique_ptr<Sector>& sector : sectors_) {
        std::ranges::copy(sector->tally().outgoing(), std::back_inserter(outgoing_));
      }
      exchange_->send(*turn, outgoing_, now);
    }
    if (sum_of_sectors([](Sector& one) { return one.tally().due(); }) > 0) {
      return exchange_->next_turn();
    }
    return sum_of_sectors([](Sector& one) { return one.tally().unswept(); }) > 0 ? exchange_->next_sweep() : kNever;
  }

  /// Returns when they are next due.
  Time read_gauges(Time now) {
    if (!table_->polices() || sum_of_sectors(&Sector::has_gauges) == 0) [[likely]] {
      return kNever;
    }
    const std::int64_t end_bin = (now + offset_ - gauge_lag_).time_since_epoch() / kBin;
    PresentRates present{.at = Time(kBin * end_bin) - offset_};
    const Time due = present.at + kBin + gauge_lag_;
    if (std::exchange(gauge_turn_.end_bin, end_bin) != end_bin) {
      std::ranges::for_each(sectors_, [&](const auto& sector) { sector->read_gauges(gauge_turn_, present); });
    }
    if (!present.rates.empty()) {
      reporter_.report_present(std::move(present), now);
    }
    return due;
  }

  /// The world's, once a period has ended. All regions' periods end together.
  std::optional<RateSurvey> turn_surveys(Time now) {
    if (!exchange_) {
      return surveys_.empty() ? std::nullopt : surveys_.front().turn(now);
    }
    bool has_ended = false;
    for (RegionId region = 0; !surveys_.empty() && region < reception_->map().size(); ++region) {
      std::optional<RateSurvey> survey = surveys_[region].turn(now);
      has_ended = survey.has_value();
      if (survey && survey->all_keys != Rate{}) {
        exchange_->send(region, *survey, now);
        standings_->note(region, *std::move(survey), now);
      }
    }
    return has_ended ? std::optional(standings_->survey(now)) : std::nullopt;
  }

  /// A key keeps its sums for as long as its window stays.
  void take_table(Time now) {
    std::shared_ptr<const Table>* const offered = tables.take();
    if (offered == nullptr) [[likely]] {
      return;
    }
    work(0, now, [now](Sector& sector) { sector.review_all(now); });
    table_.swap(*offered);
    sum_keys_.follow(*table_, offered->get());
    if (*offered && table_->names().renames_any((*offered)->names())) {
      for (const std::unique_ptr<Sector>& sector : sectors_) {
        sector->forget_traffic();
        sector->judge().listing().subjects().clear();
        sector->judge().listing().restart(now);
      }
      busiest_.clear();
      std::ranges::fill(surveys_, Survey{});
      standings_->forget_surveys();
    }
    reporter_.set_table(*table_);
    key_naming_.set_table(*table_, sum_keys_);
    if (exchange_) {
      exchange_->set_table(*table_);
      trickles_->set_table(*table_, sum_keys_);
    }
    for (const std::unique_ptr<Sector>& sector : sectors_) {
      sector->set_table(*table_, offered->get(), sum_keys_);
    }
  }

  /// Gives the records of sums the keys of their cells. An ingress with other groups has not added up these sums, so
  /// they get what it says of their members.
  Bytes with_sums(const Slice& slice, bool has_sums) {
    summed_.clear();
    for (std::size_t index = 0; index < slice.size(); ++index) {
      const DatedCounts record = slice[index];
      const auto put = [&](std::uint32_t key) { Writer{summed_}(record.word() - raw(record.key()) + key); };
      if (raw(record.key()) < kMaxKeys) {
        put(raw(record.key()));
        for (const std::uint32_t sum :
             has_sums ? std::span<const std::uint32_t>{} : table_->members().of(record.key())) {
          put(raw(sum_keys_.keys()[sum]));
        }
      } else if (const std::uint32_t sum = raw(record.key()) - kMaxKeys; has_sums && sum < table_->sums().size()) {
        put(raw(sum_keys_.keys()[sum]));
      }
    }
    return summed_;
  }

  /// Has each sector add its records and then do `more`, which is as much work in all as `extra` records.
  void work(std::size_t extra, Time now, const auto& more) {
    const auto job = [&](std::size_t nth) {
      Sector& sector = *sectors_[nth];
      sector.set_offset(offset_);
      sector.take(intake_, now);
      more(sector);
    };
    if (intake_.size() + extra >= kWorkForCrew && crew_ && sectors_.size() > 1) {
      crew_(std::cref(job));
    } else {
      for (std::size_t nth = 0; nth < sectors_.size(); ++nth) {
        job(nth);
      }
    }
    intake_.clear();
    flush(now);
  }
  void drain_if_due(Time now) {
    if (sectors_.size() == 1 || intake_.size() >= kMostWaiting) {
      work(0, now, [](const Sector&) {});
    }
  }

  void flush(Time now) {
    for (const std::unique_ptr<Sector>& sector : sectors_) {
      std::ranges::move(sector->judge().risen(), std::back_inserter(risen_));
      sector->judge().risen().clear();
    }
    if (!risen_.empty()) [[unlikely]] {
      reporter_.report_risen(risen_, now);
    }
  }

  Sector::Round begin_round(Time now) {
    in_round_ = true;
    next_round_ = now + timers::kRound;
    std::vector<Reception::Review> own = reception_->review(now, standings_->clock_errors());
    RegionTally::Strain strain;
    if (exchange_) {
      std::ranges::for_each(sectors_, [&](const auto& sector) { strain.include(sector->tally().take_strain()); });
      for (RegionId region = 0; Reception::Review & review : own) {
        review.shortfall += review.heard() > 0 ? Trickles::kCutPart * reception_->map().share_of(region) : 0;
        ++region;
      }
      exchange_->send(own, strain, now);
    }
    Reception::Review review = standings_->of_world(own, now);
    review.is_full = review.is_full || strain.is_full;
    review.shortfall += sum_of_sectors([now](Sector& one) { return one.sheds(now); }) > 0 ? Sector::kShedPart : 0;
    key_naming_.add_misnamed(review.health, now);
    // On a map, signals that are sent again after a failover come with no warning.
    const bool is_map = own.size() > 1;
    const Duration oldest = timers::too_old_after(review.reach);
    lateness_ = std::max(lateness_ - (timers::kRound / kLatenessKept), is_map ? oldest : review.health.delay);
    // A meter that falls behind finds all signals late alike, and needs the rest most. No round fills a map's window.
    Sector::Round round{.lossy = std::exchange(review.lossy, {}),
                        .prompt = !is_map && review.skew <= timers::kLateSignal,
                        .lateness = lateness_,
                        .oldest = oldest,
                        .busiest = busiest_,
                        .is_coarse = now <= coarse_until_};
    round.unseen = reporter_.begin_round(std::move(review), now);
    for (Survey& survey : lists_busiest() ? std::span(surveys_) : std::span<Survey>{}) {
      std::ranges::copy(survey.take_bursts(busiest_), std::back_inserter(round.busiest));
    }
    if (!busiest_.empty()) {
      std::ranges::copy(sum_keys_.keys(), std::back_inserter(round.busiest));
    }
    if (trickles_) {
      trickles_->show(round.busiest);
    }
    return round;
  }

  [[nodiscard]] std::size_t sum_of_sectors(const auto& figure) const {
    std::size_t sum = 0;
    for (const std::unique_ptr<Sector>& sector : sectors_) {
      sum += std::invoke(figure, *sector);
    }
    return sum;
  }

  [[nodiscard]] bool lists_busiest() const { return options_.list_busiest || table_->general().limit.rate == Rate{}; }

  void keep_leaders(std::vector<KeyRate> busy) {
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
  SumKeys sum_keys_;
  Crew crew_;
  RegionId region_ = 0;
  std::function<void(Bytes)> send_sums_;
  KeyNaming key_naming_;
  Naming* naming_ = &key_naming_;
  /// These six are set when it joins a node. Only one that shares sums has the last two, and a survey by region.
  std::optional<Reception> reception_;
  std::optional<Standings> standings_;
  std::vector<std::unique_ptr<Sector>> sectors_;
  std::vector<Survey> surveys_;
  std::optional<Exchange> exchange_;
  std::optional<Trickles> trickles_;
  std::vector<Key> busiest_;
  /// The common time less this node's, as of the last signal.
  Duration offset_{};
  std::uint32_t era_ = 0;
  /// About the most by which signals have been late.
  Duration lateness_{};
  /// Until then, cells may lack counts whose intervals lie across bins.
  Time coarse_until_ = kLongAgo;
  Duration gauge_lag_{};
  /// The last.
  Gauges::Turn gauge_turn_;
  /// Scratch space.
  Buffer agreed_;
  Buffer summed_;
  std::vector<RatePeak> risen_;
  std::vector<RegionTally::Outgoing> outgoing_;
  Intake intake_;
  std::uint64_t entries_ = 0;
  bool in_round_ = false;
  Time next_round_ = Time::min();
  Reporter reporter_{options_};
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
