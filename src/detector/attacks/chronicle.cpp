#include "detector/attacks/chronicle.hpp"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>
#include <utility>

#include "protocol/base/invariant.hpp"

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using Kind = AttackRecord::Kind;
using Seconds = std::chrono::duration<double>;

/// The meters raise a flag within this time of its flood's last traffic.
constexpr Duration kFlagLags = milliseconds(100);
/// The traffic that raises a flag passed within this time, or else within its period.
constexpr Duration kLookBack = seconds(1);
/// An ingress may read its backlog in several turns, so a flood that is over still takes late traffic for this long.
constexpr Duration kFloodKept = seconds(10);
/// For each packet that a flood may keep: the sums and packets that may wait for an ingress, and the addresses that are
/// followed with no flood.
constexpr std::size_t kWaitingForRoom = 256;
constexpr std::size_t kHostsForRoom = 2;
constexpr std::size_t kFewPackets = 64;
constexpr std::size_t kMostAbsences = 64;
/// A burst that was too short for a proof has a victim too, if one address has this much of it.
constexpr double kShareOfBurst = 0.75;
/// Less than this much traffic at the limit, or a window's if that is shorter, explains no alert.
constexpr Duration kLeastFlood = milliseconds(8);
/// Makes up for flood_in(), which looks for 0.8 of a limit.
constexpr double kUpToLimit = 1.25;
constexpr Duration kFirstPacketsLast = milliseconds(300);
/// By how much an alert may end after it was due to.
constexpr Duration kLateEnd = seconds(1);
/// By so much the meters and the samples may differ on the same traffic.
constexpr double kMismatch = 0.05;
constexpr double kDeviationsOfMismatch = 5;
/// An ingress that dies takes its last samples with it, and the meters are a little ahead of the others.
constexpr Duration kLostSamples = milliseconds(1500);

Time step_around(Time time) { return Time((time.time_since_epoch() + kStep - Duration(1)) / kStep * kStep); }

std::vector<Sample> in_order(std::vector<Sample> packets) {
  std::ranges::stable_sort(packets, {}, &Sample::time);
  return packets;
}

Extent extent_of(const Flood& flood) {
  return {std::min(flood.began + flood.wait, flood.last_over), flood.last_over, flood.reported};
}

/// In seconds at the limit: the traffic of the highest steps that together are as long as kLostSamples.
double most_lost(const RateCurve& rates, const Rate& limit) {
  std::vector<double> loads;
  std::ranges::transform(rates.steps(), std::back_inserter(loads),
                         [&](const Span& step) { return step.load.seconds_at(limit); });
  std::ranges::sort(loads, std::greater());
  loads.resize(std::min<std::size_t>(loads.size(), 1 + (kLostSamples / rates.step())));
  return std::reduce(loads.begin(), loads.end());
}

/// The flood in what the meters have counted beyond all that was sampled, which was published or passed an ingress that
/// is missing. The two date the same traffic a little differently, so only their totals tell whether there is more.
std::optional<Flood> flood_beyond(const Course& sampled, const RateCurve& metered, const Alert& alert,
                                  const Allowance& allowance) {
  const Rate& limit = allowance.limit;
  const SampledLoad counted = metered.total();
  const SampledLoad seen = sampled.rates.total().moved_by(kDeviationsOfMismatch);
  const SampledLoad surplus = SampledLoad::exactly(counted.packets.sum - ((1 + kMismatch) * seen.packets.sum),
                                                   counted.bits.sum - ((1 + kMismatch) * seen.bits.sum));
  RateCurve rates = metered;
  rates.subtract(sampled.rates);
  const std::optional<Span> over = rates.flood(limit);
  if (!over || surplus.packets.sum <= 0 || surplus.seconds_at(limit) <= Seconds(allowance.period).count() ||
      surplus.seconds_at(limit) < std::min(seen.seconds_at(limit), most_lost(rates, limit))) {
    return std::nullopt;
  }
  Flood flood{
      {over->begin, over->end, over->end}, {}, alert.rule, limit, over->load.rate_over(over->end - over->begin)};
  flood.peak = rates.peak();
  flood.course.rates = rates.between(over->begin, over->end);
  const std::vector<IngressShare> known = sampled.ingresses.shares();
  for (const auto& [replica, share] : alert.ingresses) {
    const auto part = std::ranges::find(known, replica, &IngressShare::replica);
    const double load = (share * counted.seconds_at(limit)) -
                        (part == known.end() ? 0 : (1 + kMismatch) * part->share * seen.seconds_at(limit));
    if (load > 0) {
      flood.course.ingresses.add(replica, load);
    }
  }
  return flood;
}

}  // namespace

