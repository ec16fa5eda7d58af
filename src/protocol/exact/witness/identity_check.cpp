#include "protocol/exact/witness/identity_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

namespace tallycast {
namespace {

constexpr Duration kIdentityAskInterval = std::chrono::milliseconds(5);

auto given(const std::array<std::optional<Identity>, kWitnesses>& answers) {
  return answers | std::views::filter([](const auto& answer) { return answer.has_value(); }) |
         std::views::transform([](const auto& answer) -> const Identity& { return *answer; });
}

constexpr ClusterId kBlank{1};
/// Disk version 1 had no identities.
constexpr ClusterId kOfFirstDisks{2};

ClusterId id_from(std::uint64_t bits) { return std::max(static_cast<ClusterId>(bits), ClusterId{3}); }

/// Every witness works it out alike, so it needs no agreement.
History founding_of(const Context& context) {
  const std::string text = fmt::format("{} {}", context.cluster.identity, context.shard());
  std::uint32_t began_s = 0;
  std::from_chars(text.data(), text.data() + text.size(), began_s);
  const ClusterId id = id_from(load<4>(sha256(Buffer(text.begin(), text.end())).data()));
  return {.id = id, .generation = began_s, .began_s = began_s, .origin = History::Origin::kFounded};
}

/// Witnesses that are not bound to a history take the one that ranks highest.
auto rank(const Identity& claim) { return std::tuple(claim.bound, claim.history.generation, claim.history.id); }

/// Whether `from` takes its data into the history of `to`. A folder that had no part in the acceptance does not.
bool may_follow(const Identity& from, const Identity& to) {
  const History& old = from.history;
  const History& next = to.history;
  // Several witnesses may have been told to accept the same loss.
  const bool outranks = from.renewing && next.parent == old.parent &&
                        std::tie(next.generation, next.id) > std::tie(old.generation, old.id);
  return (to.renewing && (next.parent == old.id || outranks)) ||
         (next.id == from.later && next.id != old.id && next.generation >= old.generation);
}

}  // namespace

IdentityCheck::IdentityCheck(Context& context, const Streams& streams, const KnownLives& lives,
                             const FolderContents& found, Founding founding)
    : context_(&context),
      streams_(&streams),
      own_{.token = context.make_token(),
           .history = {.id = kBlank},
           .settled = found.state == FolderState::kWhole,
           .later = found.later_cluster},
      life_found_(lives.all().at(index_of(context.self))),
      lost_(!own_.settled),
      saw_founding_(founding == Founding::kSeen) {
  for (const Stream& stream : streams.all()) {
    streams_found_[&stream] = stream.through;
  }
  if (founding != Founding::kNone && found.state == FolderState::kEmpty) {
    own_.history = founding_of(context);
    lost_ = false;
    return;
  }
  // An acceptance counts from its first checkpoint. What was fetched for it until then must be fetched again.
  const bool is_cut_short =
      found.state == FolderState::kEmpty && found.history.origin == History::Origin::kLossAccepted;
  own_.bound = own_.settled || is_bound() || (found.cluster != ClusterId{} && !is_cut_short);
  if (own_.bound) {
    own_.history = found.history;
    own_.history.id = std::max(found.cluster, kOfFirstDisks);
  }
}

bool IdentityCheck::is_blank() const { return context_->cluster_id == kBlank; }

bool IdentityCheck::may_hear_early(Bytes datagram) const {
  const std::optional<Frame> frame = Frame::open(datagram);
  if (!frame || frame->kind() == Kind::kIdentity || is_fabric(frame->sender())) {
    return true;
  }
  // A starting node keeps the identity that two witnesses tell it for as long as it runs.
  return passed() && (frame->cluster() != ClusterId{} || frame->kind() == Kind::kPublished);
}

void IdentityCheck::on_mark(const ReplicaMark& mark) {
  if (life_found_ && mark.history == own_.history.id) {
    const std::size_t self = index_of(context_->self);
    const Mark& acknowledged = mark.acknowledged.at(self);
    lost_ = lost_ || mark.lives.at(self) > *life_found_ ||
            acknowledged.number > streams_found_[streams_->find(acknowledged)];
  }
}

void IdentityCheck::on_recovered() {
  life_found_.reset();
  streams_found_ = {};
  own_.bound = own_.settled = true;
  own_.renewing = lost_ = are_all_new_ = false;
  own_.later = {};
}

Identity IdentityCheck::describe() const {
  Identity claim = own_;
  claim.streams = sample_streams();
  claim.bound = own_.bound || !claim.streams.empty();
  return claim;
}

/// Folders of one cluster share their first streams. Two histories differ in the lives that ran last.
std::vector<Mark> IdentityCheck::sample_streams() const {
  std::vector<Mark> marks;
  const auto has_updates = [this](const Stream& stream) { return stream.through > streams_->start(); };
  const auto mark_of = [](const Stream& stream) { return stream.at(std::min(stream.released, stream.through)); };
  for (const Stream& stream :
       streams_->all() | std::views::filter(has_updates) | std::views::take(Identity::kMaxStreams / 4)) {
    marks.push_back(mark_of(stream));
  }
  std::set<std::uint16_t> publishers;
  for (const Stream& stream : streams_->all() | std::views::reverse) {
    if (const Mark mark = mark_of(stream); marks.size() < Identity::kMaxStreams && mark.number > streams_->start() &&
                                           publishers.insert(stream.publisher).second &&
                                           std::ranges::count(marks, mark) == 0) {
      marks.push_back(mark);
    }
  }
  return marks;
}

bool IdentityCheck::lacks_any(const std::vector<Mark>& marks) const {
  return std::ranges::any_of(marks, [this](const Mark& mark) {
    const Stream* const stream = streams_->find(mark);
    return mark.number > (stream != nullptr ? stream->through : streams_->start());
  });
}

bool IdentityCheck::has_any(const std::vector<Mark>& streams) const {
  return std::ranges::any_of(streams, [this](const Mark& mark) { return streams_->find(mark) != nullptr; });
}

void IdentityCheck::on_claim(std::size_t witness, const Identity& claim, bool vouches) {
  if (!claim.is_answer) {
    Identity answer = describe();
    // A question could be a replay, so it only prompts one in return.
    if (own_.settled && may_follow(own_, claim)) {
      context_->send(node_id(Role::kWitness, witness), answer);
    }
    answer.token = claim.token;
    answer.is_answer = true;
    answer.vouches = vouches;
    answer.related = has_any(claim.streams) && !lacks_any(claim.streams);
    context_->send(node_id(Role::kWitness, witness), answer);
  } else if (claim.token != own_.token) {
    return;
  } else if (may_follow(own_, claim)) {
    // The operator has accepted only what was lost before.
    lost_ = lost_ && !passed();
    own_.renewing = claim.renewing;
    start_again(claim.history);
  } else if (!passed()) {
    answers_.at(witness) = claim;
    decide();
  } else if (claim.history.id != own_.history.id) {
    rival_ = claim;
  }
}

/// Each has released updates that the other lacks, which the rule for trimming makes impossible within one history.
/// It takes folders that were put back by hand, where no replica remembered a later time.
bool IdentityCheck::has_forked_from(const Identity& answer) const {
  // A witness that has lost its folder may have filled itself from a replica, to which the rule does not apply.
  if (!own_.settled || !answer.settled || answer.related || answer.streams.empty()) {
    return false;
  }
  const std::vector<Mark> own = sample_streams();
  const auto is_released = [this](const Mark& mark) { return mark.number > streams_->start(); };
  return (lacks_any(answer.streams) && std::ranges::any_of(own, is_released)) ||
         (own_.history.id == kOfFirstDisks && !own.empty() && !has_any(answer.streams));
}

std::vector<std::size_t> IdentityCheck::strangers() const {
  const auto is_stranger = [this](const Identity& other) {
    return other.history.id == own_.history.id ? has_forked_from(other)
                                               : other.bound && is_bound() && !may_follow(other, own_);
  };
  std::vector<std::size_t> found;
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    if (const std::optional<Identity>& other = answers_[witness]; other && is_stranger(*other)) {
      found.push_back(witness);
    }
  }
  return found;
}

