// The proof of how current a replica's totals are.
#pragma once

#include <array>
#include <deque>
#include <utility>

#include "protocol/state/streams.hpp"

namespace tallycast {

/// An update is saved only when two of the three witnesses have it. So a replica that covers the vectors of any two,
/// each captured after some time, has everything that was saved before that time.
class Proof {
 public:
  /// The witness's vector was captured after `after`, and `target` is what the replica lacks of it.
  void add(std::size_t witness, Time after, Target target) {
    std::deque<Claim>& claims = claims_[witness];
    if (claims.size() == kMostClaims) {
      claims.pop_back();
    }
    claims.push_back({after, std::move(target)});
  }

  /// A later life of the witness may have acknowledged what this one never saw.
  void forget(std::size_t witness) {
    claims_[witness].clear();
    covered_.forget(witness);
  }

  /// Call after applying updates.
  void advance() {
    for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
      std::deque<Claim>& claims = claims_[witness];
      for (std::size_t index = claims.size(); index-- > 0;) {
        if (claims[index].target.covered()) {
          covered_.state(witness, claims[index].after);
          claims.erase(claims.begin(), claims.begin() + static_cast<std::ptrdiff_t>(index) + 1);
          break;
        }
      }
    }
    proven_ = std::max(proven_, covered_.of_two());
  }

  /// Everything saved before this is applied. kLongAgo if nothing is proved.
  [[nodiscard]] Time proven() const { return proven_; }

 private:
  static constexpr std::size_t kMostClaims = 16;

  struct Claim {
    Time after;
    Target target;
  };

  std::array<std::deque<Claim>, kWitnesses> claims_;
  Tally<Time> covered_{kLongAgo};
  Time proven_ = kLongAgo;
};

}  // namespace tallycast
