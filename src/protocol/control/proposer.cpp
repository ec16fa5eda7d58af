#include "protocol/control/proposer.hpp"

#include <algorithm>
#include <utility>

#include "protocol/wire/identity.hpp"

namespace tallycast {
namespace {

/// Waits double up to this many times.
constexpr unsigned kMostDoublings = 4;

}  // namespace

Proposer::Proposer(Context& context) : context_(&context), values_(context, Party::kProposer) {
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    const Duration declared = context.places.round_trip(context.self, acceptor_at(witness).node);
    timeouts_.at(witness) = std::min(declared + timers::kAssumedRoundTrip, timers::kLongestRoundTrip);
  }
}

Proposer::CallId Proposer::call(std::string_view name, CellValue cached, std::optional<Change> change) {
  const CallId id = context_->random() | 1U;
  const Step step = change ? Step::kPrepare : Step::kRead;
  calls_[id] = {id, std::string(name), std::move(cached), std::move(change), step};
  return id;
}

Proposer::CallId Proposer::ask_for_room(std::string_view name, const RoomQuestion& keys) {
  const CallId id = call(name, {});
  calls_[id].keys_wanted = keys;
  return id;
}

Proposer::CallId Proposer::list() {
  const CallId id = call({}, {});
  calls_[id].step = Step::kList;
  return id;
}

std::optional<Proposer::Result> Proposer::end(CallId id) {
  auto result = is_done(id) ? std::optional(std::move(calls_.at(id).result)) : std::nullopt;
  calls_.erase(id);
  return result;
}

void Proposer::receive(NodeId from, Bytes datagram, Time now) {
  const std::optional<Frame> frame = context_->admit(from, datagram, now);
  if (frame && frame->kind() == Kind::kCellReply && role_of(from) == Role::kWitness && index_of(from) < kWitnesses) {
    context_->with<CellReply>(*frame, [&](const CellReply& reply) { on_reply(index_of(from), reply, now); });
  } else if (frame && frame->kind() == Kind::kCellRequest && role_of(from) == Role::kWitness) {
    context_->with<CellRequest>(*frame, [&](const CellRequest& asked) { give_back({from, asked.sender}, asked, now); });
  } else if (frame && frame->kind() == Kind::kPublished && role_of(from) == Role::kWitness) {
    context_->with<Published>(*frame, [&](const Published& asked) { on_mark_asked(from, asked.token, now); });
  } else if (frame) {
    values_.receive(from, *frame, now);
  }
}

/// The witness will go by the mark as it is now, so no answer of its earlier runs, whose disk may be lost, may finish a
/// call. A run has one token, and may ask more often than a call could finish.
void Proposer::on_mark_asked(NodeId witness, std::uint64_t token, Time now) {
  if (std::exchange(mark_asked_[witness], token) == token) {
    return;
  }
  for (auto& [id, call] : calls_) {
    if (call.stage == Stage::kAsking || call.stage == Stage::kFetching) {
      back_off(call, now);
    }
  }
}

void Proposer::on_reply(std::size_t witness, const CellReply& reply, Time now) {
  round_ = std::max(round_, reply.round);
  timeouts_.at(witness) = timeout_after(reply, now);
  for (auto& [id, call] : calls_) {
    if (call.stage == Stage::kAsking && call.token == reply.token) {
      call.replies.at(witness) = reply;
      call.result.lacks_room = call.result.lacks_room || (call.step == Step::kRead && reply.is_full);
    }
  }
}

Duration Proposer::timeout() const {
  return std::clamp(timeouts_[2], std::min(timeouts_[0], timeouts_[1]), std::max(timeouts_[0], timeouts_[1]));
}

Time Proposer::poll(Time now) {
  Time next = kNever;
  for (auto& [id, call] : calls_) {
    advance(call, now);
    next = std::min(next, call.stage == Stage::kDone ? kNever : call.due);
  }
  return std::min(next, values_.poll(now));
}