bool IdentityCheck::is_foreign() const {
  const auto is_restored = [](const Identity& one) { return one.history.origin == History::Origin::kRestored; };
  return strangers().size() == kWitnesses - 1 && !is_restored(own_) &&
         std::ranges::none_of(given(answers_), is_restored);
}

void IdentityCheck::decide() {
  const auto agrees = [this](const Identity& other) { return other.history.id == own_.history.id; };
  // One other folder with data is a majority, so that a witness can serve repairs while the third is down.
  bool agreed = own_.settled && std::ranges::any_of(given(answers_), [&](const Identity& other) {
                  return agrees(other) && other.settled && !other.streams.empty() && !has_forked_from(other);
                });
  const bool has_heard_all = std::ranges::distance(given(answers_)) == kWitnesses - 1 ||
                             std::ranges::any_of(given(answers_), &Identity::vouches);
  if (!agreed && has_heard_all && strangers().empty()) {
    if (const Identity best = std::ranges::max(given(answers_), {}, rank);
        !agrees(best) && !is_bound() && rank(best) > rank(own_)) {
      own_.history = best.history;
      own_.renewing = false;
      lost_ = true;
    }
    agreed = std::ranges::all_of(given(answers_), agrees);
  }
  // Until its own file says that the cluster is founded, `found` could begin it again over what this would save.
  if (agreed && !context_->cluster.identity.empty()) {
    context_->cluster_id = own_.history.id;
    context_->history = is_blank() ? History{} : own_.history;
    are_all_new_ = !own_.bound && std::ranges::none_of(given(answers_), &Identity::bound);
    answers_ = {};
  }
}

