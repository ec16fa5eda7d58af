// Which ingresses may be passing a router on to which others. It has no I/O and no clock.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "detector/alerts/alert.hpp"
#include "detector/policy/config.hpp"

namespace tallycast::detector {

/// The giver is then heard without the router's floods, so only the heir can show that one has ended.
struct Succession {
  std::uint16_t giver = 0;
  std::uint16_t heir = 0;
  friend auto operator<=>(const Succession&, const Succession&) = default;
};

/// A router passes to a new owner once that is heard, and back from its standby once its owner is heard again.
class Successions {
 public:
  void configure(const RouterPlaces& places);
  /// Each with the time at which its heir was last heard. A flood that the giver saw after that has not passed.
  /// One ends when its heir has been heard for so long that the router must have passed.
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
