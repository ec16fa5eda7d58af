#include "detector/inputs/survey/survey.hpp"

#include <ranges>

#include "detector/inputs/sflow.hpp"

namespace tallycast::detector {
namespace {

/// A router that still sends has been heard within this.
constexpr Duration kRemembered = std::chrono::minutes(5);
/// Where room is short, those that were last heard before this give way.
constexpr Duration kRecent = std::chrono::seconds(5);

/// Whether its first set holds templates, which costs far less to see than decoding it.
bool begins_with_templates(Bytes bytes) {
  const std::size_t first_set = bytes.size() >= 2 && u16_at(bytes, 0) == kNetflow9 ? 20 : 16;
  return bytes.size() > first_set && u16_at(bytes, 0) != kNetflow5 && bytes[first_set] == 0;
}

}  // namespace

void RouterSurvey::begin(Time now, Duration length) {
  until_ = now + length;
  std::erase_if(heard_, [now](const auto& one) { return now - one.second.last > kRemembered; });
  for (Heard& heard : std::views::values(heard_)) {
    heard.habits = {};
  }
  ports_left_ = kMostPorts;
  is_crowded_ = false;
}

RouterSurvey::Heard* RouterSurvey::place_for(ExportProtocol protocol, const Sender& sender, Time now) {
  if (heard_.size() == kMostSenders && !heard_.contains({protocol, sender})) {
    if (now >= next_clearing_) {
      next_clearing_ = now + kRecent;
      std::erase_if(heard_, [now](const auto& one) {
        return now - one.second.last > kRecent && one.second.habits.measurements() == 0;
      });
    }
    is_crowded_ = true;
    if (heard_.size() == kMostSenders) {
      return nullptr;
    }
  }
  Heard& heard = heard_[{protocol, sender}];
  heard.last = now;
  return &heard;
}

void RouterSurvey::add(Heard& heard, const Measurement& measured, absl::FunctionRef<bool(const Address&)> is_tracked) {
  using enum Habits::Course;
  const Habits::Course otherwise = is_tracked(measured.packet.source) ? kFromTracked : kOther;
  heard.habits.add(measured, is_tracked(measured.packet.destination) ? kToTracked : otherwise, ports_left_);
}

void RouterSurvey::hear(const Datagram& datagram, Time now, absl::FunctionRef<bool(const Address&)> is_tracked) {
  const bool is_on = now < until_;
  if (datagram.protocol == ExportProtocol::kSflow) {
    const std::optional<SflowDatagram> parsed = is_on ? parse_sflow(datagram.bytes) : std::nullopt;
    Heard* const heard = parsed ? place_for(datagram.protocol, {datagram.from, parsed->agent.address}, now) : nullptr;
    if (heard == nullptr) {
      return;
    }
    heard->uptime_ms = parsed->uptime_ms;
    for (const FlowSample& sample : parsed->samples) {
      if (sample.packet.kind == Packet::Kind::kIp) {
        add(*heard, {sample.packet, sample.passage, StatedRate::exactly(sample.rate)}, is_tracked);
        heard->habits.note_frame(sample.frame_bytes);
      }
    }
    return;
  }
  const bool is_wanted = is_on || !datagram.is_declared || begins_with_templates(datagram.bytes);
  const std::optional<FlowMessage> message = is_wanted ? parse_ipfix(datagram.bytes) : std::nullopt;
  Heard* const heard = message ? place_for(datagram.protocol, {datagram.from}, now) : nullptr;
  if (heard == nullptr) {
    return;
  }
  FlowDecoder& decoder =
      heard->decoder ? *heard->decoder : heard->decoder.emplace(undeclared_, bytes_left_, sessions_left_);
  DecodedFlows flows = decoder.decode(*message, datagram.port);
  if (!flows.unread.empty()) {
    heard->habits.note_unread();
  }
  for (FlowRecord& record : flows.records) {
    if (is_on && record.packet.kind == Packet::Kind::kIp) {
      record.passage.way = record.only_seems_to_depart() ? MeasuredWay::kUnshown : record.passage.way;
      add(*heard, record, is_tracked);
      heard->habits.note_record(record);
    }
  }
}

std::vector<RouterSurvey::Finding> RouterSurvey::findings(Time now) const {
  std::vector<Finding> all;
  for (const auto& [name, heard] : heard_) {
    const auto since_ms = static_cast<std::uint32_t>((now - heard.last) / std::chrono::milliseconds(1));
    all.push_back({name.first, name.second, heard.habits.measurements(),
                   heard.uptime_ms ? std::optional(*heard.uptime_ms + since_ms) : std::nullopt,
                   heard.habits.propose(name.first == ExportProtocol::kSflow)});
  }
  return all;
}

}  // namespace tallycast::detector
