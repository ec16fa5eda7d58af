#include "detector/inputs/ipfix/ipfix_exporter.hpp"

#include <absl/hash/hash.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <ranges>

#include "detector/inputs/datagram_mark.hpp"
#include "detector/inputs/sflow.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::detector {
namespace {

constexpr std::size_t kMostDomains = 1024;
constexpr std::size_t kMostWaitingBytes = std::size_t{8} << 20U;
/// Routers repeat their templates at least twice in this time by default.
constexpr Duration kLongestWait = std::chrono::hours(1);
constexpr Duration kLongestWaitIfReplaced = std::chrono::minutes(5);
constexpr Duration kMemoEvery = std::chrono::seconds(1);
/// With less room left to all, only the routers that this replica is likely to hold next keep more datagrams.
constexpr std::size_t kSparesOfHeirs = std::size_t{32} << 20U;
/// An age is rounded up by up to this part of it, so that records share their intervals.
constexpr std::uint64_t kAgeRounding = 32;

/// A name is compared between processes, so it needs a hash with no seed.
constexpr std::uint64_t kNameFactor = 0x9E37'79B9'7F4A'7C15;

/// It leaves out the clock, which a router may read anew for each collector.
std::uint64_t name_of_datagram(Bytes bytes) {
  const DatagramMark mark = read_header(ExportProtocol::kIpfixOrNetflow, bytes).value_or(DatagramHeader{}).mark;
  return (mark.part * kNameFactor) + ((std::uint64_t{mark.number} << 32U) | mark.print);
}

Duration rounded_up(Duration age) {
  const auto exact = static_cast<std::uint64_t>(age.count());
  return Duration(exact | (std::bit_floor((exact / kAgeRounding) | 1U) - 1));
}

}  // namespace

FlowExporter::FlowExporter(const Router& router, RouterCounter& counter, FlowMemory& memory, Unwrapper& unwrapper)
    : router_(&router),
      counter_(&counter),
      memory_(&memory),
      unwrapper_(&unwrapper),
      decoder_(counter.declared(), memory.for_templates, memory.sessions),
      domain_quota_(kMostDomains - 1, memory.domains),
      waiting_quota_(kMostWaitingBytes, memory.for_waiting),
      spare_quota_(kMostWaitingBytes, memory.for_spares) {}

FlowExporter::Domain& FlowExporter::domain_of(const FlowHeader& header, Time now) {
  const std::pair name(header.version, header.domain);
  if (!domains_.empty() && !domains_.contains(name)) {
    if (!domain_quota_.take(1)) {
      const auto oldest = std::ranges::min_element(domains_, {}, [](const auto& one) { return one.second.heard; });
      if (now - oldest->second.heard < kLongestWait) {
        crowded_.note(now);
      }
      domains_.erase(oldest);
    }
  }
  // A flow's timeout is added to each of its own intervals. In the clock, it would prolong every doubt.
  const std::optional<Duration> hold = declared().sends == Sends::kFlows
                                           ? std::min(declared().timeout, std::optional(kStandardHold))
                                           : declared().timeout;
  Domain& domain = domains_.try_emplace(name, Domain{ExporterClock(hold)}).first->second;
  domain.clock.declare_hold(hold);
  domain.heard = now;
  return domain;
}

