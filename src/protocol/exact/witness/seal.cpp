#include "protocol/exact/witness/seal.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// A process that is gone must recover from both others anyway, so a fence costs it nothing. But one that is only cut
/// off or stalled can no longer take the place of either survivor, so it gets this long to come back.
constexpr Duration kCutOff = 10s;

/// It has no random bits, so both survivors choose the same, and a process that takes the same count outranks it.
constexpr Life fence_after(Life life) { return life_after(life, 0); }
constexpr bool is_fence(Life life) { return life != Life{} && raw(life) % raw(fence_after(Life{})) == 0; }

}  // namespace

void Seal::resume(const std::optional<Fence>& fence, ClusterId history) {
  closed_ = on_disk_ = fence;
  history_ = history;
}

std::optional<Fence> Seal::held() const {
  const bool stands = closed_ && lives_->all().at(closed_->witness) == closed_->life;
  return stands && history_ == context_->cluster_id ? closed_ : std::nullopt;
}

bool Seal::binds(std::size_t partner) const {
  const std::optional<Fence> fence = held();
  return fence && fence == on_disk_ && fence->witness != partner;
}

std::optional<Fence> Seal::fence_beside(std::size_t partner) const {
  const Fence fence{static_cast<std::uint8_t>(third_to(partner)), lives_->all().at(third_to(partner))};
  return is_fence(fence.life) ? std::optional(fence) : std::nullopt;
}

std::optional<std::size_t> Seal::partner() const {
  for (const std::size_t witness : others()) {
    if (peers_[witness].sealed && peers_[witness].sealed == fence_beside(witness)) {
      return witness;
    }
  }
  return std::nullopt;
}

std::optional<std::size_t> Seal::voucher() const {
  // The seal of a witness that is starting too may be an old disk's, from before the third came back.
  const std::optional<std::size_t> witness = partner();
  return witness && (peers_[*witness].counts || binds(*witness)) ? witness : std::nullopt;
}

std::optional<NodeId> Seal::outlived() const {
  const std::optional<std::size_t> witness = partner();
  return witness ? std::optional(node_id(Role::kWitness, third_to(*witness))) : std::nullopt;
}

void Seal::close_with(std::size_t partner) {
  closed_ = fence_beside(partner);
  history_ = context_->cluster_id;
}

void Seal::on_vector(std::size_t witness, const WitnessState& state, const Target& lacking, bool is_active, Time now) {
  Peer& peer = peers_.at(witness);
  const bool has_paused = now - std::exchange(peer.heard, now) > timers::kLongestRoundTrip;
  peer.fit_at = is_fit(witness, state) ? now : peer.fit_at;
  peer.counts = state.active && state.lives[witness] == lives_->all()[witness];
  peer.steady_since = peer.counts ? std::min(has_paused ? now : peer.steady_since, now) : kNever;
  peer.misses_third = state.misses_third && state.lives == lives_->all();
  peer.is_closed = false;
  const Fence named{static_cast<std::uint8_t>(third_to(witness)), state.lives.at(third_to(witness))};
  peer.sealed = state.sealed ? std::optional(named) : std::nullopt;
  // Until it knows the fence, it may still save with the third.
  if (is_active && !held() && !peer.owed && peer.counts && named == fence_beside(witness)) {
    peer.owed = lacking;
    cells_->merge_only(witness);
  }
}

void Seal::on_new_life(std::size_t witness) {
  peers_.at(witness).counts = false;
  peers_.at(witness).is_closed = false;
  for (Peer& peer : peers_) {
    peer.steady_since = kNever;
    peer.owed.reset();
  }
}

std::optional<Duration> Seal::time_beside(std::size_t partner, Time Peer::* since) const {
  const Peer& peer = peers_.at(partner);
  if (peer.steady_since == kNever) {
    return std::nullopt;
  }
  return peer.heard - std::max(peer.steady_since, peers_.at(third_to(partner)).*since);
}

std::optional<std::size_t> Seal::silent() const {
  for (const std::size_t witness : others()) {
    if (time_beside(witness, &Peer::heard) > timers::kLongestRoundTrip && !fence_beside(witness)) {
      return third_to(witness);
    }
  }
  return std::nullopt;
}

bool Seal::misses_third(std::size_t partner) const {
  const std::optional<Duration> absence = time_beside(partner, &Peer::fit_at);
  // A partner that is stuck could neither save nor let the third return. Each needs the other's word for a fence.
  const bool is_partner_fit = peers_.at(partner).fit_at == peers_.at(partner).heard;
  return is_partner_fit && absence && (*absence > kCutOff || peers_.at(third_to(partner)).is_closed);
}

std::optional<Fence> Seal::poll() {
  for (const std::size_t witness : others()) {
    Peer& peer = peers_[witness];
    if (peer.owed && peer.owed->covered() && cells_->has_merged()) {
      peer.owed.reset();
      close_with(witness);
    }
    if (peer.misses_third && misses_third(witness) && !fence_beside(witness)) {
      const std::size_t third = third_to(witness);
      return Fence{static_cast<std::uint8_t>(third), fence_after(lives_->all().at(third))};
    }
  }
  return std::nullopt;
}

}  // namespace tallycast
