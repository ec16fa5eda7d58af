#include "detector/proof/inquiry.hpp"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <set>
#include <utility>

namespace tallycast::act {
namespace {

using ingest::Address;
using ingest::Prefix;
using ingest::Sample;
using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

constexpr std::size_t kSamplesPerAddress = 8;
/// A flood must not be called over because its ingress is slow to answer.
constexpr Duration kLateAnswer = std::chrono::seconds(1);
/// Samples older than this no longer describe the flood, unless there are hardly any others.
constexpr Duration kSamplesLast = std::chrono::seconds(2);
/// A first look reaches back at least this far before the alert.
constexpr Duration kLookBack = std::chrono::seconds(1);
/// The past is asked for once a large flood has been banned, is used when all answers should be in, and is kept for as
/// long as a proof may take.
constexpr Duration kPastWaits = milliseconds(300);
constexpr Duration kPastKept = std::chrono::seconds(30);
constexpr int kHoldsKept = 3;
constexpr std::size_t kFewSamples = 64;
/// Each record is described this often, or less often among many.
constexpr Duration kRecordLasts = std::chrono::seconds(1);
constexpr std::ptrdiff_t kFewRecords = 256;
/// The share of the allowance from which a proof is near, and the surprise that tells that from one heavy sample.
constexpr double kNearProof = 0.2;
constexpr double kSurpriseOfHurry = 3;
/// The start of the trace is chosen anew for this long. Then it takes a flood of some length, beyond doubt, to extend
/// it, because what is left after a blackhole is the neighbours' traffic.
constexpr Duration kFindingsSettle = milliseconds(300);
constexpr Duration kShortestLaterFlood = milliseconds(100);
/// Sums date a start to within this part of the period, and a step of their curve.
constexpr int kBlurInPeriod = 8;
/// The samples give an alert's plot if they have this much of what the meters counted, as for a flood that was flagged
/// late. From the second share on they give its ingresses, which the meters only estimate.
constexpr double kFullerThanMeters = 1.1;
constexpr double kAsFullAsMeters = 0.8;
constexpr double kShareOfBurst = 0.75;
constexpr double kNegligibleShare = 0.05;
/// Less than this much traffic at the limit, or a window's if that is shorter, explains no alert.
constexpr Duration kLeastFlood = milliseconds(8);
/// A sampler that skips packets might miss a few of its strides, but not this many.
constexpr double kStridesNeverMissed = 64;

bool is_one_address(const Prefix& prefix) { return prefix.length() == prefix.address().width(); }

std::vector<Sample> filtered(std::span<const Sample> samples, const auto& keeps) {
  std::vector<Sample> kept;
  std::ranges::copy_if(samples, std::back_inserter(kept), [&](const Sample& one) { return keeps(one.destination()); });
  return kept;
}

/// How long an exporter may have held the usual sample. A flow's traffic took all of its interval.
Duration usual_wait(std::span<const Sample> samples) {
  std::vector<Duration> waits;
  for (const Sample& sample : samples) {
    waits.push_back(is_flow(sample) ? Duration() : sample.time - sample.delay - sample.since);
  }
  const auto usual = waits.begin() + (std::ssize(waits) - 1) / 2;
  std::ranges::nth_element(waits, usual);
  return waits.empty() ? Duration() : *usual;
}

}  // namespace

Inquiry::Inquiry(const std::optional<Prefix>& tracked, const Terms& terms, const detect::Alert& alert)
    : tracked_(tracked), started_(alert.started), began_(alert.started) {
  set_terms(terms);
  whole_.flood = {.last_over = started_};
}

void Inquiry::set_terms(const Terms& terms) {
  terms_ = terms;
  const auto renew = [this](Suspect& suspect, const Prefix& prefix) {
    const OwnTerms before = std::exchange(suspect.terms, terms_of(prefix));
    const bool is_void =
        !before.allowance.covers(suspect.terms.allowance) || (suspect.terms.flowspec && !before.flowspec);
    if (is_void) {
      suspect = {.terms = suspect.terms, .evidence = std::move(suspect.evidence), .last_over = suspect.last_over};
    }
    return is_void;
  };
  for (auto& [address, suspect] : addresses_) {
    renew(suspect, {address, address.width()});
  }
  for (Suspect* const wide : {&all_, &counts_}) {
    if (renew(*wide, tracked_.value_or(kWholeSum))) {
      wide->evidence = {};
    }
  }
}

Inquiry::Suspect& Inquiry::suspect_at(const Address& address) {
  const auto [found, is_new] = addresses_.try_emplace(address);
  if (is_new) {
    found->second.terms = terms_of({address, address.width()});
  }
  return found->second;
}

bool Inquiry::wants_counts() const {
  return terms_.may_divert || (terms_.may_ban && (terms_.may_ban_prefix || is_one_address(*tracked_)));
}

bool Inquiry::judges_all() const {
  return terms_.may_divert || (terms_.may_ban && terms_.may_ban_prefix && !is_one_address(*tracked_));
}

bool Inquiry::is_victim(const Address& address) const {
  const auto found = addresses_.find(address);
  return found != addresses_.end() && found->second.flood;
}

void Inquiry::choose_by(const Sample& packet) {
  if (const auto own = addresses_.find(packet.destination()); own != addresses_.end() && own->second.choice) {
    own->second.choice->hear(packet);
  }
  if (all_.choice) {
    all_.choice->hear(packet);
  }
}

void Inquiry::hear(const SampledTraffic& sampled) {
  // An ingress may have had another prefix under this key.
  const auto is_tracked = [this](const Address& address) { return !tracked_ || tracked_->contains(address); };
  for (const auto& [address, span, delay] : sampled.shares) {
    const Span passed{span.begin, span.end - delay, span.load};
    if (!address || is_tracked(*address)) {
      sampled_ += span.load;
      whole_.evidence.add(span, grain());
      whole_.unrecorded.add(passed, sampled.ingress, terms_.allowance.limit);
      course_.rates.add(passed);
      const double load = span.load.seconds_at(terms_.allowance.limit);
      if (judges_all()) {
        all_.evidence.add(span, grain());
        all_.carried.add(sampled.ingress, load);
      }
      Suspect& suspect = address ? suspect_at(*address) : nameless_;
      if (address) {
        suspect.evidence.add(span, grain());
        suspect.carried.add(sampled.ingress, load);
      }
      suspect.unrecorded.add(passed, sampled.ingress, terms_.allowance.limit);
    }
  }
  for (const Sample& sample : sampled.samples) {
    if (const Address address = sample.destination(); is_tracked(address)) {
      samples_.push_back(sample);
      trace_.hear(sample);
      if (const auto record = records_.find(address); record != records_.end()) {
        record->second.trace.hear(sample);
      } else if (!tracked_ || !is_one_address(*tracked_)) {
        remainder_.trace().hear(sample);
      }
      choose_by(sample);
    }
  }
  stride_ = std::max(stride_, sampled.stride);
  if (sampled.has_claims) {
    has_claims_ = true;
    counted_.bits = {};
  }
  if (sampled.has_gap) {
    counts_.evidence = {};
    counted_ = {};
    has_gap_ = true;
  }
}

Time Inquiry::heard_from() const { return started_ - std::max(terms_.allowance.period, kLookBack); }

void Inquiry::hear_past(const SampledTraffic& sampled) {
  for (const auto& [address, span, delay] : sampled.shares) {
    const Span passed{span.begin, span.end - delay, span.load};
    whole_.past.add(passed);
    if (const auto suspect = address ? addresses_.find(*address) : addresses_.end(); suspect != addresses_.end()) {
      suspect->second.past.add(passed);
    }
  }
  past_samples_.insert(past_samples_.end(), sampled.samples.begin(), sampled.samples.end());
  std::ranges::stable_sort(past_samples_, {}, &Sample::time);
  past_heard_ = looked_;
}

void Inquiry::count(const Span& sum) {
  sums_.push_back(sum);
  if (const Duration length = sum.end - sum.begin; sum.load.surprise(terms_.allowance.limit, length) > 0) {
    next_sum_due_ = sum.end + length + length / 2;
  }
}

void Inquiry::flagged(Time time) {
  if (time > whole_.flood->last_over) {
    whole_.evidence.forget(time);
    whole_.flood->last_over = time;
  }
  is_calm_ = false;
}

std::vector<Conviction> Inquiry::judge(const Look& look) {
  const detect::Rate& limit = terms_.allowance.limit;
  std::ranges::stable_sort(samples_, {}, &Sample::time);
  hold_ = usual_interval(samples_);
  wait_ = usual_wait(samples_);
  looked_ = look.now;
  heard_until_ = look.heard_until;
  gap_until_ = std::exchange(has_gap_, false) ? look.now : gap_until_;
  claims_until_ = std::exchange(has_claims_, false) ? look.now : claims_until_;
  const Time known = std::max(look.heard_until, look.now - kLateAnswer);
  std::vector<Conviction> convictions;
  readings_.clear();
  in_a_hurry_ = false;
  const std::size_t recorded = records_.size();
  for (auto& [address, suspect] : addresses_) {
    judge_address(address, suspect);
    in_a_hurry_ = in_a_hurry_ || (terms_.may_ban && is_near_proof(suspect));
    report(suspect, {address, address.width()}, known, convictions);
  }
  use_past();
  describe_victims(look.now);
  if (records_.size() != recorded) {
    remainder_.trace().forget([this](const Address& address) { return records_.contains(address); });
  }
  review_remainder(settled());
  if (wants_counts() && look.heard_until > started_) {
    judge_counts(known);
  }
  if (judges_all()) {
    judge_all(known, convictions);
  }
  report_counts(known, convictions);
  whole_.flood->reach = std::max(whole_.flood->reach, hold_);
  const bool goes_on = whole_.evidence.follow(terms_.allowance, whole_.flood);
  follow_whole(goes_on);
  extend_trace(look.now);
  has_suspect_ = terms_.may_ban && (goes_on || (wants_counts() && counts_.evidence.excess(limit, known) > 0));
  is_calm_ = known > next_sum_due_ && whole_.evidence.has_calmed(*whole_.flood, limit, known) &&
             std::ranges::none_of(addresses_, [](const auto& it) { return it.second.flood.has_value(); }) &&
             std::ranges::none_of(convictions, &Conviction::lasting);
  if (!terms_.may_ban && !terms_.may_divert) {
    convictions.clear();
    readings_.clear();
  }
  return convictions;
}

bool Inquiry::is_near_proof(const Suspect& suspect) const {
  const detect::Rate& limit = suspect.terms.allowance.limit;
  return !suspect.flood &&
         suspect.evidence.excess(limit, looked_) > kNearProof * Seconds(terms_.allowance.period).count() &&
         suspect.evidence.total().surprise(limit, grain()) > kSurpriseOfHurry;
}

void Inquiry::judge_address(const Address& address, Suspect& suspect) {
  if (suspect.evidence.follow(suspect.terms.allowance, suspect.flood)) {
    suspect.last_over = suspect.flood->last_over;
    const auto is_its = [&](const Address& other) { return other == address; };
    const std::vector<Sample> packets = suspect.conviction ? std::vector<Sample>() : filtered(samples_, is_its);
    convict(suspect, Prefix(address, address.width()), packets);
    renew_record(address, suspect, packets);
  } else if (!suspect.flood && suspect.evidence.excess(suspect.terms.allowance.limit, looked_ - hold_) <= 0) {
    release(suspect, settled());
  }
}

Time Inquiry::settled() const { return looked_ - hold_ - std::min(terms_.allowance.period, kSamplesLast); }

// What trails a victim's flood, as after a stall, is not another flood.
void Inquiry::release(Suspect& suspect, Time time) {
  const Time from =
      suspect.last_over ? *suspect.last_over + std::max(terms_.hold, terms_.allowance.period) : Time::min();
  remainder_.add(suspect.unrecorded.rates.take_before(time).between(from, Time::max()));
  remainder_.add(std::exchange(suspect.unrecorded.ingresses, {}), looked_);
}

void Inquiry::review_remainder(Time settled) {
  release(nameless_, Time::max());
  remainder_.review({settled, terms_.allowance.limit, terms_.window, hold_, wait_});
}

void Inquiry::finish() {
  for (auto& [address, suspect] : addresses_) {
    if (!records_.contains(address)) {
      release(suspect, Time::max());
    }
  }
  review_remainder(looked_);
  remainder_.describe(terms_.allowance.limit);
}

Time Inquiry::onset_in(const RateCurve& rates, const detect::Rate& limit, Time until) const {
  return rates.onset(limit, until, std::min(terms_.hold, terms_.allowance.period) / 2 + wait_);
}

void Inquiry::add_past(Suspect& suspect, std::span<const Sample> packets, Time& began, RateCurve& rates, Trace& trace) {
  const detect::Rate& limit = &suspect == &whole_ ? terms_.allowance.limit : suspect.terms.allowance.limit;
  const RateCurve past = std::exchange(suspect.past, {});
  RateCurve all = past;
  all.add(rates.between(Time::min(), began + past.step()));
  const Time noticed = std::exchange(began, start_of(all, limit, began, began));
  if (began == noticed) {
    return;
  }
  rates.add(past.between(began - hold_, Time::max()));
  for (const Sample& packet : packets) {
    if (packet.time >= began) {
      trace.hear(packet);
    }
  }
  trace.learn_usual(packets, began);
  trace.extend_to(noticed, limit, terms_.allowance.period);
}

void Inquiry::use_past() {
  if (!past_heard_ || looked_ - *past_heard_ < kPastWaits) {
    return;
  }
  for (auto& [address, suspect] : addresses_) {
    const auto record = records_.find(address);
    if (looked_ - *past_heard_ > kPastKept) {
      suspect.past = {};
    } else if (record != records_.end() && !suspect.past.empty()) {
      const auto is_its = [&](const Address& other) { return other == record->first; };
      VictimRecord& own = record->second;
      add_past(suspect, filtered(past_samples_, is_its), own.began, own.course.rates, own.trace);
    }
  }
  if (!whole_.past.empty() && is_settled_) {
    add_past(whole_, past_samples_, began_, course_.rates, trace_);
  }
  if (looked_ - *past_heard_ > kPastKept) {
    past_samples_ = std::vector<Sample>();
    past_heard_.reset();
  }
}

Time Inquiry::start_of(const RateCurve& rates, const detect::Rate& limit, Time last_over, Time noticed) const {
  const Time onset = onset_in(rates, limit, last_over) + wait_;
  return onset < noticed - terms_.allowance.period / kBlurInPeriod - rates.step() ? onset : noticed;
}

Time Inquiry::end_of(const RateCurve& rates, const detect::Rate& limit, Time noticed) const {
  Time end = noticed;
  for (const Span& step : rates.steps()) {
    end = exceeds(step.load.rate_over(rates.step()), limit) ? step.end + wait_ : end;
  }
  return end < noticed - terms_.allowance.period / kBlurInPeriod - rates.step() ? end : noticed;
}

void Inquiry::follow_whole(bool goes_on) {
  const detect::Rate& limit = terms_.allowance.limit;
  const bool is_young = looked_ < started_ + kSamplesLast;
  if (is_young) {
    began_ =
        start_of(course_.rates, limit, end_of(course_.rates.between(Time::min(), started_), limit, started_), began_);
  }
  wants_past_ = is_young && looked_ > started_ + kPastWaits &&
                onset_in(course_.rates, limit, started_) < heard_from() + (started_ - heard_from()) / 2;
  if (goes_on || (is_young && began_ < started_)) {
    if (std::exchange(reported_, last_over()) != last_over()) {
      passed_ = std::max(passed_, end_of(whole_.unrecorded.rates, limit, reported_));
    }
    course_.ingresses.add(std::exchange(whole_.unrecorded, {}).ingresses);
  } else if (whole_.evidence.excess(limit, looked_ - hold_) <= 0) {
    whole_.unrecorded = {};
  }
}

Figures Inquiry::whole(const Course& metered) const {
  const detect::Rate& limit = terms_.allowance.limit;
  const Time began = first_found_ ? began_ : start_of(metered.rates, limit, started_, started_);
  Figures whole{began,
                passed_ < reported_ && last_over() < reported_ + kFindingsSettle ? passed_ : last_over(),
                {},
                metered,
                findings_};
  const RateCurve sampled = course_.rates.between(began - hold_, Time::max());
  const double seen = sampled.between(Time::min(), last_over()).total().seconds_at(limit);
  const double counted = metered.rates.between(Time::min(), last_over()).total().seconds_at(limit);
  if (began < started_ && seen > kFullerThanMeters * counted) {
    whole.course.rates = sampled;
  }
  // The first look has up to a period of ordinary traffic, which would outweigh a burst.
  if (seen > std::max(kAsFullAsMeters * counted, Seconds(terms_.allowance.period).count()) &&
      !course_.ingresses.shares().empty()) {
    whole.course.ingresses = course_.ingresses;
  }
  return whole;
}

std::optional<Figures> Inquiry::rest(const Course& metered) const {
  // The meters are ahead of the looks, and have traffic of which the samples are known to lack a part.
  const Time from = std::max(gap_until_, claims_until_) + metered.rates.step();
  const std::optional<Figures> unseen = flood_without_packets(
      {metered.rates.between(from, looked_ - kLateAnswer / 4), metered.ingresses},
      {course_.rates.between(from - metered.rates.step(), Time::max()), course_.ingresses}, terms_.allowance);
  std::optional<Figures> rest = remainder_.flood();
  if (!rest || !unseen) {
    return rest ? rest : unseen;
  }
  rest->began = std::min(rest->began, unseen->began);
  rest->last_over = std::max(rest->last_over, unseen->last_over);
  rest->peak = highest(rest->peak, unseen->peak);
  rest->course.add(unseen->course);
  return rest;
}

void Inquiry::renew_record(const Address& address, Suspect& suspect, std::span<const Sample> packets) {
  const auto [found, is_new] = records_.try_emplace(address);
  VictimRecord& record = found->second;
  const Time passed = end_of(suspect.unrecorded.rates, suspect.terms.allowance.limit, suspect.flood->last_over);
  if (is_new) {
    // The proof reaches back into the traffic before the flood, while the packets may not reach back far enough.
    const std::span<const Sample> flood = since_onset(packets, terms_.allowance.limit);
    record.began = std::max(started_, flood.size() < packets.size()
                                          ? flood.front().time
                                          : std::min(suspect.flood->lead.begin + hold_, suspect.flood->last_over));
    record.proved = looked_;
    RateCurve& rates = suspect.unrecorded.rates;
    record.began = start_of(rates, suspect.terms.allowance.limit, passed, record.began);
    rates = rates.between(record.began - hold_ - terms_.allowance.period / kBlurInPeriod, Time::max());
    record.rate = record.peak = suspect.conviction->rate;
    record.findings = suspect.conviction->findings;
    if (!flood.empty()) {
      record.trace.start_with(flood);
    }
    victims_.insert(address);
  }
  record.reported = suspect.flood->last_over;
  record.last_over = std::max(record.last_over, passed);
  record.peak = highest(record.peak, suspect.proof.most_within(terms_.window));
  record.peak = highest(record.peak, suspect.unrecorded.rates.peak());
  record.course.add(std::exchange(suspect.unrecorded, {}));
  record.peak = highest(record.peak, record.course.rates.peak());
  record.limit = suspect.terms.allowance.limit;
  record.trace.extend_to(record.reported, record.limit, terms_.window);
  suspect.conviction->findings = record.findings;
}

void Inquiry::describe_victims(Time now) {
  const Duration lasts = kRecordLasts * (1 + std::ssize(records_) / kFewRecords);
  for (auto& [address, record] : records_) {
    record.is_over = !is_victim(address) && now > record.reported + terms_.hold;
    if (record.is_over || now - record.described >= lasts ||
        (!is_victim(address) && record.described < record.reported)) {
      const std::span<const Sample> packets = record.trace.packets();
      record.findings = std::make_shared<const Findings>(packets.empty() ? Findings{{{address, 1}}}
                                                                         : describe(packets, terms_.allowance.limit));
      if (!packets.empty()) {
        record.peak = highest(record.peak, rate_of(packets, heard_until_).value_or(record.peak));
      }
      record.described = now;
    }
  }
}

// A sum's limit convicts no address, and nor does that of a prefix which is one victim.
void Inquiry::judge_all(Time known, std::vector<Conviction>& convictions) {
  if (terms_.may_divert || !terms_.may_ban_addresses) {
    convictions.clear();
    readings_.clear();
  }
  const Prefix prefix = tracked_.value_or(kWholeSum);
  if (all_.evidence.follow(all_.terms.allowance, all_.flood)) {
    convict(all_, prefix, tracked_ && !all_.conviction ? std::span(samples_) : std::span<const Sample>());
  }
  in_a_hurry_ = in_a_hurry_ || (tracked_ && is_near_proof(all_));
  report(all_, prefix, known, convictions);
}

void Inquiry::judge_counts(Time known) {
  for (; !sums_.empty() && sums_.front().end <= heard_until_; sums_.erase(sums_.begin())) {
    if (sums_.front().begin < claims_until_) {
      sums_.front().load.bits = {};
    }
    const bool is_compared = sums_.front().begin >= compared_from_;
    if (sums_.front().begin >= gap_until_ && !terms_.has_allowed_part && (is_compared || counts_.flood)) {
      counts_.evidence.add(sums_.front(), grain());
      counted_ += is_compared ? sums_.front().load : Load{};
    }
  }
  const detect::Rate& limit = terms_.allowance.limit;
  const double one_stride = Load::exactly(1, 8 * 1500).seconds_at(limit) * (stride_ - 1);
  const bool lack_packets =
      counted_.seconds_at(limit) > 2 * sampled_.seconds_at(limit) + kStridesNeverMissed * one_stride;
  // A flood is followed even while packets speak for it. Its counts would else pile up, and put off its calm.
  if ((lack_packets || counts_.flood) && counts_.evidence.follow(counts_.terms.allowance, counts_.flood)) {
    convict(counts_, tracked_.value_or(kWholeSum), {});
    counts_speak_ = counts_speak_ || counts_.flood->last_over > compared_from_;
  }
  counts_speak_ = counts_speak_ && lack_packets;
  // The packets of a flood that is over account for no later counts.
  if (!lack_packets && reported_ > compared_from_ && whole_.evidence.has_calmed(*whole_.flood, limit, known)) {
    compared_from_ = looked_;
    counted_ = sampled_ = {};
    stride_ = 1;
    if (!counts_.flood) {
      counts_.evidence = {};
    }
  }
}

void Inquiry::report_counts(Time known, std::vector<Conviction>& convictions) {
  std::vector<Conviction> own;
  report(counts_, tracked_.value_or(kWholeSum), known, own);
  if (!own.empty() && (counts_speak_ || counts_spoke_)) {
    convictions.emplace_back(own.front()).lasting = own.front().lasting && counts_speak_;
  }
  if (!own.empty() && !counts_speak_) {
    readings_.emplace_back(own.front()).is_proof = false;
  }
  counts_spoke_ = counts_speak_ = counts_speak_ && counts_.flood;
}

void Inquiry::convict(Suspect& suspect, const Prefix& prefix, std::span<const Sample> packets) {
  const detect::Rate& limit = suspect.terms.allowance.limit;
  if (!suspect.conviction) {
    const std::span<const Sample> stretch = since_onset(packets, limit);
    // Packets date a flood to the tick, while the spans of its proof reach back into the traffic before it.
    const Span& lead = suspect.flood->lead;
    detect::Rate rate = lead.load.rate_over(lead.end - lead.begin);
    if (!stretch.empty()) {
      rate = highest(rate, rate_of(stretch, heard_until_).value_or(rate_of(stretch, Time::max()).value_or(rate)));
    }
    suspect.conviction = {
        .prefix = prefix,
        .rate = rate,
        .passed = suspect.terms.allowance,
        .proved_from = lead.begin,
        .findings = std::make_shared<const Findings>(stretch.empty() ? Findings{} : describe(stretch, limit))};
    suspect.proof = {};
    suspect.choice.reset();
    // Among many victims, the packets of this one may be yet to come. Counts never have any.
    if (suspect.terms.flowspec && &suspect != &counts_) {
      suspect.choice.emplace(suspect.terms.allowance, packets, looked_);
      suspect.chosen_from = lead.begin;
    }
  }
  Conviction& conviction = *suspect.conviction;
  conviction.last_over = suspect.flood->last_over;
  conviction.report_due = conviction.last_over + suspect.flood->lag;
  conviction.ingresses = suspect.carried.shares();
  const auto& [begin, end, load] = suspect.flood->lead;
  suspect.proof.add({begin, end - Duration(1), load}, grain());
  suspect.proof.trim(suspect.terms.allowance, end);
  conviction.proved_from =
      std::max(conviction.proved_from, suspect.proof.proof_since(suspect.terms.allowance).value_or(Time::min()));
  conviction.proved = highest(conviction.proved, suspect.proof.most_within(suspect.terms.allowance.period));
  if (suspect.terms.flowspec && &suspect != &counts_) {
    choose_after_exemption(suspect, packets.empty() ? samples_ : packets);
  }
  if (suspect.terms.flowspec && suspect.choice) {
    suspect.choice->review(looked_, terms_.linger);
    conviction.filters = suspect.choice->filters();
    conviction.filters_seen = suspect.choice->seen();
    in_a_hurry_ = in_a_hurry_ || suspect.choice->is_open();
  }
  if (!suspect.terms.flowspec || (suspect.choice && !suspect.choice->is_open() && conviction.filters.empty())) {
    suspect.choice.reset();
  }
}

void Inquiry::choose_after_exemption(Suspect& suspect, std::span<const Sample> packets) {
  const Conviction& conviction = *suspect.conviction;
  const Time end = terms_.exempt_until(conviction.prefix);
  if (suspect.chosen_from <= end && end < conviction.proved_from) {
    std::vector<Sample> later = filtered(packets, [&](const Address& it) { return conviction.prefix.contains(it); });
    std::erase_if(later, [&](const Sample& it) { return it.time <= end; });
    suspect.choice.emplace(suspect.terms.allowance, later, looked_);
    suspect.chosen_from = conviction.proved_from;
  }
}

void Inquiry::report(Suspect& suspect, const Prefix& prefix, Time now, std::vector<Conviction>& convictions) {
  if (!suspect.conviction) {
    const Allowance& allowance = suspect.terms.allowance;
    if (const std::optional<Evidence::Flood> reading = suspect.evidence.reading(allowance.limit, terms_.window)) {
      readings_.push_back({.prefix = prefix,
                           .rate = reading->lead.load.rate_over(reading->lead.end - reading->lead.begin),
                           .passed = allowance,
                           .last_over = reading->last_over,
                           .report_due = reading->last_over + reading->lag,
                           .ingresses = suspect.carried.shares(),
                           .is_proof = false});
    }
    return;
  }
  suspect.conviction->lasting = !suspect.evidence.has_calmed(*suspect.flood, suspect.terms.allowance.limit, now);
  if (suspect.choice && !suspect.conviction->lasting) {
    suspect.choice->conclude();
    suspect.conviction->filters = suspect.choice->filters();
  }
  if (!suspect.choice || !suspect.choice->is_open()) {
    convictions.push_back(*suspect.conviction);
  } else {
    readings_.emplace_back(*suspect.conviction).is_proof = false;
  }
  if (!suspect.conviction->lasting) {
    suspect.conviction.reset();
    suspect.flood.reset();
    suspect.choice.reset();
  }
}

void Inquiry::make_room(const Look& look) {
  std::vector<std::pair<double, Address>> unproved;
  for (auto& [address, suspect] : addresses_) {
    suspect.evidence.trim(terms_.allowance, look.now);
    if (!suspect.flood) {
      unproved.emplace_back(suspect.evidence.total().seconds_at(terms_.allowance.limit), address);
    }
  }
  std::ranges::sort(unproved, std::greater());
  for (const auto& [load, address] :
       std::views::drop(unproved, static_cast<std::ptrdiff_t>(look.room / kSamplesPerAddress))) {
    release(addresses_.at(address), Time::max());
    addresses_.erase(address);
  }
  std::erase_if(records_, [](const auto& it) { return it.second.is_over; });
  for (VictimRecord& record : std::views::values(records_)) {
    record.trace.make_room(std::max(look.room / records_.size(), kFewSamples), look.now - kSamplesLast,
                           terms_.allowance.limit);
  }
  trace_.make_room(look.room, look.now - kSamplesLast - hold_, terms_.allowance.limit);
  remainder_.trace().make_room(look.room / 2, remainder_.oldest() - terms_.allowance.period, terms_.allowance.limit);
  for (Suspect* suspect : {&whole_, &all_, &counts_}) {
    suspect->evidence.trim(terms_.allowance, look.now);
  }
  std::erase_if(sums_, [&](const Span& sum) { return sum.end < look.now - kSamplesLast; });
  // A victim has packets of its own by now, so it makes room for lighter floods, whose proofs take longer.
  if (is_settled_ && samples_.size() > look.room) {
    const auto newer = samples_.end() - static_cast<std::ptrdiff_t>(look.room / 8);
    samples_.erase(
        std::remove_if(samples_.begin(), newer, [&](const Sample& it) { return is_victim(it.destination()); }), newer);
  }
  // A proof from held samples takes several holds, and the proof of a Flowspec rule needs the same packets.
  const auto recent =
      std::ranges::lower_bound(samples_, look.now - kSamplesLast - kHoldsKept * hold_, {}, &Sample::time);
  const std::size_t kept = std::min(std::max<std::size_t>(samples_.end() - recent, kFewSamples), look.room);
  if (samples_.size() > kept) {
    samples_.erase(samples_.begin(), samples_.end() - static_cast<std::ptrdiff_t>(kept));
    is_settled_ = first_found_.has_value();
  }
}

void Inquiry::extend_trace(Time now) {
  const detect::Rate& limit = terms_.allowance.limit;
  // The sums date the end of a short burst less finely than its packets did.
  const bool has_gone_on = is_settled_ && last_over() > trace_.packets().back().time + kShortestLaterFlood;
  trace_.extend_to(has_gone_on ? last_over() : Time::min(), limit, terms_.window);
  const std::span<const Sample> heard = is_settled_ ? trace_.waiting() : samples_;
  const std::optional<std::vector<Sample>> cut = with_flows_cut(heard, limit);
  const std::span<const Sample> flood = flood_in(cut ? std::span(*cut) : heard, limit);
  if (is_settled_ && !flood.empty() && is_sure_flood(span_of(flood), limit)) {
    trace_.extend_to(flood.back().time, limit, terms_.window);
  } else if (!is_settled_ && !flood.empty() &&
             span_of(flood).load.seconds_at(limit) >= Seconds(std::min(kLeastFlood, terms_.window * 4 / 5)).count()) {
    trace_.start_with(flood);
    first_found_ = first_found_.value_or(now);
    is_settled_ = now - *first_found_ > kFindingsSettle;
  }
  // A busy neighbour's traffic from before the alert looks like the start of the flood.
  if (!records_.empty() && !trace_.packets().empty() && trace_.packets().back().time >= started_ + terms_.window) {
    trace_.forget_before(started_ - terms_.window);
  }
}

std::span<const Sample> Inquiry::examine() {
  const detect::Rate& limit = terms_.allowance.limit;
  const std::span<const Sample> packets = trace_.packets();
  if (packets.empty()) {
    return {};
  }
  const auto keys = std::views::keys(records_);
  std::set<Address> named(keys.begin(), keys.end());
  Load of_all;
  Load of_others;
  for (const Sample& packet : packets) {
    of_all += Load::of(packet);
    if (const Address address = packet.destination(); victims_.contains(address)) {
      named.insert(address);
    } else {
      of_others += Load::of(packet);
    }
  }
  victims_ = named;
  remainder_.describe(limit);
  const std::optional<Figures>& rest = remainder_.flood();
  // A burst that was too short for a proof has a victim too, but busy neighbours are none.
  if (rest && !named.empty() && rest->findings->victims.front().share >= kShareOfBurst) {
    named.insert(rest->findings->victims.front().address);
  }
  has_only_victims_ = !rest && of_others.seconds_at({of_all.bits.sum, of_all.packets.sum}) < kNegligibleShare;
  findings_ = std::make_shared<const Findings>(describe(packets, limit, named, trace_.usual()));
  return packets;
}

}  // namespace tallycast::act
