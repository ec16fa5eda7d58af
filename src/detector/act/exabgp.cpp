#include "detector/act/exabgp.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <span>

#include "detector/ingest/text.hpp"

namespace tallycast::act {
namespace {

/// Each id has a byte for each kind of receipt.
constexpr off_t kReceipts = 4;

/// The flags that the filter has must be set, and no others.
std::string flags_match(std::uint8_t flags) {
  constexpr std::array<std::string_view, 8> kNames{"fin", "syn", "rst", "push", "ack", "urgent", "ece", "cwr"};
  std::array<std::string, kNames.size()> terms;
  for (unsigned bit = 0; bit < kNames.size(); ++bit) {
    terms[bit] = fmt::format("{}{}", (flags >> bit & 1U) != 0 ? "=" : "!", kNames[bit]);
  }
  return fmt::format(" tcp-flags [ {} ];", fmt::join(terms, "&"));
}

/// A command without its verb, up to the first of these words.
std::string_view route_in(std::string_view command, std::string_view end) {
  command.remove_prefix(command.find(' ') + 1);
  return command.substr(0, command.find(end));
}

struct flock lock_on(std::uint64_t id, int type, off_t offset, off_t length) {
  return {.l_type = static_cast<short>(type),
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(id) * kReceipts + offset,
          .l_len = length};
}

}  // namespace

std::string announce_command(const Route& route, const ExabgpConfig& config) {
  const std::string prefix = route.prefix.to_string();
  const bool is_ipv4 = route.prefix.family() == ingest::Family::kIpv4;
  if (!route.filter) {
    return fmt::format(
        "announce route {} next-hop {}{}", prefix, is_ipv4 ? config.next_hop_v4 : config.next_hop_v6,
        config.communities.empty() ? "" : fmt::format(" community [ {} ]", fmt::join(config.communities, " ")));
  }
  const auto& [protocol, port, flags, fragment] = *route.filter;
  return fmt::format("announce flow route {{ match {{ destination {}; {} ={};{}{}{} }} then {{ discard; }} }}", prefix,
                     is_ipv4 ? "protocol" : "next-header", protocol.value_or(0),
                     port ? fmt::format(" source-port ={};", *port) : "", flags ? flags_match(*flags) : "",
                     fragment ? " fragment [ is-fragment first-fragment ];" : "");
}

std::string withdraw_command(std::string_view announcement) {
  return fmt::format("withdraw {}", route_in(announcement, " community "));
}

std::uint64_t route_id(std::string_view command) {
  // As many as leave room for kReceipts bytes of each in a file offset.
  constexpr std::size_t kDigits = 15;
  const std::string digest = ingest::sha256_hex({std::as_bytes(std::span(route_in(command, " next-hop ")))});
  return std::stoull(digest.substr(0, kDigits), nullptr, 16);
}

std::uint64_t route_id(const Route& route) { return route_id(announce_command(route, {})); }

std::string family_of(std::string_view command) {
  const std::string_view route = route_in(command, "/");
  return fmt::format("{} {}", route.find(':') == std::string_view::npos ? "ipv4" : "ipv6",
                     route.starts_with("flow") ? "flow" : "unicast");
}

void give_receipt(const Descriptor& pipe, std::uint64_t id, Receipt receipt) {
  std::array locks{lock_on(id, F_UNLCK, 0, kReceipts), lock_on(id, F_RDLCK, raw(receipt), 1)};
  for (struct flock& lock : std::span(locks).first(receipt == Receipt::kNone ? 1 : 2)) {
    checked(::fcntl(pipe.fd(), F_OFD_SETLK, &lock), "cannot lock the pipe");
  }
}

Receipt receipt_for(const Descriptor& pipe, std::uint64_t id) {
  struct flock lock = lock_on(id, F_WRLCK, 0, kReceipts);
  const bool is_locked = ::fcntl(pipe.fd(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  return is_locked ? static_cast<Receipt>(lock.l_start % kReceipts) : Receipt::kNone;
}

}  // namespace tallycast::act