void FlowExporter::count(const FlowMessage& message, const RouterDatagram& delivery, Time now, TrafficTally& tally) {
  const FlowHeader& header = message.header;
  const auto& [address, port] = delivery.sender;
  const std::uint64_t hash = hash_of(delivery.bytes);
  RouterCopies& copies = tally.gates().copies_of(*router_);
  if (!std::exchange(address_, address) && declared().fixed_templates) {
    decoder_.recall(tally.memos()[address], header);
  }
  datagrams_.beat(now);
  traffic_.begin(now);
  // A copy must change nothing, or it could bring an old template back.
  if (copies.datagrams.exchange(absl::HashOf(hash, memory_, address.high, address.low, port), 0, now)) {
    tally.counters().flow_duplicates += message.has_records() ? 1 : 0;
    return;
  }
  DecodedFlows flows = decoder_.decode(message, port);
  if (flows.misfits != 0) {
    tally.counters().malformed += flows.misfits;
    legibility_.note_misfits(flows.misfits, now);
    traffic_.beat(now);
  }
  const bool is_all_read = flows.unread.empty() && flows.misfits == 0;
  Domain& domain = domain_of(header, now);
  domain.sequence.add(header, port, is_all_read ? std::optional(flows.size()) : std::nullopt, flows.templates, now);
  // NetFlow 9 numbers its datagrams, and the others their records.
  skipped_.note_arrived(header.version == 9 ? 1 : flows.size(), now);
  // IPFIX has no uptime, and that of NetFlow 9 may differ between a router's templates and its records.
  const auto clock_ms = static_cast<std::uint32_t>(header.unix_ms);
  const ExporterClock::Timing sent =
      domain.clock.date(clock_ms, domain.previous_ms.value_or(clock_ms), delivery.arrival);
  if (!flows.has_traffic()) {
    return;
  }
  traffic_.beat(now);
  const FlowSenders::Name sender{address, flows.origin.session->id, header.domain, port};
  const FlowSenders::Kin kin = counter_->senders().kin_of(sender);
  std::optional<FlowSenders::Kin> copied;
  if (const auto first = copies.datagrams.exchange(hash, kin, now)) {
    copied = static_cast<FlowSenders::Kin>(*first);
    copies.has_shown = true;
    ++tally.counters().flow_duplicates;
  } else {
    if (sent.is_late) {
      late_.note(now);
    }
    sift(flows.records, now, tally);
    const bool is_spare = delivery.ticket.may_inherit || delivery.ticket.fate == Fate::kOthers;
    const bool needs_name = is_spare || !flows.unread.empty();
    const std::uint64_t name = needs_name ? name_of_datagram(delivery.bytes) : 0;
    if (is_spare && header.version != kNetflow5) {
      keep_spare(message, {.origin = flows.origin, .came = delivery.arrival, .name = name},
                 delivery.ticket.may_inherit);
    }
    copied = count_or_keep(
        flows,
        {.origin = flows.origin,
         .came = delivery.arrival,
         .ticket = counter_->checked(delivery.ticket, copies, now),
         .name = name,
         .kin = kin},
        [&](const FlowRecord& record) { return date(record, sent, domain, now); }, now, tally);
  }
  counter_->senders().note(sender, copied, patience(), now);
  domain.previous_ms = clock_ms;
}

void FlowExporter::sift(std::vector<FlowRecord>& records, Time now, const TrafficTally& tally) {
  for (FlowRecord& record : records) {
    record.packet = record.is_header ? unwrapper_->unwrap(record.packet, tally) : record.packet;
    if (declared().samples == Samples::kArrivals && record.only_seems_to_depart()) {
      record.passage.way = MeasuredWay::kUnshown;
    }
    if (record.has_surplus) {
      surplus_.note(now);
    }
  }
  legibility_.note(records, now);
}

// Where the router may measure every packet, a record that names no sampler has passed none.
bool FlowExporter::lacks_rate(const FlowRecord& record) const {
  const auto [least, most] = declared().sampling;
  return record.packet.kind == Packet::Kind::kIp && !record.rate.is_known() && least != most &&
         !declared().multiplied && (least > 1 || record.sampler.value_or(0) != 0);
}

std::optional<FlowSenders::Kin> FlowExporter::first_to_bring(const FlowRecord& record, const Waiting& from,
                                                             RouterCopies& copies, Time now) const {
  const std::uint64_t hash = absl::HashOf(record.hash, record.is_reverse);
  const CopyStamp own{
      .way = static_cast<std::uint32_t>(absl::HashOf(this)), .uptime_ms = from.kin, .arrived = from.came};
  const CopyStamp first = copies.samples.exchange(hash, own, now).value_or(own);
  if (first.way == own.way || std::chrono::abs(own.arrived - first.arrived) >= kCopiesApart) {
    return std::nullopt;
  }
  copies.samples.exchange(hash, first, now);
  copies.has_shown = true;
  return first.uptime_ms;
}

std::optional<FlowSenders::Kin> FlowExporter::count_or_keep(const DecodedFlows& flows, Waiting waiting,
                                                            const std::function<Dating(const FlowRecord&)>& date_of,
                                                            Time now, TrafficTally& tally) {
  RouterCopies* const copies = router_->senders.size() > 1 ? &tally.gates().copies_of(*router_) : nullptr;
  std::optional<FlowSenders::Kin> copied;
  for (const FlowRecord& record : flows.records) {
    const bool is_first = record.counted_at == 0;
    if (const auto first =
            is_first && copies != nullptr ? first_to_bring(record, waiting, *copies, now) : std::nullopt) {
      copied = first;
      continue;
    }
    const bool waits = lacks_rate(record);
    const bool enters = (waits && !is_first) || counter_->count(record, date_of(record), waiting.ticket, now, tally);
    if (waits && enters) {
      FlowRecord& kept = waiting.records.emplace_back(record);
      kept.packet.captured = {};
      kept.counted_at = is_first ? declared().sampling.least : record.counted_at;
      lacks_rate_.note(waiting.came);
    }
  }
  tally.counters().flow_duplicates += copied ? 1 : 0;
  for (const FlowSet& set : flows.unread) {
    waiting.sets.emplace_back(set.template_id, std::vector(set.records.begin(), set.records.end()));
    lacks_template_.note(waiting.came);
  }
  if (waiting.sets.empty() && waiting.records.empty() && waiting.offered.empty()) {
    return copied;
  }
  if (waiting_quota_.take(waiting.bytes())) {
    waiting_.push_back(std::move(waiting));
  } else {
    give_up(waiting, tally);
  }
  return copied;
}

