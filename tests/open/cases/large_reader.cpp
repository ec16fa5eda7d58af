// A replica that reads. usage: FILE ID. Each line of input, "THREADS KEYS SECONDS PAUSE_MS", is answered by "fresh
// stale empty slowest_ms".
#include <algorithm>
#include <atomic>
#include <iostream>
#include <thread>

#include <tallycast/replica.hpp>

using namespace tallycast;
using namespace std::chrono_literals;

// NOLINTNEXTLINE(readability-named-parameter)
int main(int, char** argv) {
  Replica replica(load_cluster(argv[1]), std::stoi(argv[2]));
  const Variable flows = replica.variable("flows");
  replica.start();
  while (!replica.caught_up()) {
    std::this_thread::sleep_for(10ms);
  }
  std::vector<Key> keys;
  std::vector<Entry> counts;
  for (std::uint32_t i = 0; i < kMaxReadKeys; ++i) {
    keys.push_back(Key{i * 101});
    counts.push_back({keys.back(), {1'000'000'000'000, 1'000'000'000}});
  }
  while (flows.publish(counts).get().outcome != Outcome::kSaved) {
    std::this_thread::sleep_for(10ms);
  }
  // Some traffic goes on, as at any ingress.
  const std::jthread traffic([&](const std::stop_token& stop) {
    for (Adder& adder = flows.make_adder(); !stop.stop_requested(); std::this_thread::sleep_for(5ms)) {
      adder.add(Key{0}, {100, 1});
    }
  });
  std::cout << "ready" << '\n';

  for (std::size_t threads, count, seconds, pause; std::cin >> threads >> count >> seconds >> pause;) {
    std::atomic<int> fresh = 0;
    std::atomic<int> stale = 0;
    std::atomic<int> empty = 0;
    std::atomic<long> slowest = 0;
    const Time end = Clock::now() + std::chrono::seconds(seconds);
    std::vector<std::jthread> readers;
    readers.reserve(threads);
    for (std::size_t i = 0; i < threads; ++i) {
      readers.emplace_back([&] {
        while (Clock::now() < end) {
          const Time began = Clock::now();
          const auto reading = flows.read(std::span(keys).first(count));
          // NOLINTNEXTLINE(readability-avoid-nested-conditional-operator)
          ++(!reading ? empty : reading->freshness().fresh ? fresh : stale);
          slowest = std::max<long>(slowest, (Clock::now() - began) / 1ms);
          std::this_thread::sleep_for(std::chrono::milliseconds(pause));
        }
      });
    }
    readers.clear();
    std::cout << fresh << ' ' << stale << ' ' << empty << ' ' << slowest << '\n';
  }
}
