#include "detector/owners/port_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>

#include "detector/inputs/pulse.hpp"
#include "protocol/wire/bytes.hpp"

namespace tallycast::detector {
namespace {

/// A holder that has had a port's samples for so long has listed it.
constexpr Duration kListingTakes = kPathsDiffer + std::chrono::seconds(1);
/// All that a question has, and an answer that would not fit.
constexpr std::string_view kNoListing = "?";

struct Listing {
  static void fields(auto& io, auto& self) { io(self.version, self.ports); }

  std::uint8_t version = 1;
  std::vector<std::uint32_t> ports;
};

std::string ports_cell(std::uint16_t holder) { return fmt::format("routers/ports/{}", holder); }

/// The same in every process.
std::uint32_t digest_of(const Router& router, std::pair<std::uint64_t, std::uint32_t> port) {
  const auto& [from, agent] = router.senders.front();
  const std::uint64_t sender = Address::ipv6(from.hash(), agent.value_or(from).hash()).hash();
  return static_cast<std::uint32_t>(Address::ipv6(sender + port.first, port.second).hash());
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
    const bool is_other =
        gate.state() == ExporterGate::State::kOthers && found != holders.end() && found->second != id_;
    return is_other && !gate.ports->all.empty() ? std::optional(found->second) : std::nullopt;
  };
  Ports own;
  bool holds_any = false;
  std::map<std::uint16_t, std::optional<Ports>> listings;
  Time asked;
  host_->with_gates([&](ExporterGates& gates, RevisionId, Time now) {
    asked = now;
    gates.each([&](const Router& router, ExporterGate& gate) {
      absl::erase_if(gate.ports->all, [&](const auto& one) { return now - one.second.last > router.silent_after; });
      if (const std::optional<std::uint16_t> holder = other_holder(router, gate)) {
        listings[*holder];
        return;
      }
      holds_any = holds_any || (gate.is_counted_here() && gates.is_contested());
      for (auto& [port, heard] : gate.ports->all) {
        own.push_back(digest_of(router, port));
        heard.samples = 0;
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
      const std::optional<std::uint16_t> holder = other_holder(router, gate);
      const std::optional<Ports>& listed = listings[holder.value_or(id_)];
      if (!holder || !listed) {
        return;
      }
      for (auto& [port, heard] : gate.ports->all) {
        heard.samples = std::ranges::binary_search(*listed, digest_of(router, port)) ? 0 : heard.samples;
        if (heard.samples >= kEnoughToJudge && asked - heard.first > kListingTakes + shard_->travel()) {
          found[router.name] = {*holder, static_cast<std::uint32_t>(port.first), port.second};
        }
      }
    });
  });
  return found;
}

}  // namespace tallycast::detector
