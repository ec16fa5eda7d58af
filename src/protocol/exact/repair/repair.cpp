#include "protocol/exact/repair/repair.hpp"

#include <algorithm>
#include <utility>

#include "protocol/exact/repair/repair_server.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Past this many missing updates a snapshot is cheaper.
constexpr std::uint64_t kMostRepaired = 32'768;
/// Or past this many streams, since every turn looks at each. A node that starts lacks one for every earlier life.
constexpr std::size_t kMostLagging = 2 * kMaxReplicas;
constexpr std::size_t kManyLagging = 16;
constexpr unsigned kAttemptsAtWitnesses = 4;
constexpr double kGapRequestsPerSecond = 2000;
/// Once all who could have an update have been asked, further requests are spaced out.
constexpr unsigned kAttemptsWithoutPause = 4;
/// Each neighbour ahead that is down costs a timeout, so those of higher ranks wait alike.
constexpr std::size_t kMostRanks = 8;
/// What a far node asks for at once.
constexpr std::uint16_t kUpdatesInPiece = 4;
/// Between regions a window leaves in each such time, in larger pieces, so that repair is as quick at any distance.
constexpr Duration kWindowStep = 25ms;
constexpr std::uint16_t kUpdatesInLongPiece = 64;

}  // namespace

Repairer::Repairer(Context& context, Ledger& ledger, const SwitchLink& link, const Peers& peers)
    : context_(&context),
      ledger_(&ledger),
      link_(&link),
      peers_(&peers),
      window_(context, link),
      gap_budget_(kGapRequestsPerSecond, 32) {}

void Repairer::on_gap(Topic topic, const RangeRequest& gap, Time now) {
  if (!context_->cluster.tuning.repair_by_sequence ||
      gap.count > std::min<std::uint64_t>(spread() > Duration{} ? kUpdatesInPiece : kMostAskedAtOnce, window_.room()) ||
      !gap_budget_.spend(1, now)) {
    return;
  }
  // Gaps that are seen together go to one peer, which then wakes once.
  if (std::exchange(gap_seen_, now) != now) {
    gap_peer_ = is_among_neighbours() ? peers_->neighbour() : peers_->any();
  }
  // A far peer would have to search far back for the stamps, and the next tick names the updates.
  if (link_->distance(gap_peer_) > Duration{}) {
    return;
  }
  ++context_->metrics.repair_requests_sent;
  gap_tag_ = context_->send(gap_peer_, gap, topic).tag();
  if (!is_among_neighbours()) {
    window_.add({.tag = gap_tag_, .to = gap_peer_, .sent = now, .updates = gap.count});
    gap_answered_by_ = now + window_.timeout();
  }
}

void Repairer::on_repair(NodeId from, const Update& update, Time now) {
  const Mark& id = update.header.id;
  Stream* const stream = ledger_->streams.find(id);
  const bool is_new = stream != nullptr && id.number > stream->through && !stream->early.contains(id.number);
  if (role_of(from) == Role::kLeaf) {
    shared_repair_at_ = is_new ? now : shared_repair_at_;
    return;
  }
  if (const std::optional<NodeId> leaf = link_->shared_leaf();
      leaf && is_new && peers_->has_neighbours() && !peers_->is_neighbour(from)) {
    context_->relay(*leaf, update.frame.bytes());
  }
  // Between regions, it would cost round trips to ask the others in turn for the rest of a long hole.
  if (is_new && link_->distance(from) > Duration{}) {
    stream->repair.source = from;
  }
  if (keeper_ && from == keeper_->node && is_new) {
    keeper_->helped = now;
  }
  // Updates are only counted, so one of a later answer may have been taken for one that is still on its way.
  if (const std::optional<RepairWindow::Request> request = window_.on_update(from, now)) {
    settle(*request, now + window_.disorder());
  }
}

void Repairer::on_answered(const Answered& answer, Time now) {
  if (answer.tag == neighbour_tag_) {
    neighbour_due_ = answer.sent > 0 ? now : neighbour_due_;
    asked_of_neighbours_ = 0;
  }
  if (const std::optional<RepairWindow::Request> request = window_.on_answered(answer, now)) {
    settle(*request, request->arrived < answer.sent ? now + window_.disorder() : now);
  }
}

