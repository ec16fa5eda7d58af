// A network function whose threads publish, add and read at once, and record what they saw. It judges nothing.
// library.py starts it, and library_checks.py explains the keys.
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <deque>
#include <exception>
#include <fstream>
#include <random>
#include <string>
#include <thread>

#include "api.hpp"

namespace history {
namespace {

using namespace tallycast;
using namespace std::chrono_literals;

constexpr std::uint32_t kTopicKeys = 1U << 17U;
constexpr std::uint32_t kKeys = 4 * kTopicKeys;
constexpr std::uint32_t kMostRuns = 128;
constexpr std::uint32_t kLedgerKeys = 1024;
/// The keys of a ledger that are read: the first, middle and last of the wide call, and then the three narrow calls.
constexpr std::array<std::uint32_t, 6> kShown{3, 500, kLedgerKeys - 1, 2, 1, 0};
constexpr std::uint32_t kFirstTally = kTopicKeys;
constexpr std::uint32_t kFirstCrowd = kFirstTally + 1024;
constexpr std::uint32_t kFirstFlood = kFirstCrowd + 1024;
constexpr std::uint32_t kFirstSprayed = 3 * kTopicKeys;
constexpr std::int64_t kFloodEveryMs = 251;
constexpr std::int64_t kFloodMs = 30;
constexpr std::uint64_t kCrowdPerMs = 900;
constexpr std::uint64_t kFloodPerMs = 1150;

double seconds(Duration span) { return std::chrono::duration<double>(span).count(); }
Duration monotonic() { return std::chrono::steady_clock::now().time_since_epoch(); }
double now() { return seconds(monotonic()); }

/// What to add to the monotonic clock to get the library's. The closest of several tries is spoilt by no pause.
Duration clock_offset() {
  Duration best = Duration::max();
  for (int tries = 0; tries < 3; ++tries) {
    const Duration before = monotonic();
    best = std::min(best, Clock::now().time_since_epoch() - before);
  }
  return best;
}

/// How long this thread has been runnable without a core, by the kernel's count.
double waited_for_core() {
  double ran_ns = 0;
  double waited_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> ran_ns >> waited_ns;
  return waited_ns / 1e9;
}

class Clients {
 public:
  Clients(std::filesystem::path folder, std::uint16_t id, std::uint32_t run, bool in_c)
      : folder_(std::move(folder)),
        id_(id),
        run_(run),
        in_c_(in_c),
        replicas_(static_cast<std::int64_t>(load_cluster(folder_ / "cluster.toml").replicas.size())),
        log_(creat((folder_ / fmt::format("run-{}.jsonl", run)).c_str(), 0644)),
        api_(in_c ? open_c(folder_ / "cluster.toml", id)
                  : open_cpp(folder_ / "cluster.toml", id, [this](const RateReport& report, Time) { hear(report); })) {}

  void run(const std::function<void()>& wait) {
    {
      std::vector<std::jthread> threads;
      for (std::uint32_t number = 0; number < 2; ++number) {
        threads.emplace_back([this, number] { publish(number); });
        threads.emplace_back([this, number] { read(number); });
      }
      threads.emplace_back([this] { read_everything(); });
      threads.emplace_back([this] { tally(); });
      threads.emplace_back([this] { carry_undated(); });
      if (!in_c_) {
        threads.emplace_back([this] { carry_dated(); });
      }
      wait();
      stopping_ = true;
    }
    const bool saved = api_->stop();
    record("stopped", fmt::format(R"("saved":{})", saved));
  }

 private:
  /// One write, so that a kill loses no line but the last.
  void record(std::string_view kind, const std::string& fields) const {
    const std::string line = fmt::format(R"({{"kind":"{}","t":{:.6f},{}}}{})", kind, now(), fields, '\n');
    if (write(log_, line.data(), line.size()) < 0) {
      std::terminate();
    }
  }
  [[nodiscard]] bool told(const char* order) const { return std::filesystem::exists(folder_ / order); }
  static std::uint32_t ledger(std::uint32_t run, std::uint32_t thread) {
    return (2 * thread * kTopicKeys) + (run * kLedgerKeys);
  }

