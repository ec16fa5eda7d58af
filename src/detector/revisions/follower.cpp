#include "detector/revisions/follower.hpp"

#include <algorithm>
#include <utility>

#include "detector/config/distance.hpp"
#include "protocol/base/invariant.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kOthersAtOnce = 6;
constexpr Duration kRegisterLimit = 1s;
/// `apply` itself gives its revision to all that it can reach, so this is only for those that were away.
constexpr Duration kAskEvery = 2s;
/// After a node that is down, or is itself out of touch.
constexpr Duration kAskNextAfter = 250ms;
/// The node is not ready meanwhile, so it begins at once, and slows down in case hundreds wait with it.
constexpr Duration kFirstRestWhileBehind = 20ms;
constexpr Duration kLongestRestWhileBehind = 500ms;

/// The witnesses come first.
std::vector<NodeName> lenders_for(NodeName self, const Cluster& cluster) {
  std::vector<NodeName> nodes = names_of(cluster);
  std::erase_if(nodes, [&](NodeName it) { return it == self || !reads_witnesses(it) || it.in(cluster).http.empty(); });
  nodes = nearest_first(std::move(nodes), cluster, self);
  std::ranges::stable_partition(nodes, [](NodeName it) { return it.role == Role::kWitness; });
  return nodes;
}

/// The revision answers for those, and every loan carries the rest.
void forget_revoked(Grants& known, const Revision& revision) {
  std::erase_if(known, [&](const std::string& grant) { return revision.revoked().contains(grant); });
}

}  // namespace

bool reads_witnesses(NodeName node) {
  return node.role == Role::kReplica || node.role == Role::kAggregator ||
         (node.role == Role::kWitness && node.id < kWitnesses);
}

std::vector<NodeName> some_others(const Cluster& cluster, NodeName self, std::size_t turn) {
  std::vector<NodeName> nodes = names_of(cluster);
  std::erase_if(nodes, [&](NodeName node) { return node == self || node.in(cluster).http.empty(); });
  std::ranges::stable_sort(nodes, {}, &NodeName::id);
  nodes = nearest_first(std::move(nodes), cluster, self);
  if (nodes.size() > kOthersAtOnce) {
    std::ranges::rotate(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(turn * kOthersAtOnce % nodes.size()));
    nodes.resize(kOthersAtOnce);
  }
  return nodes;
}

bool has_left(const Revision& revision, const Cluster& cluster) {
  return std::ranges::any_of(cluster.witnesses,
                             [&](const NodeSpec& witness) { return revision.parts().left.contains(witness.address); });
}

std::optional<Revision> advanced(const Revision& own, const Revision& other, const Cluster& cluster) {
  const bool is_foreign = has_left(other, cluster) && !own.follows(other);
  return is_foreign || own.covers(other) ? std::nullopt : std::optional(own.merged(other));
}

RevisionFollower::RevisionFollower(NodeName self, KeptRevision kept, std::string nonce)
    : self_(self),
      nonce_(std::move(nonce)),
      lender_(self.id),
      offers_(self.id),
      rest_(kFirstRestWhileBehind),
      latest_(std::make_shared<const Revision>(std::move(kept.revision))),
      known_(std::move(kept.known)) {
  tokens_.revoke(latest_->revoked());
  forget_revoked(known_, *latest_);
}

void RevisionFollower::start(Host host) {
  const std::scoped_lock alone(taking_);
  const std::scoped_lock lock(mutex_);
  TALLYCAST_ASSERT(phase_ == Phase::kStarting);
  host_ = std::move(host);
  phase_ = Phase::kRunning;
  store();
}

void RevisionFollower::stop() {
  const std::scoped_lock alone(taking_);
  TALLYCAST_ASSERT(phase_ != Phase::kStarting);
  phase_ = Phase::kStopped;
}

RevisionFollower::Shared RevisionFollower::latest() const {
  const std::scoped_lock lock(mutex_);
  return latest_;
}

bool RevisionFollower::has_caught_up() const {
  const std::scoped_lock lock(mutex_);
  return has_caught_up_;
}

bool RevisionFollower::has_followed_within(Duration span) const { return followed_at_.load() > host_.now() - span; }

void RevisionFollower::store() const {
  if (phase_ == Phase::kRunning) {
    host_.store({is_guest_ ? Revision::revoking(latest_->revoked()) : *latest_, known_});
  }
}

void RevisionFollower::list(const std::vector<TokenSpec>& tokens, bool is_guest) {
  const std::scoped_lock lock(mutex_);
  is_guest_ = is_guest;
  tokens_.list(tokens);
  tokens_.set_open(has_caught_up_ && !is_guest);
  const std::size_t before = known_.size();
  if (known_.merge(grants_of(tokens)); known_.size() != before) {
    store();
  }
}

