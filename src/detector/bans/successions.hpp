// Which ingresses may be passing a router on to which others. It has no I/O and no clock.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "detector/policy/config.hpp"
#include "detector/proof/verdict.hpp"

namespace tallycast::detector {

/// A router passes to a new owner once that is heard, and back from its standby once its owner is heard again.
class Successions {
 public:
  void configure(const RouterPlaces& places);
  /// Begins it, or makes it last as long again.
  void renew(Succession succession) { due_[succession].since.reset(); }
  /// Each with the time at which its heir was last heard. A flood that the giver saw after that has not passed.
  /// One ends when its heir has been heard for so long, with no renewal, that the router must have passed.
  std::vector<std::pair<Succession, Time>> under_way(const Heard& heard);

 private:
  struct HeirHeard {
    /// Empty while it is not.
    std::optional<Time> since;
    std::optional<Time> last;
  };

  RouterPlaces places_;
  std::map<Succession, HeirHeard> due_;
};

}  // namespace tallycast::detector
