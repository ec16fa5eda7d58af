#include "protocol/fast/meter/exchange.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/fast/meter/survey.hpp"
#include "protocol/fast/rates/frames.hpp"
#include "protocol/wire/datagram_size.hpp"

namespace tallycast::rates {
namespace {

using namespace std::chrono_literals;

/// Sums leave at most this often, and at most so many at a time: 32 frames, or about 150 Mbit/s.
constexpr Duration kTurn = 2500us;
constexpr std::size_t kSumsInTurn = 2400;
/// A carpet's sums all grow all the time, and would cost every other meter a core. So a large turn puts off the next.
constexpr Duration kPauseOfSum = 4us;
/// A meter that has paused or is late may make up for this many turns.
constexpr std::size_t kMostTurnsAtOnce = 4;
/// It outlasts the loss of a few reports.
constexpr Duration kStrainStated = 4 * timers::kRound;
/// By then its replicas have followed a meter to a new keeper, and what the old one dated is too old to count.
constexpr Duration kKeeperSettles = timers::kFastSilence + timers::kTooOld;
/// These two fit the smallest frame.
constexpr std::size_t kMostLossyNamed = 24;
constexpr std::size_t kMostSurveyed = 56;
/// In a key's label: its name follows, or it is a group's sum.
constexpr std::uint32_t kHasName = 1U << 31U;
constexpr std::uint32_t kIsSum = 1U << 30U;

std::size_t room_for_runs(const Tuning& tuning) {
  static const std::size_t fixed = serialize(SumsFrame{}).size();
  return max_body(tuning) - fixed;
}

/// Two labels that share it cost only some more runs.
std::uint32_t gist_of(const SumsLabel& label) {
  const auto& [region, first_bin, interval_bins, sampling, largest_sample, clock_class] = label.heading;
  const std::uint32_t rest = region ^ (interval_bins * 0x1'0001U) ^ (sampling * 0x9E37'79B1U) ^ (largest_sample * 31U) ^
                             (label.error_us * 0x85EB'CA6BU) ^ (raw(clock_class) * 2U) ^ (label.is_whole ? 1U : 0U);
  return (static_cast<std::uint32_t>(first_bin) << 20U) | ((rest * 0x9E37'79B1U) >> 12U);
}

bool is_sane(const Heading& heading) {
  return heading.sampling >= 1 && raw(heading.clock_class) < kClockClasses &&
         (heading.interval_bins > 0 || heading.first_bin % kBinsInSlice == 0);
}

}  // namespace

bool KeyNaming::write(Key key, Writer& out) const {
  if (raw(key) < kMaxKeys) {
    const std::uint32_t name = table_->names().of(key);
    name == 0 ? out(key) : out(raw(key) | kHasName, name);
    return true;
  }
  const Profile* const sum = sum_keys_->find(key);
  if (sum != nullptr) {
    out(kIsSum, raw(sum->subject), sum->members);
  }
  return sum != nullptr;
}

bool KeyNaming::read(Reader& in, RegionalSum& sum, Time now) {
  std::uint32_t word = 0;
  std::uint32_t name = 0;
  std::uint64_t subject = 0;
  std::uint32_t members = 0;
  in(word);
  if (word == kIsSum) {
    in(subject, members);
  } else if (word >= kHasName) {
    in(name);
  }
  sum.read(in);
  if (word == kIsSum) {
    const Profile* const own = key_of(Subject{subject}) ? nullptr : table_->find(Subject{subject});
    const bool is_same = own != nullptr && own->members == members;
    sum.key = is_same ? sum_keys_->keys()[own->group.value_or(0)] : Key{};
    return is_same;
  }
  sum.key = Key{word % kMaxKeys};
  if (name != table_->names().of(sum.key)) {
    misnamed_.note(kBin, now);
    ingress_ = sum.ingress;
    return false;
  }
  return true;
}

void KeyNaming::add_misnamed(SignalHealth& health, Time now) const {
  if (misnamed_.worst(now) > Duration{} && health.misnamed.count == 0) {
    health.misnamed.add(ingress_);
  }
}

Exchange::Exchange(const Cluster& cluster, const RegionMap& map, Standings& standings, Naming& naming,
                   std::uint32_t variable, std::function<void(Bytes)> send)
    : cluster_(&cluster),
      map_(&map),
      standings_(&standings),
      naming_(&naming),
      send_(std::move(send)),
      out_{.variable = variable} {}

void Exchange::set_time(const CommonTime& common, Time now) {
  const CommonTime before = std::exchange(common_, common);
  if (before.basis != ClockBasis::kNone && before.era == common.era && before.keeper != common.keeper) {
    settled_at_ = now + kKeeperSettles;
  }
}

const SumsFrame* Exchange::admit(Bytes body, const SignalArrival& arrival) {
  if (body.size() < sizeof(out_.variable) || load<sizeof(out_.variable)>(body.data()) != out_.variable) {
    return nullptr;
  }
  Reader reader(body);
  reader(in_);
  const std::optional<Time> made = reader.ok() && reader.rest().empty() ? in_.made.local(arrival.common) : std::nullopt;
  return made && is_usable(arrival.now - *made) && standings_->admit(in_, arrival.now - *made, arrival) ? &in_
                                                                                                        : nullptr;
}

void Exchange::read(const SumsFrame& frame, const SignalArrival& arrival, const Taker& take) {
  for (const auto& [label, bytes] : frame.runs) {
    sums_.clear();
    for (Reader in(bytes); !in.rest().empty();) {
      if (RegionalSum sum; naming_->read(in, sum, arrival.now) && in.ok() && sum.ingress < kMaxReplicas) {
        sums_.push_back(sum);
      }
    }
    if (is_sane(label.heading) && !sums_.empty()) {
      take(label, sums_);
    }
  }
  for (const RegionalReport& report : frame.reports) {
    read(report, std::min(frame.made.local(arrival.common).value_or(arrival.now), arrival.now), arrival);
  }
}

void Exchange::read(const RegionalReport& report, Time made, const SignalArrival& arrival) {
  const std::optional<RegionId> region = map_->find(report.region);
  std::optional<RateReport> part = region ? decode(report.part, made) : std::nullopt;
  if (!part) {
    return;
  }
  if (std::optional<RateSurvey>& survey = part->survey) {
    std::erase_if(survey->busiest, [this](const KeyRate& busy) { return busy.name != table_->names().of(busy.key); });
    standings_->note(*region, *std::move(survey), arrival.now);
  }
  if (std::optional<RateCoverage>& coverage = part->coverage) {
    standings_->note(*region,
                     {.current_to = coverage->current_to,
                      .shortfall = static_cast<float>(coverage->shortfall),
                      .health = std::move(coverage->health),
                      .mean_loss = std::min(report.mean_loss.value(), 1.0F),
                      .lossy = report.lossy,
                      .by_clock = report.heard,
                      .is_full = coverage->floor >= kNoFloor,
                      .is_detour = report.is_detour},
                     part->digest == naming_->digest() && part->limit == table_->general().limit, arrival);
  }
}

Time Exchange::next_turn() const { return sent_ + pause_; }

std::optional<Exchange::Turn> Exchange::turn(Time now) const {
  if (now < next_turn()) {
    return std::nullopt;
  }
  const double turns = std::min<double>(1.0 * (now - sent_) / kTurn, kMostTurnsAtOnce);
  return Turn{static_cast<std::size_t>(turns * kSumsInTurn), now >= next_sweep()};
}

void Exchange::send(const Turn& turn, std::span<const RegionTally::Outgoing> sums, Time now) {
  swept_ = turn.sweeps ? now : swept_;
  sent_ = sums.empty() ? sent_ : now;
  pause_ = std::clamp<Duration>(kPauseOfSum * std::ssize(sums), kTurn, kTurn * std::int64_t{kMostTurnsAtOnce});
  // Like labels must come together, and comparing whole ones would take longer than all the rest.
  order_.resize(sums.size());
  for (std::size_t index = 0; index < sums.size(); ++index) {
    order_[index] = (std::uint64_t{gist_of(sums[index].label)} << 32U) | index;
  }
  std::ranges::sort(order_);
  const std::size_t room = room_for_runs(cluster_->tuning);
  // The runs point into it.
  written_.reserve(room);
  Writer out(written_);
  for (const std::uint64_t place : order_) {
    const auto& [label, sum] = sums[place & UINT32_MAX];
    if (written_.size() + ((out_.runs.size() + 1) * SumsRun::kFixedBytes) + Naming::kLongestLabel +
            RegionalSum::kBytes >
        room) {
      flush(now);
    }
    const std::size_t before = written_.size();
    if (!naming_->write(sum.key, out)) {
      continue;
    }
    sum.write(out);
    if (out_.runs.empty() || out_.runs.back().label != label) {
      out_.runs.push_back({label, Bytes(written_).subspan(before, 0)});
    }
    Bytes& run = out_.runs.back().sums;
    run = {run.data(), run.size() + written_.size() - before};
  }
  if (!out_.runs.empty()) {
    flush(now);
  }
}

void Exchange::send(std::span<const Reception::Review> own, RegionTally::Strain strain, Time now) {
  strain_ = now > strain_until_ ? RegionTally::Strain{} : strain_;
  if (strain.cut > strain_.cut || strain.is_full) {
    strain_.include(strain);
    strain_until_ = now + kStrainStated;
  }
  const double hidden = naming_->hidden(now);
  for (RegionId region = 0; region < map_->size(); ++region) {
    const Reception::Review& review = own[region];
    if (review.heard() == 0) {
      continue;
    }
    const auto lossy = review.lossy | std::views::take(kMostLossyNamed);
    const bool is_full = strain_.is_full || hidden >= kNoFloor;
    const double cut = strain_.cut + (is_full ? 0 : map_->share_of(region) * hidden);
    send({(*map_)[region].digest,
          review.by_clock,
          Single::of(review.mean_loss),
          {lossy.begin(), lossy.end()},
          {},
          review.is_detour},
         {.coverage = RateCoverage{.floor = is_full ? kNoFloor : kRateFloor,
                                   .current_to = review.current_to,
                                   .shortfall = review.shortfall + cut,
                                   .health = review.health}},
         now);
  }
  // A meter that hears no ingress has nothing to say, but the others must not take it for cut off.
  if (common_.basis != ClockBasis::kNone && std::ranges::all_of(own, [](auto& one) { return one.heard() == 0; })) {
    flush(now);
  }
}

void Exchange::send(RegionId region, RateSurvey survey, Time now) {
  keep_busiest(survey.busiest, kMostSurveyed);
  std::ranges::for_each(survey.busiest, [this](KeyRate& busy) { busy.name = table_->names().of(busy.key); });
  send({(*map_)[region].digest}, {.survey = std::move(survey)}, now);
}

void Exchange::send(RegionalReport report, RateReport part, Time now) {
  part.limit = table_->general().limit;
  part.digest = naming_->digest();
  const std::vector<Buffer> parts = encode(part, now);
  report.part = parts.front();
  out_.reports.push_back(std::move(report));
  flush(now);
}

void Exchange::flush(Time now) {
  out_.made = Moment::of(now, common_);
  out_.began_us = out_.number == 0 ? out_.made.time_us : out_.began_us;
  out_.keeper = common_.keeper;
  out_.is_settled = now >= settled_at_;
  body_.clear();
  Writer{body_}(out_);
  send_(body_);
  ++out_.number;
  out_.runs.clear();
  out_.reports.clear();
  written_.clear();
}

}  // namespace tallycast::rates