  /// Calls go in rounds of four: one to many keys, and then three to single keys, each lower than the one before.
  [[nodiscard]] std::vector<Entry> call(std::uint32_t thread, std::uint64_t number) const {
    const auto step = static_cast<std::uint32_t>(number % 4);
    std::vector<Entry> entries;
    for (std::uint32_t at = 3 - step; at < (step == 0 ? kLedgerKeys : 4 - step); ++at) {
      entries.push_back({Key{ledger(run_, thread) + at}, {(number / 4) + 1, 1}});
    }
    return entries;
  }

  /// Makes bursts of calls without waiting in between. A refused call is made again.
  void publish(std::uint32_t thread) {
    std::minstd_rand random(ledger(run_, thread) + 1);
    std::deque<std::future<PublishResult>> open;
    std::uint64_t accepted = 0;
    std::uint64_t refused = 0;
    const auto note = [&](const PublishResult& result, std::uint64_t calls) {
      std::vector<std::array<std::uint64_t, 3>> stamps;
      stamps.reserve(result.acks.size());
      for (const Ack& ack : result.acks) {
        stamps.push_back({raw(ack.epoch), raw(ack.topic), raw(ack.sequence)});
      }
      record("outcome", fmt::format(R"("thread":{},"calls":{},"outcome":{},"acks":{},"refused":{})", thread, calls,
                                    raw(result.outcome), stamps, std::exchange(refused, 0)));
    };
    while (!stopping_) {
      const std::uint64_t end = told("quiet") || open.size() > 32 ? accepted : accepted + 1 + (random() % 9);
      if (end > accepted) {
        record("calling", fmt::format(R"("thread":{},"calls":{})", thread, end));
      }
      while (accepted < end) {
        std::future<PublishResult> future = api_->publish(call(thread, accepted));
        if (future.wait_for(0s) != std::future_status::ready) {
          open.push_back(std::move(future));
          ++accepted;
        } else if (const PublishResult result = future.get(); result.outcome != Outcome::kRefused) {
          note(result, ++accepted);
          open.clear();
        } else {
          ++refused;
          break;
        }
      }
      const auto until = std::chrono::steady_clock::now() + (1ms * (5 + (random() % 80)));
      while (!open.empty() && open.front().wait_until(until) == std::future_status::ready) {
        note(open.front().get(), accepted - open.size() + 1);
        open.pop_front();
      }
      std::this_thread::sleep_until(until);
    }
    record("accepted", fmt::format(R"("thread":{},"calls":{})", thread, accepted));
  }

  /// Reads, and records the ledgers and tallies of all runs. `place` gives a key's position among those asked for.
  template <typename Place>
  std::optional<Reading> read_once(std::span<const Key> keys, bool local, const Place& place) {
    const double waited = waited_for_core();
    const double asked = now();
    std::optional<Reading> reading = api_->read(keys, local);
    const double answered = now();
    std::string fields = fmt::format(R"("t0":{:.6f},"t1":{:.6f},"waited":{:.6f},"local":{})", asked, answered,
                                     waited_for_core() - waited, local);
    if (!reading) {
      record("no answer", fields);
      return reading;
    }
    const Freshness& said = reading->freshness();
    fields += fmt::format(R"(,"at":{:.6f},"fresh":{},"age_ms":{},"silent":{},"holding":{})",
                          seconds(reading->at().time_since_epoch() - clock_offset()), said.fresh,
                          said.age ? fmt::format("{}", seconds(*said.age) * 1000) : "null", said.silent_publishers,
                          said.holding_publishers);
    std::vector<std::vector<std::uint64_t>> runs;
    for (std::uint32_t run = 0; run < kMostRuns; ++run) {
      std::vector<std::uint64_t> row{run};
      for (const Key key : keys_of(run)) {
        const Counts counts = reading->even_if_stale()[place(key, (row.size() / 2) + (run * kKeysOfRun))];
        row.insert(row.end(), {counts.packets, counts.bytes});
      }
      if (std::any_of(row.begin() + 1, row.end(), [](std::uint64_t count) { return count > 0; })) {
        runs.push_back(std::move(row));
      }
    }
    record("read", fmt::format(R"({},"runs":{})", fields, runs));
    return reading;
  }

