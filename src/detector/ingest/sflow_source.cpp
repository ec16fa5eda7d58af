// sFlow from a UDP socket.
#include <fmt/format.h>
#include <linux/sock_diag.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <set>
#include <utility>

#include "detector/ingest/sflow_exporter.hpp"
#include "detector/ingest/source.hpp"
#include "detector/ingest/text.hpp"
#include "runtime/descriptor.hpp"
#include "runtime/host_port.hpp"

namespace tallycast::ingest {
namespace {

/// The kernel lowers it to net.core.rmem_max.
constexpr int kSocketBufferBytes = 4 << 20;
/// More than the socket's buffer holds, so no backlog outlasts a pull. It stops a flood from holding the thread.
constexpr unsigned kMaxDatagramsPerPull = 16'384;
/// Past this many, an exporter's samples still count, but it is not followed.
constexpr std::size_t kMostExporters = 4096;
constexpr std::size_t kMostTroubles = 10;

using AddressInfo = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

AddressInfo parse_listen_address(const std::string& text) {
  const std::optional<HostPort> parts = HostPort::split(text);
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (!parts || getaddrinfo(parts->host.c_str(), std::to_string(parts->port).c_str(), &hints, &found) != 0) {
    throw Error(
        fmt::format("cannot listen for sFlow on {}: expected a numeric address and a port, such as "
                    "192.0.2.1:6343 or [2001:db8::1]:6343",
                    quote(text)));
  }
  return {found, &freeaddrinfo};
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

class SflowSource final : public Source {
 public:
  SflowSource(const SflowOptions& options, const addrinfo& local)
      : Source("sFlow on " + options.listen, options.inside),
        socket_(::socket(local.ai_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
        allowed_(options.exporters) {
    if (socket_.fd() < 0 ||
        ::setsockopt(socket_.fd(), SOL_SOCKET, SO_RCVBUF, &kSocketBufferBytes, sizeof kSocketBufferBytes) != 0 ||
        ::bind(socket_.fd(), local.ai_addr, local.ai_addrlen) != 0) {
      throw Error(fmt::format("cannot listen for sFlow on {}: {}", options.listen, last_system_error()));
    }
    for (const Prefix& exporter : allowed_) {
      if (exporter.length() == exporter.address().width()) {
        unheard_.insert(exporter.address());
      }
    }
    if (allowed_.empty()) {
      allowed_ = {Prefix::parse("127.0.0.0/8"), Prefix::parse("::1")};
    }
  }

  [[nodiscard]] std::uint32_t sampling() const override {
    std::uint32_t most = 1;
    for (const auto& [agent, exporter] : exporters_) {
      most = std::max(most, exporter.sampling());
    }
    return most;
  }

 private:
  void read(Time now, Tally& tally) override {
    const bool is_backlog = !std::exchange(started_, true);
    since_start_.begin(now);
    for (unsigned taken = 0; taken < kMaxDatagramsPerPull; ++taken) {
      sockaddr_in6 sender{};
      socklen_t sender_size = sizeof sender;
      const ssize_t size = ::recvfrom(socket_.fd(), buffer_.data(), buffer_.size(), 0,
                                      reinterpret_cast<sockaddr*>(&sender), &sender_size);
      if (size < 0) {
        break;
      }
      if (is_backlog) {
        ++tally.counters().skipped;
      } else {
        take(Bytes(buffer_).first(static_cast<std::size_t>(size)), address_of(sender), now, tally);
      }
    }
    (is_backlog ? tally.counters().skipped : tally.counters().dropped) += new_drops();
    std::erase_if(exporters_, [&](const auto& exporter) { return exporter.second.forgotten(now); });
    for (auto& [agent, exporter] : exporters_) {
      exporter.end_pull(now, tally);
    }
  }

  void take(Bytes bytes, const Address& sender, Time now, Tally& tally) {
    if (std::ranges::none_of(allowed_, [&](const Prefix& exporter) { return exporter.contains(sender); })) {
      ++tally.counters().refused;
      last_refused_ = sender;
      return;
    }
    std::optional<SflowDatagram> datagram = parse_sflow(bytes);
    tally.counters().malformed += !datagram || datagram->damaged ? 1 : 0;
    if (!datagram) {
      last_unreadable_ = sender;
      return;
    }
    unheard_.erase(sender);
    if (datagram->agent.address == Address{}) {
      datagram->agent.address = sender;
    }
    const bool followed = exporters_.size() < kMostExporters || exporters_.contains(datagram->agent);
    SflowExporter* const exporter = followed ? &exporters_[datagram->agent] : nullptr;
    if (followed && !exporter->admit(*datagram, bytes, now, tally)) {
      return;
    }
    for (const FlowSample& sample : datagram->samples) {
      tally.note_sampled(sample.rate);
      const Packet packet = unwrap(sample.packet, tally);
      tally.count(packet, sample.rate);
      if (followed) {
        exporter->note(packet.kind);
      }
    }
  }

  void add_troubles(Time now, std::vector<Trouble>& troubles) const override {
    // Anyone can send to the port, so strangers are a problem only while an exporter is missing.
    const bool someone_is_missing = exporters_.empty() || !unheard_.empty();
    if (someone_is_missing && last_refused_) {
      troubles.push_back(
          {"sflow_refused",
           fmt::format("sFlow from {} is refused. If that is your exporter, add it to the list of exporters.",
                       last_refused_->to_string())});
    } else if (someone_is_missing && last_unreadable_) {
      troubles.push_back(
          {"sflow_unreadable", fmt::format("What {} sends is not sFlow version 5. NetFlow and IPFIX are not supported.",
                                           last_unreadable_->to_string())});
    } else if (someone_is_missing && since_start_.overdue(now)) {
      troubles.push_back(
          {"sflow_silent",
           fmt::format("Nothing has come from {} for {}. Check the exporter's collector address, and the firewall.",
                       unheard_.empty() ? "any exporter" : unheard_.begin()->to_string(), name())});
    }
    for (const auto& [agent, exporter] : exporters_) {
      if (troubles.size() < kMostTroubles) {
        exporter.add_troubles(agent.address, now, troubles);
      }
    }
  }

  std::uint32_t new_drops() {
    std::array<std::uint32_t, SK_MEMINFO_VARS> info{};
    socklen_t size = sizeof info;
    if (::getsockopt(socket_.fd(), SOL_SOCKET, SO_MEMINFO, info.data(), &size) != 0) {
      return 0;
    }
    return info[SK_MEMINFO_DROPS] - std::exchange(drops_, info[SK_MEMINFO_DROPS]);
  }

  Descriptor socket_;
  std::vector<Prefix> allowed_;
  std::map<SflowAgent, SflowExporter> exporters_;
  /// Those of `allowed_` that are single addresses, and have sent nothing yet.
  std::set<Address> unheard_;
  Pulse since_start_;
  bool started_ = false;
  std::optional<Address> last_refused_;
  std::optional<Address> last_unreadable_;
  std::uint32_t drops_ = 0;
  std::array<std::uint8_t, 65'536> buffer_{};
};

}  // namespace

std::unique_ptr<Source> open_sflow(const SflowOptions& options) {
  return std::make_unique<SflowSource>(options, *parse_listen_address(options.listen));
}

}  // namespace tallycast::ingest