void Proposer::advance(Call& call, Time now) {
  if (call.stage == Stage::kResting && now >= call.due) {
    call.result.history = context_->cluster_id;
    begin(call, call.step, now);
  }
  // No attempt may span two histories, or the time before the node has one.
  if (call.stage == Stage::kAsking && call.result.history != context_->cluster_id) {
    back_off(call, now);
  }
  if (call.stage == Stage::kAsking) {
    if (const std::optional<Pair> quorum = find_quorum(call)) {
      call.quorum = *quorum;
      on_quorum(call, now);
    } else {
      without_quorum(call, now);
    }
  }
  if (call.stage == Stage::kFetching) {
    call.due = now + timeout();
    call.step == Step::kList ? fetch_lists(call, now) : fetch_value(call, now);
  }
}

void Proposer::begin(Call& call, Step step, Time now) {
  if (step == Step::kPrepare) {
    call.proposal = {.ballot = {.round = ++round_, .call = call.id},
                     .value = call.change ? call.change->value.id() : ValueId{}};
  }
  call.stage = Stage::kAsking;
  call.step = step;
  call.token = context_->random();
  call.replies = {};
  call.times_asked = 0;
  ask(call, now);
}

/// Those that have replied are asked too, since a restart may have made their replies useless.
void Proposer::ask(Call& call, Time now) {
  if (call.step == Step::kAccept) {
    values_.offer(call.result.value, now);
  }
  call.keys_wanted.own_room = context_->key_room;
  for (std::size_t witness = 0; witness < kWitnesses && call.result.history != ClusterId{}; ++witness) {
    const CellRequest request{.token = call.token,
                              .sent_ns = now.time_since_epoch().count(),
                              .timeout_ns = timeouts_.at(witness).count(),
                              .sender = Party::kProposer,
                              .step = call.step,
                              .name = name_bytes(call.name),
                              .proposal = call.step == Step::kRead ? call.keys_wanted.as_read() : call.proposal};
    context_->send(acceptor_at(witness).node, request, acceptor_at(witness).topic());
  }
  const Duration doubled = timers::kAssumedRoundTrip * (1U << std::min(call.times_asked++, kMostDoublings));
  call.due = now + timeout() + std::min(doubled, timers::kMostBackoff);
}

/// The next attempt reads first, so that callers who have lost a race do not get in the way of the next.
void Proposer::back_off(Call& call, Time now) {
  const Duration most = timeout() * (1U << std::min(call.setbacks++, kMostDoublings));
  call.stage = Stage::kResting;
  call.step = call.step == Step::kList ? Step::kList : Step::kRead;
  call.due = now + Duration(1 + (context_->random() % most.count()));
}

std::optional<Proposer::Pair> Proposer::find_quorum(const Call& call) {
  // Where it starts spreads the fetching of a value over the witnesses.
  for (std::size_t turn = 0; turn < kWitnesses; ++turn) {
    const std::size_t first = ((call.token % kWitnesses) + turn) % kWitnesses;
    const std::size_t second = (first + 1) % kWitnesses;
    const std::optional<CellReply>& one = call.replies.at(first);
    const std::optional<CellReply>& other = call.replies.at(second);
    if (one && other && !one->is_refused && !other->is_refused && one->lives == other->lives &&
        (call.step != Step::kRead || (one->accepted == other->accepted && !one->is_copy && !other->is_copy))) {
      return one->accepted >= other->accepted ? Pair{first, second} : Pair{second, first};
    }
  }
  return std::nullopt;
}

void Proposer::without_quorum(Call& call, Time now) {
  const auto replied = std::ranges::count_if(call.replies, [](const auto& reply) { return reply.has_value(); });
  const auto refused = std::ranges::count_if(call.replies, [](const auto& one) { return one && one->is_refused; });
  const bool is_overdue = now >= call.due;
  if (refused >= (is_overdue ? 1 : 2)) {
    back_off(call, now);
  } else if (is_overdue && call.step == Step::kRead && replied >= 2 && call.times_asked > 1) {
    // The witnesses still differ, so the writer has probably died, and the reader finishes its work.
    begin(call, Step::kPrepare, now);
  } else if (is_overdue) {
    ask(call, now);
  }
}