  static constexpr std::size_t kKeysOfRun = (2 * kShown.size()) + 1;
  static std::vector<Key> keys_of(std::uint32_t run) {
    std::vector<Key> keys;
    for (std::uint32_t thread = 0; thread < 2; ++thread) {
      for (const std::uint32_t at : kShown) {
        keys.push_back(Key{ledger(run, thread) + at});
      }
    }
    keys.push_back(Key{kFirstTally + run});
    return keys;
  }

  void read(std::uint32_t thread) {
    std::minstd_rand random(ledger(run_, thread) + 2);
    std::vector<Key> keys;
    for (std::uint32_t run = 0; run < kMostRuns; ++run) {
      std::ranges::copy(keys_of(run), std::back_inserter(keys));
    }
    while (!stopping_) {
      read_once(keys, random() % 3 == 0, [](Key, std::size_t position) { return position; });
      std::this_thread::sleep_for(1ms * (random() % 60));
    }
  }

  void read_everything() {
    std::vector<Key> keys;
    keys.reserve(kKeys);
    for (std::uint32_t key = 0; key < kKeys; ++key) {
      keys.push_back(Key{key});
    }
    for (; !stopping_; std::this_thread::sleep_for(300ms)) {
      const double asked = now();
      const bool ready = api_->ready();
      const auto reading = read_once(keys, true, [](Key key, std::size_t) { return raw(key); });
      if (!reading || !ready) {
        continue;
      }
      std::uint64_t digest = 0;
      std::uint64_t sprayed = 0;
      for (std::uint32_t key = 0; key < kKeys; ++key) {
        const Counts counts = reading->even_if_stale()[key];
        digest = (((digest * 1'000'003) + counts.bytes) * 1'000'003) + counts.packets;
        sprayed += key >= kFirstSprayed ? counts.packets : 0;
      }
      record("whole", fmt::format(R"("t0":{:.6f},"digest":{},"sprayed":{},"own_spray":{})", asked, digest, sprayed,
                                  sprayed_.load()));
    }
  }

  /// Adds one packet to this run's tally in each round, and on order to thousands of other keys.
  void tally() {
    const Add add = api_->make_adder();
    std::uint64_t rounds = 0;
    for (; !stopping_; std::this_thread::sleep_for(5ms)) {
      if (told("quiet")) {
        continue;
      }
      record("tally", fmt::format(R"("packets":{})", ++rounds));
      const Time at = Clock::now();
      add(Key{kFirstTally + run_}, 1, Period{at, at});
      const std::uint64_t first = sprayed_;
      const std::uint64_t end = first + (told("spray") ? 5000 : 0);
      for (std::uint64_t packet = first; packet < end; ++packet) {
        add(Key{kFirstSprayed + static_cast<std::uint32_t>(packet * 7919 % kTopicKeys)}, 1, Period{at, at});
      }
      sprayed_ = end;
    }
  }

  /// All replicas share the monotonic clock, so they agree on whose turn each millisecond is.
  [[nodiscard]] bool carries(std::int64_t slot, std::int64_t turn_ms, std::int64_t among) const {
    return slot / turn_ms % among == id_;
  }

  /// A crowd with no times. A slot that the thread wakes too late for is left out.
  void carry_undated() {
    const Add add = api_->make_adder();
    while (!stopping_) {
      std::this_thread::sleep_for(1ms - (monotonic() % 1ms));
      if (!told("quiet") && carries(monotonic() / 1ms, 103, replicas_)) {
        add(Key{kFirstCrowd}, kCrowdPerMs, std::nullopt);
      }
    }
  }

