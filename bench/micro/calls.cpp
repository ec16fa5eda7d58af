// Times publishes, reads and adds through the C++ and C interfaces, beside a cluster in this process, and checks every
// total. Arguments choose among: updates sums publish read add beside. bench/micro/thin_calls.py does the same for
// HTTP, Python and the command.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <deque>
#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "process/ports.hpp"
#include "runtime/config/cluster_file.hpp"
#include "tallycast/aggregator.hpp"
#include "tallycast/replica.hpp"
#include "tallycast/tallycast.h"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kKeys = 2'000'000;
constexpr std::size_t kMillion = 1'000'000;
constexpr std::size_t kAddingThreads = 3;
constexpr std::size_t kBatch = 256;

double in_ms(Duration span) { return std::chrono::duration<double, std::milli>(span).count(); }

Duration time_of(const auto& work) {
  const Time began = Clock::now();
  work();
  return Clock::now() - began;
}

void require(bool holds, const char* what) {
  if (!holds) {
    throw Error(what);
  }
}

void await(const auto& holds, const char* what) {
  for (const Time end = Clock::now() + 30s; !holds(); std::this_thread::sleep_for(5ms)) {
    require(Clock::now() < end, what);
  }
}

/// The median, the 99th percentile and the worst.
std::string spread_of(std::vector<Duration> times) {
  std::ranges::sort(times);
  return fmt::format("{:.2f}/{:.2f}/{:.2f}", in_ms(times[times.size() / 2]), in_ms(times[times.size() * 99 / 100]),
                     in_ms(times.back()));
}

/// New at each run. The nth most busy of uneven keys has one nth of the adds of the first.
std::vector<Key> random_keys(std::size_t count, bool is_uneven) {
  std::mt19937_64 random(std::random_device{}());
  const double bits = std::log2(kKeys);
  std::vector<Key> keys(count);
  std::ranges::generate(keys, [&] {
    const double part = static_cast<double>(random() >> 32U) / 0x1p32;
    const auto rank = static_cast<std::uint64_t>(is_uneven ? std::exp2(part * bits) : kKeys * part);
    return Key{static_cast<std::uint32_t>(rank * 1'000'003 % kKeys)};
  });
  return keys;
}

std::vector<Key> first_keys(std::size_t count) {
  std::vector<Key> keys(count);
  std::ranges::generate(keys, [next = 0U]() mutable { return Key{next++}; });
  return keys;
}