void Proposer::on_quorum(Call& call, Time now) {
  const CellReply& highest = call.reply(call.quorum[0]);
  call.stage = Stage::kFetching;
  const bool may_change =
      call.change && call.change->history == call.result.history && call.change->version == highest.accepted.version;
  if (call.step == Step::kRead && may_change) {
    begin(call, Step::kPrepare, now);
    return;
  }
  if (call.step != Step::kPrepare) {
    return;
  }
  const Ballot ballot{highest.lives, call.proposal.ballot.round, call.id};
  call.proposal = highest.accepted;
  call.proposal.ballot = ballot;
  if (!may_change) {
    return;
  }
  if (!call.has_proposed && (highest.is_full || call.reply(call.quorum[1]).is_full)) {
    call.result.outcome = Result::Outcome::kFull;
    call.stage = Stage::kDone;
    return;
  }
  call.has_proposed = true;
  call.result.value = call.change->value;
  call.proposal = {ballot, call.change->version + 1, call.id, call.change->value.id()};
  begin(call, Step::kAccept, now);
}

std::optional<CellValue> Proposer::fetch(Call& call, std::size_t witness, Time now) {
  const ValueId id = call.reply(witness).accepted.value;
  if (id == call.cached.id() || id == call.result.value.id()) {
    return id == call.cached.id() ? call.cached : call.result.value;
  }
  if (values_.has_stalled(acceptor_at(witness), id, now)) {
    back_off(call, now);
    return std::nullopt;
  }
  return values_.fetch(acceptor_at(witness), id, timeouts_.at(witness), now);
}

void Proposer::fetch_value(Call& call, Time now) {
  const std::optional<CellValue> value = fetch(call, call.quorum[0], now);
  if (!value) {
    return;
  }
  call.result.value = *value;
  if (call.step == Step::kPrepare) {
    // It may be on one disk only, so nobody is told of it before it has been accepted again.
    begin(call, Step::kAccept, now);
    return;
  }
  const Proposal& chosen = call.reply(call.quorum[0]).accepted;
  call.result.version = chosen.version;
  remember(call);
  call.result.outcome = chosen.author == call.id ? Result::Outcome::kChanged : Result::Outcome::kRead;
  call.stage = Stage::kDone;
}

void Proposer::follow_history() {
  if (std::exchange(history_, context_->cluster_id) != history_) {
    const ReplicaMark& mark = context_->marks.mark();
    told_ = {};
    marked_.clear();
    inherited_ = mark.history == history_ ? mark.votes : Votes{};
  }
}

void Proposer::remember(const Call& call) {
  follow_history();
  if (call.result.version == 0 || call.result.history != history_ || role_of(context_->self) != Role::kReplica) {
    return;
  }
  if (const Proposal& chosen = call.reply(call.quorum[0]).accepted; chosen > told_.find(call.name).accepted) {
    told_.put(call.name, {chosen, call.result.value});
  }
  // Only once for each version. Later votes for it change nothing, and witnesses that lost only those need not wait.
  MarkKeeper& marks = context_->marks;
  if (marks.mark().history != history_ || marks.is_in_doubt() ||
      std::exchange(marked_[call.name], call.result.version) == call.result.version) {
    return;
  }
  Votes votes{};
  for (const std::size_t witness : call.quorum) {
    votes.at(witness) = call.reply(witness).votes.at(witness);
  }
  marks.on_votes(history_, votes);
}

void Proposer::give_back(Endpoint witness, const CellRequest& request, Time now) {
  follow_history();
  const ReplicaMark& mark = context_->marks.mark();
  if (request.step != Step::kList || mark.history != history_) {
    return;
  }
  CellReply reply{.token = request.token, .sent_ns = request.sent_ns, .votes = mark.votes, .inherited = inherited_};
  reply.accepted.value = values_.offer_all(told_, now);
  for (const auto& [name, cell] : told_.all()) {
    std::ranges::transform(reply.lives, cell.accepted.ballot.lives, reply.lives.begin(), std::ranges::max);
  }
  context_->send(witness.node, reply, witness.topic());
}

void Proposer::fetch_lists(Call& call, Time now) {
  const std::optional<CellValue> first = fetch(call, call.quorum[0], now);
  const std::optional<CellValue> second = fetch(call, call.quorum[1], now);
  if (!first || !second) {
    return;
  }
  for (const Bytes list : {first->bytes(), second->bytes()}) {
    for (const ListedCell& cell : parse<std::vector<ListedCell>>(list).value_or(std::vector<ListedCell>{})) {
      call.result.names.emplace(name_text(cell.name));
    }
  }
  call.stage = Stage::kDone;
}

}  // namespace tallycast