int fit_of(const Extent& flood, Time raised, Time last_over) {
  if (flood.began - kStep > last_over || flood.reported < raised - kFlagLags) {
    return 0;
  }
  return flood.last_over >= raised - kFlagLags ? 2 : 1;
}

int Chronicle::Flag::fit(const Extent& flood) const {
  return fit_of(flood, began - lag, alert.active() ? Time::max() : last_over);
}

std::vector<Chronicle::Part> Chronicle::Flag::own(std::vector<Part> parts) const {
  int best = 1;
  for (const Part& part : parts) {
    best = std::max(best, fit(*part.flood));
  }
  std::erase_if(parts, [&](const Part& part) { return fit(*part.flood) < best; });
  return parts;
}

void Chronicle::Flag::describe(std::span<const Sample> packets, std::span<const Part> parts,
                               const UsualTraffic& usual) {
  const bool has_victims = std::ranges::any_of(parts, [](const Part& part) { return part.victim.has_value(); });
  std::set<Address> named;
  for (const auto& [flood, victim] : parts) {
    if (victim) {
      named.insert(*victim);
    } else if (has_victims && !flood->packets.empty()) {
      if (const Victim busiest = detector::describe(in_order(flood->packets), flood->limit).victims.at(0);
          busiest.share >= kShareOfBurst) {
        named.insert(busiest.address);
      }
    }
  }
  findings = std::make_shared<const Findings>(detector::describe(packets, limit, named, usual));
}

Chronicle::Chronicle(const std::optional<Prefix>& tracked, Terms terms, const Alert& first)
    : tracked_(tracked),
      terms_(std::move(terms)),
      opened_(first.started),
      proves_from_(raised_at(first) - std::max(terms_.allowance.period, kLookBack)) {
  flag(first);
}

void Chronicle::set_terms(const std::optional<Prefix>& tracked, Terms terms) {
  tracked_ = tracked;
  terms_ = std::move(terms);
  for (Host& host : std::views::values(hosts_)) {
    host.allowance.reset();
  }
}

void Chronicle::flag(const Alert& alert) {
  auto flag = std::ranges::find(flags_, alert.id, [](const Flag& it) { return it.alert.id; });
  if (flag == flags_.end()) {
    flag = flags_.insert(flag, {alert, ++numbers_, alert.rule, alert.limit, {}, raised_at(alert), raised_at(alert)});
  }
  flag->alert = alert;
  flag->lag = terms_.round_trip;
  flag->alert.metered = {};
  flag->last_over = std::max(flag->last_over, alert.last_over.value_or(Time::min()));
  flag->has_changed = true;
}

void Chronicle::count(const Span& sum) {
  Flag& flag = flags_.back();
  flag.metered.add(sum);
  flag.peak = highest(flag.peak, sum.load.rate_over(std::max(sum.end - sum.begin, kStep)));
  flag.has_changed = true;
  if (sum.load.surprise(flag.alert.limit, sum.end - sum.begin) > 0) {
    // A sum's span is at least as long as the time between two lists.
    flag.began = sum.begin < flag.began - (2 * kStep) ? sum.begin : flag.began;
    flag.last_over = flag.alert.active() ? std::max(flag.last_over, sum.end) : flag.last_over;
    flag.rule = flag.alert.rule;
    flag.limit = flag.alert.limit;
  }
  step_at(std::max(sum.end, taken_ + kStep)).sums.push_back(sum);
}

