// A collector of IPFIX and NetFlow with no socket, and a router that sends to it.
#pragma once

#include "detector/inputs/ipfix/ipfix_exporter.hpp"
#include "unit/detector/inputs/fixtures.hpp"
#include "unit/detector/inputs/flow_router.hpp"

namespace tallycast::detector {

inline constexpr Time kFlowsStart{std::chrono::seconds(10'000)};

/// One replica's end of an exporter.
struct Collector {
  explicit Collector(std::string_view prefixes = "192.0.2.0/24") : meter(table_of(prefixes)) {}

  void take(const Buffer& bytes, Time now, const DatagramTicket& ticket = {}) { take_at(exporter, bytes, now, ticket); }
  /// `one` stands for an address of the router.
  void take_at(FlowExporter& one, const Buffer& bytes, Time now, const DatagramTicket& ticket = {}) {
    counter.declare(declared);
    const Address from = Address::ipv4(&one == &exporter ? 1 : 2);
    one.count(parse_ipfix(bytes).value(), {bytes, {from, port}, now, declaration, ticket}, now, meter.tally());
    one.sweep(now, meter.tally());
  }
  void sweep(Time now) {
    counter.declare(declared);
    exporter.sweep(now, meter.tally());
  }
  std::uint64_t packets() { return meter.total("192.0.2.0/24").packets; }
  /// The packets that a ban could rest on.
  std::uint64_t evidence(Time now) {
    meter.tally().flush();
    meter.tally().sampler().end_tick(now, now);
    std::uint64_t sum = 0;
    meter.tally().sampler().visit({},
                                  [&sum](const Sample& sample) { sum += sample.key == kNoKey ? 0 : sample.packets; });
    return sum;
  }
  Period last_interval() {
    packets();
    return meter.passed().back().first;
  }
  [[nodiscard]] std::vector<InputTrouble> troubles(Time now) const {
    std::vector<InputTrouble> all;
    counter.add_troubles("It", now, all);
    exporter.add_troubles("It", now, all);
    return all;
  }
  [[nodiscard]] std::vector<std::string_view> causes(Time now) const {
    std::vector<std::string_view> found;
    std::ranges::transform(troubles(now), std::back_inserter(found), &InputTrouble::cause);
    return found;
  }

  Meter meter;
  /// It takes the router's word wherever a declaration can. A change holds from the next datagram or sweep.
  Measuring declared{.sends = Sends::kFlows,
                     .sampling = {1, UINT32_MAX},
                     .timeout = std::chrono::minutes(1),
                     .trust_flow_starts = true};
  Router declaration{.name = "edge", .senders = {{Address::ipv4(1)}}, .silent_after = std::chrono::seconds(2)};
  RouterCounter counter{declared};
  FlowMemory memory;
  Unwrapper unwrapper{{}};
  FlowExporter exporter{declaration, counter, memory, unwrapper};
  /// From which datagrams come.
  std::uint16_t port = 1;
};

class Flows : public testing::Test, public Collector {
 protected:
  /// A second later.
  Buffer next(const std::vector<FlowRouter::Part>& parts) {
    return router.datagram(now += std::chrono::seconds(1), parts);
  }
  void send(const std::vector<FlowRouter::Part>& parts) {
    const Buffer bytes = next(parts);
    take(bytes, now);
  }
  /// Then a record that has no rate counts as two packets for each, until it gets one.
  void declare_sampled() { declared.sampling.least = 2; }
  void begin() { send({router.templates(), router.options(1)}); }
  [[nodiscard]] FlowRouter::Part flow(std::uint64_t count, Duration length = {}) const {
    return router.records({{.packets = count, .first = now - length, .last = now}});
  }

  Time now = kFlowsStart;
  FlowRouter router;
};

}  // namespace tallycast::detector
