// Times the packet path on one core, against a prefix file of your choice:
//   packet_path_benchmark PREFIX_FILE [--benchmark_filter=...]
// Every prefix is equally likely, so caches help as little as they can.
#include <benchmark/benchmark.h>

#include <array>
#include <random>
#include <vector>

#include "detector/inputs/ipfix/ipfix_exporter.hpp"
#include "detector/inputs/tally.hpp"
#include "detector/prefixes/prefix_file.hpp"
#include "protocol/fast/ingress/target_adder.hpp"
#include "tests/unit/detector/inputs/flow_router.hpp"

namespace tallycast::detector {
namespace {

constexpr std::size_t kFrames = std::size_t{1} << 21U;
/// A 10 ms tick at 13 million packets a second.
constexpr std::size_t kFramesPerTick = std::size_t{1} << 17U;
constexpr std::size_t kAdderQueue = std::size_t{1} << 18U;

constexpr const char* kNoPrefixes = "the file has no prefix of this family";

using FrameBytes = std::array<std::uint8_t, 64>;

/// Set by main().
std::string prefix_file;
std::optional<PrefixTable> table;

enum class Mix : std::uint8_t { kIpv4, kIpv6, kBoth };

struct Traffic {
  std::vector<Address> destinations;
  std::vector<FrameBytes> frames;
};

Address address_within(const Prefix& prefix, std::mt19937_64& random) {
  const Address noise = Prefix({prefix.family(), random(), random()}, prefix.address().width()).address();
  const Address network = Prefix(noise, prefix.length()).address();
  return {prefix.family(), prefix.address().high | (noise.high ^ network.high),
          prefix.address().low | (noise.low ^ network.low)};
}

FrameBytes frame_to(const Address& destination) {
  constexpr std::array<std::uint8_t, 8> kIpv4{0x08, 0x00, 0x45, 0, 0, 50};
  constexpr std::array<std::uint8_t, 8> kIpv6{0x86, 0xDD, 0x60, 0, 0, 0, 0, 10};
  const bool is_ipv4 = destination.family == Family::kIpv4;
  const std::array<std::uint64_t, 2> bits{htobe64(destination.high), htobe64(destination.low)};
  FrameBytes frame{};
  std::ranges::copy(is_ipv4 ? kIpv4 : kIpv6, &frame[12]);
  std::memcpy(&frame[is_ipv4 ? 30 : 38], bits.data(), sizeof bits);
  return frame;
}

Traffic make_traffic(Mix mix) {
  const auto ipv4_keys = static_cast<std::uint32_t>(table->keys_within(Prefix()).size());
  const std::uint32_t first = mix == Mix::kIpv6 ? ipv4_keys : 0;
  const std::uint32_t count = (mix == Mix::kIpv4 ? ipv4_keys : table->keys()) - first;
  std::mt19937_64 random(count);
  Traffic traffic;
  while (count != 0 && traffic.frames.size() < kFrames) {
    const Key key{first + static_cast<std::uint32_t>(random() % count)};
    traffic.destinations.push_back(address_within(*table->prefix_of(key), random));
    traffic.frames.push_back(frame_to(traffic.destinations.back()));
  }
  return traffic;
}

/// Calls `work(first)` for one tick's frames at a time. Collecting is the replica's work, and is not timed.
template <typename Work>
void time_ticks(benchmark::State& state, Adder& adder, Work work) {
  std::size_t first = 0;
  while (state.KeepRunningBatch(kFramesPerTick)) {
    work(first);
    first = (first + kFramesPerTick) % kFrames;
    state.PauseTiming();
    adder.collect([](std::span<const Entry> entries, std::optional<Period>) {
      for (const Entry& entry : entries) {
        benchmark::DoNotOptimize(entry);
      }
    });
    state.ResumeTiming();
  }
  state.SetItemsProcessed(state.iterations());
}

void add(benchmark::State& state, std::size_t queue) {
  std::mt19937 random(table->keys());
  std::vector<Key> keys(kFrames);
  std::ranges::generate(keys, [&] { return Key{static_cast<std::uint32_t>(random() % table->keys())}; });
  Adder adder(table->keys(), queue);
  time_ticks(state, adder, [&](std::size_t first) {
    for (const Key key : std::span(keys).subspan(first, kFramesPerTick)) {
      std::ignore = adder.add(key, {64, 1});
    }
  });
}

void match(benchmark::State& state, Mix mix) {
  const Traffic traffic = make_traffic(mix);
  if (traffic.frames.empty()) {
    state.SkipWithError(kNoPrefixes);
    return;
  }
  const Matcher matcher(*table);
  const auto batch = static_cast<std::size_t>(state.range(0));
  std::array<Key, Matcher::kBatch> found{};
  for (std::size_t first = 0; state.KeepRunningBatch(state.range(0)); first = (first + batch) % kFrames) {
    matcher.match(std::span(traffic.destinations).subspan(first, batch), found);
    benchmark::DoNotOptimize(found);
  }
}

/// With `host_limits` of 1, each IPv4 host has a limit, and with 2 one on its SYNs too.
void parse_match_add(benchmark::State& state, Mix mix, std::size_t host_limits = 0) {
  const Traffic traffic = make_traffic(mix);
  if (traffic.frames.empty()) {
    state.SkipWithError(kNoPrefixes);
    return;
  }
  Adder adder(table->keys(), kAdderQueue);
  TrafficTally tally(Matcher(*table), adder);
  TargetAdder hosts;
  std::vector<Counted> limits{{{}, 32, 1, 1}, {{.protocol = 6, .tcp_flags = 2}, 32, 2, 2}};
  limits.resize(host_limits);
  auto counter = limits.empty() ? nullptr
                                : std::make_unique<TargetCounter>(std::map<Prefix, std::vector<Counted>>{{{}, limits}},
                                                                  *table, hosts);
  tally.swap_targets(counter);
  tally.date(Dating::at(Clock::now()));
  time_ticks(state, adder, [&](std::size_t first) {
    hosts.collect(hosts.waiting(), Clock::now(), [](const auto&) {}, [](const auto&, const auto&) {});
    for (const FrameBytes& frame : std::span(traffic.frames).subspan(first, kFramesPerTick)) {
      tally.count(parse_packet(Link::kEthernet, frame, frame.size()));
    }
    tally.flush();
    tally.sampler().end_tick(Clock::now(), Clock::now());
  });
  if (tally.counters().matched != static_cast<std::uint64_t>(state.iterations())) {
    state.SkipWithError("some frames matched no prefix");
  }
}

constexpr std::size_t kRecordsInDatagram = 16;
constexpr Duration kBetweenDatagrams = std::chrono::microseconds(100);
constexpr Time kFirstDatagram{std::chrono::hours(1)};

/// One router's sampled headers, or its flows of up to a minute.
std::vector<std::vector<std::uint8_t>> export_all(const Traffic& traffic, std::uint16_t version, bool as_headers) {
  FlowRouter router{.version = version};
  const FlowRouter::Part layout = as_headers ? router.define(300, {{315, sizeof(FrameBytes)}}) : router.templates();
  std::vector<std::vector<std::uint8_t>> datagrams{router.datagram(kFirstDatagram, {layout, router.options(4096)})};
  for (std::size_t next = 0; next < kFrames;) {
    const Time now = kFirstDatagram + (kBetweenDatagrams * std::ssize(datagrams));
    std::vector<RouterFlow> flows;
    FlowRouter::Part headers;
    for (; flows.size() < kRecordsInDatagram; ++next) {
      const Address& to = traffic.destinations[next];
      const Time first = now - std::chrono::milliseconds(to.hash() % 60'000);
      flows.push_back({.destination = to.ipv4_bits(), .packets = 1 + (next % 3), .first = first, .last = now});
      headers += {{traffic.frames[next].begin(), traffic.frames[next].end()}, 1};
    }
    datagrams.push_back(router.datagram(now, {as_headers ? FlowRouter::set(300, headers) : router.records(flows)}));
  }
  return datagrams;
}

void count_records(benchmark::State& state, std::uint16_t version, bool as_headers) {
  const Traffic traffic = make_traffic(Mix::kIpv4);
  if (traffic.frames.empty()) {
    state.SkipWithError(kNoPrefixes);
    return;
  }
  const auto datagrams = export_all(traffic, version, as_headers);
  Adder adder(table->keys(), 2 * kAdderQueue);
  TrafficTally tally(Matcher(*table), adder);
  const Router router{.measuring = {.sends = as_headers ? Sends::kHeaders : Sends::kFlows,
                                    .sampling = {4096, 4096},
                                    .timeout = std::chrono::seconds(as_headers ? 1 : 60)}};
  RouterCounter counter(router.measuring);
  FlowMemory memory;
  Unwrapper unwrapper({});
  FlowExporter exporter(router, counter, memory, unwrapper);
  Time now = kFirstDatagram;
  std::size_t next = 0;
  time_ticks(state, adder, [&](std::size_t first) {
    for (; next <= (first + kFramesPerTick) / kRecordsInDatagram; ++next, now += kBetweenDatagrams) {
      const Bytes bytes = datagrams[next];
      exporter.count(parse_ipfix(bytes).value(), {bytes, {}, now, router, {}}, now, tally);
      tally.flush();
      tally.sampler().end_tick(now, now);
    }
  });
  if (tally.counters().matched != kFrames) {
    state.SkipWithError("some records were not counted");
  }
}

void load_table(benchmark::State& state) {
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(PrefixTable(read_prefix_file(prefix_file)));
  }
}

void build_matcher(benchmark::State& state) {
  while (state.KeepRunning()) {
    state.counters["bytes"] = static_cast<double>(Matcher(*table).memory_bytes());
  }
}

BENCHMARK(load_table)->Unit(benchmark::kMillisecond);
BENCHMARK(build_matcher)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(add, queue, kAdderQueue);
BENCHMARK_CAPTURE(add, queue_full, 2);
BENCHMARK_CAPTURE(match, ipv4, Mix::kIpv4)->Arg(1)->Arg(Matcher::kBatch);
BENCHMARK_CAPTURE(match, ipv6, Mix::kIpv6)->Arg(1)->Arg(Matcher::kBatch);
BENCHMARK_CAPTURE(parse_match_add, ipv4, Mix::kIpv4);
BENCHMARK_CAPTURE(parse_match_add, ipv4_hosts, Mix::kIpv4, 1);
BENCHMARK_CAPTURE(parse_match_add, ipv4_hosts_and_kind, Mix::kIpv4, 2);
BENCHMARK_CAPTURE(parse_match_add, ipv6, Mix::kIpv6);
BENCHMARK_CAPTURE(parse_match_add, both, Mix::kBoth);
BENCHMARK_CAPTURE(count_records, netflow5, kNetflow5, false)->Iterations(kFrames);
BENCHMARK_CAPTURE(count_records, netflow9, kNetflow9, false)->Iterations(kFrames);
BENCHMARK_CAPTURE(count_records, ipfix, kIpfix, false)->Iterations(kFrames);
BENCHMARK_CAPTURE(count_records, headers, kIpfix, true)->Iterations(kFrames);

void run(const std::string& file) {
  prefix_file = file;
  table.emplace(read_prefix_file(file));
  benchmark::RunSpecifiedBenchmarks();
}

}  // namespace
}  // namespace tallycast::detector

int main(int argc, char** argv) try {
  benchmark::Initialize(&argc, argv);
  if (argc != 2) {
    throw tallycast::Error("usage: packet_path_benchmark PREFIX_FILE [--benchmark_filter=REGEX]");
  }
  tallycast::detector::run(argv[1]);
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  std::fputs("\n", stderr);
  return 2;
}
