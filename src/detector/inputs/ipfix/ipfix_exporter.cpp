#include "detector/inputs/ipfix/ipfix_exporter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <ranges>

#include "tallycast/rates.hpp"

namespace tallycast::ingest {
namespace {

constexpr std::size_t kMostDomains = 128;
constexpr std::size_t kMostWaitingBytes = std::size_t{8} << 20U;
/// Routers repeat their templates at least twice in this time by default.
constexpr Duration kLongestWait = std::chrono::hours(1);
/// An hour at over 2 Tbit/s. More is damage, which would stay in the totals for good.
constexpr std::uint64_t kMostBytesInFlow = std::uint64_t{1} << 50U;
/// An age is rounded up by up to this part of it, so that records share their intervals.
constexpr std::uint64_t kAgeRounding = 32;

Duration rounded_up(Duration age) {
  const auto exact = static_cast<std::uint64_t>(age.count());
  return Duration(exact | (std::bit_floor((exact / kAgeRounding) | 1U) - 1));
}

void set_rate(FlowRecord& record, std::uint32_t rate) {
  record.rate = rate;
  if (record.packet.rest_of_flow.bytes > kMostBytesInFlow / std::max(rate, 1U)) {
    record.packet = {.kind = Packet::Kind::kMalformed};
  }
}

bool lacks_rate(const FlowRecord& record) { return record.rate == 0 && record.packet.kind == Packet::Kind::kIp; }

}  // namespace

FlowExporter::FlowExporter(const ExporterOptions& options, FlowMemory& memory, Unwrapper& unwrapper)
    : options_(&options),
      unwrapper_(&unwrapper),
      decoder_(memory.for_templates),
      waiting_quota_(kMostWaitingBytes, memory.for_waiting) {}

FlowExporter::Domain& FlowExporter::domain_of(const FlowHeader& header, Time now) {
  const std::pair name(header.version, header.domain);
  if (domains_.size() == kMostDomains && !domains_.contains(name)) {
    domains_.erase(std::ranges::min_element(domains_, {}, [](const auto& one) { return one.second.heard; }));
  }
  Domain& domain = domains_.try_emplace(name, Domain{ExporterClock(options_->hold)}).first->second;
  domain.clock.declare_hold(options_->hold);
  domain.heard = now;
  return domain;
}

void FlowExporter::count(const FlowArrival& arrival, Time now, const std::function<ExporterGate*()>& gate,
                         Tally& tally) {
  const FlowHeader& header = arrival.message.header;
  datagrams_.beat(now);
  traffic_.begin(now);
  std::optional<DecodedFlows> flows = decoder_.decode(arrival.message, arrival.port);
  if (!flows) {
    ++tally.counters().malformed;
    legibility_.note({.malformed = 1}, now);
    traffic_.beat(now);
    return;
  }
  const bool has_traffic = !flows->records.empty() || !flows->unread.empty();
  const auto size = static_cast<std::uint32_t>(flows->records.size() - flows->reverses + flows->options);
  Domain& domain = domain_of(header, now);
  const FlowSequence::Place place = domain.sequence.add(
      header, arrival.port, flows->unread.empty() ? std::optional(size) : std::nullopt, has_traffic, now);
  // IPFIX has no uptime, and that of NetFlow 9 may differ between a router's templates and its records.
  const auto clock_ms = static_cast<std::uint32_t>(header.unix_ms);
  const ExporterClock::Timing sent = domain.clock.date(clock_ms, domain.previous_ms.value_or(clock_ms), arrival.time);
  ExporterGate* const own_gate = has_traffic ? gate() : nullptr;
  if (own_gate == nullptr) {
    return;
  }
  traffic_.beat(now);
  const std::optional<std::uint64_t> earlier_sender =
      tally.recent_datagrams().exchange(arrival.hash, arrival.sender_hash);
  tally.counters().flow_duplicates += earlier_sender ? 1 : 0;
  if (earlier_sender == arrival.sender_hash) {
    return;
  }
  if (sent.is_late) {
    late_.note(now);
  }
  own_gate->hear({header.domain, header.sequence, clock_ms, place.is_numbered ? arrival.hash ^ arrival.sender_hash : 0},
                 arrival.time,
                 {place.run, place.is_first, domain.clock.is_unusable(), domain.clock.settled_boot(), place.unused});
  own_gate->note_port(header.domain, arrival.time);
  // It came from another address too. Both gates have heard it, so that neither's next owner counts it.
  if (earlier_sender) {
    domain.previous_ms = clock_ms;
    return;
  }

  sift(flows->records, arrival.time, now, tally);
  for (const FlowRecord& record : flows->records | std::views::filter(std::not_fn(lacks_rate))) {
    tally.count_at(*own_gate, date(record, sent, domain, now), record.packet, record.rate,
                   {.proves = !record.has_doubtful_rate});
    if (own_gate->passes() && record.packet.kind == Packet::Kind::kIp) {
      own_gate->prints().add(header.unix_ms, record.hash);
    }
  }
  domain.previous_ms = clock_ms;
  if (own_gate->passes() || own_gate->may_pass_later()) {
    keep({.header = header,
          .port = arrival.port,
          .came = arrival.time,
          .tenure = own_gate->passes() ? std::nullopt : std::optional(own_gate->tenure())},
         *flows, tally);
  }
}

bool FlowExporter::contradicts_input(Time now) const {
  return lower_rate_ && lower_rate_->first < options_->sampling && now - lower_rate_->second < kLongestWait;
}

// Routers repeat their options as often as their templates. So until a template has come twice, its router may yet
// state a lower rate than the input does.
void FlowExporter::settle_rate(FlowRecord& record, Time now) {
  const std::uint32_t stated = options_->sampling;
  if (record.rate != 0 && record.rate < stated) {
    lower_rate_ = {record.rate, now};
  }
  if (lacks_rate(record) && stated > 1 && (!record.has_old_template || contradicts_input(now))) {
    record.has_doubtful_rate = true;
    doubted_.note(now);
  }
  set_rate(record, record.rate != 0 ? record.rate : stated);
}

void FlowExporter::sift(std::vector<FlowRecord>& records, Time came, Time now, const Tally& tally) {
  Legibility::Frames kinds;
  for (FlowRecord& record : records) {
    settle_rate(record, now);
    record.packet = record.is_header ? unwrapper_->unwrap(record.packet, tally) : record.packet;
    kinds.add(record.packet.kind);
  }
  legibility_.note(kinds, now);
  std::erase_if(records, [&](const FlowRecord& record) {
    if (record.packet.kind != Packet::Kind::kIp) {
      return false;
    }
    const Time began = came - record.age.value_or(record.length + options_->hold.value_or(kStandardHold));
    const auto outcome = directions_.at(raw(record.packet.destination.family)).add(record, began - kStandardHold, came);
    if (outcome == FlowDirections::Outcome::kMayRepeat) {
      counted_half_.note(now);
    }
    return outcome != FlowDirections::Outcome::kCounts;
  });
}

Dating FlowExporter::date(const FlowRecord& record, const ExporterClock::Timing& sent, const Domain& domain, Time now) {
  if (record.packet.kind != Packet::Kind::kIp) {
    return {};
  }
  sampling_.note(record.rate, now);
  if (domain.clock.dates_nothing() || (!record.age && !record.is_header && !options_->hold)) {
    untimed_.note(now);
    return {};
  }
  // As under sFlow, a record with no age may have waited since before the previous datagram left.
  const bool has_age = record.age && !domain.clock.is_unusable();
  if (sent.dating == Dating{} || (!has_age && !domain.previous_ms)) {
    return {};
  }
  const Duration own_part = rounded_up(record.age.value_or(record.length));
  const Time from = (has_age ? sent.earliest : sent.dating.from) - own_part;
  const Duration interval = has_age ? sent.dating.to - from : own_part + domain.clock.shortest_interval();
  if (interval >= kMaxInterval) {
    too_old_.note(now);
    return {};
  }
  interval_.note(interval, now);
  return Dating::between(from, sent.dating.to);
}

std::size_t FlowExporter::Waiting::bytes() const {
  std::size_t sum = sizeof *this + (records.capacity() * sizeof(FlowRecord));
  for (const auto& set : sets) {
    sum += (2 * sizeof set) + set.second.size();
  }
  return sum;
}

void FlowExporter::Waiting::give_up(TrafficCounters& counters) const {
  counters.without_template += sets.size();
  counters.without_rate += records.size();
}

void FlowExporter::keep(Waiting waiting, const DecodedFlows& flows, Tally& tally) {
  for (const FlowSet& set : flows.unread) {
    waiting.sets.emplace_back(set.template_id, std::vector(set.records.begin(), set.records.end()));
    lacks_template_.note(waiting.came);
  }
  for (const FlowRecord& record : flows.records | std::views::filter(lacks_rate)) {
    waiting.records.emplace_back(record).packet.captured = {};
    lacks_rate_.note(waiting.came);
  }
  if (waiting.sets.empty() && waiting.records.empty()) {
    return;
  }
  if (!waiting_quota_.take(waiting.bytes())) {
    waiting.give_up(tally.counters());
    return;
  }
  awaits_gate_ = awaits_gate_ || waiting.tenure;
  waiting_.push_back(std::move(waiting));
}

void FlowExporter::retry(Waiting waiting, Time now, Tally& tally) {
  const auto sets = std::exchange(waiting.sets, {});
  FlowMessage message{waiting.header};
  for (const auto& [template_id, records] : sets) {
    message.sets.push_back({.template_id = template_id, .records = records});
  }
  std::optional<DecodedFlows> decoded = decoder_.decode(message, waiting.port);
  tally.counters().malformed += decoded ? 0 : 1;
  DecodedFlows flows = std::move(decoded).value_or(DecodedFlows{});
  sift(flows.records, waiting.came, now, tally);
  for (const FlowRecord& record : std::exchange(waiting.records, {})) {
    set_rate(flows.records.emplace_back(record), decoder_.rate_of(record, waiting.header, waiting.port));
  }
  for (const FlowRecord& record : flows.records | std::views::filter(std::not_fn(lacks_rate))) {
    tally.date({});
    tally.count(record.packet, record.rate);
  }
  waiting.tenure.reset();
  keep(std::move(waiting), flows, tally);
}

void FlowExporter::sweep(Time now, const ExporterGate* gate, Tally& tally) {
  for (Domain& domain : std::views::values(domains_)) {
    if (const std::uint64_t missed = domain.sequence.take_missed(now); missed != 0) {
      tally.counters().flows_missed += missed;
      skipped_.note(now);
    }
  }
  for (; !waiting_.empty() && now - waiting_.front().came > kLongestWait; waiting_.pop_front()) {
    waiting_quota_.give(waiting_.front().bytes());
    waiting_.front().give_up(tally.counters());
  }
  is_left_ = gate != nullptr && gate->state() == ExporterGate::State::kShut;
  if (gate == nullptr || gate->state() == ExporterGate::State::kWaiting) {
    return;
  }
  const bool has_news = std::exchange(tried_revision_, decoder_.revision()) != decoder_.revision();
  if (!std::exchange(awaits_gate_, false) && !has_news) {
    return;
  }
  lacks_template_ = lacks_rate_ = doubted_ = {};
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    waiting_quota_.give(waiting.bytes());
    if (waiting.tenure.value_or(gate->tenure()) == gate->tenure()) {
      retry(std::move(waiting), now, tally);
    }
  }
}