Chronicle::Step& Chronicle::step_at(Time time) {
  ++waiting_;
  return steps_[step_around(time)];
}

// A backlog takes its place by the time at which it passed, unless its ingress had already spoken for that time.
void Chronicle::hear(const SampledTraffic& sampled, Time from) {
  const auto step_for = [&](const std::optional<Address>& address, Time passed) {
    const Time time = std::max(passed, from + Duration(1));
    // An ingress may have had another prefix under this key.
    if (address && tracked_ && !tracked_->contains(*address)) {
      return static_cast<Step*>(nullptr);
    }
    if (time <= taken_) {
      miss(sampled.ingress, time - kStep, time);
    }
    return time <= taken_ ? nullptr : &step_at(time);
  };
  for (const auto& [address, span, delay] : sampled.shares) {
    const Span passed{span.begin, span.end - delay, span.load};
    if (Step* const step = step_for(address, passed.end)) {
      step->shares.emplace_back(address, Sighting{passed, span.end, sampled.ingress, lag_of(passed)});
    }
  }
  for (const Sample& packet : sampled.samples) {
    if (Step* const step = step_for(packet.destination(), packet.time - packet.delay)) {
      step->packets.emplace_back(sampled.ingress, packet);
    }
  }
  if ((sampled.has_gap && !only_address()) || sampled.has_claims) {
    step_at(std::max(from, taken_) + kStep).has_gap = true;
  }
}

void Chronicle::begin_samples(Time from) {
  if (from > proves_from_) {
    step_at(std::max(from, taken_) + kStep).has_gap = true;
  }
}

std::optional<Address> Chronicle::only_address() const {
  const bool is_one = tracked_ && tracked_->length() == tracked_->address().width();
  return is_one ? std::optional(tracked_->address()) : std::nullopt;
}

std::optional<Address> Chronicle::only_victim() const {
  const auto host = only_address() ? hosts_.find(tracked_->address()) : hosts_.end();
  return host != hosts_.end() && !host->second.finder.floods().empty() ? only_address() : std::nullopt;
}

void Chronicle::miss(std::uint16_t ingress, Time from, Time to) {
  if (to - from < kStep / 2) {
    return;
  }
  auto& absences = missing_[ingress];
  if (absences.size() < kMostAbsences && (absences.empty() || from > absences.back().second)) {
    absences.emplace_back(from, to);
  }
  absences.back() = {std::min(absences.back().first, from), std::max(absences.back().second, to)};
}

void Chronicle::advance(std::span<const Heard> ingresses, Time now) {
  heard_.assign(ingresses.begin(), ingresses.end());
  // A replica may have been given an input of which this one has yet to learn.
  Time heard = now < opened_ + kFirstPacketsLast ? Time{} : now;
  for (const Heard& ingress : ingresses) {
    heard = ingress.is_awaited ? std::min(heard, ingress.until) : heard;
  }
  while (!is_over_) {
    const Time first = steps_.empty() ? Time::max() : steps_.begin()->first;
    const Time next = taken_ == Time{} ? std::min(first, step_around(proves_from_)) : taken_ + kStep;
    TALLYCAST_ASSERT(next <= first);
    if (next > heard && (waiting_ <= kWaitingForRoom * room_ || next > now)) {
      return;
    }
    for (const Heard& ingress : ingresses) {
      miss(ingress.ingress, std::max(ingress.until, next - kStep), next);
    }
    taken_ = next;
    take(next == first ? std::move(steps_.extract(first).mapped()) : Step{});
    judge();
  }
}

