// Fetches a card's counter, which grows at exactly 0.9 of the limit, once in each tick. Prints the rises and the
// highest rate.
#include <atomic>
#include <cstdio>
#include <string>
#include <tallycast/replica.hpp>
#include <thread>
using namespace tallycast;
using namespace std::chrono_literals;

struct OnTick : Observer {
  std::function<void()> fetch;
  // NOLINTNEXTLINE(readability-named-parameter)
  void on_tick(Time, Time) override { fetch(); }
};

// NOLINTNEXTLINE(readability-named-parameter)
int main(int, char** words) {
  constexpr double kLimit = 1e6;
  const RateQuery query{.limit = {.rate = {.packets_per_s = kLimit}, .window = 1ms * std::stoi(words[3])}};
  std::atomic<bool> judging = false;
  std::atomic<int> lists = 0;
  std::atomic<int> over = 0;
  RateMeter meter(RatePlan(query), {.on_report = [&](const RateReport& report, Time) {
                    if (judging && report.coverage && !report.peaks.empty()) {
                      ++lists;
                      over += exceeds(report.peaks[0].proven, query.limit.rate);
                    }
                  }});
  OnTick observer;
  Replica replica(load_cluster(words[1]), 0);
  const Variable packets = replica.variable("packets");
  packets.set_limits(query.limits());
  Adder& adder = packets.make_adder();
  Time last = Clock::now();
  observer.fetch = [&] {
    const Time now = Clock::now();
    adder.add(Key{1},
              {0, static_cast<std::uint64_t>(0.9 * kLimit * std::chrono::duration<double>(now - last).count())});
    last = now;
  };
  if (std::string(words[2]) == "on_tick") {
    replica.observe(observer);
  } else {
    replica.before_tick([&](Time, Time) { observer.fetch(); });
  }
  replica.observe(meter);
  replica.start();
  std::this_thread::sleep_for(4s);
  judging = true;
  std::this_thread::sleep_for(8s);
  replica.stop(1s);
  std::printf("%d %d\n", over.load(), lists.load());
}
