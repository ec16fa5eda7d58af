#include "detector/inputs/unwrapper.hpp"

#include <algorithm>

namespace tallycast::detector {
namespace {

constexpr std::size_t kMostRouters = 256;
constexpr Duration kRetired = std::chrono::hours(24);

bool is_among(const Address& address, const std::vector<Prefix>& prefixes) {
  return std::ranges::any_of(prefixes, [&](const Prefix& prefix) { return prefix.contains(address); });
}

}  // namespace

Packet Unwrapper::look_inside(const Packet& outer, const TrafficTally& tally) {
  std::optional<Packet> inner = inside(mirror_.tunnel, outer);
  if (!inner) {
    return outer;
  }
  if (!mirror_.to.empty()) {
    if (!is_among(outer.destination, mirror_.to) || !is_among(outer.source, mirror_.from)) {
      return outer;
    }
    if (copies_.size() < kMostRouters || copies_.contains(outer.source)) {
      copies_[outer.source].beat(now_);
    }
    return *inner;
  }
  // A packet that shows nothing inside must not make a working input look unreadable.
  if (inner->kind != Packet::Kind::kIp || tally.tracks(outer.destination)) {
    return outer;
  }
  inner->is_hearsay = true;
  copies_[{}].beat(now_);
  return *inner;
}

void Unwrapper::begin_pull(Time now) {
  now_ = now;
  pulls_.begin(now);
  std::erase_if(copies_, [now](const auto& router) { return router.second.quiet_for(now) > kRetired; });
}

std::optional<std::string> Unwrapper::silent_end() const {
  if (mirror_.tunnel == Tunnel::kNone || !pulls_.overdue(now_)) {
    return std::nullopt;
  }
  for (const auto& [router, copies] : copies_) {
    if (copies.overdue(now_)) {
      return mirror_.from.empty() ? "any router" : router.to_string();
    }
  }
  if (!copies_.empty()) {
    return std::nullopt;
  }
  return mirror_.from.size() == 1 && mirror_.from[0].length() == mirror_.from[0].address().width()
             ? mirror_.from[0].address().to_string()
             : "any router";
}

}  // namespace tallycast::detector
