#include "sync/repair.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecheck = 1ms;
constexpr Duration kHopeless = 2s;
constexpr std::uint16_t kMostAskedAtOnce = 256;
constexpr std::uint64_t kMostOutstanding = 1024;
/// Past this many missing updates a snapshot is cheaper.
constexpr std::uint64_t kMostRepaired = 32'768;
constexpr unsigned kAttemptsAtWitnesses = 4;
constexpr double kGapRequestsPerSecond = 2000;
constexpr double kUsualRepairBytes = 800;

/// The cluster's limit on repairs, in units of which one repair costs `each`.
Budget repair_budget(const Tuning& tuning, double each) {
  const double per_second = tuning.repairs_per_s;
  return {per_second * each, std::max(per_second / 100, 2.0 * kMostAskedAtOnce) * each};
}

}  // namespace

Repairer::Repairer(Context& context, Ledger& ledger, const SwitchLink& link, const Peers& peers)
    : context_(&context),
      ledger_(&ledger),
      link_(&link),
      peers_(&peers),
      gap_budget_(kGapRequestsPerSecond, 32),
      asked_(repair_budget(context.cluster.tuning, 1)) {}

/// Replicas behind one slow link all lack the same updates, and must not fill it with a copy for each. Witnesses are
/// few, and everything waits for them.
bool Repairer::may_ask(std::uint64_t updates, Time now) {
  return role_of(context_->self) == Role::kWitness || asked_.spend(static_cast<double>(updates), now);
}

void Repairer::on_gap(Topic topic, const RangeRequest& gap, Time now) {
  if (context_->cluster.tuning.repair_by_sequence && gap.count <= kMostAskedAtOnce && gap_budget_.spend(1, now) &&
      may_ask(gap.count, now)) {
    // Gaps that are seen together go to one peer, which then wakes once.
    if (std::exchange(gap_seen_, now) != now) {
      gap_peer_ = peers_->any();
    }
    context_->send(gap_peer_, gap, topic);
    ++context_->metrics.repair_requests_sent;
    gap_answered_by_ = now + link_->timeout();
  }
}

void Repairer::on_gone(NodeId from, const Gone& gone, Time now) {
  for (const Mark& mark : gone.marks) {
    Stream* const stream = ledger_->streams.find(mark);
    if (stream != nullptr && stream->lagging && mark.number > stream->through) {
      // A replica's ring is short, so its word counts only if the witnesses do not answer.
      Stream::Repair& repair = stream->repair;
      repair.gone += role_of(from) == Role::kWitness || repair.attempts > kAttemptsAtWitnesses ? 1 : 0;
      repair.due = repair.gone < 2 ? now : repair.due;
    }
  }
}

void Repairer::on_snapshot(Time now) {
  needs_snapshot_ = false;
  for (Stream* const stream : ledger_->lagging) {
    stream->repair = {.since = now, .seen_through = stream->through, .source = stream->repair.source};
  }
}

std::uint64_t Repairer::review(Time now) {
  std::uint64_t missing = 0;
  bool gone = false;
  std::erase_if(ledger_->lagging, [&](Stream* stream) {
    Stream::Repair& repair = stream->repair;
    if (stream->through != repair.seen_through) {
      const bool all_came = stream->through >= repair.asked_through;
      repair = {.since = now,
                .seen_through = stream->through,
                .due = all_came ? kLongAgo : repair.due,
                .asked_through = repair.asked_through,
                .attempts = all_came ? 0 : repair.attempts,
                .source = repair.source};
    } else if (now - repair.since > kHopeless + (8 * link_->timeout())) {
      ledger_->give_up(*stream);
    }
    stream->lagging = stream->wanted > stream->through;
    missing += stream->wanted - stream->through -
               std::min<std::uint64_t>(stream->early.size(), stream->wanted - stream->through);
    gone = gone || (stream->lagging && repair.gone >= 2);
    return !stream->lagging;
  });
  needs_snapshot_ = gone || missing > kMostRepaired;
  return missing;
}

Time Repairer::due(const Stream& stream) const {
  if (stream.repair.due != kLongAgo) {
    return stream.repair.due;
  }
  // The answer to a request by sequence may be on its way, and a second request would double the repair.
  const Time earliest = stream.repair.since + context_->cluster.tuning.repair_grace;
  return std::clamp(gap_answered_by_, earliest, earliest + link_->timeout());
}

/// How long a partial subscriber waits for others' topics to be saved, before it fetches their bodies instead.
Duration Repairer::foreign_patience() const { return 20ms + (2 * link_->timeout()); }

