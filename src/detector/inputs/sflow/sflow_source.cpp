// sFlow from a UDP socket.
#include <absl/hash/hash.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "detector/inputs/decoding_source.hpp"
#include "detector/inputs/sequence_numbers.hpp"
#include "detector/inputs/sflow/sflow_exporter.hpp"

namespace tallycast::detector {
namespace {

constexpr ExporterSource::Protocol kProtocol{
    .name = "sFlow",
    .expected = "sFlow version 5. NetFlow and IPFIX need an [[input]] with ipfix.",
    .unreadable_cause = "sflow_unreadable"};

/// Of one router.
constexpr std::size_t kMostSubAgents = 1024;

struct SflowRouter {
  explicit SflowRouter(Router declared) : router(std::move(declared)), counter(router.measuring) {}

  void redeclare(const Router& next) {
    if (next.senders != router.senders) {
      parts.clear();
    }
    router = next;
    counter.declare(next.measuring);
  }

  /// Where a router has several addresses, any of them may bring any sub-agent's samples.
  [[nodiscard]] std::uint64_t identity_of(const SflowAgent& agent) const {
    return absl::HashOf(router.name, router.senders.size() == 1 ? agent.address.hash() : 0, agent.sub_agent);
  }

  /// Null if there is no room.
  SflowExporter* part_for(const SflowAgent& agent, Time now) {
    auto found = parts.find(agent);
    if (found == parts.end() && parts.size() == kMostSubAgents) {
      crowded.note(now);
      return nullptr;
    }
    found = found == parts.end() ? parts.try_emplace(agent, counter, identity_of(agent)).first : found;
    return &found->second;
  }

  void sweep(Time now, TrafficTally& tally) {
    std::ranges::for_each(std::views::values(parts), [&](SflowExporter& part) { part.sweep(now, tally); });
    std::erase_if(parts, [now](const auto& part) { return part.second.datagrams().quiet_for(now) > kPartRemembered; });
  }

  [[nodiscard]] Duration interval(Time now) const {
    Duration longest = router.measuring.timeout.value_or(kStandardHold);
    for (const SflowExporter& part : std::views::values(parts)) {
      longest = std::max(longest, part.shortest_interval(now));
    }
    return longest;
  }

  void add_troubles(Time now, std::vector<InputTrouble>& troubles) const {
    const std::string name = "The sFlow exporter " + router.name;
    counter.add_troubles(name, now, troubles);
    if (crowded.at(now)) {
      troubles.push_back({"sflow_refused",
                          fmt::format("{} has over {} sub-agents, and the rest are refused. "
                                      "Give each router an [[exporter]] of its own.",
                                      name, kMostSubAgents),
                          crowded.goes_on(now)});
    }
    // An agent may divide its work among sub-agents, of which some send only counters.
    const bool has_sampled = std::ranges::any_of(std::views::values(parts), &SflowExporter::has_sampled);
    std::set<std::uint64_t> heard;
    for (const auto& [agent, part] : parts) {
      if (part.datagrams().quiet_for(now) <= router.silent_after) {
        heard.insert(identity_of(agent));
      }
    }
    for (const auto& [agent, part] : parts) {
      const bool has_moved =
          part.datagrams().quiet_for(now) > router.silent_after && heard.contains(identity_of(agent));
      if ((part.has_sampled() || !has_sampled) && !has_moved) {
        part.add_troubles(parts.size() == 1 ? name : fmt::format("{}, in its sub-agent {},", name, agent.sub_agent),
                          heard.empty() ? std::nullopt : std::optional(router.silent_after), now, troubles);
      }
    }
  }

  Router router;
  RouterCounter counter;
  std::map<SflowAgent, SflowExporter> parts;
  Lately crowded;
};

/// Tells an input from the others of its process.
std::uint64_t next_input_bit() {
  static std::atomic<unsigned> inputs = 0;
  return std::uint64_t{1} << (inputs++ % 64);
}

class SflowSource final : public DecodingSource<SflowRouter> {
 public:
  explicit SflowSource(const ExporterOptions& options) : DecodingSource(kProtocol, options) {}

 private:
  bool take(const RouterDatagram& delivery, Time now, TrafficTally& tally) override {
    std::optional<SflowDatagram> datagram = parse_sflow(delivery.bytes);
    if (!datagram) {
      return false;
    }
    tally.counters().malformed += datagram->lacking != 0 ? 1 : 0;
    SflowExporter* const part = decoder_of(delivery.router).part_for(datagram->agent, now);
    if (part == nullptr) {
      ++tally.counters().refused;
      return true;
    }
    RouterCopies& copies = tally.gates().copies_of(delivery.router);
    const std::uint64_t hash = datagram->sequence != 0 ? hash_of(delivery.bytes) : 0;
    // Each input follows the numbers of what it gets, even if another has counted it.
    const std::uint64_t inputs = hash != 0 ? note_bytes(hash, copies, now) : 0;
    if ((inputs & bit_) != 0) {
      ++tally.counters().duplicates;
      part->note_copy(now);
    } else {
      part->count({std::move(*datagram), delivery.sender, hash, delivery.arrival, inputs != 0}, delivery.ticket, copies,
                  now, unwrapper(), tally);
    }
    return true;
  }

  /// Gives the bits of the inputs that have had the datagram.
  std::uint64_t note_bytes(std::uint64_t hash, RouterCopies& copies, Time now) const {
    const std::uint64_t inputs = copies.datagrams.exchange(hash, bit_, now).value_or(0);
    if (inputs != 0) {
      copies.datagrams.exchange(hash, inputs | bit_, now);
    }
    return inputs;
  }

  std::uint64_t bit_ = next_input_bit();
};

}  // namespace

std::unique_ptr<Source> open_sflow(const ExporterOptions& options) { return std::make_unique<SflowSource>(options); }

}  // namespace tallycast::detector