void Chronicle::take(Step step) {
  waiting_ -= std::min(waiting_, step.shares.size() + step.packets.size() + step.sums.size() + (step.has_gap ? 1 : 0));
  waiting_ = steps_.empty() ? 0 : waiting_;
  std::ranges::stable_sort(step.shares, {}, [](const auto& share) { return share.second.ingress; });
  std::ranges::stable_sort(step.packets, {}, [](const auto& packet) { return packet.first; });
  for (const Span& sum : step.sums) {
    metered_.add(sum);
  }
  if (step.has_gap) {
    metered_ = {};
    sampled_ = {};
  }
  for (const auto& [address, passage] : step.shares) {
    whole_.add(passage);
    (address ? hosts_[*address].finder : unlisted_).add(passage);
    if (passage.reported >= proves_from_) {
      sampled_.add(passage, terms_.allowance.limit);
    }
  }
  for (const Sample& packet : std::views::values(step.packets)) {
    whole_.add(packet);
    const auto host = hosts_.find(packet.destination());
    (host != hosts_.end() ? host->second.finder : unlisted_).add(packet);
  }
}

Yardstick Chronicle::yardstick() const {
  return {&latest_alert().rule, terms_.allowance, terms_.window, terms_.hold, proves_from_, false, room_};
}

Yardstick Chronicle::yardstick_of(const Address& address, Host& host) const {
  if (!host.allowance) {
    host.allowance = terms_.of_part({address, address.width()}, terms_.allowance).allowance;
  }
  Yardstick by = yardstick();
  by.allowance = *host.allowance;
  by.needs_proof = true;
  return by;
}

Duration Chronicle::doubt() const { return terms_.allowance.period + (4 * kStep); }

void Chronicle::judge() {
  const Yardstick of_all = yardstick();
  whole_.judge(of_all);
  std::size_t victims = 0;
  bool goes_on = std::ranges::any_of(whole_.floods(), [&](const Flood& it) { return taken_ <= it.closes; });
  for (const Host& host : std::views::values(hosts_)) {
    victims += host.finder.floods().size();
  }
  for (auto& [address, host] : hosts_) {
    Yardstick by = yardstick_of(address, host);
    by.room = std::max(room_ / (1 + victims), kFewPackets);
    host.finder.judge(by);
    goes_on =
        goes_on || std::ranges::any_of(host.finder.floods(), [&](const Flood& it) { return taken_ <= it.closes; });
  }
  is_over_ = !goes_on && std::ranges::all_of(flags_, [&](const Flag& it) {
    return !it.alert.active() && taken_ > it.last_over + kStep;
  });
  find_first_packets(true);
  const Time settled = is_over_ ? Time::max() : taken_ - doubt();
  for (auto& [address, host] : hosts_) {
    host.finder.release(settled, yardstick_of(address, host), &rest_);
  }
  make_room();
  std::erase_if(unlisted_.loose_packets(), [&](const Sample& packet) {
    const auto host = victims == 0 ? hosts_.end() : hosts_.find(packet.destination());
    return host != hosts_.end() && !host->second.finder.floods().empty();
  });
  unlisted_.release(settled, of_all, &rest_);
  rest_.judge(of_all);
  rest_.release(taken_ - (2 * doubt()) - kLookBack, of_all, nullptr);
  whole_.release(taken_ - doubt() - kLookBack, of_all, nullptr);
}

void Chronicle::make_room() {
  std::erase_if(hosts_, [](const auto& it) { return it.second.finder.is_empty(); });
  if (hosts_.size() <= kHostsForRoom * room_) {
    return;
  }
  std::vector<std::pair<double, Address>> unproved;
  for (const auto& [address, host] : hosts_) {
    if (host.finder.floods().empty()) {
      unproved.emplace_back(host.finder.loose_load().seconds_at(terms_.allowance.limit), address);
    }
  }
  std::ranges::sort(unproved, std::greater());
  for (const auto& [load, address] : std::views::drop(unproved, static_cast<std::ptrdiff_t>(room_))) {
    hosts_.extract(address).mapped().finder.release(Time::max(), yardstick(), &unlisted_);
  }
}

