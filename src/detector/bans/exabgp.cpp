#include "detector/bans/exabgp.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <span>

#include "detector/prefixes/text.hpp"

namespace tallycast::detector {
namespace {

constexpr std::string_view kWithdrawById = "withdraw id ";

/// Each id has a byte for each kind of receipt.
constexpr off_t kReceipts = 4;

/// The note lies above all receipts. Each piece has a slot, and is written as the length of a lock.
constexpr off_t kNoteStart = off_t{1} << 62U;
constexpr off_t kNoteSlot = off_t{1} << 48U;
constexpr std::size_t kBytesInSlot = 5;
constexpr std::size_t kLongestNote = 400;

/// The filter's flags must be set, and no others. FRR ends the session for a rule with over five terms.
std::string flags_match(std::uint8_t flags) {
  constexpr std::array<std::string_view, 8> kNames{"fin", "syn", "rst", "push", "ack", "urgent", "ece", "cwr"};
  std::vector<std::string_view> set;
  std::vector<std::string_view> clear;
  for (unsigned bit = 0; bit < kNames.size(); ++bit) {
    ((flags >> bit & 1U) != 0 ? set : clear).push_back(kNames[bit]);
  }
  return fmt::format(" tcp-flags [ {}{}{}{}{} ];", set.empty() ? "" : "=", fmt::join(set, "+"),
                     set.empty() || clear.empty() ? "" : "&", clear.empty() ? "" : "!", fmt::join(clear, "+"));
}

/// A word of a rule, in the same form whether it is from a command or from ExaBGP's list.
std::string plain_word(std::string_view word) {
  static const std::map<std::string_view, std::string_view> kSame{
      {"icmp", "1"},   {"igmp", "2"},   {"tcp", "6"},     {"egp", "8"},   {"udp", "17"},      {"rsvp", "46"},
      {"gre", "47"},   {"esp", "50"},   {"ah", "51"},     {"ospf", "89"}, {"ipip", "94"},     {"pim", "103"},
      {"sctp", "132"}, {"unknown", ""}, {"protocol", ""}, {"type", ""},   {"next-header", ""}};
  word.remove_prefix(word.starts_with('=') ? 1 : 0);
  const auto same = kSame.find(word);
  return same != kSame.end() ? std::string(same->second) : absl::StrReplaceAll(std::string(word), {{"urgent", "urg"}});
}

std::string plain_prefix(std::string_view text) {
  std::string cause;
  // A rule's IPv6 prefix is listed with its offset.
  text.remove_suffix(std::ranges::count(text, '/') == 2 && text.ends_with("/0") ? 2 : 0);
  const std::optional<Prefix> prefix = Prefix::try_parse(text, cause);
  return prefix ? prefix->to_string() : std::string(text);
}

/// What tells a blackhole from an operator's route with the same next hop.
std::string marks_in(std::span<const std::string> words) {
  static const std::set<std::string_view> kAttributes{
      "igp", "med", "local-preference", "as-path", "large-community", "extended-community"};
  static const std::map<std::string_view, std::string_view> kNamedCommunities{{"blackhole", "65535:666"},
                                                                              {"no-export", "65535:65281"},
                                                                              {"no-advertise", "65535:65282"},
                                                                              {"no-export-subconfed", "65535:65283"},
                                                                              {"no-peer", "65535:65284"}};
  std::set<std::string_view> marks;
  for (const std::string& word : words) {
    if (kNamedCommunities.contains(word)) {
      marks.insert(kNamedCommunities.at(word));
    } else if (kAttributes.contains(word) || std::ranges::count(word, ':') == 1) {
      marks.insert(word);
    }
  }
  return fmt::to_string(fmt::join(marks, " "));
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

std::string announce_command(const Route& route, const Response& response) {
  const std::string prefix = route.prefix.to_string();
  const bool is_ipv4 = route.prefix.family() == Family::kIpv4;
  if (!route.filter) {
    // The origin is the default. Spelt out, it tells this route from an operator's in ExaBGP's list.
    return fmt::format(
        "announce route {} next-hop {}{} origin igp", prefix, response.next_hops.at(raw(route.prefix.family())),
        response.communities.empty() ? "" : fmt::format(" community [ {} ]", fmt::join(response.communities, " ")));
  }
  const auto& [protocol, port, flags, fragment, destination_port] = *route.filter;
  return fmt::format("announce flow route {{ match {{ destination {}; {} ={};{}{}{}{} }} then {{ discard; }} }}",
                     prefix, is_ipv4 ? "protocol" : "next-header", protocol.value_or(0),
                     destination_port ? fmt::format(" destination-port ={};", *destination_port) : "",
                     port ? fmt::format(" source-port ={};", *port) : "", flags ? flags_match(*flags) : "",
                     fragment ? " fragment [ is-fragment first-fragment ];" : "");
}

// ExaBGP queues changes by their attributes. With others, a withdrawal could be sent after a later announcement.
std::string withdraw_command(std::string_view announcement) {
  return fmt::format("withdraw {}", announcement.substr(announcement.find(' ') + 1));
}

std::string withdraw_command(std::uint64_t id) { return fmt::format("{}{}", kWithdrawById, id); }

std::uint64_t route_id(std::string_view command) {
  if (std::uint64_t id = 0;
      command.starts_with(kWithdrawById) && absl::SimpleAtoi(std::string(command.substr(kWithdrawById.size())), &id)) {
    return id;
  }
  // As many as leave room for kReceipts bytes of each in a file offset.
  constexpr std::size_t kDigits = 15;
  const std::string digest = sha256_hex({std::as_bytes(std::span(route_in(command, " next-hop ")))});
  return std::stoull(digest.substr(0, kDigits), nullptr, 16);
}

std::uint64_t route_id(const Route& route) { return route_id(announce_command(route, {})); }

std::string family_of(std::string_view command) {
  const std::string_view route = route_in(command, "/");
  return fmt::format("{} {}", route.find(':') == std::string_view::npos ? "ipv4" : "ipv6",
                     route.starts_with("flow") ? "flow" : "unicast");
}

RouteListing listing_of(std::string_view text) {
  const std::vector<std::string> words =
      absl::StrSplit(std::string(text), absl::ByAnyChar(" ;[]{}"), absl::SkipEmpty());
  const auto has = [&](std::string_view word) { return std::ranges::count(words, word) != 0; };
  auto word = std::ranges::find_if(words, [](const std::string& it) { return it.find('/') != std::string::npos; });
  if (word == words.begin() || word == words.end()) {
    return {};
  }
  if (!has("flow")) {
    const auto hop = std::ranges::find(word, words.end() - 1, "next-hop") + 1;
    return {plain_prefix(*word), hop == words.end() ? "" : plain_prefix(*hop) + " " + marks_in({hop + 1, words.end()})};
  }
  RouteListing listing{word[-1].substr(0, word[-1].find('-')) + " " + plain_prefix(*word),
                       has("discard") || has("rate-limit:0") ? "discard" : ""};
  for (++word; word != words.end() && *word != "then" && *word != "next-hop" && !word->ends_with("community"); ++word) {
    const std::string plain = plain_word(*word);
    listing.key += plain.empty() ? "" : " " + plain;
  }
  return listing;
}

void give_note(const Descriptor& pipe, std::string_view text) {
  const auto set = [&](int type, std::size_t slot, off_t length) {
    struct flock lock = lock_on(0, type, kNoteStart + static_cast<off_t>(slot) * kNoteSlot, length);
    checked(::fcntl(pipe.fd(), F_OFD_SETLK, &lock), "cannot lock the pipe");
  };
  set(F_UNLCK, 0, 0);
  text = text.substr(0, kLongestNote);
  // The first piece comes last, so that no reader finds a note that is yet to be finished.
  for (std::size_t slot = (text.size() + kBytesInSlot - 1) / kBytesInSlot; slot-- > 0;) {
    off_t piece = 0;
    text.copy(reinterpret_cast<char*>(&piece), kBytesInSlot, slot * kBytesInSlot);
    set(F_RDLCK, slot, piece);
  }
}

std::string note_on(const Descriptor& pipe) {
  std::string text;
  for (off_t slot = 0; text.size() < kLongestNote; ++slot) {
    struct flock lock = lock_on(0, F_WRLCK, kNoteStart + slot * kNoteSlot, 1);
    if (::fcntl(pipe.fd(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
      break;
    }
    text.append(reinterpret_cast<const char*>(&lock.l_len), kBytesInSlot);
  }
  return text.substr(0, text.find('\0'));
}

bool take_pipe(const Descriptor& pipe) {
  struct flock lock = lock_on(kRivalId + 1, F_WRLCK, 0, 1);
  return ::fcntl(pipe.fd(), F_OFD_SETLK, &lock) == 0;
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

// The kernel names any one lock in a range, so the ranges on both sides of that are searched in turn.
std::vector<std::uint64_t> receipted_routes(const Descriptor& pipe) {
  std::vector<std::uint64_t> ids;
  for (std::vector<std::pair<off_t, off_t>> ranges{{kRivalId + 2, kNoteStart / kReceipts}}; !ranges.empty();) {
    const auto [first, end] = ranges.back();
    ranges.pop_back();
    struct flock lock = lock_on(first, F_WRLCK, 0, (end - first) * kReceipts);
    if (first < end && ::fcntl(pipe.fd(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) {
      const off_t id = std::max(lock.l_start / kReceipts, first);
      ids.push_back(id);
      ranges.insert(ranges.end(), {{first, id}, {id + 1, end}});
    }
  }
  return ids;
}

}  // namespace tallycast::detector