bool RevisionFollower::take(const Revision& revision) {
  const std::scoped_lock alone(taking_);
  const Shared own = latest();
  if (phase_ == Phase::kStarting) {
    return own->covers(revision);
  }
  std::optional<Revision> news = advanced(*own, revision, host_.roster->get()->cluster);
  if (!news) {
    return true;
  }
  const auto next = std::make_shared<const Revision>(*std::move(news));
  TALLYCAST_ASSERT(next->covers(*own) && next->covers(revision));
  // New rules can take seconds, or fail.
  tokens_.revoke(next->revoked());
  if (phase_ == Phase::kStopped) {
    return false;
  }
  if (next->mark() != own->mark() || next->coming_prefixes().changes != own->coming_prefixes().changes) {
    host_.use(next);
  }
  const std::scoped_lock lock(mutex_);
  latest_ = next;
  forget_revoked(known_, *next);
  store();
  return true;
}

void RevisionFollower::catch_up_with(const Revision& revision) {
  const std::scoped_lock lock(mutex_);
  has_caught_up_ = has_caught_up_ || latest_->covers(revision);
  tokens_.set_open(has_caught_up_ && !is_guest_);
}

bool RevisionFollower::take_vouched(const Revision& revision, std::span<const std::string> nonces) {
  const bool is_taken = take(revision);
  if (is_taken && std::ranges::count(nonces, nonce_) != 0) {
    catch_up_with(revision);
  }
  return is_taken;
}

bool RevisionFollower::follow(ControlRegister& witnesses, Duration limit) {
  if (phase_ == Phase::kStarting) {
    return false;
  }
  const Shared own = latest();
  const auto give_back = [&own](const Cell& cell) -> std::optional<std::string> {
    if (cell.value == own->bytes()) {
      return std::nullopt;
    }
    const Revision held = Revision::decode(cell.value);
    return held.covers(*own) ? std::nullopt : std::optional(held.merged(*own).bytes());
  };
  const std::optional<Cell> cell = witnesses.update(kAppliedName, {.value = own->bytes()}, give_back, limit);
  if (!cell) {
    return false;
  }
  const Shared held =
      cell->value == own->bytes() ? own : std::make_shared<const Revision>(Revision::decode(cell->value));
  if (held != own && !take(*held)) {
    return followed_at_.load() == Time::min();
  }
  if (!has_caught_up()) {
    catch_up_with(*held);
  }
  followed_at_ = host_.now();
  return true;
}

bool RevisionFollower::save() {
  // After stop() a success says less.
  return phase_ == Phase::kRunning && host_.witnesses != nullptr && follow(*host_.witnesses, kRegisterLimit) &&
         phase_ == Phase::kRunning;
}

Loan RevisionFollower::lend(const LoanRequest& request) {
  // One that is still waiting for the witnesses would only keep the caller from asking another.
  const bool is_witnessed = request.needs_witnesses && followed_at_.load() != Time::min() && save();
  const bool is_current = phase_ != Phase::kStarting && has_followed_within(2 * kAskEvery);
  const std::scoped_lock lock(mutex_);
  return {.revision = latest_->variant() == request.variant ? std::nullopt : std::optional(*latest_),
          .is_witnessed = is_witnessed,
          .is_current = is_current,
          .nonce = has_caught_up_ ? "" : nonce_,
          .known = known_};
}

bool RevisionFollower::exchange(std::span<const NodeName> nodes, bool needs_witnesses) {
  const Shared asked = latest();
  const std::vector<std::optional<Loan>> loans = host_.borrow(nodes, {asked->variant(), needs_witnesses});
  std::vector<NodeName> behind;
  bool is_in_touch = false;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (const std::optional<Loan>& loan = loans[i]) {
      const Revision& theirs = loan->revision ? *loan->revision : *asked;
      if (take(theirs) && loan->is_witnessed) {
        catch_up_with(theirs);
      }
      behind.insert(behind.end(), theirs.covers(*latest()) ? 0 : 1, nodes[i]);
      is_in_touch = is_in_touch || (needs_witnesses ? loan->is_witnessed : loan->is_current);
    }
  }
  if (!behind.empty()) {
    host_.give(behind, *latest());
  }
  return is_in_touch;
}

Duration RevisionFollower::turn() {
  const auto known = host_.roster->get();
  bool is_in_touch = has_followed_within(kAskEvery / 2) || save();
  if (std::vector<NodeName> lenders = lenders_for(self_, known->cluster); !is_in_touch && !lenders.empty()) {
    // Hundreds of silent replicas must not keep it from the witnesses for long.
    const bool is_behind = !has_caught_up();
    lenders.resize(is_behind ? std::min(lenders.size(), kOthersAtOnce) : lenders.size());
    is_in_touch = exchange({&lenders[lender_ % lenders.size()], 1}, is_behind);
    lender_ += is_in_touch ? 0 : 1;
  }
  // A node whose host's file has only old addresses can ask nobody.
  if (self_.role == Role::kWitness && reads_witnesses(self_) && !latest()->bytes().empty() &&
      host_.now() >= offer_at_) {
    exchange(some_others(known->cluster, self_, offers_++), false);
    offer_at_ = host_.now() + kAskEvery;
  }
  if (!has_caught_up()) {
    rest_ = std::min(rest_ + kFirstRestWhileBehind / 2, kLongestRestWhileBehind);
    return rest_;
  }
  return is_in_touch ? kAskEvery : kAskNextAfter;
}

}  // namespace tallycast::detector
