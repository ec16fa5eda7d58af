// Which of an aggregator's updates are saved, and the proof that none is missing from them.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <vector>

#include "protocol/state/ledger.hpp"
#include "protocol/state/recent_least.hpp"
#include "protocol/state/witnesses.hpp"
#include "protocol/sums/fragments.hpp"
#include "protocol/sums/timing.hpp"

namespace tallycast {

/// Mirrors each witness's disk by asking for its changes. The question is timed on this node's own clock, so the proof
/// needs no switch. What was on two disks at some moment is within the middle one of the three vectors as they were
/// after it. With a witness unheard, it is within the higher of the other two.
class SavedProof {
 public:
  /// Learns the witness lives that a message names, and says whether the message counts.
  using Admit = std::function<bool(std::size_t witness, const WitnessLives& named)>;

  SavedProof(Context& context, Ledger& ledger, Admit admit);

  void on_report(NodeId from, const Frame& frame, Time now);
  void forget(std::size_t witness);
  /// `lag_us` is for the witnesses to pass on.
  Time poll(std::uint32_t lag_us, Duration timeout, Time now);

  /// Whether advance() is worth calling: a second witness has answered some question, or none has for a while.
  [[nodiscard]] bool has_news(Time now) const { return has_news_ || now - advanced_at_ > 2 * sums::kDiskPoll; }
  /// Call after applying updates. The ledger has all that was stamped before `stamped`.
  void advance(Time stamped, Time now);
  /// Everything that was on two disks before this is both applied and known to be saved.
  [[nodiscard]] Time proven() const { return on_two_disks_.proven(); }
  /// The same of everything that was stamped before this.
  [[nodiscard]] Time proven_stamped() const { return stamped_.proven(); }

 private:
  /// Vectors that are yet to be reached, each with the time that reaching it proves.
  class Claims {
   public:
    /// `need` gives each stream's place in the vector.
    void add(Time time, const Streams& streams, const auto& need);
    void advance(const Streams& streams);
    void clear() { claims_.clear(); }
    [[nodiscard]] Time proven() const { return proven_; }

   private:
    struct Claim {
      Time time;
      std::vector<Mark> needs;
    };

    std::deque<Claim> claims_;
    Time proven_ = kLongAgo;
  };

  struct Mirror {
    Life life{};
    std::uint64_t version = 0;
    /// The mirror has all that the disk had at this time.
    Time as_of = kLongAgo;
  };

  Context* context_;
  Ledger* ledger_;
  Admit admit_;
  std::uint64_t run_;
  Reassembler<DiskReport> reports_;
  std::array<Mirror, kWitnesses> mirrors_;
  bool has_news_ = false;
  Time advanced_at_ = kLongAgo;
  RecentLeast round_trips_;
  Time ask_due_ = kLongAgo;
  Claims on_two_disks_;
  Claims stamped_;
  Time stamped_claimed_ = kLongAgo;
};

}  // namespace tallycast
