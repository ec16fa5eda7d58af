#include "protocol/witness/lost_updates.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "protocol/state/timers.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// A dead replica never answers, so without a known loss the wait lasts only until one with the longest round trip
/// could have answered one of five questions. One answer can show two old folders, since even heartbeats are saved.
constexpr Duration kBriefWait = 500ms + timers::kHeartbeat;
constexpr Duration kAskInterval = 20ms;
/// Totals that do not fit with this witness's own will not fit the next time either.
constexpr std::uint64_t kMostRefusals = 3;

/// How far the publisher had seen the stream saved, by the last update that waits behind a hole.
std::uint64_t saved_by_its_word(const Stream& stream) {
  const std::optional<Update> last = stream.has_early ? Update::open(stream.early.rbegin()->second) : std::nullopt;
  return last ? last->header.id.number - std::min<std::uint64_t>(last->header.unsaved, last->header.id.number) : 0;
}

}  // namespace

void LostUpdates::on_published(const Published& answer) {
  // A life's first update names the end of the earlier ones, so a life that has none says nothing about them.
  if (answer.token == token_ && Streams::valid(answer.made) && answer.made.number > ledger_->streams.start()) {
    answers_.try_emplace(answer.made.publisher, &ledger_->streams.open(answer.made), answer.made.number, answer.saved);
  } else if (answer.token == token_) {
    on_starting(answer.made.publisher);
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
      suspect(held_ = sign);
      holder_ = from;
    }
  }
}

void LostUpdates::on_vector(std::size_t witness, const PeerVector& vector, Time now) {
  // The first witness to give up renews the identity, which would end the others' transfers.
  if (vector.witness.refilling && fetched_at_) {
    fetched_at_ = now;
  }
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

bool LostUpdates::is_refusing() const { return refusals_ >= kMostRefusals; }

bool LostUpdates::is_refilling(Time now) const { return now - refilled_at_ < timers::kHopeless / 2; }

void LostUpdates::on_fetched(Time now) {
  if (fetched_at_ && !is_refusing()) {
    fetched_at_ = refilled_at_ = now;
  }
}

bool LostUpdates::is_suspected() const {
  return suspect_.is_lacking() && std::ranges::count(long_lacking_, true) == kWitnesses - 1;
}

bool LostUpdates::is_missing() const {
  // An update may have been on two disks, and so in an answer, before its publisher heard of that.
  return suspect_.is_lacking() || std::ranges::any_of(answers_ | std::views::values, [this](const Answer& answer) {
           return answer.stream->through < (is_known() ? answer.made : answer.saved);
         });
}

std::vector<std::uint16_t> LostUpdates::unheard() const {
  std::vector<std::uint16_t> found;
  for (std::uint16_t replica = 0; const NodeSpec& spec : context_->cluster.replicas) {
    if (!spec.retired && !answers_.contains(replica)) {
      found.push_back(replica);
    }
    ++replica;
  }
  return found;
}

bool LostUpdates::waits() const { return borrowed_ || (is_known() && (is_missing() || !unheard().empty())); }

void LostUpdates::ask(Time now) {
  for (const std::uint16_t replica : unheard()) {
    context_->send(node_id(Role::kReplica, replica), Published{.token = token_});
  }
  if (is_known()) {
    // Repair gives a hole up after a while.
    for (const auto& [replica, answer] : answers_) {
      ledger_->want(*answer.stream, answer.made, std::nullopt, now);
    }
    if (suspect_.is_lacking()) {
      ledger_->want(*suspect_.stream, suspect_.number, std::nullopt, now);
    }
  }
  ask_due_ = now + (is_known() ? timers::kHeartbeat : kAskInterval);
}

std::optional<Time> LostUpdates::hold_up(bool may_be_old, Time now) {
  if (is_known() && !fetched_at_) {
    fetched_at_ = now;
    refusals_ = 0;
  }
  const bool asks_briefly =
      may_be_old && now < first_asked_.value_or(now) + kBriefWait && !std::ranges::includes(starting_, unheard());
  if (!asks_briefly && !waits()) {
    return std::nullopt;
  }
  first_asked_ = first_asked_.value_or(now);
  if (now >= ask_due_) {
    ask(now);
  }
  return ask_due_;
}

std::optional<NodeId> LostUpdates::holder(Time now) const {
  return waits() && held_.is_lacking() && now - held_.at < timers::kHopeless ? std::optional(holder_) : std::nullopt;
}

bool LostUpdates::accept() {
  // The nodes that hold updates get a last chance.
  if (!accepted_) {
    fetched_at_.reset();
  }
  return accepted_ = waits();
}

void LostUpdates::accept_for_refill(Time now) {
  accepted_ = true;
  fetched_at_ = now;
}

bool LostUpdates::gives_up(Time now) const {
  return accepted_ && waits() && now - fetched_at_.value_or(now) > timers::kHopeless;
}

std::string LostUpdates::advice(Time now) const {
  std::string text = fmt::format(
      "{}Two witnesses' folders are {}, so saved updates may be lost, and nothing is saved or proved current. Restart "
      "no "
      "replica or aggregator, since it may hold the only copy. ",
      ledger_->streams.all().empty() ? kAdviceToFound : "", folders_lost_ ? "empty or damaged" : "old");
  if (const std::optional<NodeId> from = holder(now); from && !is_refusing() && fetched_at_ > now - timers::kHopeless) {
    return text + fmt::format("The updates are being fetched from {}.", context_->name_of_node(*from));
  }
  if (const std::vector<std::uint16_t> silent = unheard(); !silent.empty()) {
    text += fmt::format("Replica {}{} has not said what it had published. If it still runs, reconnect it. ", silent[0],
                        silent.size() > 1 ? fmt::format(", like {} more,", silent.size() - 1) : "");
  }
  return text +
         "If the folders are elsewhere or have backups, mount or restore them, and restart the witnesses. Only when no "
         "node or backup can bring the updates back, give them "
         "up with `tallycast accept-loss`.";
}

}  // namespace tallycast