std::uint64_t Repairer::ask(Stream& stream, std::uint64_t room, RepairRequest& request, Time now) {
  const bool stuck = now - stream.repair.since > foreign_patience();
  std::uint64_t asked = 0;
  std::uint64_t from = stream.through + 1;
  for (auto held = stream.early.lower_bound(from);
       from <= stream.wanted && asked < room && request.runs.size() < RepairRequest::kMaxRuns; ++held) {
    while (stuck && held != stream.early.end() && held->second.empty()) {
      ++held;
    }
    const std::uint64_t end = held == stream.early.end() ? stream.wanted + 1 : held->first;
    if (const std::uint64_t count = std::min(end - from, room - asked); count > 0) {
      request.runs.push_back({stream.at(from), static_cast<std::uint16_t>(count)});
      stream.repair.asked_through = from + count - 1;
      asked += count;
    }
    if (held == stream.early.end()) {
      break;
    }
    from = end + 1;
  }
  return asked;
}

/// Nodes that share a loss say nothing, and each costs a timeout. So after one peer come those who cannot all share it:
/// a saved update is at one of any two witnesses, and an unsaved one is at its publisher.
NodeId Repairer::whom_to_ask(const Stream& stream, NodeId peer) const {
  const unsigned attempts = stream.repair.attempts;
  if (attempts % 4 == 0) {
    return attempts % 8 == 0 ? stream.repair.source.value_or(peer) : peer;
  }
  if (attempts % 4 == 2 && stream.publisher < context_->cluster.replicas.size()) {
    return node_id(Role::kReplica, stream.publisher);
  }
  return peers_->witness(attempts / 2);
}

Time Repairer::poll(Time now) {
  if (review(now) > kMostRepaired) {
    return now + 10ms;
  }
  std::uint64_t outstanding = 0;
  for (const Stream* const stream : ledger_->lagging) {
    if (due(*stream) > now && stream->repair.asked_through > stream->through) {
      outstanding += std::min<std::uint64_t>(stream->repair.asked_through - stream->through, kMostAskedAtOnce);
    }
  }
  Requests requests;
  std::optional<NodeId> peer;
  Time next = kNever;
  for (Stream* const stream : ledger_->lagging) {
    Stream::Repair& repair = stream->repair;
    // The timeout may have shrunk since the last request.
    repair.due = std::min(repair.due, now + link_->backoff(8));
    if (due(*stream) <= now && outstanding < kMostOutstanding && may_ask(kMostAskedAtOnce, now)) {
      peer = peer ? peer : peers_->any();
      RepairRequest& request = requests[whom_to_ask(*stream, *peer)];
      const std::uint64_t asked = ask(*stream, kMostAskedAtOnce, request, now);
      asked_.earn(static_cast<double>(kMostAskedAtOnce - asked));
      if (asked > 0) {
        outstanding += asked;
        ++repair.attempts;
        repair.due = now + link_->backoff(std::clamp(repair.attempts / 4, 1U, 8U));
      } else {
        repair.due = now + kRecheck;
      }
    }
    next = std::min(next, std::max(due(*stream), now + kRecheck));
  }
  for (const auto& [to, request] : requests) {
    if (!request.runs.empty()) {
      context_->send(to, request);
      ++context_->metrics.repair_requests_sent;
    }
  }
  return next;
}

RepairServer::RepairServer(Context& context)
    : context_(&context), bytes_(repair_budget(context.cluster.tuning, kUsualRepairBytes)) {}

bool RepairServer::send(NodeId to, Bytes frame, Time now) {
  if (!bytes_.spend(static_cast<double>(std::max(frame.size(), kMaxDatagram / 2)), now)) {
    ++context_->metrics.dropped_rate_limited;
    return false;
  }
  context_->relay(to, frame);
  return true;
}

void RepairServer::serve(NodeId to, const Retained& retained, Topic topic, const RangeRequest& request, Time now) {
  for (const Bytes frame : retained.find(topic, request)) {
    if (!send(to, frame, now)) {
      return;
    }
  }
}

void RepairServer::serve(NodeId to, const Ledger* ledger, const std::function<Bytes(const UpdateId&)>& own,
                         const RepairRequest& request, Time now) {
  Gone gone;
  for (const Run& run : request.runs) {
    if (run.count == 0) {
      continue;
    }
    const std::uint64_t last = run.first.number + std::min(run.count, kMostAskedAtOnce) - 1;
    const Stream* const stream = ledger != nullptr ? ledger->streams.find(run.first) : nullptr;
    const Retained::Found kept =
        stream != nullptr ? ledger->retained.find(*stream, run.first.number, last) : Retained::Found{};
    auto next_kept = kept.begin();
    for (Mark id = run.first; id.number <= last; ++id.number) {
      const bool is_kept = next_kept != kept.end() && next_kept->first == id.number;
      const Bytes frame = is_kept ? (next_kept++)->second : own(id);
      if (frame.empty() && stream != nullptr && id.number <= stream->dropped) {
        gone.marks.push_back(id);
        break;
      }
      if (!frame.empty() && !send(to, frame, now)) {
        return;
      }
    }
  }
  if (!gone.marks.empty()) {
    context_->send(to, gone);
  }
}

}  // namespace tallycast
