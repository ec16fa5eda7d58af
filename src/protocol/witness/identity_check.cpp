#include "protocol/witness/identity_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

namespace tallycast {
namespace {

constexpr Duration kAskInterval = std::chrono::milliseconds(5);

auto given(const std::array<std::optional<Identity>, kWitnesses>& answers) {
  return answers | std::views::filter([](const auto& answer) { return answer.has_value(); }) |
         std::views::transform([](const auto& answer) -> const Identity& { return *answer; });
}

/// Every witness works it out alike, so it needs no agreement.
ClusterId successor_of(ClusterId cluster) { return ClusterId{std::max((raw(cluster) * 0x9E37'79B1U) + 1, 1U)}; }

}  // namespace

IdentityCheck::IdentityCheck(Context& context, const Streams& streams, const WitnessSet& founded,
                             const FolderContents& found)
    : context_(&context),
      streams_(&streams),
      founded_(&founded),
      // A damaged folder gets its identity back only if no other folder has one.
      own_{.token = context.make_token(),
           .cluster = found.state == FolderState::kDamaged ? ClusterId{} : found.cluster,
           .on_disk = found.cluster,
           .folder = found.state},
      stored_(found.state == FolderState::kWhole ? found.cluster : ClusterId{}),
      later_(found.later_cluster) {}

bool IdentityCheck::may_hear_early(Bytes datagram) const {
  const std::optional<Frame> frame = Frame::open(datagram);
  if (!frame || frame->kind() == Kind::kIdentity || is_fabric(frame->sender())) {
    return true;
  }
  // A starting node keeps the identity that two witnesses tell it for as long as it runs.
  return passed() && frame->cluster() != ClusterId{};
}

void IdentityCheck::on_recovered() {
  own_.folder = FolderState::kWhole;
  stored_ = own_.cluster;
  borrowed_ = {};
  lost_ = false;
}

Identity IdentityCheck::describe() const {
  Identity claim = own_;
  claim.founded = *founded_;
  claim.settled = stored_ != ClusterId{} && own_.cluster == stored_;
  claim.streams = sample_streams();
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

bool IdentityCheck::on_claim(std::size_t witness, const Identity& claim) {
  const bool renews =
      own_.cluster != ClusterId{} && claim.cluster == successor_of(own_.cluster) && !has_parted_from(claim);
  if (renews) {
    renew();
  }
  if (!claim.is_answer) {
    Identity answer = describe();
    answer.token = claim.token;
    answer.is_answer = true;
    answer.related = has_any(claim.streams) && !lacks_any(claim.streams);
    context_->send(node_id(Role::kWitness, witness), answer);
  } else if (claim.token == own_.token && !passed()) {
    answers_.at(witness) = claim;
    decide();
  } else if (claim.token == own_.token && claim.cluster != own_.cluster &&
             (claim.confirmed || (lost_ && own_.on_disk == ClusterId{} && claim.folder == FolderState::kWhole))) {
    // Witnesses that wait on empty folders give up the identity that they drew when one folder comes back.
    rival_ = claim;
  }
  return renews;
}

bool IdentityCheck::has_parted_from(const Identity& other) const {
  const ClusterId origin = own_.on_disk != ClusterId{} ? own_.on_disk : borrowed_;
  const std::array known{origin, own_.cluster, later_};
  return other.settled && origin != ClusterId{} && std::ranges::count(known, other.cluster) == 0 &&
         !other.streams.empty() && has_history();
}

bool IdentityCheck::has_forked_from(const Identity& answer) const {
  const auto is_released = [this](const Mark& mark) { return mark.number > streams_->start(); };
  // A witness that has lost its folder may have filled itself from a replica, to which the rule does not apply.
  return !renewed_ && answer.settled && !answer.related && lacks_any(answer.streams) &&
         std::ranges::any_of(sample_streams(), is_released);
}

bool IdentityCheck::is_related(const Identity& other) const {
  const bool same_identity =
      own_.on_disk != ClusterId{} && (own_.on_disk == other.on_disk || own_.on_disk == other.cluster);
  return !has_parted_from(other) && !has_forked_from(other) &&
         (same_identity || other.related || has_any(other.streams));
}

/// A folder with no updates can bring nothing wrong into the totals, so it is nobody's stranger.
std::vector<std::size_t> IdentityCheck::strangers() const {
  std::vector<std::size_t> found;
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    const std::optional<Identity>& other = answers_[witness];
    if (other && !other->streams.empty() && !is_related(*other) && has_history()) {
      found.push_back(witness);
    }
  }
  return found;
}

/// Of several identities that may be one cluster's, all witnesses take the one that ranks highest. One that a node may
/// have been told is still on two disks, while one from a first start that was cut short may be on the third.
bool IdentityCheck::outranks(const Identity& higher, const Identity& lower) const {
  const auto rank = [this](const Identity& claim) {
    const auto disks = std::ranges::count(given(answers_), claim.cluster, &Identity::on_disk) +
                       (own_.on_disk == claim.cluster ? 1 : 0);
    return std::tuple(claim.cluster != ClusterId{}, !claim.streams.empty(), claim.folder == FolderState::kWhole,
                      disks > 1, claim.confirmed, claim.cluster);
  };
  return rank(higher) > rank(lower);
}

void IdentityCheck::choose() {
  Identity best = describe();
  for (const Identity& other : given(answers_)) {
    best = outranks(other, best) ? other : best;
  }
  // Running nodes may have what three damaged folders have lost.
  if (best.cluster == ClusterId{}) {
    best.cluster = std::max(own_.on_disk, std::ranges::max(given(answers_), {}, &Identity::on_disk).on_disk);
  }
  while (best.cluster == ClusterId{}) {
    best.cluster = static_cast<ClusterId>(context_->random());
  }
  own_.cluster = best.cluster;
}

void IdentityCheck::decide() {
  // One other folder with data is a majority, so that a witness can serve repairs while the third is down.
  bool agreed = stored_ != ClusterId{} && std::ranges::any_of(given(answers_), [this](const Identity& other) {
                  return other.cluster == stored_ && other.settled && !other.streams.empty() && !has_forked_from(other);
                });
  if (agreed) {
    own_.cluster = stored_;
  } else if (std::ranges::distance(given(answers_)) == kWitnesses - 1 && strangers().empty()) {
    choose();
    agreed = std::ranges::count(given(answers_), own_.cluster, &Identity::cluster) == kWitnesses - 1;
  }
  if (agreed) {
    const std::size_t self = index_of(context_->self);
    // No witness makes its first checkpoint until both others have written the identity.
    const auto was_written = [&](const Identity& other) {
      return other.founded.at(self) || (other.folder == FolderState::kWhole && own_.on_disk == ClusterId{});
    };
    lost_ = !renewed_ && own_.folder != FolderState::kWhole &&
            (own_.folder == FolderState::kDamaged || context_->cluster.founded ||
             std::ranges::any_of(given(answers_), was_written));
    const auto is_blank = [](const Identity& one) {
      return one.on_disk == ClusterId{} && one.folder != FolderState::kWhole;
    };
    all_blank_ = is_blank(own_) && std::ranges::all_of(given(answers_), is_blank);
    own_.confirmed = true;
    context_->cluster_id = own_.cluster;
    answers_ = {};
  }
}

void IdentityCheck::renew() {
  own_.cluster = successor_of(own_.cluster);
  own_.token = context_->make_token();
  own_.confirmed = lost_ = false;
  renewed_ = true;
  stored_ = context_->cluster_id = {};
  answers_ = {};
  rival_.reset();
}

Time IdentityCheck::poll(Time now) {
  if (lasts()) {
    return kNever;
  }
  // An answer from a run that has died since can make two witnesses of a new cluster pass with different identities.
  if (const std::optional<Identity> rival = std::exchange(rival_, std::nullopt);
      rival && outranks(*rival, describe())) {
    own_.confirmed = false;
    context_->cluster_id = {};
  }
  if (now >= ask_due_) {
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      if (witness != index_of(context_->self)) {
        context_->send(node_id(Role::kWitness, witness), describe());
      }
    }
    ask_due_ = now + kAskInterval;
  }
  return ask_due_;
}

void IdentityCheck::add_problems(std::vector<std::string>& problems) const {
  const std::string folder = context_->cluster.witnesses.at(index_of(context_->self)).data_dir;
  if (is_foreign()) {
    problems.push_back(
        fmt::format("The data folder {} belongs to another cluster than those of the other two witnesses, or is from "
                    "before an earlier restore or an accepted loss, and is refused. "
                    "Start this witness with its own folder, or with an empty one.",
                    folder));
  } else if (const std::vector<std::size_t> others = strangers(); !others.empty()) {
    problems.push_back(
        fmt::format("The data folder {} and that of witness {} belong to different clusters, or to the times before "
                    "and after a restore, so neither is used. "
                    "Start the witness that has the wrong one with its own folder, or with an empty one.",
                    folder, context_->id_of(node_id(Role::kWitness, others.front()))));
  }
}

}  // namespace tallycast