bool Chronicle::is_active(const Flood& flood, Kind kind) const {
  return !is_over_ && taken_ <= flood.closes + (kind == Kind::kRest ? doubt() + kStep : Duration());
}

const Chronicle::Flag& Chronicle::flag_of(const Extent& flood) const {
  const Flag* best = &flags_.front();
  for (const Flag& flag : flags_) {
    const bool is_nearer = best->fit(flood) == 0 && flag.began <= flood.began;
    best = flag.fit(flood) > best->fit(flood) || is_nearer ? &flag : best;
  }
  return *best;
}

std::vector<Chronicle::Part> Chronicle::all_parts() const {
  std::vector<Part> parts;
  for (const auto& [address, host] : hosts_) {
    for (const Flood& flood : host.finder.floods()) {
      parts.push_back({&flood, address});
    }
  }
  std::ranges::transform(rest_.floods(), std::back_inserter(parts), [](const Flood& it) { return Part{&it}; });
  return parts;
}

void Chronicle::find_first_packets(bool only_final) {
  Time after;
  for (Flag& flag : flags_) {
    const bool is_final = is_over_ || taken_ >= raised_at(flag.alert) + kFirstPacketsLast;
    if (!flag.has_final_packets && (is_final || !only_final)) {
      flag.first_packets = first_packets(flag, after);
      flag.has_final_packets = is_final;
    }
    after = flag.last_over + kFlagLags;
  }
}

std::vector<Sample> Chronicle::first_packets(const Flag& flag, Time after) {
  // Without the ingresses that carry most of the flood, the packets would show its neighbours.
  double unheard = 0;
  for (const auto& [replica, share] : flag.alert.ingresses) {
    const auto heard = std::ranges::find(heard_, replica, &Heard::ingress);
    unheard += heard != heard_.end() && heard->until < raised_at(flag.alert) - kFlagLags ? share : 0;
  }
  if (unheard >= 0.5) {
    return {};
  }
  const Time until = step_around(raised_at(flag.alert) + kFirstPacketsLast);
  std::vector<Sample> packets = whole_.loose_packets();
  for (const Step& step : std::ranges::subrange(steps_.begin(), steps_.upper_bound(until)) | std::views::values) {
    std::ranges::copy(std::views::values(step.packets), std::back_inserter(packets));
  }
  std::erase_if(packets, [&](const Sample& packet) {
    const Time passed = is_flow(packet) ? packet.time : packet.time - packet.delay;
    return passed <= std::max(after, raised_at(flag.alert) - std::max(terms_.window, kLookBack)) ||
           (!flag.alert.active() && passed > flag.last_over + kFlagLags);
  });
  packets = in_order(std::move(packets));
  packets = with_flows_cut(packets, flag.limit).value_or(packets);
  const Seconds least = std::min(kLeastFlood, terms_.window * 4 / 5);
  // Steady traffic just under the limit would join a burst's stretch and outweigh it, so the limit itself comes first.
  for (const double times : {kUpToLimit, 1.0}) {
    const std::span<const Sample> flood =
        flood_in(packets, {times * flag.limit.bits_per_s, times * flag.limit.packets_per_s});
    if (!flood.empty() && span_of(flood).load.seconds_at(flag.limit) >= least.count()) {
      return {flood.begin(), flood.end()};
    }
  }
  return {};
}

bool Chronicle::is_news(std::uint64_t number, const Told& told, bool has_changed) {
  const auto [place, is_new] = told_.try_emplace(number, told);
  return std::exchange(place->second, told) != told || is_new || has_changed;
}

