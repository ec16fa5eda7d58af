// Times the C functions that a polling loop calls, for random keys of 2 million, beside a cluster in this process.
#include <benchmark/benchmark.h>
#include <fmt/format.h>
#include <unistd.h>

#include <deque>
#include <numeric>
#include <thread>

#include "process/ports.hpp"
#include "runtime/config/cluster_file.hpp"
#include "tallycast/replica.hpp"
#include "tallycast/tallycast.h"

namespace tallycast {
namespace {

constexpr unsigned kKeyBits = 21;

/// `call` gets a new key each time.
void print_time(const char* name, auto call) {
  constexpr int kCalls = 2'000'000;
  const Time began = Clock::now();
  std::uint32_t random = 1;
  for (int nth = 0; nth < kCalls; ++nth) {
    random = (random * 1'664'525) + 1'013'904'223;
    benchmark::DoNotOptimize(call(random >> (32 - kKeyBits)));
  }
  fmt::print("tallycast_{}: {:.1f} ns\n", name, 1.0 * (Clock::now() - began) / Duration(kCalls));
}

void time_calls(tallycast_replica* replica) {
  tallycast_variable* const variable = tallycast_find_variable(replica, "keys");
  std::vector<std::uint32_t> keys(kMaxReadKeys);
  std::iota(keys.begin(), keys.end(), 0);
  const tallycast_follower* const follower = tallycast_follow(variable, keys.data(), keys.size(), 50);
  tallycast_counts total{};
  const std::int64_t now = tallycast_now();
  while (tallycast_peek(follower, 0, now, &total, nullptr) == TALLYCAST_NOT_READY) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  std::int64_t age = 0;
  tallycast_event event{};
  print_time("is_over", [&](std::uint32_t key) { return tallycast_is_over(variable, key); });
  print_time("peek",
             [&](std::uint32_t key) { return tallycast_peek(follower, key % kMaxReadKeys, now, &total, &age); });
  print_time("take_events", [&](std::uint32_t) { return tallycast_take_events(replica, &event, 1); });
  print_time("now", [](std::uint32_t) { return tallycast_now(); });
  print_time("read_local", [&](std::uint32_t key) { return tallycast_read_local(variable, &key, 1, &total, nullptr); });
}

void run(const std::filesystem::path& folder) {
  process::Ports ports;
  Cluster cluster{.key = make_cluster_key(), .variables = {{.name = "keys", .keys = 1U << kKeyBits}}};
  cluster.switches.push_back({.address = ports.take_address()});
  cluster.replicas.push_back({.address = ports.take_address()});
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    cluster.witnesses.push_back({.address = ports.take_address(), .data_dir = folder / fmt::to_string(id)});
  }
  found(cluster);
  save_cluster(cluster, folder / "cluster.toml");
  std::deque<Node> nodes;
  nodes.emplace_back(cluster, Role::kSwitch, 0);
  for (std::size_t id = 0; id < kWitnesses; ++id) {
    nodes.emplace_back(cluster, Role::kWitness, id);
  }
  tallycast_replica* const replica = tallycast_open((folder / "cluster.toml").c_str(), 0, nullptr, 0);
  if (replica == nullptr) {
    throw Error(tallycast_last_error());
  }
  time_calls(replica);
  tallycast_close(replica, 0);
}

}  // namespace
}  // namespace tallycast

int main() {
  try {
    const auto folder = std::filesystem::temp_directory_path() / fmt::format("tallycast-c-calls-{}", getpid());
    tallycast::run(folder);
    std::filesystem::remove_all(folder);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}
