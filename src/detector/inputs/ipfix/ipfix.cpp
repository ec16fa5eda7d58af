#include "detector/inputs/ipfix/ipfix.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "detector/packets/reader.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {
namespace {

using enum Element;

constexpr std::uint16_t kFirstTemplateId = 256;
constexpr std::uint16_t kEnterpriseBit = 0x8000;
/// Under this enterprise, each of IANA's numbers means its reverse.
constexpr std::uint32_t kReverseEnterprise = 29'305;
static_assert(raw(kCount) <= 64);

/// By IANA's numbers, which NetFlow 9 shares.
constexpr auto kElements = std::to_array<std::pair<std::uint16_t, Element>>({
    {1, kBytes},          {2, kPackets},           {4, kProtocol},        {6, kTcpFlags},
    {7, kSourcePort},     {8, kSourceV4},          {10, kInput},          {11, kDestinationPort},
    {12, kDestinationV4}, {14, kOutput},           {21, kEndUptime},      {22, kStartUptime},
    {23, kBytesOut},      {24, kPacketsOut},       {27, kSourceV6},       {28, kDestinationV6},
    {34, kOneIn},         {48, kSampler},          {50, kSamplerOneIn},   {61, kDirection},
    {84, kSamplerName},   {86, kOtherPackets},     {88, kFragmentOffset}, {104, kFrameSection},
    {130, kExporter},     {131, kExporter},        {138, kPoint},         {141, kLineCard},
    {143, kMeter},        {144, kExporter},        {145, kTemplate},      {149, kDomain},
    {150, kStartSeconds}, {151, kEndSeconds},      {152, kStartMs},       {153, kEndMs},
    {154, kStartNtp},     {155, kEndNtp},          {156, kStartNtp},      {157, kEndNtp},
    {158, kStartAgeUs},   {160, kBootMs},          {197, kFragmentFlags}, {224, kIpSize},
    {298, kOtherPackets}, {301, kChain},           {302, kSampler},       {305, kTaken},
    {306, kSkipped},      {304, kAlgorithm},       {309, kSampleSize},    {310, kPopulation},
    {311, kProbability},  {312, kFrameSize},       {313, kIpSection},     {315, kFrameSection},
    {323, kSeenMs},       {324, kSeenNtp},         {325, kSeenNtp},       {390, kFlowAlgorithm},
    {396, kFlowsTaken},   {397, kFlowsSkipped},    {409, kSectionOffset}, {314, kOtherSection},
    {316, kOtherSection}, {317, kLabelledSection},
});

Element element_of(std::uint16_t number) {
  const auto* const found = std::ranges::find(kElements, number, &std::pair<std::uint16_t, Element>::first);
  return found == kElements.end() ? kIgnored : found->second;
}

Element scope_of(std::uint16_t number, std::uint16_t version) {
  // NetFlow 9 numbers its scopes apart from its fields: system, interface, line card, cache and template.
  if (constexpr std::array kScopes{kExporter, kExporter, kPort, kLineCard, kMeter, kTemplate}; version == kNetflow9) {
    return number < kScopes.size() ? kScopes.at(number) : kUnreadScope;
  }
  constexpr std::array kUnderstood{kExporter, kDomain, kSampler, kInput, kOutput,   kTemplate,
                                   kLineCard, kMeter,  kPoint,   kChain, kDirection};
  return std::ranges::count(kUnderstood, element_of(number)) != 0 ? element_of(number) : kUnreadScope;
}

FlowTemplate netflow5_template() {
  constexpr auto kFields = std::to_array<FlowTemplate::Field>({
      {kSourceV4, 4},
      {kDestinationV4, 4},
      {kIgnored, 4},
      {kInput, 2},
      {kOutput, 2},
      {kPackets, 4},
      {kBytes, 4},
      {kStartUptime, 4},
      {kEndUptime, 4},
      {kSourcePort, 2},
      {kDestinationPort, 2},
      {kIgnored, 1},
      {kTcpFlags, 1},
      {kProtocol, 1},
      {kIgnored, 9},
  });
  FlowTemplate fixed;
  std::ranges::for_each(kFields, [&](const FlowTemplate::Field& field) { fixed.add(field); });
  return fixed;
}

bool read_netflow5(FieldReader reader, FlowMessage& message) {
  static const FlowTemplate fixed = netflow5_template();
  FlowHeader& header = message.header;
  const std::size_t count = reader.half();
  header.uptime_ms = reader.word();
  header.unix_ms = std::int64_t{reader.word()} * 1000;
  header.unix_ms += reader.word() / 1'000'000 % 1000;
  header.sequence = reader.word();
  header.domain = reader.half();
  header.rate = reader.half() & 0x3FFFU;  // The rest is the mode of sampling.
  message.sets = {{.definition = fixed}, {.records = reader.take(count * fixed.least_bytes)}};
  return reader.ok() && is_padding(reader.rest());
}

/// `count` is the field that follows the template's id.
FlowTemplate read_template(FieldReader& reader, std::uint16_t version, bool is_options, unsigned count) {
  FlowTemplate read{.is_options = is_options};
  unsigned scopes = 0;
  if (is_options && version == kNetflow9) {
    scopes = count / 4;
    count = scopes + (reader.half() / 4U);
  } else if (is_options) {
    scopes = reader.half();
  }
  for (unsigned nth = 0; nth < count && reader.ok(); ++nth) {
    const std::uint16_t number = reader.half();
    const std::uint16_t size = reader.half();
    if (version == kIpfix && number >= kEnterpriseBit && reader.word() == kReverseEnterprise) {
      read.add({element_of(number - kEnterpriseBit), size, true});
    } else if (nth < scopes) {
      read.add({scope_of(number, version), size});
      read.scopes |= FlowTemplate::bit_of(scope_of(number, version));
    } else {
      read.add({element_of(number), size});
    }
  }
  return read;
}

bool read_sets(FieldReader reader, FlowMessage& message) {
  const unsigned of_templates = message.header.version == kIpfix ? 2 : 0;
  while (reader.ok() && !is_padding(reader.rest())) {
    const std::uint16_t id = reader.half();
    // A size that is below that of these two fields wraps, and fails.
    const Bytes body = reader.take(std::size_t{reader.half()} - 4);
    if (id >= kFirstTemplateId) {
      message.sets.push_back({.template_id = id, .records = body});
    } else if ((id == of_templates || id == of_templates + 1) && !parse_templates(body, id != of_templates, message)) {
      return false;
    }
  }
  return reader.ok();
}

bool read_templated(FieldReader reader, std::size_t size, FlowMessage& message) {
  FlowHeader& header = message.header;
  // NetFlow 9 has a count of records here, which exporters work out in different ways.
  const std::size_t stated_size = reader.half();
  if (header.version == kNetflow9) {
    header.uptime_ms = reader.word();
  }
  header.unix_ms = std::int64_t{reader.word()} * 1000;
  header.sequence = reader.word();
  header.domain = reader.word();
  return (header.version == kNetflow9 || stated_size == size) && read_sets(reader, message);
}

}  // namespace

