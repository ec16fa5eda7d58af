// The totals of one shard in a replica's own memory, whether they come from updates or from rollups.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/wire/layout.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

/// As in ReplicaOptions.
using Topics = std::optional<std::vector<Topic>>;

/// One for each of the layout's topics, or none for all.
inline std::vector<bool> flags_of(const Topics& topics, const Layout& layout) {
  std::vector<bool> flags(topics ? layout.all_topics() : 0);
  for (const Topic topic : topics.value_or(std::vector<Topic>{})) {
    flags[raw(topic)] = true;
  }
  return flags;
}

class OwnTotals {
 public:
  /// Whether the replica may give totals and flags.
  [[nodiscard]] virtual bool caught_up() const = 0;
  /// This never changes.
  [[nodiscard]] virtual bool subscribed(Topic topic) const = 0;
  /// Call these three only once it has caught up. The first gives nothing where SumsTaker::show_own does.
  [[nodiscard]] virtual std::optional<std::vector<Counts>> read_own(std::uint32_t variable,
                                                                    std::span<const Key> keys) = 0;
  [[nodiscard]] virtual Freshness freshness(Time now) const = 0;
  [[nodiscard]] virtual std::vector<UpdateId> positions() const = 0;
  virtual ~OwnTotals() = default;
};

}  // namespace tallycast
