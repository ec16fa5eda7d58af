#include "detector/inputs/ipfix/ipfix_options.hpp"

#include <absl/container/inlined_vector.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <bit>
#include <chrono>

namespace tallycast::detector {
namespace {

using enum Element;
using Detail = FlowDefinitions::Detail;
using History = FlowDefinitions::History;
using ScopeKey = FlowDefinitions::Key;
using Subject = FlowDefinitions::Subject;
using std::chrono::milliseconds;

/// The bits of a shape. Of two scopes, that with the higher shape is the narrower.
constexpr unsigned kByTemplate = 1;
constexpr unsigned kByPort = 2;
constexpr unsigned kByOutput = 4;
constexpr unsigned kByInput = 8;
constexpr unsigned kBySampler = 16;

constexpr std::size_t kMostLenders = 64;
/// A header's time is rounded down by up to this.
constexpr std::int64_t kRoundingMs = 1000;
/// A domain that has flows of its own has sent some by then.
constexpr Duration kTimeForFlows = std::chrono::minutes(1);
/// A scope that was left out of its router's options for so long is gone.
constexpr std::int64_t kScopeLastsMs = 3'600'000;

/// Empty if no scope of this shape holds the record.
std::optional<ScopeKey> key_for(unsigned shape, const FlowRecord& record, std::uint32_t domain) {
  const auto has = [shape](unsigned bit) { return (shape & bit) != 0; };
  const bool departs = record.passage.way == MeasuredWay::kDeparture;
  const bool is_other_way = has(kByInput) == departs;
  if ((has(kBySampler) && !record.sampler) || (has(kByInput) != has(kByOutput) && is_other_way)) {
    return std::nullopt;
  }
  ScopeKey key{.subject = Subject::kRate, .shape = static_cast<std::uint8_t>(shape), .domain = domain};
  key.template_id = has(kByTemplate) ? record.template_id : 0;
  key.sampler = has(kBySampler) ? *record.sampler : 0;
  key.input = has(kByInput) || has(kByPort) ? record.passage.input : 0;
  key.input = has(kByPort) && departs ? record.output : key.input;
  key.output = has(kByOutput) ? record.output : 0;
  return key;
}

// A change took place at some time between the last statement of the old rate and the first of the new one.
StatedRate rate_in_time(History history, const FlowRecord& record, Duration age, const FlowOrigin& origin,
                        const FlowSession& author) {
  const std::int64_t sent_ms = origin.header.unix_ms;
  const std::int64_t from_ms = sent_ms - (age / milliseconds(1));
  const std::int64_t until_ms = kRoundingMs + (record.age ? from_ms + (record.length / milliseconds(1)) : sent_ms);
  const auto left_before = [&](const FlowMoment& statement) {
    return &author == origin.session.get() ? origin.moment.precedes(statement) : origin.moment.stamp < statement.stamp;
  };
  // A datagram that left later and has an earlier time shows that the clock was set back.
  const auto began_after = [&](const FlowMoment& statement) {
    return !left_before(statement) &&
           (from_ms >= statement.unix_ms + kRoundingMs || sent_ms + kRoundingMs < statement.unix_ms);
  };
  const auto ended_before = [&](const FlowMoment& statement) {
    return left_before(statement) || until_ms <= statement.unix_ms;
  };
  while (history.size() > 1 && began_after(history[1].first)) {
    history = history.subspan(1);
  }
  StatedRate rate = history.front().value.rate;
  for (std::size_t next = 1; next < history.size() && !ended_before(history[next - 1].last); ++next) {
    if (!rate.is_known() || !history[next].value.rate.is_known()) {
      return {};
    }
    rate.include(history[next].value.rate);
  }
  return rate;
}

/// Whether a session's option is for the flows of others. One that may have its own is given time to send some.
bool is_lent(const FlowSession& author, History history, const FlowOrigin& origin) {
  const FlowMoment& first = history.front().first;
  const bool has_had_time =
      first.stamp != history.back().last.stamp || milliseconds(origin.moment.unix_ms - first.unix_ms) > kTimeForFlows;
  return author.sends_only_options() || (!author.has_flows && has_had_time);
}

/// Gathers the statements that may hold for a record. Those whose scopes it shows best decide.
class Candidates {
 public:
  explicit Candidates(const FlowRecord& record) : record_(&record) {}

  void add(const Detail& detail, const StatedRate& rate, std::int64_t stated_ms) {
    int shown = 0;
    for (std::size_t part = 0; part < detail.parts.size(); ++part) {
      const bool is_shown = detail.parts.at(part) != 0 && record_->parts.at(part) != 0;
      if (is_shown && detail.parts.at(part) != record_->parts.at(part)) {
        return;
      }
      shown += is_shown ? 1 : 0;
    }
    if (rate == StatedRate{} || shown < most_shown_) {
      return;
    }
    if (std::exchange(most_shown_, shown) < shown) {
      all_.clear();
    }
    all_.push_back({rate, stated_ms});
  }

  [[nodiscard]] StatedRate together() const {
    const std::int64_t newest_ms = all_.empty() ? 0 : std::ranges::max(all_, {}, &One::stated_ms).stated_ms;
    StatedRate sum;
    for (const auto& [rate, stated_ms] : all_) {
      sum.include(newest_ms - stated_ms < kScopeLastsMs ? rate : StatedRate{});
    }
    return sum;
  }

 private:
  struct One {
    StatedRate rate;
    std::int64_t stated_ms = 0;
  };

