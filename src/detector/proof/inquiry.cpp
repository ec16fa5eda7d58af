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
constexpr int kHoldsKept = 3;
/// No period is as long.
constexpr Seconds kMostVolume = std::chrono::hours(1);
constexpr std::size_t kFewSamples = 64;
/// Each record is described this often, or less often among many.
constexpr Duration kRecordLasts = std::chrono::seconds(1);
constexpr std::ptrdiff_t kFewRecords = 256;
constexpr Duration kOlderGap = milliseconds(2);
/// The share of the allowance from which a proof is near, and the surprise that tells that from one heavy sample.
constexpr double kNearProof = 0.2;
constexpr double kSurpriseOfHurry = 3;
/// The start of the trace is chosen anew for this long. Then it takes a flood of some length, beyond doubt, to extend
/// it, because what is left after a blackhole is the neighbours' traffic.
constexpr Duration kFindingsSettle = milliseconds(300);
constexpr Duration kShortestLaterFlood = milliseconds(100);
constexpr double kSurpriseOfLaterFlood = 8;
constexpr double kShareOfBurst = 0.75;
constexpr double kNegligibleShare = 0.05;
/// Less than this much traffic at the limit, or a window's if that is shorter, explains no alert.
constexpr Duration kLeastFlood = milliseconds(8);
/// A sampler that skips packets might miss a few of its strides, but not this many.
constexpr double kStridesNeverMissed = 64;

bool is_one_address(const Prefix& prefix) { return prefix.length() == prefix.address().width(); }

/// `own` has a figure wherever `wider` has.
detect::Rate tighter(const detect::Rate& wider, detect::Rate own) {
  for (const auto unit : {&detect::Rate::bits_per_s, &detect::Rate::packets_per_s}) {
    own.*unit = wider.*unit > 0 ? std::min(own.*unit, wider.*unit) : own.*unit;
  }
  return own;
}

std::vector<Sample> filtered(std::span<const Sample> samples, const auto& keeps) {
  std::vector<Sample> kept;
  std::ranges::copy_if(samples, std::back_inserter(kept), [&](const Sample& one) { return keeps(one.destination()); });
  return kept;
}

bool is_sure_flood(std::span<const Sample> flood, const detect::Rate& limit) {
  if (flood.empty()) {
    return false;
  }
  const auto [begin, end, load] = span_of(flood);
  return load.surprise(limit, end - begin + kShortestLaterFlood) >= kSurpriseOfLaterFlood;
}

}  // namespace

