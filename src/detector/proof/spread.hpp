// Tells a flood that is spread over a prefix from floods on its hosts. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <map>
#include <vector>

#include "detector/prefixes/prefix.hpp"
#include "detector/proof/evidence.hpp"

namespace tallycast::act {

/// The ban of a prefix hits bystanders, so no traffic may count toward it that could be one host's own flood. Such a
/// flood may be too short, too young or too thinly sampled to be proved, and may be over.
class Spread {
 public:
  /// Traffic up to `now` has been asked for, and every ingress has answered up to `heard_until`. Exporters may still
  /// hold what passed within the last `hold`.
  struct Times {
    Time now;
    Time heard_until;
    Duration hold{};
  };
  struct Host {
    Allowance allowance;
    Evidence traffic;
    /// What began before this time may belong to a flood that was proved.
    Time flooded_until = Time::min();
  };

  /// `nameless` is the traffic of addresses that are lighter than the `names` heaviest hosts.
  Spread(const std::map<ingest::Prefix, Host>& hosts, const Evidence& nameless, std::size_t names, const Times& times);

  /// The traffic of hosts while they seem to be under their limits. It keeps a flood going.
  [[nodiscard]] const Evidence& likely() const { return likely_; }
  /// The part of it while they surely were. Only that proves a flood.
  [[nodiscard]] const Evidence& sure() const { return sure_; }
  /// Whether a packet to this host is of likely().
  [[nodiscard]] bool counts(const ingest::Prefix& host, Time time) const;

 private:
  Evidence likely_;
  Evidence sure_;
  std::map<ingest::Prefix, std::vector<Span>> left_out_;
};

}  // namespace tallycast::act
