// Blackhole and Flowspec routes, as commands for ExaBGP's API.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "detector/act/config.hpp"
#include "detector/act/record.hpp"

namespace tallycast::act {

/// Why the prefix must never be announced, if so.
std::optional<std::string> unfit_to_announce(const ingest::Prefix& prefix, const ExabgpConfig& config,
                                             std::span<const ingest::Prefix> allow);

std::string announce_command(const Target& target, const ExabgpConfig& config);
std::string withdraw_command(const Target& target, const ExabgpConfig& config);

}  // namespace tallycast::act