class Rig {
 public:
  Rig(const std::filesystem::path& folder, Takes takes) : file_(folder / "cluster.toml") {
    Cluster cluster{.key = make_cluster_key(), .variables = {{.name = "keys", .keys = kKeys}}};
    cluster.tuning.max_silent_share = 1;
    cluster.switches.push_back({.address = ports_.take_address()});
    cluster.aggregators.push_back({.address = ports_.take_address()});
    for (int id = 0; id < 2; ++id) {
      cluster.replicas.push_back({.address = ports_.take_address()});
      cluster.replicas.back().takes = takes;
    }
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      cluster.witnesses.push_back({.address = ports_.take_address(), .data_dir = folder / fmt::to_string(id)});
    }
    found(cluster);
    save_cluster(cluster, file_);
    nodes_.emplace_back(cluster, Role::kSwitch, 0);
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      nodes_.emplace_back(cluster, Role::kWitness, id);
    }
    aggregator_ = std::make_unique<Aggregator>(cluster, 0);
    aggregator_->start();
    replica_ = std::make_unique<Replica>(cluster, 0);
    variable().set_limits({.general = {.packets_per_s = 1e9}});
    replica_->start();
    await([this] { return replica_->caught_up(); }, "the replica has not caught up");
    save(std::array{Entry{Key{}, {1, 1}}});
  }

  /// A pause before each of the first gives them every phase of the tick.
  std::string publish() {
    const auto times = [](int count, Duration most_pause, const auto& call) {
      std::minstd_rand random(std::random_device{}());
      std::vector<Duration> all;
      for (int nth = 0; nth < count; ++nth) {
        std::this_thread::sleep_for(most_pause * static_cast<int>(random() % 100) / 100);
        all.push_back(time_of(call));
      }
      return spread_of(all);
    };
    const auto one = [this] { save(std::array{Entry{Key{7}, {64, 1}}}); };
    const std::string idle = times(100, 10ms, one);
    const std::string in_a_row = times(100, {}, one);
    const std::vector<Entry> many = entries_of(random_keys(100'000, false));
    const std::string large = times(5, {}, [&] { save(many); });

    const std::unique_ptr<tallycast_replica, void (*)(tallycast_replica*)> other(
        tallycast_open(file_.c_str(), 1, nullptr, 0), [](tallycast_replica* open) { tallycast_close(open, 2000); });
    require(other != nullptr, tallycast_last_error());
    tallycast_variable* const keys = tallycast_find_variable(other.get(), "keys");
    const auto in_c = [&] {
      const tallycast_entry entry{7, {64, 1}};
      await([&] { return tallycast_publish(keys, &entry, 1, 10'000) == TALLYCAST_OK; }, "a publish in C has failed");
      ++packets_;
    };
    in_c();
    std::this_thread::sleep_for(500ms);
    const std::string from_c = times(50, 10ms, in_c);
    return fmt::format("publish ms: idle {}, C {}, in a row {}, 100000 keys {}; busy {:.0f} calls a frame", idle,
                       from_c, in_a_row, large, calls_in_frame());
  }

  std::string read() {
    save(entries_of(first_keys(kMillion)));
    std::string text = "read ms:";
    for (const std::size_t count : {std::size_t{1}, kMaxReadKeys, kMillion}) {
      const std::vector<Key> keys = first_keys(count);
      std::vector<Duration> times(count == kMillion ? 3 : 50);
      std::ranges::generate(times, [&] { return time_of([&] { read_all(keys); }); });
      text += fmt::format(" {} keys {}", count, spread_of(times));
    }
    return text;
  }

  /// How many of 60 million a second the threads add, on how many more cores for the whole cluster. Then each goes as
  /// fast as it can.
  std::string add() {
    std::string text = "adds, million/s:";
    for (const bool is_uneven : {true, false}) {
      const auto [paced, cores] = add_for(1s, is_uneven, 60e6);
      const Duration drained = time_of([&] { check_totals(); });
      const double most = add_for(1s, is_uneven, 1e12).first;
      check_totals();
      text += fmt::format(" {} {:.1f} of 60 on {:.2f} cores, read after {:.1f} s, flat out {:.0f};",
                          is_uneven ? "uneven" : "even", paced, cores, in_ms(drained) / 1000, most);
    }
    return text;
  }

  /// Reads of one key while all keys keep changing, and then while another thread also reads a million.
  std::string beside() {
    const std::jthread adding([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        add_for(200ms, false, 5e6);
      }
    });
    const auto small_reads = [](auto method) {
      std::vector<Duration> times;
      // A local read of a key that a witness has just given would be refused.
      const std::vector<Key> keys = random_keys(4096, false);
      for (const Time end = Clock::now() + 1s; Clock::now() < end; std::this_thread::sleep_for(100us)) {
        times.push_back(time_of([&] { (void)method(std::span(keys).subspan(times.size() % keys.size(), 1)); }));
      }
      return spread_of(times);
    };
    const auto both = [&, keys = variable()] {
      const std::string local = small_reads([&](std::span<const Key> one) { return keys.read_local(one); });
      return fmt::format("local {} read {}", local,
                         small_reads([&](std::span<const Key> one) { return keys.read(one); }));
    };
    const std::string merging = both();
    const std::jthread reading([this](const std::stop_token& stop) {
      // A key that has just been read from a witness would end a local read early.
      for (const std::vector<Key> keys = random_keys(kMillion, false); !stop.stop_requested();) {
        (void)variable().read_local(keys);
        std::this_thread::sleep_for(100ms);
      }
    });
    std::this_thread::sleep_for(1s);
    return fmt::format("1 key ms: beside merging {}; beside long reads {}", merging, both());
  }

  void check_totals() {
    const std::vector<Key> keys = first_keys(kKeys);
    const auto is_whole = [&] {
      std::this_thread::sleep_for(50ms);
      const std::optional<Reading> reading = variable().read_local(keys);
      const auto add = [](std::uint64_t sum, const Counts& one) { return sum + one.packets; };
      return reading && std::accumulate(reading->even_if_stale().begin(), reading->even_if_stale().end(),
                                        std::uint64_t{0}, add) == packets_;
    };
    await(is_whole, "the totals are wrong");
  }

 private:
  [[nodiscard]] Variable variable() const { return replica_->variable("keys"); }

  static std::vector<Entry> entries_of(const std::vector<Key>& keys) {
    std::vector<Entry> entries;
    std::ranges::transform(keys, std::back_inserter(entries), [](Key key) { return Entry{key, {1500, 1}}; });
    return entries;
  }

  /// Each entry has one packet.
  void save(std::span<const Entry> entries) {
    for (std::vector<Entry> left(entries.begin(), entries.end()); !left.empty();) {
      std::vector<Entry> refused;
      for (PublishPart& part : variable().publish_in_parts(left)) {
        const Outcome outcome = part.result.get().outcome;
        require(outcome != Outcome::kUnknown, "the outcome of a publish is unknown");
        for (const std::size_t nth : outcome == Outcome::kRefused ? part.entries : std::vector<std::size_t>{}) {
          refused.push_back(left[nth]);
        }
      }
      left = std::move(refused);
    }
    packets_ += entries.size();
  }

  /// At 20,000 calls a second.
  double calls_in_frame() {
    std::vector<std::future<PublishResult>> results;
    for (const Time began = Clock::now(); const Key key : random_keys(10'000, true)) {
      std::this_thread::sleep_for(began + (50us * std::ssize(results)) - Clock::now());
      results.push_back(variable().publish(std::array{Entry{key, {64, 1}}}));
    }
    std::set<UpdateId> frames;
    for (std::future<PublishResult>& future : results) {
      const PublishResult result = future.get();
      packets_ += result.outcome == Outcome::kSaved ? 1 : 0;
      std::ranges::transform(result.acks, std::inserter(frames, frames.end()), &Ack::update);
    }
    return static_cast<double>(results.size()) / static_cast<double>(frames.size());
  }

  /// It splits a read that the library does not take whole.
  void read_all(std::span<const Key> keys) try {
    await([&] { return variable().read(keys).has_value(); }, "a read is refused");
  } catch (const Error&) {
    require(keys.size() > kMaxReadKeys, "a read has failed");
    for (std::size_t at = 0; at < keys.size(); at += kMaxReadKeys) {
      const std::span part = keys.subspan(at, std::min(kMaxReadKeys, keys.size() - at));
      await([&] { return variable().read(part).has_value(); }, "a read is refused");
    }
  }

  /// Returns millions of adds a second, and the cores of the whole cluster beside the adding threads.
  std::pair<double, double> add_for(Duration span, bool is_uneven, double per_second) {
    const auto seconds_of = [](clockid_t clock) {
      timespec time{};
      clock_gettime(clock, &time);
      return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
    };
    std::vector<Key>& keys = added_keys_.at(is_uneven ? 1 : 0);
    keys = keys.empty() ? random_keys(kAddingThreads << 21U, is_uneven) : std::move(keys);
    while (adders_.size() < kAddingThreads) {
      adders_.push_back(&variable().make_adder());
    }
    std::atomic<std::uint64_t> added = 0;
    std::atomic<double> others = -seconds_of(CLOCK_PROCESS_CPUTIME_ID);
    const Time began = Clock::now();
    const auto work = [&](Adder& adder, std::span<const Key> own) {
      std::uint64_t count = 0;
      for (Time now = began; now < began + span; now = Clock::now()) {
        if (static_cast<double>(count * kAddingThreads) > per_second * in_ms(now - began) / 1000) {
          std::this_thread::sleep_for(100us);
          continue;
        }
        adder.mark(now);
        for (const Key key : own.subspan(count % own.size(), kBatch)) {
          std::ignore = adder.add(key, {64 + (raw(key) % 1024), 1});
        }
        count += kBatch;
      }
      added += count;
      others -= seconds_of(CLOCK_THREAD_CPUTIME_ID);
    };
    {
      std::vector<std::jthread> threads;
      threads.reserve(adders_.size());
      for (const std::size_t each = keys.size() / kAddingThreads; Adder* const adder : adders_) {
        threads.emplace_back(work, std::ref(*adder), std::span(keys).subspan(threads.size() * each, each));
      }
    }
    const double seconds = in_ms(Clock::now() - began) / 1000;
    packets_ += added;
    return {static_cast<double>(added) / seconds / 1e6, (others + seconds_of(CLOCK_PROCESS_CPUTIME_ID)) / seconds};
  }

  process::Ports ports_;
  std::filesystem::path file_;
  std::deque<Node> nodes_;
  std::unique_ptr<Aggregator> aggregator_;
  std::unique_ptr<Replica> replica_;
  std::vector<Adder*> adders_;
  std::array<std::vector<Key>, 2> added_keys_;
  /// Of all that has been saved or added.
  std::atomic<std::uint64_t> packets_ = 0;
};

void run(const std::filesystem::path& folder, const std::set<std::string_view>& chosen) {
  const auto wants = [&chosen](std::string_view word, std::initializer_list<std::string_view> among) {
    return chosen.contains(word) || std::ranges::none_of(among, [&](auto other) { return chosen.contains(other); });
  };
  for (const auto& [name, takes] : {std::pair("updates", Takes::kUpdates), std::pair("sums", Takes::kSums)}) {
    if (!wants(name, {"updates", "sums"})) {
      continue;
    }
    Rig rig(folder / name, takes);
    for (const auto& [word, measure] : {std::pair("publish", &Rig::publish), std::pair("read", &Rig::read),
                                        std::pair("add", &Rig::add), std::pair("beside", &Rig::beside)}) {
      if (wants(word, {"publish", "read", "add", "beside"})) {
        fmt::print("{} {}\n", name, (rig.*measure)());
        std::fflush(stdout);
      }
    }
    rig.check_totals();
  }
}

}  // namespace
}  // namespace tallycast

int main(int argc, char** argv) {
  try {
    const auto folder = std::filesystem::temp_directory_path() / fmt::format("tallycast-calls-{}", getpid());
    std::puts("Times are median/p99/worst.");
    tallycast::run(folder, {argv + 1, argv + argc});
    std::filesystem::remove_all(folder);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}
