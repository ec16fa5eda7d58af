#include "detector/inputs/ipfix/ipfix_sessions.hpp"

#include <algorithm>
#include <cstdlib>

#include "detector/inputs/sequence_numbers.hpp"

namespace tallycast::detector {
namespace {

using Mark = FlowSession::Mark;

constexpr std::size_t kMostSessions = 2048;
constexpr std::size_t kMostNeighbours = 64;
constexpr std::size_t kMostMarks = 16;
constexpr std::int64_t kLongestOvertakingMs = 60'000;
/// The threads of one exporter may get so many numbers out of step.
constexpr std::uint32_t kNear = 4096;
/// NetFlow that changes its port may skip so many numbers. With more, two probes would too often pass for one.
constexpr std::uint32_t kLongestHop = 4;
/// A datagram that could not be read may have had so many.
constexpr std::uint32_t kUsualRecords = 64;
/// A header's time is rounded down to a second.
constexpr std::int64_t kSameBootMs = 2000;
constexpr std::uint32_t kUnrelated = UINT32_MAX;

bool has_same_boot(const FlowHeader& one, const FlowHeader& other) {
  const auto boot = [](const FlowHeader& header) {
    return static_cast<std::uint32_t>(header.unix_ms) - header.uptime_ms.value_or(0);
  };
  return std::abs(std::int64_t{static_cast<std::int32_t>(boot(one) - boot(other))}) <= kSameBootMs;
}

// A lower uptime alone shows nothing: it wraps, and the parts of one router may differ in it by minutes.
bool has_booted_since(const FlowHeader& earlier, const FlowHeader& header) {
  return header.uptime_ms && header.uptime_ms < earlier.uptime_ms && !has_same_boot(earlier, header) &&
         *header.uptime_ms <= header.unix_ms - earlier.unix_ms + kSameBootMs;
}

/// How far the datagram is from the mark, or kUnrelated if only a restart explains its number.
std::uint32_t distance(const Mark& mark, const FlowHeader& header, bool takes_numbers) {
  const std::uint32_t ahead = header.sequence - mark.header.sequence;
  const std::uint32_t behind = mark.header.sequence - header.sequence;
  if (ahead <= kLargestGap || (header.sequence > mark.header.sequence && behind > kLargestGap)) {
    const std::uint32_t if_near = ahead == mark.size ? 0 : 1;
    return ahead <= kNear ? if_near : ahead;
  }
  const std::int64_t lag = mark.header.unix_ms - header.unix_ms;
  // A missing number left before the one after its gap.
  const bool is_missing =
      (behind > mark.header.sequence - mark.whole_from.sequence && header.unix_ms <= mark.whole_from.unix_ms) ||
      (!takes_numbers && lag > 0);
  const bool is_overtaken = is_missing && behind <= std::clamp(header.sequence, kNear, kLargestGap) && lag >= 0 &&
                            lag <= kLongestOvertakingMs;
  return is_overtaken || behind < std::min(header.sequence, kNear) ? behind + 1 : kUnrelated;
}

std::vector<Mark>::iterator nearest_mark(FlowSession& session, const FlowHeader& header) {
  return std::ranges::min_element(session.marks, {}, [&](const Mark& one) { return distance(one, header, true); });
}

/// By how many numbers a datagram from any port follows the session's last, if it is surely of that session.
std::uint32_t hop(const FlowSession& session, const FlowHeader& header) {
  const Mark& mark = session.marks.front();
  const std::uint32_t ahead = header.sequence - mark.header.sequence;
  const bool follows = header.version == kNetflow9 ? ahead - 1 < kLongestHop && has_same_boot(mark.header, header)
                                                   : ahead == mark.size && header.sequence > kNear;
  return follows ? ahead : kUnrelated;
}

}  // namespace

bool FlowMoment::precedes(const FlowMoment& other) const {
  const auto& [first, second] = std::ranges::minmax(*this, other, {}, &FlowMoment::stamp);
  const std::int64_t lag = first.unix_ms - second.unix_ms;
  const std::uint32_t behind = first.sequence - second.sequence;
  const bool is_overtaken =
      !second.fell_back && lag >= 0 && lag <= kLongestOvertakingMs && behind <= kLargestGap && lag + behind > 0;
  return is_overtaken ? stamp > other.stamp : stamp < other.stamp;
}

bool FlowOrigin::may_borrow(const FlowSession& lender, std::uint64_t stated) const {
  return stated > session->born ? !session->may_be_over || lender.born < session->heard
                                : lender.born > session->previous_end;
}

// The first session needs no room.
FlowSessions::FlowSessions(QuotaPool& pool) : quota_(kMostSessions - 1, pool) {}

std::shared_ptr<FlowSession> FlowSessions::session_of(const FlowHeader& header, std::uint16_t port) {
  const std::pair name(header.version, header.domain);
  if (const auto domain = domains_.find(name); domain != domains_.end()) {
    Sessions& sessions = domain->second;
    auto found = std::ranges::find(sessions, port, &FlowSession::port);
    // NetFlow 9 may take any port for each datagram, even one that it had in an earlier life.
    if (found == sessions.end() || (header.version == kNetflow9 && hop(**found, header) == kUnrelated)) {
      const auto nearest = std::ranges::min_element(sessions, {}, [&](const auto& one) { return hop(*one, header); });
      const bool is_free = found == sessions.end() || (*found)->may_be_over;
      found = is_free && hop(**nearest, header) != kUnrelated ? nearest : found;
    }
    if (found != sessions.end()) {
      std::rotate(sessions.begin(), found, found + 1);
      return sessions.front();
    }
  }
  if (!domains_.empty() && !quota_.take(1)) {
    drop_oldest();
  }
  Sessions& sessions = domains_[name];
  for (const auto& other : sessions) {
    other->may_be_over = true;
    last_end_ = other->sends_only_options() ? last_end_ : std::max(last_end_, other->heard);
  }
  newest_birth_ = stamp_;
  const FlowSession session{
      .id = stamp_, .version = header.version, .domain = header.domain, .born = stamp_, .previous_end = last_end_};
  return *sessions.insert(sessions.begin(), std::make_shared<FlowSession>(session));
}

void FlowSessions::drop_oldest() {
  const auto domain = std::ranges::min_element(domains_, {}, [](const auto& one) { return one.second.back()->heard; });
  domain->second.pop_back();
  if (domain->second.empty()) {
    domains_.erase(domain);
  }
}

void FlowSessions::resume(FlowSession& session, const FlowHeader& header) {
  const auto mark = nearest_mark(session, header);
  if (mark == session.marks.end() || mark->born >= session.born) {
    return;
  }
  // The new life's own numbers reach the old ones in time, and the old life's last datagram may come late.
  const Mark& latest = session.marks.front();
  const std::uint32_t size = header.version == kNetflow9 ? 1 : std::max(latest.size, kUsualRecords);
  const bool is_apart = header.sequence - latest.header.sequence > kLongestHop * size;
  if (is_apart && header.sequence - mark->header.sequence - 1 < kNear &&
      (!header.uptime_ms || has_same_boot(mark->header, header)) && header.unix_ms >= latest.header.unix_ms) {
    session.born = mark->born;
    session.previous_end = mark->previous_end;
    ++revivals_;
  }
}

FlowOrigin FlowSessions::begin(const FlowMessage& message, std::uint16_t port) {
  const FlowHeader& header = message.header;
  ++stamp_;
  FlowOrigin origin{session_of(header, port), header, port, {stamp_, header.unix_ms, header.sequence}};
  FlowSession& session = *origin.session;
  resume(session, header);
  origin.moment.nth = session.datagrams++;
  const bool takes_numbers = header.version == kNetflow9 || message.has_records();
  const auto is_unrelated = [&](const Mark& mark) {
    // After a short life, the new numbers soon reach the old ones.
    const bool is_taken = session.fall && header.sequence == mark.header.sequence && mark.size != 0;
    return is_taken || distance(mark, header, takes_numbers) == kUnrelated;
  };
  origin.moment.fell_back = !session.marks.empty() && (has_booted_since(session.marks.front().header, header) ||
                                                       std::ranges::all_of(session.marks, is_unrelated));
  if (origin.moment.fell_back && (!session.fall || header.sequence < session.fall->first.sequence)) {
    session.fall = {session.heard, origin.moment, header.sequence};
  }
  session.port = port;
  session.heard = stamp_;
  revivals_ += std::exchange(session.may_be_over, false) ? 1 : 0;
  if (session.sends_only_options()) {
    expect_flows(origin);
  }
  origin.newest_birth = newest_birth_;
  return origin;
}

void FlowSessions::expect_flows(const FlowOrigin& origin) {
  FlowSession& session = *origin.session;
  if (origin.moment.stamp != session.heard) {
    return;
  }
  if (const auto fall = std::exchange(session.fall, std::nullopt); fall && origin.moment.fell_back) {
    session.born = fall->first.stamp;
    session.previous_end = last_end_ = std::max(last_end_, fall->before);
    const FlowMoment& whole_from = fall->next == origin.header.sequence ? fall->first : origin.moment;
    session.marks.insert(session.marks.begin(),
                         {.header = origin.header, .whole_from = whole_from, .born = session.born});
    session.marks.resize(std::min(session.marks.size(), kMostMarks));
    newest_birth_ = stamp_;
  } else if (fall) {
    ++revivals_;
  }
}

void FlowSessions::end(const FlowOrigin& origin, std::uint32_t records, bool has_flows) {
  const FlowHeader& header = origin.header;
  std::vector<Mark>& marks = origin.session->marks;
  Mark next{header, header.version == kNetflow9 ? 1 : records, origin.moment, origin.session->born,
            origin.session->previous_end};
  if (auto& fall = origin.session->fall; fall && origin.moment.fell_back) {
    fall->next += fall->next == header.sequence ? next.size : 0;
    return;
  }
  const auto mark = nearest_mark(*origin.session, header);
  if (mark != marks.end()) {
    const std::uint32_t from = mark->header.sequence;
    const std::uint32_t step = header.sequence - from;
    const bool is_behind = step != 0 && from - header.sequence <= kLargestGap;
    const bool is_apart =
        !has_flows && !origin.session->sends_only_options() && step > std::max(mark->size, kLongestHop);
    if (is_behind || is_apart) {
      return;
    }
    next.whole_from = step == mark->size ? mark->whole_from : origin.moment;
    // A mark that the numbers have passed was of an earlier life.
    std::erase_if(marks, [&](const Mark& one) { return one.header.sequence - from <= step; });
  }
  marks.insert(marks.begin(), next);
}

std::span<const std::shared_ptr<FlowSession>> FlowSessions::neighbours(const FlowOrigin& origin) const {
  const auto domain = domains_.find({origin.header.version, origin.header.domain});
  if (domain == domains_.end()) {
    return {};
  }
  return std::span(domain->second).first(std::min(domain->second.size(), kMostNeighbours));
}

}  // namespace tallycast::detector
