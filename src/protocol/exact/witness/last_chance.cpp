#include "protocol/exact/witness/last_chance.hpp"

#include <algorithm>

#include "protocol/base/timers.hpp"

namespace tallycast {
namespace {

constexpr auto kQuietRounds = static_cast<unsigned>(timers::kHopeless / timers::kHeartbeat);
/// Totals that do not fit with this witness's own will not fit the next time either.
constexpr unsigned kMostRefusals = 3;

}  // namespace

void LastChance::on_holder(NodeId node) { holders_[node] = kQuietRounds; }

void LastChance::on_offer(NodeId node, const Stream& stream, std::uint64_t number) {
  if (holders_.contains(node) && fits(node)) {
    offered_ = {node, &stream, number};
    on_fetched();
  }
}

void LastChance::on_compared() {
  if (acceptance_) {
    acceptance_->has_compared = true;
  }
}

void LastChance::on_fetched() { fetch_rounds_left_ = kQuietRounds; }

void LastChance::on_page(NodeId from, bool is_refused) {
  if (is_refused) {
    ++refusals_[from];
  } else if (role_of(from) != Role::kWitness && holder()) {
    // Witnesses that all lack the same updates go on trying each other's snapshots, so their pages show nothing.
    on_fetched();
  }
}

bool LastChance::fits(NodeId node) const { return !refusals_.contains(node) || refusals_.at(node) < kMostRefusals; }

void LastChance::on_witness(std::size_t witness, Fetch fetch, bool is_ahead) {
  if (is_ahead && fits(node_id(Role::kWitness, witness))) {
    on_fetched();
  }
  others_.at(witness) = fetch;
  if (acceptance_) {
    acceptance_->heard.at(witness) = true;
  }
}

std::optional<NodeId> LastChance::holder() const {
  return fits(offered_.node) && offered_.is_lacking() ? std::optional(offered_.node) : std::nullopt;
}

Fetch LastChance::fetch() const {
  if (fetch_rounds_left_ > 0) {
    return Fetch::kUnderWay;
  }
  return holder() ? Fetch::kBrokenOff : Fetch::kNone;
}

bool LastChance::is_anywhere(Fetch state) const { return fetch() == state || std::ranges::count(others_, state) > 0; }

void LastChance::accept() {
  if (!acceptance_) {
    acceptance_ = Acceptance{.rounds_left = kQuietRounds};
  }
}

bool LastChance::is_over() const { return acceptance_ && acceptance_->rounds_left == 0; }

std::optional<NodeId> LastChance::next_round() {
  fetch_rounds_left_ -= fetch_rounds_left_ > 0 ? 1 : 0;
  for (auto holder = holders_.begin(); holder != holders_.end();) {
    holder = holder->second-- == 0 ? holders_.erase(holder) : std::next(holder);
  }
  if (acceptance_) {
    count_round(*acceptance_);
  }
  if (holders_.empty()) {
    return std::nullopt;
  }
  const auto next = holders_.upper_bound(last_asked_);
  return last_asked_ = (next == holders_.end() ? holders_.begin() : next)->first;
}

void LastChance::count_round(Acceptance& acceptance) {
  if (is_anywhere(Fetch::kUnderWay)) {
    acceptance.has_fetched = true;
  } else if (acceptance.has_fetched && is_anywhere(Fetch::kBrokenOff)) {
    withdraw();
  } else if (std::ranges::count(acceptance.heard, true) == kWitnesses - 1 && acceptance.rounds_left > 0 &&
             (acceptance.has_compared || holders_.empty())) {
    acceptance.heard = {};
    --acceptance.rounds_left;
  }
}

}  // namespace tallycast
