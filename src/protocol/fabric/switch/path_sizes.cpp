#include "protocol/fabric/switch/path_sizes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "protocol/fabric/link/probe.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Every other Hello, where trunks depend on it, and every Hello once one is missed.
constexpr Duration kTrunkProbeInterval = 150ms;
constexpr Duration kRetryInterval = 80ms;
/// Elsewhere only a report depends on it, and the ports are many.
constexpr Duration kProbeInterval = 2s;
constexpr Duration kSlowRetryInterval = 250ms;
/// An older answer may be a recording. A port that is not probed for this long has been away, and begins again.
constexpr Duration kForgottenAfter = 3s;
/// A chance loss must not narrow a trunk, though that costs little. A false report would cost an operator's time.
constexpr unsigned kRoundsToNarrow = 2;
constexpr unsigned kRoundsToReport = 16;
/// A bare frame is larger, so this asks for no padding.
constexpr std::size_t kLeast = 1;

}  // namespace

std::size_t PathSizes::on_hello(NodeId port, std::uint16_t route_bytes, Time now, bool takes_updates) {
  const Tuning& tuning = context_->cluster.tuning;
  const bool takes_trunks = role_of(port) != Role::kReplica || takes_updates;
  const std::size_t allowed =
      takes_trunks && tuning.datagram_bytes == kMaxDatagram ? tuning.trunk_bytes : tuning.datagram_bytes;
  const auto largest = std::min<std::size_t>({allowed, context_->route_bytes(), route_bytes});
  Path& path = paths_.at(raw(port));
  if (path.largest != largest || now - path.probed > kForgottenAfter) {
    path = {.largest = largest};
  }
  // A host whose own route is too narrow says so itself. The fast lane's probes do for both at a replica.
  if (largest >= tuning.datagram_bytes && (takes_trunks || is_fast(kind_))) {
    probe(port, path, now);
  }
  const bool is_carried = path.proved != kLongAgo && path.without_largest < kRoundsToNarrow;
  const std::size_t trunk = is_carried ? largest : std::min(largest, tuning.datagram_bytes);
  // Small frames pass singly where full datagrams do not. That is dear, so a full queue must not bring it about.
  return takes_trunks && path.without_full < kRoundsToReport ? trunk : 0;
}

void PathSizes::probe(NodeId port, Path& path, Time now) {
  const std::size_t full = context_->cluster.tuning.datagram_bytes;
  const bool is_in_doubt = path.proved < path.probed;
  // One that has long been too narrow is in no hurry.
  const bool is_settled = !is_in_doubt || path.without_largest >= kRoundsToReport;
  const Duration trunk_interval = is_settled ? kTrunkProbeInterval : kRetryInterval;
  const Duration other_interval = is_settled ? kProbeInterval : kSlowRetryInterval;
  if (now - path.probed < (path.largest > full ? trunk_interval : other_interval)) {
    return;
  }
  path.probed = now;
  // They leave as trunks do, and the largest first.
  Fanout fanout{std::make_shared<const std::vector<NodeId>>(1, port)};
  std::size_t last = SIZE_MAX;
  for (const std::size_t size : {path.largest, full, kLeast}) {
    if (size < std::exchange(last, size) && (size == path.largest || is_in_doubt)) {
      Buffer datagram = Probe{now.time_since_epoch().count(), static_cast<std::uint16_t>(size)}.datagram(
          *context_, kind_, port, size);
      const std::size_t segment = datagram.size();
      fanout.trains.push_back({std::move(datagram), segment});
    }
  }
  context_->network.multicast(std::move(fanout));
}

void PathSizes::on_frame(const Frame& frame, Time now) {
  context_->with<Probe>(frame, [&](const Probe& probe) {
    const Time sent{Duration(probe.sent_ns)};
    if (!probe.is_answer) {
      answer_probe(*context_, frame);
      return;
    }
    Path& path = paths_.at(raw(frame.sender()));
    if (sent > path.probed || sent < now - kForgottenAfter) {
      return;
    }
    if (sent > path.answered) {
      path.answered = sent;
      path.without_largest = std::min(path.without_largest + 1, kRoundsToReport);
      path.without_full = std::min(path.without_full + 1, kRoundsToReport);
    }
    if (probe.bytes >= context_->cluster.tuning.datagram_bytes) {
      path.without_full = 0;
    }
    if (probe.bytes >= path.largest) {
      path.proved = std::max(path.proved, sent);
      path.without_largest = 0;
    }
  });
}

void PathSizes::add_problems(std::vector<std::string>& problems, Time now) const {
  const auto is_narrow = [now](const Path& path) {
    return path.without_full >= kRoundsToReport && now - path.answered < 2 * kForgottenAfter;
  };
  const auto first = std::ranges::find_if(paths_, is_narrow);
  if (first == paths_.end()) {
    return;
  }
  const auto others = std::count_if(first + 1, paths_.end(), is_narrow);
  problems.push_back(fmt::format(
      "Datagrams of {} bytes are lost between this node and {}{}, though small ones pass. Raise the path's MTU, or set "
      "datagram_bytes to that less 28 under [tuning] at every node.",
      context_->cluster.tuning.datagram_bytes, context_->name_of_node(static_cast<NodeId>(first - paths_.begin())),
      others > 0 ? fmt::format(" and {} more", others) : ""));
}

}  // namespace tallycast
