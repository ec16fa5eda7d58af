// A gateway that holds each tenant to one request rate across all gateways. The limits are in the cluster file.
//
// Every gateway counts the requests that it is offered, and all admit the same share of a tenant that is over its
// limit. This one serves a region of tenants, and keeps the totals of that topic alone.
#include <chrono>
#include <cstdint>
#include <exception>
#include <iostream>
#include <sstream>
#include <thread>
#include <vector>

#include <tallycast/file_limits.hpp>
#include <tallycast/policer.hpp>

using namespace std::chrono_literals;

int main(int argc, char** argv) try {
  std::uint16_t id = 0;
  unsigned offered = 0;
  if (argc != 4 || !(std::istringstream(argv[2]) >> id) || !(std::istringstream(argv[3]) >> offered)) {
    std::cerr << "usage: rate_limiter CLUSTER_FILE REPLICA_ID REQUESTS\n";
    return 2;
  }
  const tallycast::Cluster cluster = tallycast::load_cluster(argv[1]);
  const tallycast::Key tenant{7};

  tallycast::Replica replica(cluster, id, {.topics = std::vector{cluster.topic_of("requests", tenant)}});
  const tallycast::Variable requests = replica.variable("requests");
  const tallycast::Policer policer(cluster, replica, "requests", tallycast::load_limits(argv[1], "requests").value());
  replica.start();
  while (!replica.status().ready) {
    std::this_thread::sleep_for(10ms);
  }
  std::cout << "requests offered before, at all gateways: "
            << requests.read(std::vector{tenant}).value().even_if_stale().front().packets << '\n';

  // This stands in for a packet thread. It is offered exactly the tenant's limit, which one gateway alone would allow.
  tallycast::Adder& adder = requests.make_adder();
  unsigned admitted = 0;
  const auto start = std::chrono::steady_clock::now();
  for (unsigned i = 0; i < offered; ++i) {
    std::this_thread::sleep_until(start + (i * 1ms));
    adder.mark(tallycast::Clock::now());
    admitted += policer.admit(adder, tenant, {.bytes = 200, .packets = 1}) ? 1 : 0;
  }
  std::cout << "admitted here: " << admitted << " of " << offered << '\n';
  return replica.stop(10s) ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << "rate_limiter: " << error.what() << '\n';
  return 1;
}