void Repairer::settle(const RepairWindow::Request& request, Time over) {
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
    if (repair.attempts >= kAttemptsWithoutPause) {
      repair.due = std::max(over, request.sent + link_->backoff(std::min(repair.attempts / 4, 8U)));
    }
  }
}

void Repairer::on_gone(NodeId from, const Gone& gone, Time now) {
  if (const std::optional<RepairWindow::Request> request = window_.on_gone(from, now)) {
    settle(*request, now);
  }
  if (keeper_ && from != keeper_->node && !image_coming_) {
    return;
  }
  for (const Mark& mark : gone.marks) {
    Stream* const stream = ledger_->streams.find(mark);
    if (stream != nullptr && stream->lagging && mark.number > stream->through) {
      // A replica's ring is short, so its word counts only once all witnesses have been asked. By then one witness's
      // word is enough.
      Stream::Repair& repair = stream->repair;
      repair.gone += role_of(from) == Role::kWitness ? 1 : 0;
      repair.gone += repair.attempts > kAttemptsAtWitnesses ? 1 : 0;
      repair.gone_nearby = repair.gone_nearby || peers_->is_neighbour(from);
      // A neighbour's snapshot does not cross the link, and after this long no flag is left to save by repair. But a
      // far node may be too late for every ring but the witnesses', and so would take a snapshot for every loss.
      repair.gone += peers_->is_neighbour(from) && now - repair.since > timers::kPathDead && distance() < 2 ? 1 : 0;
    }
  }
}

void Repairer::on_snapshot() {
  needs_snapshot_ = false;
  for (Stream* const stream : ledger_->lagging) {
    Stream::Repair& repair = stream->repair;
    repair.gone = 0;
    if (keeper_) {
      keeper_->behind.need(*stream, stream->wanted);
    }
    if (stream->arrived() != repair.seen_through) {
      repair.asked_through = 0;
    }
  }
}

bool Repairer::is_witness_in_need() const {
  return role_of(context_->self) == Role::kWitness && ledger_->lagging.size() > kManyLagging;
}

bool Repairer::review(Time now) {
  std::uint64_t missing = 0;
  std::size_t lagging = 0;
  bool gone = false;
  const bool many = is_witness_in_need();
  std::erase_if(ledger_->lagging, [&](Stream* stream) {
    Stream::Repair& repair = stream->repair;
    // Giving up starts its round of askings afresh, so among many it would never come to the one who has the update.
    const bool waits_its_turn = many && repair.attempts < kAttemptsAtWitnesses;
    const auto holds_it_up = [stream](const Stream* other) { return other->life < stream->life && other->lagging; };
    if (stream->arrived() != repair.seen_through) {
      const bool all_came = stream->arrived() >= repair.asked_through;
      repair = {.since = now,
                .seen_through = stream->arrived(),
                .due = all_came ? kLongAgo : repair.due,
                .asked_through = repair.asked_through,
                .tag = all_came ? 0 : repair.tag,
                .attempts = all_came ? 0 : repair.attempts,
                .source = repair.source};
    } else if (now - repair.since > timers::kHopeless + (8 * link_->timeout()) && !waits_its_turn && !image_coming_ &&
               std::ranges::none_of(ledger_->streams.lives_of(stream->publisher), holds_it_up)) {
      ledger_->give_up(*stream);
    }
    stream->lagging = stream->wanted > stream->through;
    if (!stream->lagging || stream->through >= stream->lacking) {
      stream->lacking = stream->wanted;
      stream->lacking_since = now;
    }
    const std::uint64_t lacking = stream->wanted - std::clamp(stream->promised, stream->through, stream->wanted);
    missing += lacking - std::min<std::uint64_t>(stream->early.size(), lacking);
    lagging += lacking > 0 ? 1 : 0;
    gone = gone || (stream->lagging && repair.gone >= 2);
    return !stream->lagging;
  });
  // Repair brings one window in a round trip, so a far node turns to a snapshot sooner.
  const bool too_much = missing > kMostRepaired / distance() || lagging > kMostLagging;
  needs_snapshot_ = gone || too_much;
  return too_much;
}