void Chronicle::tell_flag(Flag& flag, bool all, std::vector<AttackRecord>& news) {
  const std::vector<Part> parts = flag.own(all_parts());
  std::vector<Part> wholes;
  std::ranges::transform(whole_.floods(), std::back_inserter(wholes), [](const Flood& it) { return Part{&it}; });
  wholes = flag.own(std::move(wholes));

  flag.is_explained = flag.is_explained || !parts.empty();
  const bool is_active = !is_over_ && (flag.alert.active() || taken_ <= flag.last_over + (2 * doubt()));
  const bool has_changed = flag.has_changed || std::ranges::any_of(wholes, &Flood::has_changed, &Part::flood);
  const bool has_new_part = std::ranges::any_of(parts, [](const Part& part) { return part.flood->number == 0; });
  AttackRecord record{{flag.began, flag.last_over, flag.last_over}, Kind::kAlert, flag.number, flag.number};
  std::vector<Sample> first = std::exchange(flag.first_packets, {});
  record.packets = wholes.empty() ? std::move(first) : std::vector<Sample>();
  if (!is_news(flag.number, {is_active, flag.is_explained, !wholes.empty()},
               has_new_part || !record.packets.empty() || (all && has_changed))) {
    return;
  }
  flag.has_changed = false;
  record.began = wholes.empty() ? flag.began : Time::max();
  for (const Flood* const whole : wholes | std::views::transform(&Part::flood)) {
    std::ranges::copy(whole->packets, std::back_inserter(record.packets));
    record.began = std::min(record.began, extent_of(*whole).began);
    record.reported = record.last_over = std::max(record.last_over, whole->last_over);
  }
  record.packets = in_order(std::move(record.packets));
  if (!record.packets.empty()) {
    flag.describe(record.packets, parts, wholes.empty() ? UsualTraffic{} : wholes.front().flood->usual);
  }
  record.is_explained = flag.is_explained;
  record.alert = flag.alert;
  record.alert.rule = flag.rule;
  record.alert.limit = flag.limit;
  // An actor that heard nothing for a while learns of the end late.
  const Time due = record.last_over + terms_.hold + terms_.window;
  const Time ended = std::max(flag.alert.ended.value_or(due), record.last_over);
  record.alert.ended = ended > due + kLateEnd ? due : ended;
  if (is_active) {
    record.alert.ended.reset();
  }
  record.alert.peak = highest(flag.alert.peak, flag.peak);
  record.rates = flag.metered;
  record.is_metered = true;
  record.findings = flag.findings;
  record.missing = missing_in(record);
  news.push_back(std::move(record));
}

void Chronicle::tell_flood(Flood& flood, const std::optional<Address>& victim, bool all,
                           std::vector<AttackRecord>& news) {
  const Flag& flag = flag_of(flood);
  const Kind kind = victim ? Kind::kVictim : Kind::kRest;
  const bool is_active = this->is_active(flood, kind);
  // Samples are sure of a flood sooner than the meters, which alone say that the limit was passed.
  if (!victim && flood.number == 0 && flag.fit(flood) == 0) {
    return;
  }
  flood.number = flood.number == 0 ? ++numbers_ : flood.number;
  if (!is_news(flood.number, {is_active}, flood.has_changed && (all || !is_active))) {
    return;
  }
  flood.has_changed = false;
  AttackRecord& record = news.emplace_back(
      AttackRecord{extent_of(flood), kind, flood.number, flag.number, victim, false, flag.alert, flood.course.rates});
  record.packets = in_order(flood.packets);
  if (!record.packets.empty()) {
    const UsualTraffic usual = victim ? UsualTraffic{} : flood.usual;
    record.findings = std::make_shared<const Findings>(detector::describe(record.packets, flood.limit, {}, usual));
  } else if (victim) {
    record.findings = std::make_shared<const Findings>(Findings{{{*victim, 1}}});
  }
  // Where an exporter may hold its samples, their spans flatten a flood that their arrivals show whole.
  const bool is_held = flood.wait > kStep && !record.packets.empty();
  const auto by_arrivals = is_held ? rate_of(record.packets, Time::max()) : std::nullopt;
  Alert& alert = record.alert;
  alert.rule = flood.rule;
  alert.limit = flood.limit;
  alert.rate = flood.rate;
  alert.peak = highest(flood.best_peak(), by_arrivals.value_or(Rate{}));
  record.is_metered = counts_ && &flood == &*counts_;
  if (record.is_metered) {
    const auto [bits, packets] = highest(flag.alert.peak, flag.peak);
    alert.peak = {std::min(alert.peak.bits_per_s, bits), std::min(alert.peak.packets_per_s, packets)};
  }
  alert.ingresses = flood.course.ingresses.shares();
  alert.ended = is_active ? std::nullopt : std::optional(flood.resumes_by);
  record.missing = missing_in(record);
}

