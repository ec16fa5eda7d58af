// How two witnesses outlive the third. model/witnesses.pml and model/register.pml check the rules.
#pragma once

#include <array>
#include <optional>

#include "protocol/control/acceptor.hpp"
#include "protocol/exact/ledger/streams.hpp"
#include "protocol/wire/records.hpp"

namespace tallycast {

/// Two witnesses that both miss the third give it a life that no process has, the fence, so that nothing more is saved
/// with its help. Each then fetches all that the other has, and is sealed: it holds everything that has been saved,
/// and every later save needs it. That lasts until the third takes a higher life, which it must tell both.
class Seal {
 public:
  /// All three must outlive it.
  Seal(const Context& context, const KnownLives& lives, Acceptor& cells)
      : context_(&context), lives_(&lives), cells_(&cells), self_(index_of(context.self)) {}

  /// A life for a process, which is never a fence.
  static Life next_life(Life earlier, std::uint64_t random) { return Life{raw(life_after(earlier, random)) | 1U}; }

  /// Whether the witness that says this of itself can save, or is on its way there. Any other is as good as gone.
  static bool is_fit(std::size_t witness, const WitnessState& state) {
    return state.lives_on_disk.at(witness) != Life{};
  }

  /// Takes what a whole folder of that history had.
  void resume(const std::optional<Fence>& fence, ClusterId history);
  /// The fence behind which the ledger and the cells hold everything, while it stands.
  [[nodiscard]] std::optional<Fence> held() const;
  void on_disk(const std::optional<Fence>& fence) { on_disk_ = fence; }
  /// This witness's disk has a seal that leaves out neither it nor `partner`.
  [[nodiscard]] bool binds(std::size_t partner) const;
  /// The witness that has said that it is sealed with this one.
  [[nodiscard]] std::optional<std::size_t> partner() const;
  /// The same, if this one may recover from it alone.
  [[nodiscard]] std::optional<std::size_t> voucher() const;
  /// The witness that the partner's seal leaves out.
  [[nodiscard]] std::optional<NodeId> outlived() const;
  /// This witness now has all that `partner` had behind their fence.
  void close_with(std::size_t partner);

  /// After the lives that it names have been admitted. `lacking` is the part of its vector that this witness lacks.
  void on_vector(std::size_t witness, const WitnessState& state, const Target& lacking, bool is_active, Time now);
  void on_new_life(std::size_t witness);
  void forget_peers() { peers_ = {}; }
  /// A witness whose port is worth a probe.
  [[nodiscard]] std::optional<std::size_t> silent() const;
  /// It only hastens the fence, so it need not be true.
  void on_port_closed(std::size_t witness) { peers_.at(witness).is_closed = true; }
  /// Whether this witness would go on with `partner` alone.
  [[nodiscard]] bool misses_third(std::size_t partner) const;

  /// Only while this witness's word counts. Returns a fence that it must admit as a life.
  [[nodiscard]] std::optional<Fence> poll();

 private:
  struct Peer {
    Time heard = kLongAgo;
    /// When it last answered and was fit.
    Time fit_at = kLongAgo;
    /// Its last answer came from its latest life, which has recovered.
    bool counts = false;
    /// Such answers have come since then, with no gap and no new life. Otherwise the third's silence means nothing.
    Time steady_since = kNever;
    bool misses_third = false;
    bool is_closed = false;
    std::optional<Fence> sealed;
    /// What is left to fetch of the first vector that it gave behind the fence.
    std::optional<Target> owed;
  };

  [[nodiscard]] std::array<std::size_t, 2> others() const {
    return {(self_ + 1) % kWitnesses, (self_ + 2) % kWitnesses};
  }
  [[nodiscard]] std::size_t third_to(std::size_t partner) const { return kWitnesses - self_ - partner; }
  /// The third's latest life, if that is a fence.
  [[nodiscard]] std::optional<Fence> fence_beside(std::size_t partner) const;
  /// For how long `partner` has been heard since that time of the third's. Nothing unless that counts.
  [[nodiscard]] std::optional<Duration> time_beside(std::size_t partner, Time Peer::* since) const;

  const Context* context_;
  const KnownLives* lives_;
  Acceptor* cells_;
  std::size_t self_;
  std::array<Peer, kWitnesses> peers_;
  std::optional<Fence> closed_;
  ClusterId history_{};
  std::optional<Fence> on_disk_;
};

}  // namespace tallycast