Dating FlowExporter::date(const FlowRecord& record, const ExporterClock::Timing& sent, const Domain& domain, Time now) {
  if (record.packet.kind != Packet::Kind::kIp) {
    return {};
  }
  const bool has_flows = declared().sends == Sends::kFlows;
  if (!has_flows && !record.is_header) {
    joined_.note(now);
    return {};
  }
  if (domain.clock.dates_nothing()) {
    untimed_.note(now);
    return {};
  }
  if (sent.dating == Dating{} && !domain.clock.is_untried()) {
    undated_.note(now);
  }
  // As under sFlow, a record with no age may have waited since before the previous datagram left.
  const bool has_age = record.age && !domain.clock.is_unusable();
  const Duration stated = record.age.value_or(record.length);
  const Duration timeout = has_flows ? declared().timeout.value_or(Duration{}) : Duration{};
  if (has_flows && stated > with_slack(timeout)) {
    longest_ = std::max(stated, overdue_.at(now) ? longest_ : Duration{});
    overdue_.note(now);
  }
  if (sent.dating == Dating{} || (!has_age && !domain.previous_ms)) {
    return {};
  }
  const bool is_trusted = has_age && declared().trust_flow_starts;
  const Duration own_part = is_trusted || stated > timeout ? rounded_up(stated) : timeout;
  const Time from = (has_age ? sent.earliest : sent.dating.from) - own_part;
  const Duration interval = has_age ? sent.dating.to - from : own_part + domain.clock.shortest_interval();
  if (interval >= kMaxInterval) {
    undated_.note(now);
    return {};
  }
  interval_.note(interval, now);
  return Dating::between(from, sent.dating.to);
}

std::size_t FlowExporter::Waiting::bytes() const {
  std::size_t sum = sizeof *this + (records.capacity() * sizeof(FlowRecord));
  for (const Sets* const some : {&sets, &offered}) {
    for (const auto& set : *some) {
      sum += (2 * sizeof set) + set.second.size();
    }
  }
  return sum;
}

std::uint64_t FlowExporter::Waiting::name_of(std::uint16_t template_id) const {
  return (name * kNameFactor) + template_id;
}

void FlowExporter::keep_spare(const FlowMessage& message, Waiting spare, bool is_likely_heir) {
  for (const FlowSet& set : message.sets) {
    if (!set.definition) {
      spare.sets.emplace_back(set.template_id, std::vector(set.records.begin(), set.records.end()));
    }
  }
  const bool may_grow = is_likely_heir || memory_->for_spares.left > kSparesOfHeirs;
  for (std::size_t freed = 0; !may_grow && freed < spare.bytes() && !spares_.empty();) {
    freed += drop_spare();
  }
  while (!spare_quota_.take(spare.bytes())) {
    if (spares_.empty()) {
      return;
    }
    drop_spare();
  }
  spares_.push_back(std::move(spare));
}

std::size_t FlowExporter::drop_spare() {
  const std::size_t bytes = spares_.front().bytes();
  spare_quota_.give(bytes);
  spares_.pop_front();
  return bytes;
}

// The holder's grant covered these, so their own tickets here, which left them to it, do not matter.
void FlowExporter::inherit(Bequest& bequest, Time now, TrafficTally& tally) {
  for (; !spares_.empty(); drop_spare()) {
    Waiting found = spares_.front();
    std::erase_if(found.sets, [&](const auto& set) { return !bequest.names.extract(found.name_of(set.first)); });
    bequest.sets -= std::min<std::uint64_t>(bequest.sets, found.sets.size());
    found.ticket = {.signals = false};
    retry(std::move(found), now, tally);
  }
}

void FlowExporter::close(TrafficTally& tally) {
  ExporterGate* const gate = tally.gates().gate_of(router_->name);
  if (gate == nullptr) {
    return;
  }
  // Another address of the router may have brought the same records, which have then counted.
  const bool has_names = router_->senders.size() == 1;
  for (Waiting& waiting : std::ranges::subrange(first_not_left(), waiting_.end())) {
    waiting.is_left = true;
    for (const std::uint16_t template_id : std::views::keys(waiting.sets)) {
      gate->estate.unread.push_back(
          {waiting.ticket, has_names ? std::optional(waiting.name_of(template_id)) : std::nullopt});
    }
    if (!waiting.records.empty()) {
      gate->estate.unread.push_back({waiting.ticket});
    }
    if (has_names && waiting.ticket.present_fate() != Fate::kOthers) {
      waiting.offered.swap(waiting.sets);
    }
  }
}