// With no other record, that of the alert has these counts.
void Chronicle::compare_counts() {
  if (metered_.empty() || std::ranges::none_of(flags_, &Flag::is_explained)) {
    return;
  }
  if (std::optional<Flood> flood = flood_beyond(sampled_, metered_, latest_alert(), terms_.allowance)) {
    // With one victim, this is no other flood. The two entries then overlap, and are listed as one.
    if (const auto whole = only_victim() ? flood_beyond({}, metered_, latest_alert(), terms_.allowance) : flood) {
      flood = whole;
    }
    flood->number = counts_ ? counts_->number : 0;
    flood->began = std::min(flood->began, counts_ ? counts_->began : Time::max());
    flood->closes = flood->resumes_by = flood->last_over + terms_.hold;
    counts_ = std::move(flood);
  }
}

// A flood that seems to begin just after an absence, or to end just before one, may have gone on within it.
std::vector<std::uint16_t> Chronicle::missing_in(const Extent& extent) const {
  std::vector<std::uint16_t> missing;
  for (const auto& [ingress, absences] : missing_) {
    if (std::ranges::any_of(absences, [&](const auto& it) {
          return it.first <= extent.last_over + kStep && it.second >= extent.began - (2 * kStep);
        })) {
      missing.push_back(ingress);
    }
  }
  return missing;
}

std::vector<AttackRecord> Chronicle::take_news(bool all) {
  std::vector<AttackRecord> news;
  if (all || flags_.back().findings->victims.empty()) {
    find_first_packets(false);
  }
  for (Flag& flag : flags_) {
    tell_flag(flag, all, news);
  }
  for (auto& [address, host] : hosts_) {
    std::ranges::for_each(host.finder.floods(), [&](Flood& flood) { tell_flood(flood, address, all, news); });
  }
  std::ranges::for_each(rest_.floods(), [&](Flood& flood) { tell_flood(flood, only_victim(), all, news); });
  if (all || is_over_) {
    compare_counts();
  }
  if (counts_) {
    tell_flood(*counts_, only_victim(), all, news);
  }
  for (Flood& flood : whole_.floods()) {
    flood.has_changed = flood.has_changed && !all;
  }
  forget();
  return news;
}

void Chronicle::touch() {
  const auto touch = [](FloodFinder& finder) {
    std::ranges::for_each(finder.floods(), [](Flood& flood) { flood.has_changed = true; });
  };
  std::ranges::for_each(flags_, [](Flag& flag) { flag.has_changed = true; });
  std::ranges::for_each(std::views::values(hosts_), touch, &Host::finder);
  touch(rest_);
}

// An alert's findings are of all its floods, so those stay for as long as it does, within the room for them.
void Chronicle::forget() {
  const Time oldest = taken_ - kFloodKept - (2 * doubt());
  for (; flags_.size() > 1 && !flags_.front().alert.active() && flags_.front().last_over < oldest; flags_.pop_front()) {
    told_.erase(flags_.front().number);
  }
  const auto forget = [&](FloodFinder& finder) {
    std::erase_if(finder.floods(), [&](const Flood& flood) {
      const bool is_needed = flags_.front().fit(flood) != 0 && told_.size() <= kFewPackets;
      return flood.closes < oldest && !is_needed && (told_.erase(flood.number), true);
    });
  };
  std::ranges::for_each(std::views::values(hosts_), forget, &Host::finder);
  forget(rest_);
  forget(whole_);
}

}  // namespace tallycast::detector
