#include "protocol/exact/witness/lost_updates.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "protocol/base/silence.hpp"
#include "protocol/base/timers.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// Those that answer first may have no mark. So the rest get the time in which one with the longest round trip could
/// answer one of five questions.
constexpr Duration kBriefWait = 500ms + timers::kHeartbeat;
constexpr Duration kLostAskInterval = 20ms;

/// How far the publisher had seen the stream saved, by the last update that waits behind a hole.
std::uint64_t saved_by_its_word(const Stream& stream) {
  const std::optional<Update> last = stream.has_early ? Update::open(stream.early.rbegin()->second) : std::nullopt;
  return last ? last->header.id.number - std::min<std::uint64_t>(last->header.unsaved, last->header.id.number) : 0;
}

/// A reshard or renumbering began it, from the totals of another.
bool is_rebuilt(const History& history) {
  return history.origin == History::Origin::kFounded && history.parent != ClusterId{};
}

}  // namespace

LostUpdates::Sign LostUpdates::sign_of(const Mark& mark, Time now) {
  // A life's first update names the end of the earlier ones, so a life that has none says nothing about them.
  const bool has_updates = Streams::valid(mark) && mark.number > ledger_->streams.start();
  return {has_updates ? &ledger_->streams.open(mark) : nullptr, mark.number, now};
}

bool LostUpdates::on_mark(const ReplicaMark& mark, Time now) {
  highest_generation_ = std::max(highest_generation_, mark.generation);
  if (const History& own = context_->history; mark.history != context_->cluster_id) {
    // A cluster is founded only once, so whoever remembers an earlier history shows that the founding was a mistake.
    const bool is_first = own.origin == History::Origin::kFounded && !is_rebuilt(own);
    if (mark.history == ClusterId{} || (mark.generation < own.generation && !is_first)) {
      return true;
    }
    other_histories_.insert(mark.history);
    proved_ = true;
    return false;
  }
  const Sign saved = sign_of(mark.saved, now);
  suspect(saved);
  return !saved.is_lacking();
}

void LostUpdates::on_published(NodeId from, ClusterId history, const Published& answer, Time now) {
  if (role_of(from) == Role::kReplica) {
    on_mark(answer.mark, now);
    if (Answer& kept = answers_[index_of(from)]; kept.made.stream == nullptr) {
      const ReplicaMark mark = answer.mark.history == context_->cluster_id ? answer.mark : ReplicaMark{};
      kept = {sign_of(mark.saved, now), history == context_->cluster_id ? sign_of(answer.made, now) : Sign{},
              mark.votes};
    }
  }
  if (answer.has_totals && history == context_->cluster_id) {
    last_chance.on_holder(from);
  } else if (answer.has_totals && (folders_ == Folders::kAllBlank || other_histories_.contains(history))) {
    elsewhere_ = {from, now};
    last_chance.withdraw();
  }
}

void LostUpdates::suspect(const Sign& sign) {
  if (sign.is_lacking() && !suspect_.is_lacking()) {
    suspect_ = sign;
    long_lacking_ = {};
  }
}

void LostUpdates::on_gone(NodeId from, const Gone& gone, Time now) {
  for (const Mark& mark : gone.marks) {
    if (const Sign sign{ledger_->streams.find(mark), mark.number, now}; sign.is_lacking()) {
      suspect(sign);
      if (is_known()) {
        last_chance.on_offer(from, *sign.stream, sign.number);
      }
    }
  }
}

void LostUpdates::on_vector(NodeId from, const PeerVector& vector, Time now) {
  if (role_of(from) != Role::kWitness) {
    for (const VectorRow& row : vector.rows) {
      if (const Sign held = sign_of(row.applied, now); held.is_lacking()) {
        last_chance.on_offer(from, *held.stream, held.number);
      }
    }
    last_chance.on_compared();
    return;
  }
  const std::size_t witness = index_of(from);
  const auto is_ahead = [&](const VectorRow& row) { return sign_of(row.applied, now).is_lacking(); };
  last_chance.on_witness(witness, vector.witness.fetch, is_known() && std::ranges::any_of(vector.rows, is_ahead));
  long_lacking_.at(witness) = now - suspect_.at > 2 * timers::kLongestTimeout;
  for (const VectorRow& row : vector.rows) {
    Stream* const stream = ledger_->streams.find(row.applied);
    if (stream == suspect_.stream && row.applied.number >= suspect_.number && !is_known()) {
      suspect_ = {};
    }
    if (const std::uint64_t saved = stream != nullptr ? saved_by_its_word(*stream) : 0; saved > row.applied.number) {
      suspect({stream, saved, now});
    }
  }
}

bool LostUpdates::is_suspected(bool is_sealed) const {
  return proved_ || (suspect_.is_lacking() && std::ranges::count(long_lacking_, true) >= (is_sealed ? 1 : 2));
}

bool LostUpdates::lacks_cells() const {
  return std::ranges::any_of(answers_, [this](const auto& answer) { return cells_->lacks(answer.second.votes); });
}

bool LostUpdates::is_missing() const {
  // An update may have been on two disks, and so in an answer, before its publisher heard of that.
  return suspect_.is_lacking() || lacks_cells() ||
         std::ranges::any_of(answers_ | std::views::values, [this](const Answer& answer) {
           return answer.saved.is_lacking() || (is_known() && answer.made.is_lacking());
         });
}

std::vector<std::uint16_t> LostUpdates::unheard() const {
  std::vector<std::uint16_t> found;
  for (std::uint16_t replica = 0; const NodeSpec& spec : context_->cluster.replicas) {
    const auto answer = answers_.find(replica);
    const bool has_answered = answer != answers_.end();
    // The last updates of a retired replica may be among the lost ones.
    if (is_known() ? !has_answered || answer->second.made.stream == nullptr : !has_answered && !spec.retired) {
      found.push_back(replica);
    }
    ++replica;
  }
  return found;
}