Time Repairer::due(const Stream& stream) const {
  if (stream.repair.due != kLongAgo) {
    return stream.repair.due;
  }
  // The answer to a request by sequence may be on its way, and a second request would double the repair.
  // Between regions, a vector may take a quicker way than the updates that it names. Those then keep coming.
  const bool may_be_coming = !stream.has_early && context_->places.regions() > 1;
  const Time earliest = stream.repair.since + (may_be_coming ? timers::kInFlight : timers::kReordering);
  return std::clamp(gap_answered_by_, earliest, earliest + link_->timeout());
}

Time Repairer::suppressed_until(const Stream& stream) const {
  if (!is_among_neighbours()) {
    return kLongAgo;
  }
  // The timeout is slow to follow a queue that builds up on the link.
  const Duration answer = std::max(link_->timeout(), link_->last_round_trip());
  const Duration wait = (2 * timers::kReordering) + (answer * std::min(peers_->rank(), kMostRanks));
  // A neighbour that has been seen to fetch may be backing off on a full link, which is no reason to fetch as well.
  const Duration backoff = peers_->rank() > 0 && !stream.repair.gone_nearby ? timers::kMostBackoff : Duration{};
  return std::max(stream.repair.since, shared_repair_at_ + backoff) + wait;
}

/// Whatever was sent here after the newest stamp that has come may still be in the link's queue, and answers are what
/// fills that. A longer silence is no queue.
Duration Repairer::queue_on_shared_link(Time now) const {
  if (ledger_->lagging.empty() || !is_among_neighbours()) {
    return {};
  }
  Duration least = timers::kMostBackoff;
  for (std::size_t index = 0; index < context_->cluster.switches.size(); ++index) {
    if (const Stamp latest = link_->latest(node_id(Role::kSwitch, index)); link_->knows(latest.epoch)) {
      least = std::min(least, link_->since(latest, now));
    }
  }
  return least < timers::kMostBackoff ? least : Duration{};
}

Time Repairer::ask_neighbour(Time now) {
  if (ledger_->lagging.empty() || !is_among_neighbours()) {
    return kNever;
  }
  if (now < neighbour_due_) {
    return neighbour_due_;
  }
  RepairRequest request;
  // Answers that have not come may be filling a queue, faster than the timeout follows it.
  const bool is_overdrawn = asked_of_neighbours_ >= kMostAskedAtOnce;
  const std::uint64_t most = is_overdrawn ? kUpdatesInPiece : kMostAskedAtOnce;
  std::uint64_t room = most;
  const std::size_t streams = ledger_->lagging.size();
  for (std::size_t step = 0, first = context_->random() % streams; step < streams && room > 0; ++step) {
    const Stream& stream = *ledger_->lagging[(first + step) % streams];
    room -= now >= stream.repair.since + timers::kReordering ? add_holes(stream, room, request, now) : 0;
  }
  if (request.runs.empty()) {
    return now + timers::kReordering;
  }
  neighbour_tag_ = context_->send(peers_->neighbour(), request).tag();
  ++context_->metrics.repair_requests_sent;
  asked_of_neighbours_ += most - room;
  return neighbour_due_ = now + link_->backoff(is_overdrawn ? kAttemptsWithoutPause : 1);
}

/// How long a partial subscriber waits for others' topics to be saved, before it fetches their bodies instead.
Duration Repairer::foreign_patience() const { return timers::kInFlight + (2 * link_->timeout()); }

