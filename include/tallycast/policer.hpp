// Holds keys to their limits over the whole network.
#pragma once

#include <memory>
#include <string_view>

#include "tallycast/adder.hpp"
#include "tallycast/cluster.hpp"
#include "tallycast/rates.hpp"
#include "tallycast/replica.hpp"

namespace tallycast {

/// While a key or a sum is over a limit that polices, every replica refuses the same share of it, so that together they
/// admit the limit. While no rates arrive, all is admitted.
class Policer final {
 public:
  /// Make it before Replica::start. Either may be destroyed first. Every replica and aggregator needs the same query,
  /// such as that of load_limits(). It calls Variable::set_limits. Throws Error for a bad query, or if no limit
  /// polices.
  Policer(const Cluster& cluster, Replica& replica, std::string_view variable, const RateQuery& query);

  /// Counts a packet with one of the variable's adders, whatever the answer, and says whether to let it through. Any
  /// number of threads may call it, each with its own adder. It takes no lock, and allocates nothing.
  [[nodiscard]] bool admit(Adder& adder, Key key, Counts counts) const noexcept;
  /// The share of the key's packets that are admitted now, from 0 to 1.
  [[nodiscard]] double passing(Key key) const noexcept;

 private:
  struct State;
  std::shared_ptr<State> state_;
  /// Null in a cluster with aggregators.
  std::unique_ptr<RateMeter> meter_;
};

}  // namespace tallycast
