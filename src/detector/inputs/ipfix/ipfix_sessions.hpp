// Tells apart the processes that send IPFIX or NetFlow from one address, and the lives of each. It has no I/O and no
// clock: a *stamp* is a datagram's place in the order of arrival.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

#include "detector/inputs/ipfix/ipfix.hpp"
#include "detector/inputs/ipfix/quota.hpp"

namespace tallycast::detector {

/// A datagram's place among those of its session.
struct FlowMoment {
  std::uint64_t stamp = 0;
  std::int64_t unix_ms = 0;
  std::uint32_t sequence = 0;
  /// How many of the session's datagrams had come before it.
  std::int64_t nth = 0;
  /// Its numbers seem to have begun again, so they cannot be compared with earlier ones.
  bool fell_back = false;

  /// Whether it left first, in whatever order the two came.
  [[nodiscard]] bool precedes(const FlowMoment& other) const;
};

/// What one process sends for one domain. Its templates and options hold for one life, which a restart ends.
struct FlowSession {
  /// The highest datagram of one sequence. Cards that share a domain may each have their own.
  struct Mark {
    FlowHeader header;
    /// How many numbers it took.
    std::uint32_t size = 0;
    /// Every number from this datagram's on has come.
    FlowMoment whole_from;
    /// As the session's were when it came.
    std::uint64_t born = 0;
    std::uint64_t previous_end = 0;
  };
  /// Numbers have begun again in datagrams with no flows. That is a restart only if flows follow them, since some
  /// routers number their options apart.
  struct Fall {
    /// The stamp of the session's last datagram before it.
    std::uint64_t before = 0;
    FlowMoment first;
    /// The lowest number after the first that has not come.
    std::uint32_t next = 0;
  };

  /// It seems to describe the flows of other sessions, having none itself.
  [[nodiscard]] bool sends_only_options() const { return !has_flow_template && !has_flows && !unread_template; }

  std::uint64_t id = 0;
  std::uint16_t version = 0;
  std::uint32_t domain = 0;
  std::uint16_t port = 0;
  /// The stamps of its present life's first and last datagrams.
  std::uint64_t born = 0;
  std::uint64_t heard = 0;
  std::int64_t datagrams = 0;
  /// The last stamp of any life of this exporter that seemed over when this one began.
  std::uint64_t previous_end = 0;
  /// Another has begun in its domain since it was heard.
  bool may_be_over = false;

  // The decoder keeps these.
  bool has_flow_template = false;
  bool has_flows = false;
  /// It has sent options for another domain.
  bool describes_others = false;
  std::optional<std::uint16_t> unread_template;
  /// The stamp at which a template last had a field for the sampler.
  std::uint64_t named_sampler = 0;

  /// The latest is first.
  std::vector<Mark> marks;
  std::optional<Fall> fall;
};

/// Where a datagram came from.
struct FlowOrigin {
  std::shared_ptr<FlowSession> session;
  FlowHeader header;
  std::uint16_t port = 0;
  FlowMoment moment;
  /// The stamp at which the exporter's latest life was found to have begun, in any session.
  std::uint64_t newest_birth = 0;

  /// Its session has restarted since, or seems to be doing so.
  [[nodiscard]] bool is_of_past_life() const {
    return moment.stamp < (session->fall ? session->fall->first.stamp : session->born);
  }
  /// Whether what `lender` last stated at this stamp belongs to the same life of the exporter.
  [[nodiscard]] bool may_borrow(const FlowSession& lender, std::uint64_t stated) const;
};

class FlowSessions {
 public:
  /// `pool` is as Quota's, and counts sessions.
  explicit FlowSessions(QuotaPool& pool);

  /// For each datagram but a copy, before it is read. `port` is the UDP port that sent it.
  FlowOrigin begin(const FlowMessage& message, std::uint16_t port);
  /// Before any of its flows is read. It ends the session's life if the datagram shows a restart.
  void expect_flows(const FlowOrigin& origin);
  /// After it is read.
  static void end(const FlowOrigin& origin, std::uint32_t records, bool has_flows);

  /// Those of the same domain that were heard last, with its own.
  [[nodiscard]] std::span<const std::shared_ptr<FlowSession>> neighbours(const FlowOrigin& origin) const;
  [[nodiscard]] auto all() const { return std::views::join(std::views::values(domains_)); }
  /// How often a life that may have been over has gone on.
  [[nodiscard]] std::uint64_t revivals() const { return revivals_; }

 private:
  /// The latest is first.
  using Sessions = std::vector<std::shared_ptr<FlowSession>>;

  std::shared_ptr<FlowSession> session_of(const FlowHeader& header, std::uint16_t port);
  void drop_oldest();
  /// Takes a restart back if the numbers from before it go on, as they do where another card has joined them.
  void resume(FlowSession& session, const FlowHeader& header);

  /// By version and domain. None is empty.
  std::map<std::pair<std::uint16_t, std::uint32_t>, Sessions> domains_;
  Quota quota_;
  std::uint64_t stamp_ = 0;
  std::uint64_t last_end_ = 0;
  std::uint64_t newest_birth_ = 0;
  std::uint64_t revivals_ = 0;
};

}  // namespace tallycast::detector
