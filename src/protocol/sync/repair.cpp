#include "protocol/sync/repair.hpp"

#include <algorithm>
#include <utility>

#include "protocol/sync/repair_server.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecheck = 1ms;
constexpr Duration kReordering = 1ms;
constexpr Duration kHopeless = 2s;
/// Past this many missing updates a snapshot is cheaper.
constexpr std::uint64_t kMostRepaired = 32'768;
/// Or past this many streams, since every turn looks at each. A node that starts lacks one for every earlier life.
constexpr std::size_t kMostLagging = 2 * kMaxReplicas;
constexpr unsigned kAttemptsAtWitnesses = 4;
constexpr double kGapRequestsPerSecond = 2000;
/// Once all who could have an update have been asked, further requests are spaced out.
constexpr unsigned kAttemptsWithoutPause = 4;
/// A neighbour may be cut off from the only node that has an update.
constexpr Duration kNeighbourPatience = 100ms;

}  // namespace

Repairer::Repairer(Context& context, Ledger& ledger, const SwitchLink& link, const Peers& peers)
    : context_(&context),
      ledger_(&ledger),
      link_(&link),
      peers_(&peers),
      near_(context, link, 1),
      far_(context, link, peers.fetchers()),
      gap_budget_(kGapRequestsPerSecond, 32) {}

/// If the neighbour has the same gap, identity takes over, and one node fetches each update for all.
void Repairer::on_gap(Topic topic, const RangeRequest& gap, Time now) {
  const std::optional<NodeId> neighbour = link_->copier() ? peers_->neighbour() : std::nullopt;
  RepairWindow& window = neighbour ? near_ : far_;
  if (!context_->cluster.tuning.repair_by_sequence ||
      gap.count > std::min<std::uint64_t>(kMostAskedAtOnce, window.room()) || !gap_budget_.spend(1, now)) {
    return;
  }
  // Gaps that are seen together go to one peer, which then wakes once.
  if (std::exchange(gap_seen_, now) != now) {
    gap_peer_ = neighbour ? *neighbour : peers_->any();
  }
  gap_tag_ = context_->send(gap_peer_, gap, topic).tag();
  window.add({.tag = gap_tag_, .to = gap_peer_, .sent = now, .updates = gap.count});
  ++context_->metrics.repair_requests_sent;
  gap_answered_by_ = now + window.timeout();
}

void Repairer::on_update(NodeId from, Time now) {
  for (RepairWindow* const window : {&near_, &far_}) {
    // Updates are only counted, so one of a later answer may have stood in for one that is still on its way.
    if (const std::optional<RepairWindow::Request> request = window->on_update(from, now)) {
      settle(*request, nullptr, now + window->disorder());
    }
  }
}

void Repairer::on_answered(const Answered& answer, Time now) {
  for (RepairWindow* const window : {&near_, &far_}) {
    if (const std::optional<RepairWindow::Request> request = window->on_answered(answer, now)) {
      settle(*request, &answer, request->arrived < answer.sent ? now + window->disorder() : now);
    }
  }
}

void Repairer::settle(const RepairWindow::Request& request, const Answered* answer, Time over) {
  if (request.tag == gap_tag_) {
    gap_answered_by_ = over;
    return;
  }
  for (Stream* const stream : ledger_->lagging) {
    Stream::Repair& repair = stream->repair;
    if (repair.tag != request.tag) {
      continue;
    }
    repair.due = over;
    if (answer != nullptr && std::ranges::find(answer->promised, stream->publisher) != answer->promised.end()) {
      // It is asked again only in case what it passes on is lost.
      repair.neighbours_tried -= repair.neighbours_tried > repair.passed_over ? 1 : 0;
      repair.due = over + link_->backoff(++repair.promises + 1);
    } else if (repair.attempts >= kAttemptsWithoutPause) {
      repair.due = std::max(over, request.sent + link_->backoff(std::min(repair.attempts / 4, 8U)));
    }
  }
}

void Repairer::on_gone(NodeId from, const Gone& gone, Time now) {
  for (RepairWindow* const window : {&near_, &far_}) {
    if (const std::optional<RepairWindow::Request> request = window->on_gone(from, now)) {
      settle(*request, nullptr, now);
    }
  }
  for (const Mark& mark : gone.marks) {
    Stream* const stream = ledger_->streams.find(mark);
    if (stream != nullptr && stream->lagging && mark.number > stream->through) {
      // A replica's ring is short, so its word counts only once all witnesses have been asked. By then one witness's
      // word is enough.
      Stream::Repair& repair = stream->repair;
      repair.gone += role_of(from) == Role::kWitness ? 1 : 0;
      repair.gone += repair.attempts > kAttemptsAtWitnesses ? 1 : 0;
    } else if (stream != nullptr && stream->lagging && mark.number == 0 && stream->repair.promises > 0) {
      // The neighbour that promised has asked for all, and the link may have no room for each to ask again.
      stream->repair.gone += 2;
    }
  }
}

void Repairer::on_snapshot(Time now) {
  needs_snapshot_ = false;
  for (Stream* const stream : ledger_->lagging) {
    stream->repair = {.since = now, .seen_through = stream->through, .source = stream->repair.source};
  }
}

