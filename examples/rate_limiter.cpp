// A gateway that holds each tenant to one request rate across all gateways.
//
// Every gateway counts the requests that it is offered. The growth of the network-wide total gives a tenant's demand,
// and all gateways admit the same share of it. This one serves a region of tenants, and subscribes to that topic alone.
#include <algorithm>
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

/// Limits tenants 0 to kRegionTenants - 1.
class RateLimiter {
 public:
  explicit RateLimiter(tallycast::Variable requests)
      : requests_(requests), adder_(&requests.make_adder()), tenants_(kRegionTenants) {
    for (std::uint32_t tenant = 0; tenant < kRegionTenants; ++tenant) {
      keys_.push_back(Key{tenant});
    }
  }

  /// For one packet thread. Takes no lock and makes no system call.
  bool admit(Key key, std::uint64_t bytes) {
    Tenant& tenant = tenants_.at(raw(key));
    adder_->add(key, {.bytes = bytes, .packets = 1});
    tenant.credit += tenant.share.load(std::memory_order_relaxed);
    if (tenant.credit < 1) {
      return false;
    }
    tenant.credit -= 1;
    return true;
  }

  /// For another thread, every ten ticks or so.
  void adjust(tallycast::Time now) {
    const std::optional<tallycast::Reading> reading = requests_.read(keys_);
    if (!reading) {
      return;
    }
    const std::vector<tallycast::Counts>& totals = reading->even_if_stale();
    const double allowed = kRequestsPerSecond * std::chrono::duration<double>(now - adjusted_at_).count();
    for (std::size_t i = 0; i < last_totals_.size(); ++i) {
      const auto demand = static_cast<double>(totals[i].packets - last_totals_[i].packets);
      // Stale totals are a lower bound, so they may lower a share but not raise it.
      const double most = reading->freshness().fresh ? 1 : tenants_[i].share.load();
      tenants_[i].share = demand * most > allowed ? allowed / demand : most;
    }
    last_totals_ = totals;
    adjusted_at_ = now;
  }

 private:
  struct Tenant {
    std::atomic<double> share{1};
    double credit = 0;
  };

  tallycast::Variable requests_;
  tallycast::Adder* adder_;
  std::vector<Key> keys_;
  std::vector<Tenant> tenants_;
  std::vector<tallycast::Counts> last_totals_;
  tallycast::Time adjusted_at_;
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
  RateLimiter limiter(requests);
  replica.start();
  while (!replica.status().ready) {
    std::this_thread::sleep_for(10ms);
  }
  std::cout << "requests offered before, at all gateways: "
            << requests.read(std::vector{tenant}).value().even_if_stale().front().packets << '\n';

  const std::jthread adjuster([&limiter](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      limiter.adjust(Clock::now());
      std::this_thread::sleep_for(100ms);
    }
  });
  std::cout << "admitted here: " << offer_requests(limiter, tenant, offered) << " of " << offered << '\n';
  return replica.stop(10s) ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << "rate_limiter: " << error.what() << '\n';
  return 1;
}