  const FlowRecord* record_;
  absl::InlinedVector<One, 2> all_;
  int most_shown_ = 0;
};

}  // namespace

void FlowOptions::learn(const RecordCursor& option, const FlowOrigin& origin) {
  FlowSession& session = *origin.session;
  if (option.has(kBootMs)) {
    definitions_->define({{session.id, Subject::kBoot}, {}}, {.boot_ms = option.number(kBootMs)}, origin);
  }
  const StatedRate rate = option.rate();
  if (rate.is_known() || rate.of_flows || option.has(kOneIn) || option.has(kSamplerOneIn)) {
    learn_rate(option, origin);
  }
  if (rate.is_known() || option.has(kBootMs)) {
    note_lender(origin.session);
  }
}

void FlowOptions::learn_rate(const RecordCursor& option, const FlowOrigin& origin) {
  const auto word = [&](Element element) { return static_cast<std::uint32_t>(option.number(element)); };
  const auto bit = [&](Element element, unsigned value) { return option.has(element) ? value : 0; };
  const unsigned ports = option.has(kPort) ? kByPort : bit(kInput, kByInput) | bit(kOutput, kByOutput);
  ScopeKey key{.session = origin.session->id,
               .subject = Subject::kRate,
               .shape = static_cast<std::uint8_t>(bit(kSampler, kBySampler) | ports | bit(kTemplate, kByTemplate)),
               .template_id = static_cast<std::uint16_t>(option.number(kTemplate)),
               .domain = word(kDomain) != 0 ? word(kDomain) : origin.header.domain,
               .sampler = option.number(kSampler),
               .input = word(option.has(kPort) ? kPort : kInput),
               .output = option.has(kPort) ? 0 : word(kOutput)};
  Detail detail{
      .parts = option.parts(),
      .other = static_cast<std::uint32_t>(absl::HashOf(option.number(kExporter), option.number(kUnreadScope))),
      .names_domain = word(kDomain) != 0};
  const auto define = [&] {
    shapes_ |= 1U << key.shape;
    definitions_->define({key, detail}, {.rate = option.rate()}, origin);
  };
  define();
  origin.session->describes_others = origin.session->describes_others || key.domain != origin.header.domain;
  // Cisco's routers list all their samplers by name, whether or not these flows pass one.
  if (option.has(kSampler) && !option.is_scope(kSampler) && !option.has(kSamplerName)) {
    key.shape -= kBySampler;
    detail.other = static_cast<std::uint32_t>(absl::HashOf(detail.other, std::exchange(key.sampler, 0)));
    detail.is_of_sampler = true;
    define();
  }
}

void FlowOptions::note_lender(const std::shared_ptr<FlowSession>& session) {
  const auto lends = [](const FlowSession& one) { return !one.has_flows || one.describes_others; };
  if (!lends(*session)) {
    return;
  }
  std::erase_if(lenders_, [&](const auto& one) {
    const bool is_replaced =
        one->version == session->version && one->domain == session->domain && one->heard < session->born;
    return one == session || is_replaced || !lends(*one);
  });
  lenders_.insert(lenders_.begin(), session);
  lenders_.resize(std::min(lenders_.size(), kMostLenders));
}

std::uint64_t FlowOptions::boot_ms(const FlowOrigin& origin) {
  History history = definitions_->find(*origin.session, {.subject = Subject::kBoot});
  for (const auto& lender : lenders_) {
    if (history.empty() && !lender->has_flows && lender->version == origin.header.version &&
        lender->domain == origin.header.domain) {
      const History lent = definitions_->find(*lender, {.subject = Subject::kBoot});
      history = !lent.empty() && origin.may_borrow(*lender, lent.back().last.stamp) ? lent : history;
    }
  }
  return history.empty() ? 0 : history.back().value.boot_ms;
}

StatedRate FlowOptions::rate_of(const FlowRecord& record, const FlowOrigin& origin, Duration age) {
  StatedRate rate = record.rate;
  for (std::uint32_t shapes = origin.is_of_past_life() ? 0 : shapes_; shapes != 0 && !rate.is_known();) {
    const unsigned shape = std::bit_width(shapes) - 1;
    shapes -= 1U << shape;
    if (const std::optional<ScopeKey> key = key_for(shape, record, origin.header.domain)) {
      rate.include(rate_under(*key, record, origin, age));
    }
  }
  return rate;
}

StatedRate FlowOptions::rate_under(ScopeKey key, const FlowRecord& record, const FlowOrigin& origin, Duration age) {
  const FlowSession& own = *origin.session;
  Candidates candidates(record);
  const auto consult = [&](const FlowSession& author, std::uint32_t domain) {
    key.domain = domain;
    definitions_->visit(author, key, [&](const Detail& detail, History history) {
      const FlowMoment& stated = history.back().last;
      // Where some records name their samplers, the others are not sampled.
      const bool is_for_others =
          (detail.is_of_sampler && own.named_sampler >= own.born) || (detail.names_domain && domain != own.domain);
      const bool is_named = detail.names_domain && author.port == own.port;
      const bool holds =
          &author == &own ? !history.back().has_lapsed(origin.moment)
                          : (is_named || is_lent(author, history, origin)) && origin.may_borrow(author, stated.stamp);
      if (holds && !is_for_others) {
        candidates.add(detail, rate_in_time(history, record, age, origin, author), stated.unix_ms);
      }
    });
  };
  consult(own, own.domain);
  if (const StatedRate rate = candidates.together(); rate.is_known()) {
    return rate;
  }
  for (const auto& lender : lenders_) {
    if (lender->version == own.version) {
      consult(*lender, own.domain);
    }
    // Cisco's IOS XE lists its samplers in a domain of their own.
    if (lender->version == own.version && (key.shape & kBySampler) != 0) {
      consult(*lender, lender->domain);
    }
  }
  return candidates.together();
}

}  // namespace tallycast::detector
