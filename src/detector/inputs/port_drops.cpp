#include "detector/inputs/port_drops.hpp"

#include <linux/if_link.h>
#include <net/if.h>

#include <algorithm>
#include <set>
#include <utility>

#include "detector/inputs/links.hpp"
#include "detector/inputs/pulse.hpp"

namespace tallycast::ingest {
namespace {

std::uint64_t excess(std::uint64_t count, std::uint64_t over) { return count - std::min(count, over); }

PortDrops::Counters counters_of(Bytes attribute) {
  // The structure has grown over the kernel's releases.
  rtnl_link_stats64 stats{};
  std::memcpy(&stats, attribute.data(), std::min(attribute.size(), sizeof stats));
  // Drivers differ in which of these they add to the total.
  const std::uint64_t itemised = stats.rx_length_errors + stats.rx_over_errors + stats.rx_crc_errors +
                                 stats.rx_frame_errors + stats.rx_fifo_errors;
  return {std::max<std::uint64_t>(stats.rx_errors, itemised) + stats.rx_missed_errors, stats.rx_dropped};
}

}  // namespace

void PortDrops::look(std::uint32_t index, std::span<const std::string> devices) {
  std::set<std::uint32_t> ports;
  for (const std::string& name : devices) {
    ports.insert(if_nametoindex(name.c_str()));
  }
  visit_links([&](const LinkState& link) {
    if (!ports.contains(link.index) || !link.attributes.contains(IFLA_STATS64)) {
      return;
    }
    const Counters now = counters_of(link.attributes.at(IFLA_STATS64));
    const Counters before = std::exchange(last_.try_emplace(link.index, now).first->second, now);
    const Counters added{excess(now.errors, before.errors), excess(now.dropped, before.dropped)};
    const std::scoped_lock lock(mutex_);
    Growth& growth = growth_ ? *growth_ : growth_.emplace(Growth{});
    if (link.index == index) {
      growth.own = {growth.own.errors + added.errors, growth.own.dropped + added.dropped};
    } else {
      // No capture shows what such a port drops as unwanted, so a few drops are taken for its link's own chatter.
      growth.below += added.errors + (added.dropped >= kEnoughToJudge ? added.dropped : 0);
    }
  });
}

std::optional<PortDrops::Growth> PortDrops::take() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(growth_, std::nullopt);
}

std::uint64_t PortDrops::settle(const Growth& growth) {
  const std::uint64_t unexplained = excess(growth.own.dropped, unwanted_before_);
  unwanted_before_ = excess(unwanted_, unexplained);
  const std::uint64_t own = growth.own.errors + excess(unexplained, std::exchange(unwanted_, 0));
  // A bond's counters include those of its ports, and a bridge's or a VLAN's do not.
  return std::max(own, growth.below);
}

}  // namespace tallycast::ingest