void FlowExporter::add_losses(Time now, const std::function<void(std::string_view, std::string_view)>& add) const {
  // A router may send all its records in one batch for each timeout.
  if (traffic_.overdue(now) && traffic_.quiet_for(now) > 2 * interval()) {
    add("ipfix_silent", traffic_.beaten() ? "has stopped sending records. Check it, and the path from it."
                                          : "sends only templates and options. Turn its export on for its ports.");
  } else if (legibility_.poor(now) && !traffic_.overdue(now)) {
    add("ipfix_unreadable",
        "sends records that cannot be read, and are not counted. Have it send each flow's destination address and its "
        "new bytes and packets, or sampled headers. Biflows must follow RFC 5103.");
  }
  if (lacks_template_.at(now)) {
    add("ipfix_no_template",
        "sends records whose template has not come, so they raise no alert. Have it repeat its templates every few "
        "seconds.");
  }
  if (lacks_rate_.at(now)) {
    add("ipfix_no_rate",
        "has not said how it samples, so its records are not counted. Have it repeat its sampling options every few "
        "seconds, or set sampling in its [[input]], to 1 if it measures every packet.");
  }
  if (skipped_.at(now)) {
    add("ipfix_missed", "skips sequence numbers, so its datagrams are being lost on the way.");
  }
}

