#include "protocol/fast/meter/judge.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/base/fast_timers.hpp"
#include "protocol/base/prefetch.hpp"
#include "protocol/fast/signal/target.hpp"

namespace tallycast::rates {
namespace {

constexpr auto kUsualFloor = static_cast<float>(kRateFloor);
/// Early enough to learn a flood's ingresses before its flag, and under the limit less the most that cuts may hide.
constexpr float kWarm = 0.25F;
/// In each round. As the floor falls, those that gave way get another turn, so each is reported sooner or later.
constexpr float kFloorKept = 0.9F;
/// Noting ingresses costs several times what a record does, so in a crowd the subjects take turns.
constexpr std::size_t kMostWatched = 128;
/// Past this many subjects, a key that is over its limit is measured in one round of a few, and counts as over in the
/// others. So floods that have been reported take little time from those that have not.
constexpr std::size_t kCrowd = 1024;
constexpr std::size_t kRoundsOfCycle = 5;
constexpr Duration kLongestRestingWindow = std::chrono::milliseconds(25);
/// On a map, a key wakes if its turn has not shown a flood for this long.
constexpr Duration kLongestRest = Resting::kCycle + (2 * timers::kRound);
/// A flood is news in its first round, and for at least a whole one more.
constexpr std::uint64_t kRoundsOfNews = 2;
/// The share of the limit that a suspect must have in a round for its shares to replace earlier ones.
constexpr float kTelling = 0.5F;
/// Of shorter windows, some lose no signal within a hold time. A longer one may lose this much more than the mean.
constexpr Duration kLongestWholeWindow = std::chrono::milliseconds(50);
constexpr float kChanceInWindow = 0.05F;
constexpr float kMostLoss = 0.9F;
/// A proof is this many times as large as a track.
constexpr std::size_t kTracksOfProof = 4;
/// A crowded gate takes up to half an interval at the limit from a flood, which then needs to be a third larger.
constexpr float kFloorOfRations = 0.8F;
/// Of the limit, from Inexact::level.
constexpr float kLeakedPart = 3;

bool is_telling(const Suspect& suspect, Duration window) {
  return suspect.level > kTelling * std::min(1.0, 1.0 * timers::kRound / window);
}

}  // namespace

Judge::Judge(const RateMeterOptions& options, unsigned sector_bits)
    : max_tracks_(std::max(options.max_tracks >> sector_bits, kTracksOfProof)),
      most_watched_(kMostWatched >> sector_bits),
      crowd_(kCrowd >> sector_bits),
      has_common_keys_(options.variable != kTargetStream),
      listing_(std::min(options.reserved_tracks, options.max_tracks) >> sector_bits),
      resting_(sector_bits),
      old_floods_(sector_bits) {}

void Judge::set_table(const Table& table, const Table* old) {
  table_ = &table;
  const auto is_gone = [&](const auto& entry) {
    const Subject subject = entry.first;
    return !table.continues(*old, subject) || table.find(subject)->limit != old->find(subject)->limit;
  };
  absl::erase_if(inexact_, is_gone);
  suspects_.clear();
  resting_.wake_if([](Key) { return true; });
  // Under the new limits, each flood rises anew.
  for (auto& [subject, listed] : listing_.subjects()) {
    listed.over_until = listed.measured_over = kLongAgo;
  }
}

float Judge::warm() const { return floor_ > kUsualFloor ? floor_ : kWarm; }

void Judge::make_room(auto& map, std::size_t most, Subject subject) {
  if (map.size() >= most && !map.contains(subject)) [[unlikely]] {
    floor_ = std::max({floor_, drop_quietest(map, dropped_), kUsualFloor / kFloorKept});
    listing_.note({.floor = floor_});
  }
}

Inexact& Judge::expect_evidence(Subject subject, const Profile& profile) {
  const std::uint64_t dropped = dropped_;
  make_room(inexact_, max_tracks_ / kTracksOfProof, subject);
  evidence_floor_ = dropped_ != dropped ? std::max(evidence_floor_, floor_) : evidence_floor_;
  Inexact& inexact = inexact_[subject];
  if (!inexact.proof) {
    inexact.level = kWarm;
    inexact.proof = std::make_unique<InexactProof>(profile.limit.window);
  }
  return inexact;
}

bool Judge::rations_evidence(Time until) {
  if (inexact_.size() <= max_tracks_ / kTracksOfProof / 2) {
    return false;
  }
  evidence_floor_ = std::max(evidence_floor_, kFloorOfRations);
  evidence_lacks_until_ = std::max(evidence_lacks_until_, until);
  return true;
}

bool Judge::add_evidence(Subject subject, const Profile& profile, DatedCounts record, const Piece& piece, bool in_cells,
                         const SignalArrival& arrival) {
  const auto found = inexact_.find(subject);
  if (found == inexact_.end()) {
    return false;
  }
  Inexact& inexact = found->second;
  const Slice& slice = piece.slice;
  const float share = profile.scale.share(Amount::of(record));
  inexact.proof->add(record, slice, piece.sampling, piece.largest_sample, arrival.publisher,
                     map_->home_of(arrival.publisher) != map_->own());
  inexact.most += share;
  if (slice.interval_bins > 0) {
    inexact.coarse_until = std::max(inexact.coarse_until, coarse_until(slice, arrival.now));
  }
  const bool is_coarse = arrival.now <= inexact.coarse_until;
  if (is_coarse || piece.sampling > 1) {
    const auto windows =
        std::max<std::int64_t>(Evidence::kWindowsKept, (inexact.coarse_until - arrival.now) / profile.limit.window);
    inexact.level = std::min(inexact.level + share, static_cast<float>(windows) / kLeakedPart);
  }
  if (!is_coarse) {
    return false;
  }
  const Time end(kBin * static_cast<std::int64_t>(slice.last_bin() + 1));
  inexact.passed.add({end - std::max(slice.interval(), kBin * std::int64_t{kBinsInSlice}), end, 8.0 * record.bytes(),
                      record.packets()});
  if (const bool was_over = is_over(subject); was_over || inexact.most > kWarm) {
    if (!in_cells) {
      watch(subject, was_over, Suspect::Record::of(record, slice, arrival.publisher, share));
    }
    if (!was_over && inexact.most > limit()) {
      weigh(subject, profile, inexact, arrival.now);
    }
  }
  return !std::exchange(inexact.awaits_review, true);
}

bool Judge::is_over(Subject subject) const {
  const auto found = listing_.subjects().find(subject);
  return found != listing_.subjects().end() && found->second.over_until > reviewed_to_;
}

bool Judge::watch(Subject subject, bool was_over, const Suspect::Record& record) {
  if (was_over && !watches_all() && !has_turn(subject, turns_)) {
    return false;
  }
  auto found = suspects_.find(subject);
  if (found == suspects_.end()) {
    if (!was_over && suspects_.size() >= most_watched_ && table_->min_samples() <= 1) {
      return false;
    }
    make_room(suspects_, max_tracks_, subject);
    found = suspects_.try_emplace(subject).first;
  }
  found->second.add(record, was_over || suspects_.size() <= most_watched_);
  return true;
}

CellBar Judge::look(const Sight& sight, const Suspect::Record& record, Time now) {
  const bool was_over = is_over(sight.subject);
  const bool is_watched = watch(sight.subject, was_over, record);
  if (!was_over && sight.fullest.share > limit() && weigh(sight, false, now)) {
    // It may have had no place, and this record may be all of its flood.
    if (!is_watched && watches_all()) {
      watch(sight.subject, true, record);
    }
    return watches_all() ? CellBar::kAll : CellBar::kNone;
  }
  const CellBar unwatched = was_over ? CellBar::kNone : CellBar::kLimit;
  return is_watched ? CellBar::kAll : unwatched;
}

float Judge::doubtful_share(const Sight& sight) const {
  float hidden = 0;
  if (!lossy_.empty() && sight.profile->limit.window > kLongestWholeWindow && is_over(sight.subject)) {
    const std::vector<IngressShare>& carriers = listing_.subjects().at(sight.subject).carriers;
    for (const auto& [replica, loss] : lossy_) {
      const auto found = std::ranges::find(carriers, replica, &IngressShare::replica);
      const double share = found != carriers.end() ? found->share : 0;
      const float most = std::min(loss.value() + kChanceInWindow, kMostLoss);
      hidden += static_cast<float>(carriers.empty() ? 1 : share) * most / (1 - most);
    }
  }
  return (1 - unseen_) / (1 + hidden);
}

void Judge::review(const Sight& sight, bool is_busiest, Time now) {
  if (is_busiest || sight.fullest.share > floor_ || (floor_ == kUsualFloor && sight.most > doubtful_share(sight))) {
    weigh(sight, is_busiest, now);
  }
}

void Judge::count(Subject subject, const Cells& cells, const Cell& cell, std::int64_t page, Time now) {
  const auto listed = listing_.subjects().find(subject);
  if (listed == listing_.subjects().end() || !listed->second.peak.last_over) {
    return;
  }
  auto& [counted_page, counted] = listed->second.counted[page % listed->second.counted.size()];
  const auto [period, amount] = cells.passed(cell, page);
  if (page < counted_page || period.to < period.from) {
    return;
  }
  Amount gain = amount;
  gain.add(std::exchange(counted, amount), std::exchange(counted_page, page) == page ? -1 : 0);
  if (const auto inexact = inexact_.find(subject); inexact == inexact_.end() || now > inexact->second.coarse_until) {
    listed->second.peak.passed.add({period.from - offset_, std::min(period.to - offset_, now),
                                    8.0 * std::max(gain.bytes, 0.0F), std::max(gain.packets, 0.0F)});
  }
}

void Judge::review_evidence(Subject subject, const Profile& profile, Time now) {
  const auto found = inexact_.find(subject);
  if (found == inexact_.end() || !std::exchange(found->second.awaits_review, false)) {
    return;
  }
  Inexact& inexact = found->second;
  if (now <= inexact.busiest_until || inexact.most > floor_ || listing_.subjects().contains(subject)) {
    weigh(subject, profile, inexact, now);
  }
  const auto [from, to, bits, packets] = std::exchange(inexact.passed, {});
  if (const auto listed = listing_.subjects().find(subject); listed != listing_.subjects().end()) {
    listed->second.peak.passed.add({from - offset_, std::min(to - offset_, now), bits, packets});
  }
}

bool Judge::weigh(Subject subject, const Profile& profile, Inexact& inexact, Time now) {
  RatePeak peak{.subject = subject,
                .limit = profile.limit,
                .rate = {INFINITY, INFINITY},
                .at = std::min(inexact.proof->end() - offset_, now),
                .last_over = now};
  inexact.proof->weigh(peak, unseen_, now);
  inexact.most = static_cast<float>(share_of(peak.proven, profile.limit.rate));
  return (now <= inexact.busiest_until || peak.last_over || inexact.most > floor_) && list(std::move(peak), false, now);
}

bool Judge::weigh(const Sight& sight, bool is_busiest, Time now) {
  const RateLimit& limit = sight.profile->limit;
  const Rate rate = rate_of(sight.fullest.amount, in_whole_bins(limit.window));
  const float doubtful = doubtful_share(sight);
  RatePeak peak{.subject = sight.subject,
                .limit = limit,
                .rate = rate,
                .proven = rate,
                .at = std::min(sight.fullest.end, now),
                .last_over = sight.most > doubtful ? std::optional(now) : std::nullopt};
  if (peak.last_over && limit.window > kLongestWholeWindow && !sight.cell->is_sampled()) {
    peak.calm_from =
        std::min(sight.cells->calm_from(*sight.upper, sight.page, sight.profile->scale, doubtful) - offset_, now);
  }
  if (sight.cell->is_sampled()) {
    const auto found = inexact_.find(sight.subject);
    const Rate by_window = sight.largest_sample->proven(sight.fullest.amount, limit.window);
    found != inexact_.end() ? found->second.proof->weigh(peak, 0, now, by_window)
                            : InexactProof(limit.window).weigh(peak, 0, now);
    // Far under its limit it has no evidence. Its fullest window overstates it, which is safe for choosing a limit.
    peak.rate = found != inexact_.end() ? peak.rate : rate;
    if (!is_busiest && !peak.last_over && !exceeds(peak.proven, limit.rate * kRateFloor)) {
      return false;
    }
  } else if (const auto found = peak.last_over ? inexact_.find(sight.subject) : inexact_.end();
             found != inexact_.end() && now > found->second.coarse_until) {
    // The evidence must know of this flood, so that it forgets it afterwards.
    RatePeak copy = peak;
    found->second.proof->weigh(copy, 0, now);
  }
  return list(std::move(peak), !sight.cell->is_sampled(), now);
}

bool Judge::list(RatePeak peak, bool may_rest, Time now) {
  const RateLimit& limit = peak.limit;
  const auto suspect = suspects_.find(peak.subject);
  const bool is_suspect = suspect != suspects_.end();
  make_room(listing_.subjects(), max_tracks_, peak.subject);
  Listing::Listed& listed = listing_.at(peak.subject);
  prefetch_all(std::span(&listed, 1));
  const bool was_over = listed.over_until > reviewed_to_;
  peak.samples = std::max<std::uint8_t>(peak.samples, was_over ? table_->min_samples() : 1);
  peak.samples = is_suspect ? std::max(peak.samples, suspect->second.comparable_entries()) : peak.samples;
  listing_.add(listed, peak, table_->min_samples());
  const bool is_over = exceeds(peak.proven, limit.rate) && peak.samples >= table_->min_samples();
  const bool counts_as_over = is_over || (was_over && peak.last_over);
  if (counts_as_over) {
    note_flood(listed, listed.peak.calm_from.value_or(now) + limit.window + peak.interval);
  }
  if (is_over && is_suspect && (!was_over || (!watches_all() && is_telling(suspect->second, limit.window)))) {
    listed.carriers = listed.peak.ingresses = peak.ingresses = suspect->second.top_ingresses();
    listed.peak.regions |= peak.regions = suspect->second.regions(*map_);
  }
  if (const std::optional<Key> key = key_of(peak.subject);
      counts_as_over && key && may_rest && !limit.polices && limit.window <= kLongestRestingWindow) {
    listed.measured_over = is_over ? now : listed.measured_over;
    if (prompt_ && listing_.subjects().size() > crowd_ && !(was_over && has_turn(peak.subject, kRoundsOfCycle))) {
      resting_.add(*key);
    }
  }
  // A flood that goes on is left to the lists.
  if (is_over && !was_over) {
    risen_.push_back(std::move(peak));
  }
  return is_over;
}

void Judge::note_flood(Listing::Listed& listed, Time until) {
  listed.first_flood_round = listed.over_until > reviewed_to_ ? listed.first_flood_round : rounds_;
  listed.over_until = std::max(listed.over_until, until);
  floods_ += std::exchange(listed.flood_round, rounds_) != rounds_ ? 1 : 0;
}

void Judge::presume_over(Subject subject, Listing::Listed& listed, Time now) {
  listing_.add(listed, {.subject = subject, .limit = listed.peak.limit, .last_over = now});
  note_flood(listed, now + listed.peak.limit.window);
}

void Judge::rest_by_rounds(Time now) {
  resting_.wake_if([&](Key key) {
    const auto found = listing_.subjects().find(subject_of(key));
    if (found == listing_.subjects().end()) {
      return true;
    }
    presume_over(found->first, found->second, now);
    return !prompt_ || has_turn(found->first, kRoundsOfCycle);
  });
}

/// Each meter decides for itself, and others may count a few more subjects or find a flood later. So floods count as
/// over from half of a crowd on, and until the sums of the last region to wake have come.
void Judge::rest_by_dates(Time now) {
  resting_.wake_if([](Key) { return true; });
  old_floods_.wake_if([](Key) { return true; });
  const std::size_t busy = has_common_keys_ ? listing_.subjects().size() : 0;
  const Time presumed_from = now - kLongestRest - (2 * map_->reach()) - (2 * timers::kRound);
  for (auto& [subject, listed] : listing_.subjects()) {
    const std::optional<Key> key = key_of(subject);
    if (key && listed.over_until > reviewed_to_ && rounds_ >= listed.first_flood_round + kRoundsOfNews) {
      old_floods_.add(*key);
      if (busy > crowd_ && listed.measured_over >= now - kLongestRest) {
        resting_.add(*key);
      }
    }
    if (busy > crowd_ / 2 && listed.measured_over >= presumed_from) {
      presume_over(subject, listed, now);
    }
  }
}

void Judge::begin_round(float unseen, std::vector<LossyIngress> lossy, bool prompt, Time now) {
  ++rounds_;
  floods_before_ = std::exchange(floods_, 0);
  round_began_ = now;
  unseen_ = unseen;
  lossy_ = std::move(lossy);
  prompt_ = prompt;
  turns_ = kRoundsOfCycle * ((listing_.subjects().size() / most_watched_ / kRoundsOfCycle) + 1);
  map_->size() > 1 ? rest_by_dates(now) : rest_by_rounds(now);
  const bool has_room = std::max(listing_.subjects().size(), suspects_.size()) < max_tracks_ / 2;
  floor_ = has_room ? kUsualFloor : std::max(floor_ * kFloorKept, kUsualFloor);
  evidence_floor_ = now < evidence_lacks_until_ ? evidence_floor_ : 0;
  listing_.note({.floor = std::max(floor_, evidence_floor_)});
}

void Judge::end_round() {
  reviewed_to_ = round_began_;
  absl::erase_if(suspects_, [this](auto& entry) {
    auto& [subject, suspect] = entry;
    const Duration window = table_->find(subject)->limit.window;
    if (!is_over(subject)) {
      return suspect.fade(window, 2 * (table_->min_samples() - 1), round_began_);
    }
    // In a crowd, a list has at most one of a subject's turns, and list() has noted that.
    if (Listing::Listed& listed = listing_.at(subject); watches_all() && !suspect.by_ingress.empty()) {
      Listing::add_ingresses(listed, suspect.top_ingresses(), suspect.level);
      listed.peak.regions |= is_telling(suspect, window) ? suspect.regions(*map_) : 0;
      if (listed.carriers.empty() || is_telling(suspect, window)) {
        listed.carriers = listed.peak.ingresses;
      }
    }
    return true;
  });
  absl::erase_if(inexact_, [this](auto& entry) {
    const Duration window = in_whole_bins(table_->find(entry.first)->limit.window);
    const auto leak = static_cast<float>(1.0 * timers::kRound / window / kLeakedPart);
    return std::exchange(entry.second.level, std::max(entry.second.level - leak, 0.0F)) == 0 &&
           round_began_ > entry.second.busiest_until;
  });
}

}  // namespace tallycast::rates
