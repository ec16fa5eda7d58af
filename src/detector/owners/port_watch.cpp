#include "detector/owners/port_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>

#include "protocol/wire/bytes.hpp"

namespace tallycast::detector {
namespace {

/// A holder that has had a port's samples for so long has listed it.
constexpr Duration kListingTakes = kPathsDiffer + std::chrono::seconds(1);
/// Fewer may have been lost on their way to the holder.
constexpr std::uint64_t kTellingSamples = 3;
/// All that a question has, and an answer that would not fit.
constexpr std::string_view kNoListing = "?";

struct Listing {
  static void fields(auto& io, auto& self) { io(self.version, self.ports); }

  std::uint8_t version = 1;
  std::vector<std::uint32_t> ports;
};

std::string ports_cell(std::uint16_t holder) { return fmt::format("routers/ports/{}", holder); }

/// The same in every process.
std::uint32_t digest_of(const Router& router, HeardPorts::Name port) {
  const auto& [from, agent] = router.senders.front();
  const std::uint64_t sender = Address::ipv6(from.hash(), agent.value_or(from).hash()).hash();
  return static_cast<std::uint32_t>(Address::ipv6(sender + port.first, port.second).hash());
}

void list_ports(const Router& router, const HeardPorts& ports, std::vector<std::uint32_t>& digests) {
  for (const auto& [port, heard] : ports.all) {
    digests.push_back(digest_of(router, port));
  }
}

/// One that has long been heard here, and is not in its holder's listing.
std::optional<HeardPorts::Name> find_unlisted(const Router& router, HeardPorts& ports,
                                              const std::optional<std::vector<std::uint32_t>>& listed, Time asked) {
  std::optional<HeardPorts::Name> found;
  for (auto& [port, heard] : ports.all) {
    heard.samples = !listed || std::ranges::binary_search(*listed, digest_of(router, port)) ? 0 : heard.samples;
    found = heard.samples >= kTellingSamples && asked - heard.first > kListingTakes ? port : found;
  }
  return found;
}

}  // namespace

void PortWatch::tell(Ports own) {
  std::ranges::sort(own);
  const Buffer bytes = serialize(Listing{.ports = std::move(own)});
  const std::string value =
      bytes.size() <= kMaxCellBytes ? std::string(bytes.begin(), bytes.end()) : std::string(kNoListing);
  const auto answer = [&](const Cell& cell) {
    return cell.value.empty() || cell.value == value ? std::nullopt : std::optional(value);
  };
  Cell& cell = cells_[id_];
  cell = shard_->update(ports_cell(id_), cell, answer, kOwnerCallLimit).value_or(cell);
}

std::optional<PortWatch::Ports> PortWatch::ask(std::uint16_t holder) {
  const auto question = [](const Cell& cell) {
    return cell.value.empty() ? std::optional(std::string(kNoListing)) : std::nullopt;
  };
  const std::optional<Cell> cell = shard_->update(ports_cell(holder), cells_[holder], question, kOwnerCallLimit);
  if (!cell) {
    return std::nullopt;
  }
  cells_[holder] = *cell;
  const Buffer bytes(cell->value.begin(), cell->value.end());
  std::optional<Listing> listing = parse<Listing>(bytes);
  return listing && listing->version == Listing().version ? std::optional(std::move(listing->ports)) : std::nullopt;
}

std::map<std::string, UncountedPort> PortWatch::step(const std::map<Sender, std::uint16_t>& holders) {
  const auto other_holder = [&](const Router& router, const ExporterGate& gate) {
    const auto found = holders.find(router.senders.front());
    const bool is_other = gate.state() == ExporterGate::State::kOthers && found != holders.end();
    return is_other && !gate.ports->all.empty() ? found->second : id_;
  };
  Ports own;
  bool holds_any = false;
  std::map<std::uint16_t, std::optional<Ports>> listings;
  Time asked;
  host_->with_gates([&](ExporterGates& gates, RevisionId, Time now) {
    asked = now - shard_->travel();
    gates.each([&](const Router& router, ExporterGate& gate) {
      absl::erase_if(gate.ports->all, [&](const auto& one) { return now - one.second.last > router.silent_after; });
      holds_any = holds_any || (gate.is_counted_here() && gates.is_contested());
      if (const std::uint16_t holder = other_holder(router, gate); holder != id_) {
        listings[holder];
      } else {
        list_ports(router, *gate.ports, own);
      }
    });
  });
  if (holds_any) {
    tell(std::move(own));
  }
  for (auto& [holder, listing] : listings) {
    listing = ask(holder);
  }
  std::map<std::string, UncountedPort> found;
  host_->with_gates([&](ExporterGates& gates, RevisionId, Time) {
    gates.each([&](const Router& router, ExporterGate& gate) {
      const std::uint16_t holder = other_holder(router, gate);
      if (const auto port = find_unlisted(router, *gate.ports, listings[holder], asked)) {
        found[router.name] = {holder, static_cast<std::uint32_t>(port->first), port->second};
      }
    });
  });
  return found;
}

}  // namespace tallycast::detector
