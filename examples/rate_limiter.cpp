// A gateway that holds each tenant to one request rate across all gateways.
//
// Every gateway counts the requests that it is offered. The growth of the network-wide total gives a tenant's demand,
// and all gateways admit the same share of it. This one serves a region of tenants, and subscribes to that topic alone.
#include <atomic>
#include <chrono>
#include <cstdint>
#include <exception>
#include <iostream>
#include <optional>
#include <sstream>
#include <thread>
#include <vector>

#include <tallycast/replica.hpp>

namespace {

using namespace std::chrono_literals;
using tallycast::Clock;
using tallycast::Key;

constexpr double kRequestsPerSecond = 1000;
constexpr std::uint32_t kRegionTenants = 256;
constexpr auto kAdjustEvery = 100ms;

/// Limits tenants 0 to kRegionTenants - 1.
class RateLimiter {
 public:
  RateLimiter(tallycast::Variable requests, std::uint64_t gateways)
      : requests_(requests), adder_(&requests.make_adder()), gateways_(gateways), tenants_(kRegionTenants) {
    for (std::uint32_t tenant = 0; tenant < kRegionTenants; ++tenant) {
      keys_.push_back(Key{tenant});
    }
  }

  /// For one packet thread. Takes no lock and makes no system call.
  bool admit(Key key, std::uint64_t bytes) {
    Tenant& tenant = tenants_.at(raw(key));
    adder_->add(key, {.bytes = bytes, .packets = 1});
    tenant.offered.fetch_add(1, std::memory_order_relaxed);
    tenant.credit += tenant.share.load(std::memory_order_relaxed);
    if (tenant.credit < 1) {
      return false;
    }
    tenant.credit -= 1;
    return true;
  }

  /// For another thread, every kAdjustEvery.
  void adjust(tallycast::Time now) {
    const std::optional<tallycast::Reading> reading = requests_.read(keys_);
    // An answer is also stale while most gateways are off. Those admit nothing, so only its age matters here.
    const bool is_current = reading && reading->freshness().age.value_or(kAdjustEvery) < kAdjustEvery;
    const auto totals = is_current ? reading->even_if_stale() : std::vector<tallycast::Counts>{};
    const double allowed = kRequestsPerSecond * std::chrono::duration<double>(now - adjusted_at_).count();
    for (std::size_t i = 0; i < tenants_.size(); ++i) {
      // Totals that lag or catch up do not grow with the demand. Each gateway then keeps to its part of the limit.
      const std::uint64_t here = tenants_[i].offered.exchange(0);
      const auto demand = static_cast<double>(
          is_current && !last_totals_.empty() ? totals[i].packets - last_totals_[i].packets : here * gateways_);
      tenants_[i].share = demand > allowed ? allowed / demand : 1;
    }
    last_totals_ = totals;
    adjusted_at_ = now;
  }

 private:
  struct Tenant {
    std::atomic<double> share{1};
    /// At this gateway, since the last adjustment.
    std::atomic<std::uint64_t> offered{0};
    double credit = 0;
  };

  tallycast::Variable requests_;
  tallycast::Adder* adder_;
  std::uint64_t gateways_;
  std::vector<Key> keys_;
  std::vector<Tenant> tenants_;
  /// Empty unless they were current.
  std::vector<tallycast::Counts> last_totals_;
  tallycast::Time adjusted_at_ = Clock::now();
};

/// Stands in for real traffic: one tenant sends requests at exactly its limit, which one gateway alone would allow.
unsigned offer_requests(RateLimiter& limiter, Key tenant, unsigned requests) {
  unsigned admitted = 0;
  const auto start = std::chrono::steady_clock::now();
  for (unsigned i = 0; i < requests; ++i) {
    std::this_thread::sleep_until(start + (i * 1s / kRequestsPerSecond));
    admitted += limiter.admit(tenant, 200) ? 1 : 0;
  }
  return admitted;
}

}  // namespace

int main(int argc, char** argv) try {
  std::uint16_t id = 0;
  unsigned offered = 0;
  if (argc != 4 || !(std::istringstream(argv[2]) >> id) || !(std::istringstream(argv[3]) >> offered)) {
    std::cerr << "usage: rate_limiter CLUSTER_FILE REPLICA_ID REQUESTS\n";
    return 2;
  }
  const tallycast::Cluster cluster = tallycast::load_cluster(argv[1]);
  const Key tenant{7};

  tallycast::Replica replica(cluster, id, {.topics = std::vector{cluster.topic_of("requests", tenant)}});
  const tallycast::Variable requests = replica.variable("requests");
  RateLimiter limiter(requests, cluster.replicas.size());
  replica.start();
  while (!replica.status().ready) {
    std::this_thread::sleep_for(10ms);
  }
  std::cout << "requests offered before, at all gateways: "
            << requests.read(std::vector{tenant}).value().even_if_stale().front().packets << '\n';

  limiter.adjust(Clock::now());
  const std::jthread adjuster([&limiter](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(kAdjustEvery);
      limiter.adjust(Clock::now());
    }
  });
  std::cout << "admitted here: " << offer_requests(limiter, tenant, offered) << " of " << offered << '\n';
  return replica.stop(10s) ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << "rate_limiter: " << error.what() << '\n';
  return 1;
}
