#include "detector/proof/inquiry.hpp"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <utility>

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

constexpr std::size_t kSamplesPerAddress = 8;
/// A flood must not be called over because its ingress is slow to answer.
constexpr Duration kLateAnswer = std::chrono::seconds(1);
/// Samples older than this no longer describe the flood, unless there are hardly any others.
constexpr Duration kSamplesLast = std::chrono::seconds(2);
/// A first look reaches back at least this far before the alert.
constexpr Duration kLookBack = std::chrono::seconds(1);
constexpr int kHoldsKept = 3;
constexpr std::size_t kFewSamples = 64;
/// The share of the allowance from which a proof is near, and the surprise that tells that from one heavy sample.
constexpr double kNearProof = 0.2;
constexpr double kSurpriseOfHurry = 3;
/// A sampler that skips packets might miss a few of its strides, but not this many.
constexpr double kStridesNeverMissed = 64;

bool is_one_address(const Prefix& prefix) { return prefix.length() == prefix.address().width(); }

std::vector<Sample> filtered(std::span<const Sample> samples, const auto& keeps) {
  std::vector<Sample> kept;
  std::ranges::copy_if(samples, std::back_inserter(kept), [&](const Sample& one) { return keeps(one.destination()); });
  return kept;
}

}  // namespace

Inquiry::Inquiry(const std::optional<Prefix>& tracked, const Terms& terms, const Alert& alert)
    : tracked_(tracked), started_(alert.started) {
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
    if (!address || is_tracked(*address)) {
      sampled_ += span.load;
      whole_.evidence.add(span, grain());
      const double load = span.load.seconds_at(terms_.allowance.limit);
      if (judges_all()) {
        all_.evidence.add(span, grain());
        all_.carried.add(sampled.ingress, load);
        all_.carried_lately.add(sampled.ingress, load);
      }
      if (address) {
        Suspect& suspect = suspect_at(*address);
        suspect.evidence.add(span, grain());
        suspect.carried.add(sampled.ingress, load);
        suspect.carried_lately.add(sampled.ingress, load);
      }
    }
  }
  for (const Sample& sample : sampled.samples) {
    if (const Address address = sample.destination(); is_tracked(address)) {
      samples_.push_back(sample);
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
  const Rate& limit = terms_.allowance.limit;
  std::ranges::stable_sort(samples_, {}, &Sample::time);
  hold_ = usual_interval(samples_);
  looked_ = look.now;
  heard_until_ = look.heard_until;
  gap_until_ = std::exchange(has_gap_, false) ? look.now : gap_until_;
  claims_until_ = std::exchange(has_claims_, false) ? look.now : claims_until_;
  const Time known = std::max(look.heard_until, look.now - kLateAnswer - (kTripsOfPackets * terms_.round_trip));
  std::vector<Conviction> convictions;
  readings_.clear();
  in_a_hurry_ = false;
  for (auto& [address, suspect] : addresses_) {
    judge_address(address, suspect);
    in_a_hurry_ = in_a_hurry_ || (terms_.may_ban && is_near_proof(suspect));
    report(suspect, {address, address.width()}, known, convictions);
  }
  if (wants_counts() && look.heard_until > started_) {
    judge_counts(known);
  }
  if (judges_all()) {
    judge_all(known, convictions);
  }
  report_counts(known, convictions);
  whole_.flood->reach = std::max(whole_.flood->reach, hold_);
  const bool goes_on = whole_.evidence.follow(terms_.allowance, whole_.flood);
  reported_ = goes_on ? last_over() : reported_;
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
  const Rate& limit = suspect.terms.allowance.limit;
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
  }
}

Alert Inquiry::alert_for(const Conviction& conviction, Alert alert) const {
  const auto found = addresses_.find(conviction.prefix.address());
  if (found != addresses_.end() && is_one_address(conviction.prefix) && conviction.prefix != tracked_) {
    alert.started = std::max(alert.started, found->second.began);
    alert.rate = conviction.rate;
    alert.peak = highest(conviction.rate, conviction.proved);
    alert.ingresses = conviction.ingresses;
  }
  return alert;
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
      counted_ += is_compared ? sums_.front().load : SampledLoad{};
    }
  }
  const Rate& limit = terms_.allowance.limit;
  const double one_stride = SampledLoad::exactly(1, 8 * 1500).seconds_at(limit) * (stride_ - 1);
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
  const Rate& limit = suspect.terms.allowance.limit;
  if (!suspect.conviction) {
    const std::span<const Sample> stretch = since_onset(packets, limit);
    // Packets date a flood to the tick, while the spans of its proof reach back into the traffic before it.
    const Span& lead = suspect.flood->lead;
    Rate rate = lead.load.rate_over(lead.end - lead.begin);
    if (!stretch.empty()) {
      rate = highest(rate, rate_of(stretch, heard_until_).value_or(rate_of(stretch, Time::max()).value_or(rate)));
    }
    suspect.conviction = {
        .prefix = prefix,
        .rate = rate,
        .passed = suspect.terms.allowance,
        .proved_from = lead.begin,
        .findings = std::make_shared<const Findings>(stretch.empty() ? Findings{} : describe(stretch, limit))};
    suspect.began = stretch.empty() ? lead.begin : stretch.front().time;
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
  conviction.latest_ingresses = std::exchange(suspect.carried_lately, {}).shares();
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
    if (const std::optional<SampleEvidence::Flood> reading = suspect.evidence.reading(allowance.limit, terms_.window)) {
      readings_.push_back({.prefix = prefix,
                           .rate = reading->lead.load.rate_over(reading->lead.end - reading->lead.begin),
                           .passed = allowance,
                           .last_over = reading->last_over,
                           .report_due = reading->last_over + reading->lag,
                           .ingresses = suspect.carried.shares(),
                           .latest_ingresses = suspect.carried_lately.shares(),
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
    addresses_.erase(address);
  }
  for (Suspect* suspect : {&whole_, &all_, &counts_}) {
    suspect->evidence.trim(terms_.allowance, look.now);
  }
  std::erase_if(sums_, [&](const Span& sum) { return sum.end < look.now - kSamplesLast; });
  // A victim makes room for lighter floods, whose proofs take longer.
  if (samples_.size() > look.room) {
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
  }
}

}  // namespace tallycast::detector
