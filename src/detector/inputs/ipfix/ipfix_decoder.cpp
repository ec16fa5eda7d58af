#include "detector/inputs/ipfix/ipfix_decoder.hpp"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

namespace tallycast::ingest {
namespace {

/// About what a definition takes in its map, apart from its fields.
constexpr std::size_t kDefinitionBytes = 160;
/// Bounds the work for one record. A session with more neighbours than this needs definitions of its own.
constexpr std::size_t kMostSharing = 64;

std::size_t bytes_of(const FlowTemplate& layout) {
  return kDefinitionBytes + (layout.fields.size() * sizeof(FlowTemplate::Field));
}

}  // namespace

std::optional<DecodedFlows> FlowDecoder::decode(const FlowMessage& message, std::uint16_t port) {
  const FlowHeader& header = message.header;
  const Session session{header.version, header.domain, port};
  DecodedFlows decoded;
  bool fits = true;
  // Records that fit no longer must not keep out the new template that follows them.
  for (const FlowSet& set : message.sets) {
    if (set.definition) {
      define({Subject::kTemplate, set.template_id, session}, *set.definition, 0);
    } else {
      fits = fits && read(set, header, session, decoded);
    }
  }
  // Some routers put records before their template in one datagram.
  for (const FlowSet& set : std::exchange(decoded.unread, {})) {
    fits = fits && read(set, header, session, decoded);
  }
  for (FlowRecord& record : decoded.records) {
    record.rate = rate_of(record, header, port);
  }
  return fits ? std::optional(std::move(decoded)) : std::nullopt;
}

bool FlowDecoder::read(const FlowSet& set, const FlowHeader& header, const Session& session, DecodedFlows& decoded) {
  const Definition* const found = find({Subject::kTemplate, set.template_id, session});
  if (found == nullptr) {
    decoded.unread.push_back(set);
    return true;
  }
  if (found->layout.is_options) {
    // What is learnt may push the template out.
    const FlowTemplate layout = found->layout;
    RecordCursor trial(layout, set.records);
    while (trial.next()) {
      ++decoded.options;
    }
    for (RecordCursor cursor(layout, set.records); trial.is_whole() && cursor.next();) {
      learn(cursor, session);
    }
    return trial.is_whole();
  }
  const Definition* const boot = find({Subject::kBoot, 0, session});
  const std::uint64_t boot_ms = boot != nullptr ? boot->number : 0;
  const auto add = [&](const FlowRecord& record) {
    decoded.records.emplace_back(record).template_id = set.template_id;
    decoded.records.back().has_old_template = found->is_repeated;
  };
  RecordCursor cursor(found->layout, set.records);
  while (cursor.next()) {
    add(cursor.flow(header, boot_ms));
    if (const std::optional<FlowRecord> reverse = cursor.reverse_flow(header, boot_ms)) {
      add(*reverse);
      ++decoded.reverses;
    }
  }
  return cursor.is_whole();
}

void FlowDecoder::learn(const RecordCursor& option, const Session& session) {
  if (option.has(Element::kBootMs)) {
    define({Subject::kBoot, 0, session}, {}, option.number(Element::kBootMs));
  }
  if (option.rate() == 0) {
    return;
  }
  for (const auto& [scope, subject] : {std::pair(Element::kSampler, Subject::kSamplerRate),
                                       {Element::kInput, Subject::kPortRate},
                                       {Element::kTemplate, Subject::kTemplateRate}}) {
    if (option.has(scope)) {
      define({subject, option.number(scope), session}, {}, option.rate());
      return;
    }
  }
  define({Subject::kDomainRate, 0, session}, {}, option.rate());
}

std::uint32_t FlowDecoder::rate_of(const FlowRecord& record, const FlowHeader& header, std::uint16_t port) {
  std::uint32_t rate = record.rate;
  const auto or_that_of = [&](Subject subject, std::uint64_t id) {
    const Definition* const found = rate == 0 ? find({subject, id, {header.version, header.domain, port}}) : nullptr;
    rate = found != nullptr ? static_cast<std::uint32_t>(found->number) : rate;
  };
  if (record.sampler) {
    or_that_of(Subject::kSamplerRate, *record.sampler);
  }
  or_that_of(Subject::kPortRate, record.departs ? record.output : record.input);
  or_that_of(Subject::kTemplateRate, record.template_id);
  or_that_of(Subject::kDomainRate, 0);
  return rate;
}

void FlowDecoder::define(const Name& name, const FlowTemplate& layout, std::uint64_t number) {
  if (const auto old = definitions_.find(name); old != definitions_.end()) {
    if (old->second.layout == layout && old->second.number == number) {
      old->second.last_use = ++uses_;
      revision_ += std::exchange(old->second.is_repeated, true) ? 0 : 1;
      return;
    }
    drop(old);
  }
  while (!quota_.take(bytes_of(layout))) {
    if (definitions_.empty()) {
      return;
    }
    drop_older_half();
  }
  definitions_.emplace(name, Definition{layout, number, ++uses_});
  ++revision_;
}

void FlowDecoder::drop_older_half() {
  std::vector<std::uint64_t> uses;
  std::ranges::transform(std::views::values(definitions_), std::back_inserter(uses), &Definition::last_use);
  const auto middle = uses.begin() + ((std::ssize(uses) - 1) / 2);
  std::ranges::nth_element(uses, middle);
  for (auto one = definitions_.begin(); one != definitions_.end();) {
    one = one->second.last_use <= *middle ? drop(one) : std::next(one);
  }
}

FlowDecoder::Definitions::iterator FlowDecoder::drop(Definitions::iterator definition) {
  quota_.give(bytes_of(definition->second.layout));
  return definitions_.erase(definition);
}

const FlowDecoder::Definition* FlowDecoder::find(const Name& name) {
  auto found = definitions_.find(name);
  if (found == definitions_.end()) {
    // Where the others disagree, nothing shows which of them is meant.
    const auto [begin, end] = shared_with(name);
    const std::ranges::subrange others(begin, end);
    std::size_t compared = 0;
    const auto is_in_doubt = [&](const auto& other) {
      const Definition& first = others.front().second;
      return ++compared > kMostSharing || other.second.number != first.number || other.second.layout != first.layout;
    };
    if (others.empty() || std::ranges::any_of(others, is_in_doubt)) {
      return nullptr;
    }
    found = others.begin();
  }
  found->second.last_use = ++uses_;
  return &found->second;
}

// NetFlow 9 does not tie a template to a port. Cisco's IOS XE lists its samplers in a domain of their own.
auto FlowDecoder::shared_with(const Name& name) -> std::pair<Definitions::iterator, Definitions::iterator> {
  const auto& [version, domain, port] = name.session;
  if (name.subject == Subject::kTemplate && version == kIpfix) {
    return {definitions_.end(), definitions_.end()};
  }
  const bool spans_domains = name.subject == Subject::kSamplerRate;
  return {
      definitions_.lower_bound({name.subject, name.id, {version, spans_domains ? 0 : domain, 0}}),
      definitions_.upper_bound({name.subject, name.id, {version, spans_domains ? UINT32_MAX : domain, UINT16_MAX}})};
}

}  // namespace tallycast::ingest