void IdentityCheck::start_again(const History& history) {
  own_.history = history;
  own_.token = context_->make_token();
  own_.settled = false;
  context_->cluster_id = {};
  context_->history = {};
  answers_ = {};
  rival_.reset();
}

void IdentityCheck::renew(std::uint64_t unix_s, std::uint64_t highest_generation) {
  own_.renewing = true;
  lost_ = false;
  const auto latest = std::max({highest_generation, own_.history.generation, founding_of(*context_).generation});
  start_again({.id = id_from(context_->random()),
               .generation = std::max(unix_s, latest + 1),
               .began_s = unix_s,
               .origin = History::Origin::kLossAccepted,
               .parent = own_.history.id});
}

Time IdentityCheck::poll(Time now) {
  if (passed() && own_.settled) {
    return kNever;
  }
  // Witnesses that wait on empty folders go on with the first folder that comes back.
  if (const std::optional<Identity> rival = std::exchange(rival_, std::nullopt);
      rival && !is_bound() && rank(*rival) > rank(own_)) {
    start_again(own_.history);
  }
  if (now >= ask_due_) {
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      if (witness != index_of(context_->self)) {
        context_->send(node_id(Role::kWitness, witness), describe());
      }
    }
    ask_due_ = now + kIdentityAskInterval;
  }
  return ask_due_;
}

void IdentityCheck::add_problems(std::vector<std::string>& problems) const {
  const std::string folder = context_->cluster.witnesses.at(index_of(context_->self)).data_dir;
  const std::vector<std::size_t> others = strangers();
  if (context_->cluster.identity.empty()) {
    problems.emplace_back(
        "This witness's cluster file has no identity, so it saves nothing. Run `tallycast found`, and copy the cluster "
        "file that it changes to the witnesses' hosts.");
  } else if (others.size() == kWitnesses - 1) {
    problems.push_back(fmt::format(
        "The data folder {} belongs to another cluster than those of the other two witnesses, or is from before an "
        "earlier restore or an accepted loss, and is refused. If a restore was cut short, run it again. Otherwise "
        "start this witness with its own folder, or with an empty one.",
        folder));
  } else if (!others.empty()) {
    problems.push_back(fmt::format(
        "The data folder {} and that of witness {} belong to different clusters, or to the times before and after a "
        "restore, so neither is used. If a restore was cut short, run it again. Otherwise start the witness that has "
        "the wrong one with its own folder, or with an empty one.",
        folder, context_->id_of(node_id(Role::kWitness, others.front()))));
  }
}

}  // namespace tallycast
