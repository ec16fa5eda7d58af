// The configuration of the ExaBGP that the bans have to themselves: how it is written, and what it must not have.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

namespace tallycast::detector {

struct ExabgpSetup {
  std::filesystem::path pipe;
  /// This host's, from which the sessions are made.
  std::string address;
  /// Empty: the address, which must then be IPv4.
  std::string router_id;
  std::uint32_t as = 0;
  std::vector<std::string> routers;
  /// Zero: the same as this host's.
  std::uint32_t router_as = 0;
};

/// The text of a file for ExaBGP that runs `program` as its bridge. Throws Error for a setup that cannot work.
std::string exabgp_config(const ExabgpSetup& setup, const std::filesystem::path& program);

/// Why an ExaBGP that answers `show neighbor configuration` with these lines cannot carry bans, or empty.
std::string flaw_in_config(std::span<const std::string> lines);

}  // namespace tallycast::detector
