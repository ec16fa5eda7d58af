// The hosts of a run. They exchange measurements, clock probes and a start time, all through host 0.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "bench/run/link.hpp"
#include "bench/run/options.hpp"
#include "bench/run/packing.hpp"

namespace tallycast::bench {

struct ClockOffset {
  /// Add it to a time on this host to get host 0's.
  Duration offset{};
  /// Half of the quickest round trip.
  Duration error{};
};

/// Every host makes the same calls in the same order. A run on one machine has one host, and opens no socket here.
class Hosts {
 public:
  /// Waits for all hosts. Throws Error if one does not come, or if its `agreement` differs.
  Hosts(const Options& options, const std::string& agreement);

  [[nodiscard]] bool first() const { return first_; }
  [[nodiscard]] const std::vector<HostAddress>& addresses() const { return addresses_; }
  /// New for each run. Between hosts it is derived from the secret, and never sent.
  [[nodiscard]] const ClusterKey& cluster_key() const { return cluster_key_; }

  /// At host 0, every host's value in order. Elsewhere, nothing.
  template <typename T>
  std::vector<T> gather(T value) {
    std::vector<T> all;
    if (!first_) {
      links_.front().send(pack(std::move(value)));
      return all;
    }
    all.push_back(std::move(value));
    for (Link& link : links_) {
      all.push_back(unpack<T>(receive(link)));
    }
    return all;
  }

  /// Host 0's value.
  template <typename T>
  T share(T value) {
    if (!first_) {
      return unpack<T>(receive(links_.front()));
    }
    const std::string message = links_.empty() ? std::string() : pack(value);
    for (Link& link : links_) {
      link.send(message);
    }
    return value;
  }

  /// Every host's value, at every host.
  template <typename T>
  std::vector<T> exchange(T value) {
    return share(gather(std::move(value)));
  }

  void wait_for_all() { exchange(std::uint8_t{0}); }
  ClockOffset measure_clock();

 private:
  void admit(const std::string& secret, const ClusterKey& agreement);
  static std::string receive(Link& link);

  bool first_;
  std::vector<HostAddress> addresses_;
  /// Host 0 has one to each other host, in order. Each of those has one to host 0.
  std::vector<Link> links_;
  ClusterKey cluster_key_ = make_cluster_key();
};

}  // namespace tallycast::bench
