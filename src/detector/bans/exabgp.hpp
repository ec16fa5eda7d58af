// The language of the pipe between the actors and the bridge: ExaBGP's commands one way, and receipts the other.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "detector/bans/ban.hpp"
#include "detector/policy/config.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

/// The bridge withdraws a route that no actor has announced for this long.
inline constexpr Duration kLease = std::chrono::seconds(15);
inline constexpr Duration kRenewal = std::chrono::seconds(2);

std::string announce_command(const Route& route, const Response& response);
/// The command that undoes an announcement.
std::string withdraw_command(std::string_view announcement);
/// The same, for the bridge alone, where only the route's id is known.
std::string withdraw_command(std::uint64_t id);
/// It is the same for all of these commands, and for any next hop and communities.
std::uint64_t route_id(std::string_view command);
std::uint64_t route_id(const Route& route);
/// As ExaBGP names it, such as "ipv6 flow".
std::string family_of(std::string_view command);

/// What a command, or a line of ExaBGP's list of routes, is about.
struct RouteListing {
  /// ExaBGP holds one route for each key, so a second replaces the first.
  std::string key;
  /// What it does with the traffic.
  std::string effect;
};
RouteListing listing_of(std::string_view text);

enum class Receipt : std::uint8_t { kNone, kAccepted, kRefused, kNoSession };
/// The receipt with this id is for the speaker as a whole. kRefused then means that it refuses a withdrawal.
inline constexpr std::uint64_t kSpeakerId = 0;
/// There is one with this id while a second bridge waits for the pipe.
inline constexpr std::uint64_t kRivalId = 1;

/// Each command reaches one reader, so only one bridge may read. False while another has the pipe.
bool take_pipe(const Descriptor& pipe);

/// A pipe has no way back, so a receipt is a lock that the bridge holds on one byte of it. That needs no other file or
/// permission, any number of actors can read it, and the kernel takes it away when the bridge dies.
void give_receipt(const Descriptor& pipe, std::uint64_t id, Receipt receipt);
Receipt receipt_for(const Descriptor& pipe, std::uint64_t id);
/// The ids of all routes that have a receipt.
std::vector<std::uint64_t> receipted_routes(const Descriptor& pipe);
/// A sentence from the bridge on what is wrong, or none. It travels in the same way.
void give_note(const Descriptor& pipe, std::string_view text);
std::string note_on(const Descriptor& pipe);

}  // namespace tallycast::detector
