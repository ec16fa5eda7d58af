#include "detector/inputs/exporter_source.hpp"

#include <fmt/format.h>
#include <linux/sock_diag.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "detector/inputs/datagram_mark.hpp"
#include "detector/prefixes/text.hpp"
#include "runtime/config/host_port.hpp"

namespace tallycast::detector {
namespace {

/// The kernel lowers it to net.core.rmem_max.
constexpr int kSocketBufferBytes = 4 << 20;
/// More than the socket's buffer holds, so no backlog outlasts a pull. It stops a flood from holding the thread.
constexpr unsigned kMaxDatagramsPerPull = 16'384;
constexpr Duration kExporterSweepInterval = std::chrono::milliseconds(100);

Descriptor listen_on(const std::string& text, std::string_view protocol, bool may_be_in_use = false) {
  const std::optional<HostPort> parts = HostPort::split(text);
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (!parts || getaddrinfo(parts->host.c_str(), std::to_string(parts->port).c_str(), &hints, &found) != 0) {
    throw Error(
        fmt::format("cannot listen for {} on {}: expected a numeric address and a port, such as "
                    "192.0.2.1:6343 or [2001:db8::1]:6343",
                    protocol, quote(text)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> local(found, &freeaddrinfo);
  Descriptor socket(::socket(local->ai_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int on = 1;
  if (socket.fd() < 0 ||
      ::setsockopt(socket.fd(), SOL_SOCKET, SO_RCVBUF, &kSocketBufferBytes, sizeof kSocketBufferBytes) != 0 ||
      ::setsockopt(socket.fd(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) != 0 ||
      (::bind(socket.fd(), local->ai_addr, local->ai_addrlen) != 0 && (errno != EADDRINUSE || !may_be_in_use))) {
    throw Error(fmt::format("cannot listen for {} on {}: {}", protocol, text, last_system_error()));
  }
  return socket;
}

/// An IPv6 socket shows IPv4 senders as mapped addresses, and those are turned back.
Address address_of(const sockaddr_in6& sender) {
  if (sender.sin6_family == AF_INET) {
    sockaddr_in ipv4{};
    std::memcpy(&ipv4, &sender, sizeof ipv4);
    return Address::ipv4(ntohl(ipv4.sin_addr.s_addr));
  }
  const Bytes bytes(sender.sin6_addr.s6_addr);
  return IN6_IS_ADDR_V4MAPPED(&sender.sin6_addr) ? ipv4_at(bytes, 12) : ipv6_at(bytes, 0);
}

/// The same in every process.
std::uint32_t digest_of(const ExporterSocket& socket) {
  return static_cast<std::uint32_t>(Address::ipv6(socket.address.hash(), socket.port).hash());
}

}  // namespace

void try_listening(const ExporterOptions& options, bool holds_port) {
  listen_on(options.listen, "exporters", holds_port);
}

ExporterSource::ExporterSource(const Protocol& protocol, const ExporterOptions& options)
    : Source(fmt::format("{} on {}", protocol.name, options.listen), options.inside),
      protocol_(protocol),
      socket_(listen_on(options.listen, protocol.name)),
      options_(options) {}

void ExporterSource::set_options(const ExporterOptions& options) {
  options_ = options;
  redeclare();
}

void ExporterSource::read(Time now, TrafficTally& tally) {
  const bool is_backlog = !std::exchange(started_, true);
  tally.gates().note_running(now);
  tally.take_decided();
  Stamps stamps;
  for (unsigned taken = 0; taken < kMaxDatagramsPerPull; ++taken) {
    sockaddr_in6 sender{};
    iovec part{buffer_.data(), buffer_.size()};
    std::array<std::uint8_t, CMSG_SPACE(sizeof(timespec))> control{};
    msghdr message{&sender, sizeof sender, &part, 1, control.data(), control.size(), 0};
    const ssize_t size = ::recvmsg(socket_.fd(), &message, 0);
    if (size < 0) {
      break;
    }
    if (is_backlog) {
      ++tally.counters().skipped;
    } else {
      const auto stamp = load_big_endian<timespec>(control, CMSG_LEN(0));
      const Duration stamped = std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec);
      admit(Bytes(buffer_).first(static_cast<std::size_t>(size)), {address_of(sender), sender.sin6_port},
            stamps.time_of(stamped).value_or(now), now, tally);
    }
  }
  const std::uint64_t drops = new_drops();
  (is_backlog ? tally.counters().skipped : tally.counters().dropped) += drops;
  if (drops != 0 && !is_backlog) {
    tally.sampler().note_loss(now, now);
  }
  if (now >= next_sweep_) {
    next_sweep_ = now + kExporterSweepInterval;
    for (const Router& router : options_.routers->all()) {
      if (tally.gates().is_counted_here(router.name)) {
        left_.erase(router.name);
      } else {
        left_.insert(router.name);
      }
    }
    sweep(now, tally);
  }
}

void ExporterSource::admit(Bytes bytes, const ExporterSocket& socket, Time arrival, Time now, TrafficTally& tally) {
  // A pause may begin within a pull, and a pull that is only long is none.
  tally.gates().note_running(std::max(now, Clock::now()));
  const std::optional<DatagramHeader> header = read_header(options_.protocol, bytes);
  const Sender sender{socket.address, header ? header->agent : std::nullopt};
  const Router* const router = options_.routers->find(sender);
  tally.survey().hear({options_.protocol, socket.address, socket.port, bytes, router != nullptr}, now,
                      [&tally](const Address& address) { return tally.tracks(address); });
  if (router == nullptr || (header && router->protocol() != options_.protocol)) {
    ++tally.counters().refused;
    // Anyone can send to the port, so only what looks like a router's is worth a report.
    if (header) {
      tally.gates().note_stranger(sender, options_.protocol, now);
    }
  } else if (!header || !take({bytes, socket, arrival, *router,
                               tally.gates().hear(sender, {header->mark, arrival, digest_of(socket)})},
                              now, tally)) {
    ++tally.counters().malformed;
    unreadable_count_ = unreadable_.at(now) ? unreadable_count_ + 1 : 1;
    unreadable_sender_ = sender.from;
    unreadable_.note(now);
  } else if (sender.from == unreadable_sender_ && unreadable_count_ < kEnoughToJudge) {
    unreadable_sender_.reset();
  }
}

void ExporterSource::add_unreadable(Time now, std::vector<InputTrouble>& troubles) const {
  if (unreadable_sender_ && unreadable_.at(now)) {
    troubles.push_back({protocol_.unreadable_cause,
                        fmt::format("What {} sends is not {}", unreadable_sender_->to_string(), protocol_.expected),
                        unreadable_.goes_on(now)});
  }
}

std::uint32_t ExporterSource::new_drops() {
  std::array<std::uint32_t, SK_MEMINFO_VARS> info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket_.fd(), SOL_SOCKET, SO_MEMINFO, info.data(), &size) != 0) {
    return 0;
  }
  return info[SK_MEMINFO_DROPS] - std::exchange(drops_, info[SK_MEMINFO_DROPS]);
}

}  // namespace tallycast::detector