std::uint64_t Repairer::add_holes(const Stream& stream, std::uint64_t room, RepairRequest& request, Time now) const {
  const bool stuck = now - stream.repair.since > foreign_patience();
  std::uint64_t asked = 0;
  std::uint64_t from = std::max(stream.through, stream.promised) + 1;
  // Until the image's vector has come, the first hole is taken to be all that it covers, but for its
  // last few, which may have been made after it and lost.
  if (image_coming_ && stream.promised == 0 && stream.has_early && stream.repair.gone > 0) {
    const std::uint64_t first = stream.early.begin()->first;
    const auto held = first_held_.find(&stream);
    const bool has_moved = held == first_held_.end() || first > held->second;
    from = has_moved ? first : std::max(from, held->second - std::min<std::uint64_t>(held->second, kUpdatesInPiece));
  }
  // Tens of thousands may wait behind one hole, and walking them in every turn would leave no time to catch up.
  const bool is_one_run = !ledger_->partial() && !stream.early.empty() &&
                          stream.early.rbegin()->first - stream.early.begin()->first < stream.early.size();
  for (auto held = stream.early.lower_bound(from);
       from <= stream.wanted && asked < room && request.runs.size() < RepairRequest::kMaxRuns; ++held) {
    while (stuck && held != stream.early.end() && held->second.empty()) {
      ++held;
    }
    const std::uint64_t end = held == stream.early.end() ? stream.wanted + 1 : held->first;
    if (const std::uint64_t count = std::min(end - from, room - asked); count > 0) {
      request.runs.push_back({stream.at(from), static_cast<std::uint16_t>(count)});
      asked += count;
    }
    if (held == stream.early.end()) {
      break;
    }
    held = is_one_run ? std::prev(stream.early.end()) : held;
    from = held->first + 1;
  }
  return asked;
}

/// After one peer come those who cannot all share the loss: a saved update is at one of any two witnesses, and an
/// unsaved one is at its publisher.
NodeId Repairer::whom_to_ask(const Stream& stream, NodeId peer) const {
  // It may lack the update too, so later it takes only the turns of a random peer.
  const bool is_keepers_turn = stream.repair.attempts < 2 || stream.repair.attempts % 8 == 4;
  if (keeper_ && (image_coming_ ? stream.promised > stream.through : is_keepers_turn)) {
    return keeper_->node;
  }
  // A witness that lacks much has most likely lost it together with all others, and nothing is saved until it has it.
  const unsigned attempts = stream.repair.attempts + (is_witness_in_need() ? 2 : 0);
  if (attempts % 4 == 0) {
    peer = distance() < 2 ? peer : peers_->witness();
    return attempts % 8 == 0 ? stream.repair.source.value_or(peer) : peer;
  }
  // A publisher leaves saved updates to the witnesses, and between regions it takes long to say so.
  const bool is_left_to_witnesses =
      window_.depth() > 1 && stream.saved > stream.through && attempts < kAttemptsAtWitnesses;
  if (attempts % 4 == 2 && stream.publisher < context_->cluster.replicas.size() && !is_left_to_witnesses) {
    return node_id(Role::kReplica, stream.publisher);
  }
  // Between regions, a witness has just asked the nearest.
  return peers_->witness((attempts / 2) + (link_->distance(peer) > Duration{} ? 1 : 0));
}

void Repairer::ask(Stream& stream, Round& round, Time now) {
  round.peer = round.peer ? round.peer : peers_->any();
  Draft& draft = round.drafts[whom_to_ask(stream, *round.peer)];
  const std::uint64_t asked =
      add_holes(stream, std::min(round.room, kMostAskedAtOnce * window_.depth()), draft.request, now);
  if (asked == 0) {
    stream.repair.due = now + timers::kReordering;
    return;
  }
  stream.repair.due = kNever;
  stream.repair.asked_through = draft.request.runs.back().first.number + draft.request.runs.back().count - 1;
  ++stream.repair.attempts;
  draft.streams.push_back(&stream);
  draft.updates += asked;
  round.room -= asked;
}

Duration Repairer::spread() const {
  const Duration round_trip = std::min(link_->timeout(), link_->last_round_trip());
  return round_trip > timers::kMostFirstRoundTrip && !context_->backlogged ? round_trip : Duration{};
}

std::uint64_t Repairer::distance() const {
  const Duration round_trip = std::min(spread(), window_.quickest());
  return static_cast<std::uint64_t>(std::max<std::int64_t>(round_trip / timers::kMostFirstRoundTrip, 1));
}

