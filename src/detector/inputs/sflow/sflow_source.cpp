// sFlow from a UDP socket.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "detector/inputs/exporter_source.hpp"
#include "detector/inputs/sflow/sflow_exporter.hpp"

namespace tallycast::ingest {
namespace {

/// Each sub-agent is an exporter here.
constexpr ExporterSource::Protocol kProtocol{
    .name = "sFlow",
    .expected = "sFlow version 5. NetFlow and IPFIX need an [[input]] with ipfix.",
    .unreadable_cause = "sflow_unreadable",
    .refused_cause = "sflow_refused",
    .silent_cause = "sflow_silent",
    .most_exporters = 16'384};

class SflowSource final : public ExporterSource {
 public:
  explicit SflowSource(const ExporterOptions& options) : ExporterSource(kProtocol, options) {}

  [[nodiscard]] std::uint32_t sampling() const override {
    std::uint32_t most = 1;
    for (const auto& [origin, exporter] : exporters_) {
      most = is_left(origin) ? most : std::max(most, exporter.sampling());
    }
    return most;
  }

  [[nodiscard]] Duration interval(Time now) const override {
    Duration longest = options().hold.value_or(kStandardHold);
    for (const auto& [origin, exporter] : exporters_) {
      longest = is_left(origin) ? longest : std::max(longest, exporter.shortest_interval(now));
    }
    return longest;
  }

 private:
  /// Routers that were configured from one template may all write the same agent address.
  struct Origin {
    SflowAgent agent;
    Address sender;
    friend auto operator<=>(const Origin&, const Origin&) = default;
  };
  using Exporters = std::map<Origin, SflowExporter>;

  void sweep(Time now, Tally& tally) override {
    ExporterGates& gates = tally.gates();
    left_.clear();
    for (auto& [origin, exporter] : exporters_) {
      exporter.sweep(now, tally);
      const auto gate = gates.find({origin.agent.address, origin.sender});
      if (gate != gates.end() && gate->second.state() == ExporterGate::State::kShut) {
        left_.insert(origin);
      }
      if (exporter.forgotten(now)) {
        forget(origin.sender);
      }
    }
    std::erase_if(exporters_, [now](const auto& exporter) { return exporter.second.forgotten(now); });
  }

  std::vector<Address> keep_listed() override {
    std::erase_if(exporters_, [this](const auto& exporter) { return !is_listed(exporter.first.sender); });
    const auto senders = std::views::keys(exporters_) | std::views::transform(&Origin::sender);
    return {senders.begin(), senders.end()};
  }

  bool take(Bytes bytes, const ExporterSocket& sender, Time arrival, Time now, Tally& tally) override {
    std::optional<SflowDatagram> datagram = parse_sflow(bytes);
    if (!datagram) {
      return false;
    }
    tally.counters().malformed += datagram->lacking != 0 ? 1 : 0;
    if (datagram->agent.address.high == 0 && datagram->agent.address.low == 0) {
      datagram->agent.address = sender.address;
    }
    const std::uint64_t hash = datagram->sequence != 0 ? hash_of(bytes) : 0;
    count({std::move(*datagram), sender, hash, arrival}, now, tally);
    return true;
  }

  void count(SflowArrival arrival, Time now, Tally& tally) {
    const Origin origin{arrival.datagram.agent, arrival.sender.address};
    auto exporter = exporters_.find(origin);
    const bool is_known = exporter != exporters_.end();
    // Each input follows the numbers of what it gets. What two of them get is told apart by its samples.
    if (arrival.hash != 0 &&
        tally.recent_datagrams().exchange(arrival.hash ^ reinterpret_cast<std::uintptr_t>(this), {}) &&
        !(is_known && exporter->second.has_sent_anew(arrival, now))) {
      ++tally.counters().duplicates;
      if (is_known) {
        exporter->second.note_copy(now);
      }
      return;
    }
    // A replica that gets only an exporter's counters must not become its owner.
    const bool has_samples = !arrival.datagram.samples.empty();
    ExporterGate* const gate =
        has_samples ? gate_of({origin.agent.address, origin.sender}, now, tally.gates()) : nullptr;
    const bool lacks_gate = has_samples && gate == nullptr;
    exporter = is_known || lacks_gate ? exporter : place(origin, arrival);
    if (lacks_gate || exporter == exporters_.end()) {
      refuse_for_room(now, tally);
    } else if (exporter->second.count(arrival, now, gate, unwrapper(), tally)) {
      std::ranges::for_each(namesakes(origin.agent), [now](auto& other) { other.second.doubt_moves(now); });
    }
  }

  std::ranges::subrange<Exporters::iterator> namesakes(const SflowAgent& agent) {
    return {exporters_.lower_bound({agent, {}}),
            exporters_.upper_bound({agent, Address::ipv6(UINT64_MAX, UINT64_MAX)})};
  }

  /// After a change of route, an exporter may send from another of its addresses. Gives the end if there is no room.
  Exporters::iterator place(const Origin& origin, const SflowArrival& arrival) {
    const auto others = namesakes(origin.agent);
    const auto moved = std::ranges::find_if(others, [&](auto& other) { return other.second.is_continued_by(arrival); });
    if (moved == others.end()) {
      return exporters_.size() < kProtocol.most_exporters ? exporters_.try_emplace(origin, options()).first
                                                          : exporters_.end();
    }
    auto node = exporters_.extract(moved);
    node.key() = origin;
    return exporters_.insert(std::move(node)).position;
  }

  /// Its owner reports on it.
  [[nodiscard]] bool is_left(const Origin& origin) const { return left_.contains(origin); }

  void add_troubles(Time now, std::vector<Trouble>& troubles) const override {
    add_missing(!exporters_.empty(), now, troubles);
    for (const auto& [origin, exporter] : exporters_) {
      const std::size_t before = troubles.size();
      if (before < kMostTroubles && !is_left(origin) && (exporter.has_sampled() || !has_sampling_part(origin))) {
        exporter.add_troubles("The sFlow exporter " + origin.agent.address.to_string(), now, troubles);
      }
      for (std::size_t i = before; i < troubles.size() && origin.sender != origin.agent.address; ++i) {
        troubles[i].sentence += fmt::format(" It sends from {}.", origin.sender.to_string());
      }
    }
  }

  /// An agent may divide its work among sub-agents, of which some send only counters.
  [[nodiscard]] bool has_sampling_part(const Origin& origin) const {
    return std::any_of(
        exporters_.lower_bound({{origin.agent.address, 0}, origin.sender}),
        exporters_.upper_bound({{origin.agent.address, UINT32_MAX}, origin.sender}),
        [&](const auto& part) { return part.first.sender == origin.sender && part.second.has_sampled(); });
  }

  Exporters exporters_;
  /// Those that another replica owned at the last sweep.
  std::set<Origin> left_;
};

}  // namespace

std::unique_ptr<Source> open_sflow(const ExporterOptions& options) { return std::make_unique<SflowSource>(options); }

}  // namespace tallycast::ingest