void FlowExporter::add_troubles(const std::string& name, Time now, std::vector<Trouble>& troubles) const {
  const auto add = [&](std::string_view cause, std::string_view what) {
    troubles.push_back({cause, fmt::format("{} {}", name, what)});
  };
  add_losses(now, add);
  if (untimed_.at(now)) {
    add("ipfix_no_times",
        "sends records that show no usable time, so they enter only the totals, and raise no alert. Have it send each "
        "flow's start in milliseconds, or set exporter_hold_ms in its [[input]] to its longest timeout.");
  } else if (late_.at(now)) {
    add("ipfix_late",
        "is heard late, by its own clock, so floods are flagged late or not at all. Check its clock, and the path from "
        "it.");
  }
  if (too_old_.at(now)) {
    add("ipfix_long_flows",
        "reports flows that began over 5 minutes ago, which enter only the totals, and raise no alert. Lower its "
        "active timeout.");
  }
  if (contradicts_input(now)) {
    add("",
        "samples more often than sampling in its [[input]] says. Its records with no rate of their own may read too "
        "high, so they ban nobody, but can flag harmless traffic. Give it an [[input]] with no sampling.");
  } else if (doubted_.at(now)) {
    add("",
        "may yet contradict sampling in its [[input]], so its records ban nobody until it repeats their template. Have "
        "it do that every few seconds.");
  }
  if (counted_half_.at(now)) {
    add("ipfix_both_ways",
        "measures both arrivals and departures, and does not always name the port of arrival. Those departures are "
        "left out, so rates read too low if they are other traffic. Have it measure only arrivals.");
  }
}

}  // namespace tallycast::ingest