void Repairer::enqueue(Round& round) {
  const bool is_far = spread() > Duration{};
  const std::uint16_t in_piece = is_far ? kUpdatesInPiece : kUpdatesInLongPiece;
  for (auto& [to, draft] : round.drafts) {
    updates_in_pieces_ += draft.updates;
    for (Stream* const stream : draft.streams) {
      stream->repair.tag = 0;
    }
    while ((is_far || window_.depth() > 1) && draft.updates > in_piece) {
      Run& run = draft.request.runs.front();
      const std::uint16_t count = std::min(run.count, in_piece);
      pieces_.push_back({to, {.request = {{{run.first, count}}}, .updates = count}});
      draft.updates -= count;
      run.first.number += count;
      run.count -= count;
      if (run.count == 0) {
        draft.request.runs.erase(draft.request.runs.begin());
      }
    }
    if (draft.updates > 0) {
      pieces_.push_back({to, std::move(draft)});
    }
  }
}

Time Repairer::send(Time now) {
  piece_due_ = std::max(piece_due_, now - timers::kPullStep);
  for (; !pieces_.empty() && piece_due_ <= now; pieces_.pop_front()) {
    const auto& [to, draft] = pieces_.front();
    const std::uint64_t tag = context_->send(to, draft.request).tag();
    window_.add({.tag = tag, .to = to, .sent = now, .updates = draft.updates});
    ++context_->metrics.repair_requests_sent;
    for (Stream* const stream : draft.streams) {
      stream->repair.tag = tag;
    }
    updates_in_pieces_ -= draft.updates;
    const Duration window_takes = window_.depth() > 1 ? std::max(spread(), kWindowStep) : spread();
    piece_due_ += window_takes * static_cast<std::int64_t>(draft.updates) / static_cast<std::int64_t>(window_.size());
  }
  return pieces_.empty() ? kNever : piece_due_;
}

bool Repairer::is_behind(Time now) const {
  return std::ranges::any_of(ledger_->lagging, [&](const Stream* stream) {
    return stream->through < stream->lacking && now - stream->lacking_since > timers::kBehind + (2 * link_->timeout());
  });
}

void Repairer::note_image(std::optional<NodeId> server, Time now) {
  image_coming_ = server.has_value();
  if (!server) {
    first_held_.clear();
    if (keeper_ && (now - keeper_->helped > timers::kPathDead + (kAttemptsAtWitnesses * window_.timeout()) ||
                    (keeper_->behind.covered() && !ledger_->is_clogged()))) {
      keeper_.reset();
    }
    return;
  }
  keeper_ = Keeper{*server, now};
  for (const Stream* const stream : ledger_->lagging) {
    if (stream->has_early && stream->promised == 0) {
      first_held_.try_emplace(stream, stream->early.begin()->first);
    }
  }
}

Time Repairer::poll(Time now, std::optional<NodeId> image_server) {
  note_image(image_server, now);
  // It may have to ask any two witnesses.
  window_.set_depth(1 + static_cast<std::uint64_t>(link_->distance(peers_->witness(1)) / kWindowStep));
  const Duration queue = queue_on_shared_link(now);
  for (const RepairWindow::Request& request : window_.expire(now, queue)) {
    settle(request, now);
  }
  // Saving waits for a witness, and what it lacks may be in no other witness's snapshot.
  if (review(now) && !image_coming_ && role_of(context_->self) != Role::kWitness) {
    return std::min(now + 10ms, send(now));
  }
  Round round{.room = window_.room() - std::min(window_.room(), updates_in_pieces_)};
  had_room_ = round.room > 0 ? now : had_room_;
  Time next = ask_neighbour(now);
  for (Stream* const stream : ledger_->lagging) {
    Stream::Repair& repair = stream->repair;
    // The timeout may have shrunk since the last request.
    repair.due = repair.due == kNever ? kNever : std::min(repair.due, now + link_->backoff(8));
    // The first neighbour waits for no other's answer.
    const Time allowed = suppressed_until(*stream) + (peers_->rank() > 0 ? queue : Duration{});
    if (std::max(due(*stream), allowed) <= now && round.room > 0) {
      ask(*stream, round, now);
    }
    next = std::min(next, std::max({due(*stream), allowed, now + timers::kReordering}));
  }
  // Streams that have had their turn go to the back.
  if (!round.drafts.empty()) {
    std::ranges::stable_partition(ledger_->lagging, [](const Stream* stream) { return stream->repair.due != kNever; });
  }
  enqueue(round);
  next = std::min(next, send(now));
  return std::min(next, window_.due(queue));
}

}  // namespace tallycast
