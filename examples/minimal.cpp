// Joins a cluster as replica 0, adds one to a counter, and prints the network-wide total.
#include <array>
#include <chrono>
#include <exception>
#include <iostream>
#include <thread>

#include <tallycast/replica.hpp>

using namespace std::chrono_literals;

int main(int argc, char** argv) try {
  if (argc != 2) {
    std::cerr << "usage: minimal CLUSTER_FILE\n";
    return 2;
  }
  tallycast::Replica replica(tallycast::load_cluster(argv[1]), 0);
  const tallycast::Variable greetings = replica.variable("greetings");
  replica.start();
  while (!replica.status().ready) {
    std::this_thread::sleep_for(10ms);
  }

  const tallycast::Key key{0};
  const tallycast::Entry one{key, {.bytes = 5, .packets = 1}};
  const tallycast::PublishResult result = greetings.publish(std::array{one}).get();
  if (result.outcome != tallycast::Outcome::kSaved) {
    std::cerr << "minimal: the count was not saved\n";
    return 1;
  }
  std::cout << "saved with sequence " << raw(result.acks.front().sequence) << '\n';

  // A fresh answer holds everything that was saved more than 20 ms ago, by anyone.
  for (;;) {
    std::this_thread::sleep_for(20ms);
    const std::optional<tallycast::Reading> reading = greetings.read(std::array{key});
    if (const auto* totals = reading ? reading->if_fresh() : nullptr) {
      std::cout << "greetings: " << totals->front().packets << '\n';
      return 0;
    }
  }
} catch (const std::exception& error) {
  std::cerr << "minimal: " << error.what() << '\n';
  return 1;
}