bool LostUpdates::has_heard_enough() const {
  const std::vector<std::uint16_t> silent = unheard();
  const auto listed = std::ranges::count(context_->cluster.replicas, false, &NodeSpec::retired);
  return excused_ || 2 * std::ssize(silent) <= listed ||
         has_enough_publishers(context_->cluster, {.silent_publishers = silent});
}

bool LostUpdates::waits() const {
  return folders_ == Folders::kAllBlank || !other_histories_.empty() ||
         (is_known() && (is_missing() || !unheard().empty()));
}

void LostUpdates::ask(NodeId node) { context_->send(node, Published{.token = token_}); }

void LostUpdates::ask_all(Time now) {
  ask_due_ = now + (is_known() || needs_replicas_ ? timers::kHeartbeat : kLostAskInterval);
  if (!is_known()) {
    std::ranges::for_each(unheard(), [this](std::uint16_t replica) { ask(node_id(Role::kReplica, replica)); });
    return;
  }
  for (std::size_t index = 0; index < context_->cluster.replicas.size(); ++index) {
    ask(node_id(Role::kReplica, index));
  }
  // Repair gives a hole up after a while.
  const auto want = [&](const Sign& sign) {
    if (sign.is_lacking()) {
      ledger_->want(*sign.stream, sign.number, std::nullopt, now);
    }
  };
  for (auto& [replica, answer] : answers_) {
    want(answer.saved);
    want(answer.made);
    if (cells_->lacks(answer.votes)) {
      cells_->take_back(node_id(Role::kReplica, replica), answer.votes);
    }
  }
  want(suspect_);
  if (const std::optional<NodeId> holder = last_chance.next_round()) {
    vectors_->request(*holder);
  }
}

std::optional<Time> LostUpdates::hold_up(bool may_be_old, Time now) {
  const bool is_early = now < first_asked_.value_or(now) + kBriefWait;
  needs_replicas_ = may_be_old && !is_early && !has_heard_enough();
  const bool asks_briefly = may_be_old && is_early && !unheard().empty();
  if (!asks_briefly && !needs_replicas_ && !waits()) {
    return std::nullopt;
  }
  first_asked_ = first_asked_.value_or(now);
  if (now >= ask_due_) {
    ask_all(now);
  }
  return ask_due_;
}

std::optional<NodeId> LostUpdates::holder() const {
  return waits() && last_chance.fetch() == Fetch::kUnderWay ? last_chance.holder() : std::nullopt;
}

std::optional<NodeId> LostUpdates::holder_elsewhere(Time now) const {
  // Its silence counts only for as long as it has been asked.
  const auto& [node, heard] = elsewhere_;
  return heard != kLongAgo && std::min(now, ask_due_) - heard < timers::kHopeless ? std::optional(node) : std::nullopt;
}

bool LostUpdates::accept(Time now) {
  if (waits() && !holder_elsewhere(now)) {
    last_chance.accept();
  }
  return waits() && last_chance.is_accepted();
}

std::string LostUpdates::advice(Time now) const {
  const std::vector<std::uint16_t> silent = waits() || needs_replicas_ ? unheard() : std::vector<std::uint16_t>();
  const std::string names =
      silent.empty() ? ""
                     : fmt::format("Replica {}{}", silent[0],
                                   silent.size() > 1 ? fmt::format(", like {} more,", silent.size() - 1) : "");
  if (!waits()) {
    return silent.empty() ? ""
                          : fmt::format(
                                "Witnesses that start together save nothing until enough replicas have shown that "
                                "their folders are not old. {} does not answer. Start or retire them. To go on "
                                "without them, check that the disks are mounted, and run `tallycast accept-loss`.",
                                names);
  }
  const std::string text = fmt::format(
      "{}, so saved updates may be lost, and nothing is saved or proved current. Restart no "
      "replica, since it may hold the only copy. ",
      folders_ == Folders::kAllBlank ? "All three witnesses' folders are empty or damaged"
                                     : "Two witnesses' folders are empty, damaged, copied or old");
  const std::string mount = fmt::format(
      "If the folders are elsewhere, mount them, and restart the witnesses.{}",
      is_rebuilt(context_->history) && !other_histories_.empty()
          ? " If the last reshard or renumbering was given old folders, undo it, and run it on the true ones."
          : "");
  const std::string shard = context_->cluster.shards > 1 ? fmt::format(" --shard {}", context_->shard()) : "";
  if (const std::optional<NodeId> node = holder_elsewhere(now)) {
    return fmt::format(
        "{}{} Otherwise save the totals that running nodes hold, such as {}, with `tallycast backup`, and install them "
        "with `tallycast restore{}`.",
        text, mount, context_->name_of_node(*node), shard);
  }
  if (const std::optional<NodeId> node = holder()) {
    return fmt::format("{}The updates are being fetched from {}.", text, context_->name_of_node(*node));
  }
  constexpr std::string_view kCells =
      "The last changes of prefixes, orders or exporters' owners are missing. `tallycast backup` takes the totals and "
      "prefixes from a running node. ";
  const std::optional<NodeId> last = last_chance.holder();
  return fmt::format(
      "{}{}{}{}{} A backup goes back with `tallycast restore{}`. Only when nothing can bring the updates back, give "
      "them "
      "up with `tallycast accept-loss{}`.",
      text, lacks_cells() ? kCells : "",
      last ? fmt::format("Fetching them from {} has broken off. ", context_->name_of_node(*last)) : "",
      silent.empty() ? "" : names + " has not said what it had published. If it still runs, reconnect it. ", mount,
      shard, shard);
}

}  // namespace tallycast