void FlowExporter::take_back(Bequest& answer) {
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    waiting_quota_.give(waiting.bytes());
    for (auto& set : std::exchange(waiting.offered, {})) {
      if (answer.names.extract(waiting.name_of(set.first))) {
        waiting.sets.push_back(std::move(set));
      }
    }
    if (waiting_quota_.take(waiting.bytes())) {
      waiting_.push_back(std::move(waiting));
    }
  }
  // Their template may have come meanwhile.
  tried_ = {};
}

void FlowExporter::give_up(const Waiting& waiting, TrafficTally& tally) const {
  // Its router may have moved since this replica undertook to count it.
  if (const std::optional<Fate> fate = waiting.ticket.present_fate();
      !waiting.is_left && (fate ? fate != Fate::kOthers : counter_->is_own())) {
    tally.counters().without_template += waiting.sets.size();
    tally.counters().without_rate += waiting.records.size();
  }
}

void FlowExporter::retry(Waiting waiting, Time now, TrafficTally& tally) {
  const auto sets = std::exchange(waiting.sets, {});
  std::vector<FlowSet> unread;
  unread.reserve(sets.size());
  for (const auto& [template_id, records] : sets) {
    unread.push_back({.template_id = template_id, .records = records});
  }
  DecodedFlows flows = decoder_.decode(unread, waiting.origin);
  tally.counters().malformed += flows.misfits;
  sift(flows.records, now, tally);
  // Another address may have brought these records so long ago that they are forgotten.
  if (router_->senders.size() > 1 && tally.gates().copies_of(*router_).has_forgotten(waiting.came) &&
      waiting.ticket.present_fate() != Fate::kOthers) {
    for (const FlowRecord& record : std::exchange(flows.records, {})) {
      counter_->count(record, {}, {.fate = Fate::kLeftOut, .signals = false}, now, tally);
    }
  }
  for (const FlowRecord& record : std::exchange(waiting.records, {})) {
    flows.records.emplace_back(record).rate = decoder_.rate_of(record, waiting.origin);
  }
  count_or_keep(flows, std::move(waiting), [](const FlowRecord&) { return Dating{}; }, now, tally);
}

void FlowExporter::follow_estate(Time now, TrafficTally& tally) {
  ExporterGate* const gate = tally.gates().gate_of(router_->name);
  if (gate != nullptr && !gate->estate.inherited.names.empty()) {
    inherit(gate->estate.inherited, now, tally);
  }
  if (gate != nullptr && std::exchange(answered_, gate->estate.returned.made) != gate->estate.returned.made) {
    take_back(gate->estate.returned);
  }
  // The router has gone to another replica, and may send no template here.
  if (gate != nullptr && gate->state() == ExporterGate::State::kOthers &&
      datagrams_.quiet_for(now) > router_->silent_after) {
    close(tally);
  }
}

void FlowExporter::sweep(Time now, TrafficTally& tally) {
  for (Domain& domain : std::views::values(domains_)) {
    if (const std::uint64_t missed = domain.sequence.take_missed(now); missed != 0) {
      tally.counters().flows_missed += missed;
      skipped_.note_lost(missed, now);
    }
  }
  if (address_ && (now >= next_memo_ || decoder_.revision() != tried_.first)) {
    next_memo_ = now + kMemoEvery;
    tally.memos()[*address_] = declared().fixed_templates ? decoder_.memos() : std::vector<FlowMemo>();
  }
  if (address_) {
    counter_->senders().sweep(*address_, patience(), now);
  }
  follow_estate(now, tally);
  while (!spares_.empty() && now - spares_.front().came > kLongestWait) {
    drop_spare();
  }
  // Nothing more is stated for a life that has ended.
  const auto is_hopeless = [now](const Waiting& waiting) {
    const FlowSession& session = *waiting.origin.session;
    return waiting.origin.moment.stamp < session.born ||
           now - waiting.came > (session.may_be_over ? kLongestWaitIfReplaced : kLongestWait);
  };
  for (; !waiting_.empty() && is_hopeless(waiting_.front()); waiting_.pop_front()) {
    waiting_quota_.give(waiting_.front().bytes());
    give_up(waiting_.front(), tally);
  }
  if (const auto first = first_not_left();
      first != waiting_.end() && (counter_->is_own() || first->ticket.present_fate() == Fate::kCounted)) {
    tally.gates().note_waiting(now);
  }
  if (const std::pair state(decoder_.revision(), declared().sampling); std::exchange(tried_, state) == state) {
    return;
  }
  lacks_template_ = lacks_rate_ = {};
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    waiting_quota_.give(waiting.bytes());
    retry(std::move(waiting), now, tally);
  }
}

}  // namespace tallycast::detector