Inquiry::Inquiry(const std::optional<Prefix>& tracked, const Terms& terms, const detect::Alert& alert)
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
  for (Suspect* const wide : {&spread_, &sum_, &counts_}) {
    if (renew(*wide, wide->conviction ? wide->conviction->prefix : tracked_.value_or(kWholeSum))) {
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

bool Inquiry::is_victim(const Address& address) const {
  const auto found = addresses_.find(address);
  return found != addresses_.end() && found->second.flood;
}

void Inquiry::hear(const SampledTraffic& sampled) {
  // An ingress may have had another prefix under this key.
  const auto is_tracked = [this](const Address& address) { return !tracked_ || tracked_->contains(address); };
  for (const auto& [address, span] : sampled.shares) {
    if (!address || is_tracked(*address)) {
      sampled_ += span.load;
      whole_.evidence.add(span, grain());
      if (terms_.may_divert) {
        sum_.evidence.add(span, grain());
      }
      Suspect& suspect = address ? suspect_at(*address) : spread_;
      suspect.evidence.add(span, grain());
      suspect.carriers.add(sampled.ingress, span.load.seconds_at(terms_.allowance.limit));
    }
  }
  for (const Sample& sample : sampled.samples) {
    if (const Address address = sample.destination(); is_tracked(address)) {
      samples_.push_back(sample);
      trace_.hear(sample);
      if (const auto record = records_.find(address); record != records_.end()) {
        record->second.trace.hear(sample);
      }
      if (std::optional<FilterChoice>& choice = (is_victim(address) ? addresses_[address] : spread_).choice) {
        choice->hear(sample);
      }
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
  const auto& [limit, period, kind] = terms_.allowance;
  std::ranges::stable_sort(samples_, {}, &Sample::time);
  hold_ = usual_interval(samples_);
  looked_ = look.now;
  heard_until_ = look.heard_until;
  gap_until_ = std::exchange(has_gap_, false) ? look.now : gap_until_;
  claims_until_ = std::exchange(has_claims_, false) ? look.now : claims_until_;
  const Time known = std::max(look.heard_until, look.now - kLateAnswer);
  std::vector<Conviction> convictions;
  in_a_hurry_ = false;
  for (auto& [address, suspect] : addresses_) {
    judge_address(address, suspect);
    const detect::Rate& own = suspect.terms.allowance.limit;
    in_a_hurry_ = in_a_hurry_ || (terms_.may_ban && !suspect.flood &&
                                  suspect.evidence.excess(own, look.now) > kNearProof * Seconds(period).count() &&
                                  suspect.evidence.total().surprise(own, grain()) > kSurpriseOfHurry);
    report(suspect, known, convictions);
  }
  describe_victims(look.now);
  if (terms_.may_ban && terms_.may_ban_prefix && !judge_spread(Over::kHosts, look) &&
      tracked_->family() == ingest::Family::kIpv6) {
    judge_spread(Over::kAddresses, look);
  }
  if (wants_counts() && look.heard_until > started_) {
    judge_counts();
  }
  report(spread_, known, convictions);
  if (terms_.may_divert) {
    judge_sum(known, convictions);
  }
  report(counts_, known, convictions);
  const bool goes_on = whole_.evidence.follow(terms_.allowance, whole_.flood);
  extend_trace(look.now);
  has_suspect_ = terms_.may_ban && (goes_on || (wants_counts() && counts_.evidence.excess(limit, known) > 0));
  is_calm_ = known > next_sum_due_ && whole_.evidence.has_calmed(*whole_.flood, limit, known) &&
             std::ranges::none_of(addresses_, [](const auto& it) { return it.second.flood.has_value(); }) &&
             std::ranges::none_of(convictions, &Conviction::lasting);
  return terms_.may_ban || terms_.may_divert ? convictions : std::vector<Conviction>();
}

void Inquiry::judge_address(const Address& address, Suspect& suspect) {
  if (suspect.evidence.follow(suspect.terms.allowance, suspect.flood)) {
    suspect.last_over = suspect.flood->last_over;
    const auto is_its = [&](const Address& other) { return other == address; };
    const std::vector<Sample> packets = suspect.conviction ? std::vector<Sample>() : filtered(samples_, is_its);
    convict(suspect, Prefix(address, address.width()), packets);
    renew_record(address, suspect, packets);
  } else if (!suspect.flood && suspect.evidence.excess(suspect.terms.allowance.limit, looked_ - hold_) <= 0) {
    suspect.carriers = {};
  }
}

void Inquiry::renew_record(const Address& address, Suspect& suspect, std::span<const Sample> packets) {
  const auto [found, is_new] = records_.try_emplace(address);
  VictimRecord& record = found->second;
  if (is_new) {
    // The proof reaches back into the traffic before the flood, while the packets may not reach back far enough.
    const std::span<const Sample> flood = since_onset(packets, terms_.allowance.limit);
    record.began = std::max(started_, flood.size() < packets.size()
                                          ? flood.front().time
                                          : std::min(suspect.flood->lead.begin + hold_, suspect.flood->last_over));
    record.rate = record.peak = suspect.conviction->rate;
    record.findings = suspect.conviction->findings;
    if (!flood.empty()) {
      record.trace.start_with(flood);
    }
    victims_.insert(address);
  }
  record.last_over = suspect.flood->last_over;
  record.peak = highest(record.peak, suspect.proof.most_within(terms_.window));
  record.ingresses.add(std::exchange(suspect.carriers, {}));
  record.trace.extend_to(record.last_over);
  suspect.conviction->findings = record.findings;
}

void Inquiry::describe_victims(Time now) {
  const Duration lasts = kRecordLasts * (1 + std::ssize(records_) / kFewRecords);
  for (auto& [address, record] : records_) {
    record.is_over = !is_victim(address) && now > record.last_over + terms_.hold;
    if (record.is_over || now - record.described >= lasts ||
        (!is_victim(address) && record.described < record.last_over)) {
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

Prefix Inquiry::host_of(const Address& address) const {
  const auto found = addresses_.find(address);
  const unsigned length = found != addresses_.end() ? found->second.terms.host_length : 0;
  return {address, length > tracked_->length() ? length : address.width()};
}

bool Inquiry::judge_spread(Over over, const Look& look) {
  const detect::Rate& limit = terms_.allowance.limit;
  const auto name_of = [&](const Address& address) {
    return over == Over::kHosts ? host_of(address) : Prefix(address, address.width());
  };
  std::map<Prefix, Spread::Host> hosts;
  for (const auto& [address, suspect] : addresses_) {
    Spread::Host& host = hosts[name_of(address)];
    // A host that may have more than its whole prefix is no more a part of a spread flood than a victim is.
    host.allowance = {tighter(limit, suspect.terms.allowance.limit), terms_.allowance.period};
    host.traffic.add(suspect.evidence);
    if (suspect.last_over) {
      host.flooded_until =
          std::max(host.flooded_until, suspect.flood ? Time::max() : *suspect.last_over + terms_.allowance.period);
    }
  }
  const Spread spread(hosts, spread_.evidence, look.room / kSamplesPerAddress, {look.now, look.heard_until, hold_});
  const auto flood_under = [&](const Allowance& allowance) {
    Evidence sure = spread.sure();
    Evidence likely = spread.likely();
    sure.forget(spread_judged_until_);
    likely.forget(spread_judged_until_);
    std::optional<Evidence::Flood> flood = spread_.flood;
    return (flood || sure.proof_since(allowance)) && likely.follow(allowance, flood) ? flood : std::nullopt;
  };
  std::optional<Evidence::Flood> flood = flood_under(terms_.allowance);
  if (!flood) {
    return false;
  }
  std::vector<Sample> packets(older_samples_.begin(), older_samples_.end());
  packets.insert(packets.end(), samples_.begin(), samples_.end());
  std::erase_if(packets, [&](const Sample& it) { return !spread.counts(name_of(it.destination()), it.time); });
  std::ranges::stable_sort(packets, {}, &Sample::time);
  const std::span<const Sample> stretch = flood_in(packets, limit);
  // A slow answer stretches the spans of a victim until it seems light, but not the times of its packets.
  if (stretch.size() < kFewSamples / 2 || has_victim(stretch, limit, std::min(heard_until_, samples_.back().time))) {
    return false;
  }
  Prefix prefix = narrowest(stretch, limit);
  if (spread_.conviction && spread_.conviction->prefix.contains(prefix)) {
    prefix = spread_.conviction->prefix;
  }
  const OwnTerms own = terms_of(prefix);
  flood = own.allowance == terms_.allowance ? flood : flood_under(own.allowance);
  const auto holds_prefix = [&](const Sample& it) { return host_of(it.destination()).contains(prefix); };
  if (!flood || is_one_address(prefix) || (over == Over::kAddresses && std::ranges::none_of(stretch, holds_prefix))) {
    return false;
  }
  spread_.terms = own;
  spread_.flood = flood;
  spread_judged_until_ = flood->last_over;
  convict(spread_, prefix, packets);
  return true;
}

// A sum's limit convicts no address.
void Inquiry::judge_sum(Time known, std::vector<Conviction>& convictions) {
  convictions.clear();
  if (sum_.evidence.follow(terms_.allowance, sum_.flood)) {
    convict(sum_, kWholeSum, {});
  }
  report(sum_, known, convictions);
}

void Inquiry::judge_counts() {
  for (; !sums_.empty() && sums_.front().end <= heard_until_; sums_.erase(sums_.begin())) {
    if (sums_.front().begin < claims_until_) {
      sums_.front().load.bits = {};
    }
    if (sums_.front().begin >= gap_until_ && !terms_.has_allowed_part) {
      counts_.evidence.add(sums_.front(), grain());
      counted_ += sums_.front().load;
    }
  }
  const detect::Rate& limit = terms_.allowance.limit;
  const double one_stride = Load::exactly(1, 8 * 1500).seconds_at(limit) * (stride_ - 1);
  if (counted_.seconds_at(limit) <= 2 * sampled_.seconds_at(limit) + kStridesNeverMissed * one_stride) {
    return;
  }
  if (counts_.evidence.follow(counts_.terms.allowance, counts_.flood)) {
    convict(counts_, tracked_.value_or(kWholeSum), {});
  }
}

void Inquiry::convict(Suspect& suspect, const Prefix& prefix, std::span<const Sample> packets) {
  const detect::Rate& limit = suspect.terms.allowance.limit;
  if (!suspect.conviction || suspect.conviction->prefix != prefix) {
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
    had_wide_conviction_ = had_wide_conviction_ || !is_one_address(prefix);
    suspect.conviction->is_sifted = suspect.terms.flowspec;
    suspect.proof = {};
    suspect.choice.reset();
    // Among many victims, the packets of this one may be yet to come. Counts never have any.
    if (suspect.terms.flowspec && &suspect != &counts_) {
      suspect.choice.emplace(suspect.terms.allowance, packets, looked_, terms_.linger);
    }
  }
  Conviction& conviction = *suspect.conviction;
  conviction.last_over = suspect.flood->last_over;
  conviction.report_due = conviction.last_over + suspect.flood->lag;
  conviction.volume = std::chrono::duration_cast<Duration>(std::min(Seconds(suspect.flood->volume), kMostVolume));
  const auto& [begin, end, load] = suspect.flood->lead;
  suspect.proof.add({begin, end - Duration(1), load}, grain());
  suspect.proof.trim(suspect.terms.allowance, end);
  conviction.proved_from =
      std::max(conviction.proved_from, suspect.proof.proof_since(suspect.terms.allowance).value_or(Time::min()));
  conviction.proved = highest(conviction.proved, suspect.proof.most_within(suspect.terms.allowance.period));
  if (suspect.terms.flowspec && suspect.choice) {
    suspect.choice->review(looked_);
    conviction.filters = suspect.choice->filters();
    conviction.filters_seen = suspect.choice->seen();
    in_a_hurry_ = in_a_hurry_ || suspect.choice->is_open();
  }
  if (!suspect.terms.flowspec || (suspect.choice && !suspect.choice->is_open() && conviction.filters.empty())) {
    suspect.choice.reset();
  }
}

void Inquiry::report(Suspect& suspect, Time now, std::vector<Conviction>& convictions) {
  if (!suspect.conviction) {
    return;
  }
  suspect.conviction->lasting = !suspect.evidence.has_calmed(*suspect.flood, suspect.terms.allowance.limit, now);
  if (suspect.choice && !suspect.conviction->lasting) {
    suspect.choice->conclude();
    suspect.conviction->filters = suspect.choice->filters();
  }
  if (!suspect.choice || !suspect.choice->is_open()) {
    convictions.push_back(*suspect.conviction);
  }
  if (!suspect.conviction->lasting) {
    suspect.conviction.reset();
    suspect.flood.reset();
    suspect.choice.reset();
  }
}

void Inquiry::keep_some(std::span<const Sample> dropped) {
  const Time last = older_samples_.empty() ? dropped.front().time : older_samples_.back().time;
  const auto wanted = static_cast<std::size_t>(std::max<Duration::rep>((dropped.back().time - last) / kOlderGap, 1));
  const std::size_t stride = std::max<std::size_t>(dropped.size() / wanted, 1);
  for (std::size_t i = stride / 2; i < dropped.size(); i += stride) {
    older_samples_.emplace_back(dropped[i]).packets *= stride;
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
    spread_.evidence.add(addresses_.extract(address).mapped().evidence);
  }
  std::erase_if(records_, [](const auto& it) { return it.second.is_over; });
  for (VictimRecord& record : std::views::values(records_)) {
    record.trace.make_room(std::max(look.room / records_.size(), kFewSamples), look.now - kSamplesLast,
                           terms_.allowance.limit);
  }
  trace_.make_room(look.room, look.now - kSamplesLast - hold_, terms_.allowance.limit);
  thin(other_packets_, look.room, terms_.allowance.limit);
  for (Suspect* suspect : {&whole_, &spread_, &sum_, &counts_}) {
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
  if (terms_.may_ban_prefix && samples_.size() > kept) {
    keep_some(std::span(samples_).first(samples_.size() - kept));
  }
  while (!older_samples_.empty() &&
         (older_samples_.size() > look.room / 2 || older_samples_.front().time < look.now - kSamplesLast)) {
    older_samples_.pop_front();
  }
  if (samples_.size() > kept) {
    samples_.erase(samples_.begin(), samples_.end() - static_cast<std::ptrdiff_t>(kept));
    is_settled_ = first_found_.has_value();
  }
}

void Inquiry::extend_trace(Time now) {
  const detect::Rate& limit = terms_.allowance.limit;
  // The sums date the end of a short burst less finely than its packets did.
  const bool has_gone_on = is_settled_ && last_over() > trace_.packets().back().time + kShortestLaterFlood;
  trace_.extend_to(has_gone_on ? last_over() : Time::min());
  const std::span<const Sample> flood = flood_in(is_settled_ ? trace_.waiting() : samples_, limit);
  if (is_settled_ && is_sure_flood(flood, limit)) {
    trace_.extend_to(flood.back().time);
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
  std::vector<Sample> others;
  Load of_all;
  Load of_others;
  for (const Sample& packet : packets) {
    of_all += Load::of(packet);
    if (const Address address = packet.destination(); victims_.contains(address)) {
      named.insert(address);
    } else {
      others.push_back(packet);
      of_others += Load::of(packet);
    }
  }
  // A much larger flood thins an earlier one out of the trace, so its packets are kept apart.
  const std::vector<Sample> earlier =
      filtered(other_packets_, [this](const Address& address) { return !victims_.contains(address); });
  other_packets_.clear();
  for (const std::span<const Sample> flood : {flood_in(earlier, limit), flood_in(others, limit)}) {
    if (is_sure_flood(flood, limit) && (other_packets_.empty() || flood.back().time > other_packets_.back().time)) {
      other_packets_.assign(flood.begin(), flood.end());
    }
  }
  had_record_ = had_record_ || !victims_.empty();
  victims_ = named;
  other_flood_ = had_wide_conviction_ ? std::optional(OtherFlood{}) : std::nullopt;
  if (had_record_ && !other_packets_.empty()) {
    const auto [begin, end, load] = span_of(other_packets_);
    other_flood_ = {describe(other_packets_, limit), load.rate_over(end - begin)};
    // A burst that was too short for a proof has a victim too, but busy neighbours are none.
    std::vector<Victim>& victims = other_flood_->findings.victims;
    std::erase_if(victims, [](const Victim& victim) { return victim.share < kShareOfBurst; });
    std::ranges::transform(victims, std::inserter(named, named.end()), &Victim::address);
  }
  has_only_victims_ = !other_flood_ && of_others.seconds_at({of_all.bits.sum, of_all.packets.sum}) < kNegligibleShare;
  findings_ = std::make_shared<const Findings>(describe(packets, limit, named));
  return packets;
}

}  // namespace tallycast::act
