// IPFIX and NetFlow from a UDP socket.
#include <algorithm>
#include <map>
#include <memory>
#include <ranges>
#include <utility>

#include "detector/inputs/decoding_source.hpp"
#include "detector/inputs/ipfix/ipfix_exporter.hpp"

namespace tallycast::detector {
namespace {

constexpr ExporterSource::Protocol kFlowProtocol{
    .name = "IPFIX",
    .expected = "IPFIX or NetFlow 9 or 5, or is damaged. sFlow needs an [[input]] with sflow.",
    .unreadable_cause = "ipfix_unreadable"};

struct FlowRouter {
  FlowRouter(Router declared, std::shared_ptr<FlowMemory> shared)
      : router(std::move(declared)), counter(router.measuring), memory(std::move(shared)) {}

  void redeclare(const Router& next) {
    router = next;
    counter.declare(next.measuring);
    std::erase_if(addresses,
                  [&](const auto& one) { return std::ranges::count(router.senders, one.first, &Sender::from) == 0; });
  }

  void sweep(Time now, TrafficTally& tally) {
    std::ranges::for_each(std::views::values(addresses), [&](FlowExporter& one) { one.sweep(now, tally); });
  }

  [[nodiscard]] Duration interval(Time /*now*/) const {
    Duration longest = router.measuring.timeout.value_or(Duration{});
    for (const FlowExporter& one : std::views::values(addresses)) {
      longest = std::max(longest, one.interval());
    }
    return longest;
  }

  void add_troubles(Time now, std::vector<InputTrouble>& troubles) const {
    const std::string name = "The flow exporter " + router.name;
    counter.add_troubles(name, now, troubles);
    for (const auto& [address, one] : addresses) {
      one.add_troubles(addresses.size() == 1 ? name : name + ", at " + address.to_string() + ",", now, troubles);
    }
  }

  Router router;
  RouterCounter counter;
  std::shared_ptr<FlowMemory> memory;
  /// Templates belong to the address that sent them.
  std::map<Address, FlowExporter> addresses;
};

class IpfixSource final : public DecodingSource<FlowRouter> {
 public:
  explicit IpfixSource(const ExporterOptions& options) : DecodingSource(kFlowProtocol, options) {}

  void close(TrafficTally& tally) override {
    for (FlowRouter& one : decoders()) {
      std::ranges::for_each(std::views::values(one.addresses), [&](FlowExporter& address) { address.close(tally); });
    }
  }

 private:
  bool take(const RouterDatagram& delivery, Time now, TrafficTally& tally) override {
    std::optional<FlowMessage> message = parse_ipfix(delivery.bytes);
    if (!message) {
      return false;
    }
    FlowRouter& one = decoder_of(delivery.router, memory_);
    one.addresses.try_emplace(delivery.sender.address, one.router, one.counter, *memory_, unwrapper())
        .first->second.count(*message, delivery, now, tally);
    return true;
  }

  std::shared_ptr<FlowMemory> memory_ = std::make_shared<FlowMemory>();
};

}  // namespace

std::unique_ptr<Source> open_ipfix(const ExporterOptions& options) { return std::make_unique<IpfixSource>(options); }

}  // namespace tallycast::detector