void FlowTemplate::add(Field field) {
  if (field.size == 0) {
    return;
  }
  least_bytes += field.size == kVariable ? 1 : field.size;
  std::uint64_t& present = field.is_reverse ? reverse_elements : elements;
  const std::uint64_t bit = bit_of(field.element);
  field.element = (std::exchange(present, present | bit) & bit) != 0 ? kIgnored : field.element;
  if (field.element == kIgnored && !fields.empty() && fields.back().element == kIgnored &&
      fields.back().size + field.size < kVariable) {
    fields.back().size += field.size;
  } else {
    fields.push_back(field);
  }
}

bool FlowMessage::has_records() const {
  return std::ranges::any_of(sets, [](const FlowSet& set) { return !set.definition; });
}

bool is_padding(Bytes bytes) {
  return bytes.size() < 4 || std::ranges::all_of(bytes, [](std::uint8_t byte) { return byte == 0; });
}

bool parse_templates(Bytes bytes, bool is_options, FlowMessage& message) {
  FieldReader reader(bytes);
  while (reader.rest().size() > kLongestPadding && !is_padding(reader.rest())) {
    const Bytes from_id = reader.rest();
    const std::uint16_t id = reader.half();
    const std::uint16_t count = reader.half();
    // That withdraws a template, which means nothing over UDP.
    if (message.header.version == kIpfix && count == 0 && id != 0) {
      continue;
    }
    FlowTemplate read = read_template(reader, message.header.version, is_options, count);
    if (!reader.ok() || id < kFirstTemplateId || read.least_bytes == 0) {
      return false;
    }
    read.written.assign(from_id.begin(), from_id.end() - std::ssize(reader.rest()));
    message.sets.push_back({id, std::move(read)});
  }
  return true;
}

std::optional<FlowMessage> parse_ipfix(Bytes bytes) {
  FieldReader reader(bytes);
  const std::uint16_t version = reader.half();
  FlowMessage message{.header = {.version = version}};
  const bool is_whole = version == kNetflow9 || version == kIpfix
                            ? read_templated(reader, bytes.size(), message)
                            : version == kNetflow5 && read_netflow5(reader, message);
  return is_whole ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace tallycast::detector