  /// Crowds and floods with their times. What a pause has delayed is added afterwards, all at once.
  void carry_dated() {
    const Add add = api_->make_adder();
    std::int64_t slot = monotonic() / 1ms;
    for (; !stopping_; std::this_thread::sleep_for(1ms)) {
      const Time zero(clock_offset());
      const bool quiet = told("quiet");
      for (const std::int64_t present = monotonic() / 1ms; slot < present; ++slot) {
        if (!quiet) {
          crowds(add, slot, zero + (slot * 1ms));
          flood(add, slot, zero + (slot * 1ms));
        }
      }
    }
  }

  void crowds(const Add& add, std::int64_t slot, Time at) const {
    std::uint32_t crowd = kFirstCrowd;
    for (const std::int64_t turn_ms : {1, 7, 23, 211}) {
      ++crowd;
      if (carries(slot, turn_ms, replicas_ - 1)) {
        add(Key{crowd}, kCrowdPerMs, Period{at, at});
      }
    }
    // Backlogs, each delivered at the end of its turn: newest first, and as one span.
    for (const std::int64_t turn_ms : {37, 307, 1499}) {
      crowd += 2;
      if ((slot + 1) % turn_ms == 0 && carries(slot, turn_ms, replicas_ - 1)) {
        const Time began = at - (turn_ms * 1ms);
        for (Time old = at; old > began; old -= 1ms) {
          add(Key{crowd - 1}, kCrowdPerMs, Period{old, old});
        }
        add(Key{crowd}, kCrowdPerMs * static_cast<std::uint64_t>(turn_ms), Period{began, at});
      }
    }
  }

  /// Floods move between the ingresses every millisecond, or every seventh, or stay at one.
  void flood(const Add& add, std::int64_t slot, Time at) const {
    const std::int64_t number = slot / kFloodEveryMs;
    const std::int64_t age = slot % kFloodEveryMs;
    const std::uint32_t key = kFirstFlood + static_cast<std::uint32_t>(number % 4096);
    const std::int64_t turn_ms = number % 4 == 0 ? 1 : 7;
    if (age < kFloodMs && carries(slot, number % 2 == 0 ? turn_ms : 2 * kFloodEveryMs, replicas_ - 1)) {
      add(Key{key}, kFloodPerMs, Period{at, at});
      record("flooding", fmt::format(R"("key":{},"slot":{},"began":{})", key, slot, slot - age));
    }
  }

  void hear(const RateReport& report) const {
    for (const RatePeak& peak : report.peaks) {
      if (const auto key = key_of(peak.subject); key && exceeds(peak.proven, peak.limit.rate)) {
        record("flag", fmt::format(R"("key":{},"pps":{:.0f},"listed":{})", raw(*key), peak.proven.packets_per_s,
                                   report.coverage.has_value()));
      }
    }
  }

  std::filesystem::path folder_;
  std::uint16_t id_;
  std::uint32_t run_;
  bool in_c_;
  std::int64_t replicas_;
  int log_;
  std::atomic<bool> stopping_{false};
  std::atomic<std::uint64_t> sprayed_{0};
  std::unique_ptr<Api> api_;
};

}  // namespace
}  // namespace history

int main(int count, char** values) try {
  const std::vector<std::string> arguments(values + 1, values + count);
  if (arguments.size() != 4) {
    throw tallycast::Error("usage: history_client c|c++|aggregator FOLDER ID RUN");
  }
  sigset_t ending;
  sigemptyset(&ending);
  sigaddset(&ending, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &ending, nullptr);
  const auto wait = [&] {
    int signal = 0;
    sigwait(&ending, &signal);
  };
  const std::filesystem::path folder = arguments[1];
  const auto id = static_cast<std::uint16_t>(std::stoul(arguments[2]));
  if (arguments[0] == "aggregator") {
    history::run_aggregator(folder / "cluster.toml", id, wait);
  } else {
    history::Clients(folder, id, static_cast<std::uint32_t>(std::stoul(arguments[3])), arguments[0] == "c").run(wait);
  }
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
