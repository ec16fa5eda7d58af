#include "detector/inputs/ipfix/ipfix_decoder.hpp"

#include <algorithm>
#include <utility>

namespace tallycast::detector {
namespace {

constexpr std::int64_t kPausesBeforeReuse = 3;
/// The domains of one router may round their clocks differently.
constexpr std::int64_t kClocksApartMs = 2000;

// Under IPFIX a template belongs to the port that sent it, even where the numbers go on from another.
FlowDefinitions::Key key_of(std::uint16_t template_id, const FlowOrigin& origin) {
  return {.session = origin.session->id,
          .subject = FlowDefinitions::Subject::kTemplate,
          .template_id = template_id,
          .input = origin.header.version == kIpfix ? origin.port : 0U};
}

}  // namespace

DecodedFlows FlowDecoder::decode(const FlowMessage& message, std::uint16_t port) {
  DecodedFlows decoded = decode(message.sets, sessions_.begin(message, port));
  FlowSessions::end(decoded.origin, decoded.size(), decoded.has_traffic());
  return decoded;
}

DecodedFlows FlowDecoder::decode(std::span<const FlowSet> sets, const FlowOrigin& origin) {
  DecodedFlows decoded{origin};
  for (const FlowSet& set : sets) {
    if (set.definition) {
      define(set.template_id, *set.definition, origin);
      ++decoded.templates;
    } else {
      read(set, decoded);
    }
  }
  // Some routers put records before their template in one datagram.
  for (const FlowSet& set : std::exchange(decoded.unread, {})) {
    read(set, decoded);
  }
  for (FlowRecord& record : decoded.records) {
    record.rate = rate_of(record, origin);
  }
  return decoded;
}

StatedRate FlowDecoder::rate_of(const FlowRecord& record, const FlowOrigin& origin) {
  return options_.rate_of(record, origin,
                          record.age.value_or(std::max(record.length, declared_->timeout.value_or(Duration{}))));
}

std::vector<FlowMemo> FlowDecoder::memos() const {
  std::vector<FlowMemo> memos;
  for (const auto& session : sessions_.all()) {
    if (session->version == kNetflow5 || session->may_be_over || session->fall || session->marks.empty()) {
      continue;
    }
    FlowMemo& memo = memos.emplace_back(FlowMemo{session->port, session->marks.front().header});
    for (const FlowDefinitions::Version* version : definitions_.templates_of(*session)) {
      // One that is long overdue has been given up, and its id may be taken again at any time.
      const std::int64_t age_ms = memo.last.unix_ms - version->last.unix_ms;
      const std::int64_t pause_ms = version->pause_ms != 0 ? version->pause_ms : age_ms;
      if (age_ms <= kPausesBeforeReuse * pause_ms) {
        const FlowTemplate& layout = version->value.layout;
        memo.templates.push_back({layout.is_options, layout.written, kPausesBeforeReuse * pause_ms});
      }
    }
  }
  return memos;
}

void FlowDecoder::recall(std::span<const FlowMemo> memos, const FlowHeader& next) {
  for (const FlowMemo& memo : memos) {
    const std::int64_t away_ms = next.unix_ms - memo.last.unix_ms;
    FlowMessage message{memo.last};
    for (const FlowMemo::Template& one : memo.templates) {
      if (away_ms >= -kClocksApartMs && away_ms < one.lasts_ms) {
        parse_templates(one.bytes, one.is_options, message);
      }
    }
    if (!message.sets.empty()) {
      decode(message, memo.port);
    }
  }
}

void FlowDecoder::define(std::uint16_t template_id, const FlowTemplate& layout, const FlowOrigin& origin) {
  FlowSession& session = *origin.session;
  definitions_.define({key_of(template_id, origin), {}}, {.layout = layout}, origin);
  if (session.unread_template == template_id) {
    session.unread_template.reset();
  }
  if (!layout.is_options) {
    session.has_flow_template = true;
    session.named_sampler = layout.has(Element::kSampler) ? origin.moment.stamp : session.named_sampler;
  }
}

const FlowDefinitions::Version* FlowDecoder::template_of(std::uint16_t template_id, const FlowOrigin& origin) {
  if (origin.is_of_past_life()) {
    return nullptr;
  }
  const FlowDefinitions::Key key = key_of(template_id, origin);
  if (const auto history = definitions_.find(*origin.session, key); !history.empty()) {
    return &FlowDefinitions::at(history, origin.moment);
  }
  if (origin.header.version != kNetflow9) {
    return nullptr;
  }
  // NetFlow 9 does not tie a template to a port. Where the others disagree, nothing shows which of them is meant.
  const FlowDefinitions::Version* found = nullptr;
  for (const auto& lender : sessions_.neighbours(origin)) {
    const auto history = definitions_.find(*lender, key);
    if (!history.empty() && origin.may_borrow(*lender, history.back().last.stamp)) {
      if (found != nullptr && found->value != history.back().value) {
        return nullptr;
      }
      found = &history.back();
    }
  }
  return found;
}

void FlowDecoder::read(const FlowSet& set, DecodedFlows& decoded) {
  const FlowOrigin& origin = decoded.origin;
  const FlowDefinitions::Version* found = template_of(set.template_id, origin);
  if (origin.session->fall && (found == nullptr || !found->value.layout.is_options)) {
    sessions_.expect_flows(origin);
    found = template_of(set.template_id, origin);
  }
  if (found == nullptr) {
    decoded.unread.push_back(set);
    origin.session->unread_template = origin.is_of_past_life() ? origin.session->unread_template : set.template_id;
    return;
  }
  if (found->value.layout.is_options) {
    // What is learnt may push the template out.
    read_options(FlowTemplate(found->value.layout), set.records, decoded);
    return;
  }
  origin.session->has_flows = true;
  const std::uint64_t boot_ms = options_.boot_ms(origin);
  const auto add = [&](const FlowRecord& record) {
    decoded.records.emplace_back(record).template_id = set.template_id;
  };
  const std::pair before(decoded.records.size(), decoded.reverses);
  RecordCursor cursor(found->value.layout, set.records);
  while (cursor.next()) {
    add(cursor.flow(origin.header, boot_ms));
    if (const auto reverse = cursor.reverse_flow(origin.header, boot_ms, declared_->reverse_in_out_counts == true)) {
      add(*reverse);
      ++decoded.reverses;
    }
  }
  if (!cursor.is_whole()) {
    decoded.records.resize(before.first);
    decoded.reverses = before.second;
    ++decoded.misfits;
  }
}

void FlowDecoder::read_options(const FlowTemplate& layout, Bytes records, DecodedFlows& decoded) {
  RecordCursor trial(layout, records);
  while (trial.next()) {
    ++decoded.options;
  }
  decoded.misfits += trial.is_whole() ? 0 : 1;
  for (RecordCursor cursor(layout, records); trial.is_whole() && cursor.next();) {
    options_.learn(cursor, decoded.origin);
  }
}

}  // namespace tallycast::detector