bool Repairer::review(Time now) {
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
                .tag = all_came ? 0 : repair.tag,
                .neighbours_tried = repair.passed_over,
                .attempts = all_came ? 0 : repair.attempts,
                .let_downs = all_came ? 0 : repair.let_downs,
                .passed_over = repair.passed_over,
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
  const bool too_much = missing > kMostRepaired || ledger_->lagging.size() > kMostLagging;
  needs_snapshot_ = gone || too_much;
  return too_much;
}

Time Repairer::due(const Stream& stream) const {
  if (stream.repair.due != kLongAgo) {
    return stream.repair.due;
  }
  // The answer to a request by sequence may be on its way, and a second request would double the repair.
  const Time earliest = stream.repair.since + kReordering;
  return std::clamp(gap_answered_by_, earliest, earliest + link_->timeout());
}

/// How long a partial subscriber waits for others' topics to be saved, before it fetches their bodies instead.
Duration Repairer::foreign_patience() const { return 20ms + (2 * link_->timeout()); }

std::uint64_t Repairer::add_holes(Stream& stream, std::uint64_t room, RepairRequest& request, Time now) {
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

/// When a promise is not kept, the next in line gets one chance to fetch for all. On a crowded link, a neighbour that
/// is slow to fetch is no reason to fetch as well.
std::optional<NodeId> Repairer::neighbour_to_ask(Stream& stream, Time now) const {
  Stream::Repair& repair = stream.repair;
  const Duration patience = (kNeighbourPatience + (2 * link_->timeout())) * (repair.let_downs + 1);
  if (repair.promises > 0 && !crowded_ && now - repair.since > patience) {
    repair.promises = 0;
    repair.passed_over = ++repair.neighbours_tried;
    ++repair.let_downs;
  }
  if (!link_->copier() || (repair.let_downs > 1 && !crowded_)) {
    return std::nullopt;
  }
  return peers_->ahead(stream.publisher, repair.neighbours_tried);
}

/// After one peer come those who cannot all share the loss: a saved update is at one of any two witnesses, and an
/// unsaved one is at its publisher.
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

bool Repairer::ask(Stream& stream, NodeId to, Round& round, Time now) {
  Draft& draft = round.drafts[to];
  const std::uint64_t asked =
      add_holes(stream, std::min<std::uint64_t>(round.room, kMostAskedAtOnce), draft.request, now);
  if (asked == 0) {
    stream.repair.due = now + kRecheck;
    return false;
  }
  stream.repair.due = kNever;
  draft.streams.push_back(&stream);
  draft.updates += asked;
  round.room -= asked;
  return true;
}

bool Repairer::take_turn(Stream& stream, Round& near, Round& far, Time now) {
  Stream::Repair& repair = stream.repair;
  if (const std::optional<NodeId> neighbour = neighbour_to_ask(stream, now)) {
    repair.neighbours_tried += near.room > 0 && ask(stream, *neighbour, near, now) ? 1 : 0;
    return true;
  }
  if (far.room == 0) {
    return false;
  }
  far.peer = far.peer ? far.peer : peers_->any();
  repair.attempts += ask(stream, whom_to_ask(stream, *far.peer), far, now) ? 1 : 0;
  return true;
}

void Repairer::send(const Round& round, RepairWindow& window, Time now) {
  for (const auto& [to, draft] : round.drafts) {
    if (draft.updates == 0) {
      continue;
    }
    const std::uint64_t tag = context_->send(to, draft.request).tag();
    window.add({.tag = tag, .to = to, .sent = now, .updates = draft.updates});
    ++context_->metrics.repair_requests_sent;
    for (Stream* const stream : draft.streams) {
      stream->repair.tag = tag;
    }
  }
}

Time Repairer::poll(Time now) {
  for (RepairWindow* const window : {&near_, &far_}) {
    for (const RepairWindow::Request& request : window->expire(now)) {
      settle(request, nullptr, now);
    }
  }
  // Saving waits for a witness, and what it lacks may be in no other witness's snapshot.
  if (review(now) && role_of(context_->self) != Role::kWitness) {
    return now + 10ms;
  }
  Round near{.room = near_.room()};
  Round far{.room = far_.room()};
  bool crowded = false;
  Time next = kNever;
  for (Stream* const stream : ledger_->lagging) {
    Stream::Repair& repair = stream->repair;
    // The timeout may have shrunk since the last request.
    repair.due = repair.due == kNever ? kNever : std::min(repair.due, now + link_->backoff(8));
    crowded = (due(*stream) <= now && !take_turn(*stream, near, far, now)) || crowded;
    next = std::min(next, std::max(due(*stream), now + kRecheck));
  }
  crowded_ = crowded;
  // Streams that have had their turn go to the back.
  if (!near.drafts.empty() || !far.drafts.empty()) {
    std::ranges::stable_partition(ledger_->lagging, [](const Stream* stream) { return stream->repair.due != kNever; });
  }
  send(near, near_, now);
  send(far, far_, now);
  return std::min({next, near_.due(), far_.due()});
}

}  // namespace tallycast
