#include "runtime/config/sizing.hpp"

#include <algorithm>
#include <map>
#include <string_view>

namespace tallycast {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20U;
/// See journal/small-clusters.md.
constexpr std::size_t kFewestReplicasForSums = 12;
/// One can be restarted while another has failed.
constexpr std::size_t kUsualAggregators = 3;
/// What a busy ingress publishes in a second: 1,000 prefixes in each of 100 ticks.
constexpr std::size_t kBytesPerIngressSecond = 450'000;
/// For all the replicas on one host together.
constexpr std::size_t kMostRetainedOnAHost = 4096 * kMebibyte;

std::size_t most_takers_of_updates_on_a_host(const Cluster& cluster) {
  std::map<std::string_view, std::size_t> takers;
  std::size_t most = 1;
  for (const NodeSpec& replica : cluster.replicas) {
    if (replica.takes == Takes::kUpdates && replica.serves_peers) {
      most = std::max(most, ++takers[std::string_view(replica.address).substr(0, replica.address.find(':'))]);
    }
  }
  return most;
}

}  // namespace

std::size_t default_aggregators(std::size_t replicas) {
  return replicas >= kFewestReplicasForSums ? kUsualAggregators : 0;
}

void size_retention(Cluster& cluster) {
  const std::size_t second = cluster.replicas.size() * kBytesPerIngressSecond;
  // A replica repairs its peers' short gaps. A witness must bridge a pause of a node without a snapshot.
  const std::size_t wanted = std::min(second / 2, kMostRetainedOnAHost / most_takers_of_updates_on_a_host(cluster));
  cluster.tuning.replica_retain_bytes = std::clamp(wanted / kMebibyte, std::size_t{8}, std::size_t{64}) * kMebibyte;
  cluster.tuning.witness_retain_bytes =
      std::clamp(3 * second / cluster.shards / kMebibyte, std::size_t{32}, std::size_t{1024}) * kMebibyte;
  // A checkpoint of two million keys costs as much as merging a fifth of a second of their stream.
  cluster.tuning.witness_log_bytes = std::max(cluster.tuning.witness_log_bytes, cluster.tuning.witness_retain_bytes);
}

}  // namespace tallycast
