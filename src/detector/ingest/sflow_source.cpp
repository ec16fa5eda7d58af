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
/// Past this many, an exporter's samples still count, but it shares its record with the others past it.
constexpr std::size_t kMostExporters = 4096;
constexpr std::size_t kMostTroubles = 10;
/// An exporter that was sending before the start has been heard by then.
constexpr Duration kFirstBatches = std::chrono::milliseconds(1250);
constexpr Duration kSweepInterval = std::chrono::milliseconds(100);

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
        allowed_(options.exporters),
        shared_before_(options.shared),
        may_all_be_shared_(options.may_all_be_shared) {
    const int on = 1;
    if (socket_.fd() < 0 ||
        ::setsockopt(socket_.fd(), SOL_SOCKET, SO_RCVBUF, &kSocketBufferBytes, sizeof kSocketBufferBytes) != 0 ||
        ::setsockopt(socket_.fd(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) != 0 ||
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
    for (const auto& [origin, exporter] : exporters_) {
      most = std::max(most, exporter.sampling());
    }
    return most;
  }

  [[nodiscard]] Duration hold(Time now) const override {
    Duration longest{};
    for (const auto& [origin, exporter] : exporters_) {
      longest = std::max(longest, exporter.hold(now));
    }
    return longest;
  }

  [[nodiscard]] int descriptor() const override { return socket_.fd(); }

  void add_prints(Time now, Shown& shown) const override {
    for (const auto& [origin, exporter] : exporters_) {
      exporter.add_prints(now, shown);
    }
  }

  void yield_to(const Standing& standing, Time asked) override {
    for (auto& [origin, exporter] : exporters_) {
      exporter.yield_to(standing, asked);
    }
  }

  void add_shared(std::set<Print>& names) const override {
    std::set<Print> unheard = shared_before_;
    for (const auto& [origin, exporter] : exporters_) {
      unheard.erase(origin.name());
      if (exporter.is_shared()) {
        names.insert(origin.name());
      }
    }
    names.merge(unheard);
  }

 private:
  /// Routers that were configured from one template may all write the same agent address.
  struct Origin {
    Address sender;
    SflowAgent agent;
    /// An exporter may use another sender or sub-agent for each replica.
    [[nodiscard]] Print name() const { return agent.address.hash(); }
    friend auto operator<=>(const Origin&, const Origin&) = default;
  };

  void read(Time now, Tally& tally) override {
    const bool is_backlog = !std::exchange(started_, true);
    since_start_.begin(now);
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
        const auto stamp = load<timespec>(control, CMSG_LEN(0));
        const Duration stamped = std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec);
        take(Bytes(buffer_).first(static_cast<std::size_t>(size)), address_of(sender),
             stamps.time_of(stamped).value_or(now), now, tally);
      }
    }
    (is_backlog ? tally.counters().skipped : tally.counters().dropped) += new_drops();
    if (now >= next_sweep_) {
      next_sweep_ = now + kSweepInterval;
      for (auto& [origin, exporter] : exporters_) {
        exporter.sweep(now, tally);
        if (exporter.forgotten(now) &&
            std::ranges::count(allowed_, Prefix(origin.sender, origin.sender.width())) != 0) {
          unheard_.insert(origin.sender);
        }
      }
      std::erase_if(exporters_, [&](const auto& exporter) { return exporter.second.forgotten(now); });
    }
  }

  void take(Bytes bytes, const Address& sender, Time arrival, Time now, Tally& tally) {
    if (std::ranges::none_of(allowed_, [&](const Prefix& exporter) { return exporter.contains(sender); })) {
      ++tally.counters().refused;
      last_refused_ = sender;
      return;
    }
    std::optional<SflowDatagram> datagram = parse_sflow(bytes);
    tally.counters().malformed += !datagram || datagram->lacking != 0 ? 1 : 0;
    if (!datagram) {
      unreadable_count_ = unreadable_.at(now) ? unreadable_count_ + 1 : 1;
      unreadable_sender_ = sender;
      unreadable_.note(now);
      return;
    }
    if (sender == unreadable_sender_ && unreadable_count_ < kEnoughToJudge) {
      unreadable_sender_.reset();
    }
    unheard_.erase(sender);
    if (datagram->agent.address.high == 0 && datagram->agent.address.low == 0) {
      datagram->agent.address = sender;
    }
    // A twin can be found only by the prints of a sender that numbers its datagrams.
    if (may_all_be_shared_ && since_start_.quiet_for(now) < kFirstBatches && datagram->sequence != 0 &&
        shared_before_.size() < kMostExporters) {
      shared_before_.insert(Origin{sender, datagram->agent}.name());
    }
    exporter_of({sender, datagram->agent}).count(*datagram, bytes, arrival, now, unwrapper(), tally);
  }

  SflowExporter& exporter_of(Origin origin) {
    if (const auto found = exporters_.find(origin); found != exporters_.end()) {
      return found->second;
    }
    origin = exporters_.size() < kMostExporters ? origin : Origin{};
    const Sharing sharing(origin.name(), shared_before_.contains(origin.name()));
    return exporters_.try_emplace(origin, origin.name() + (2 * origin.sender.hash()), sharing).first->second;
  }

  void add_troubles(Time now, std::vector<Trouble>& troubles) const override {
    // Anyone can send to the port, so strangers are a problem only while an exporter is missing.
    const bool someone_is_missing = exporters_.empty() || !unheard_.empty();
    if (unreadable_sender_ && (someone_is_missing || unreadable_.at(now))) {
      troubles.push_back(
          {"sflow_unreadable", fmt::format("What {} sends is not sFlow version 5. NetFlow and IPFIX are not supported.",
                                           unreadable_sender_->to_string())});
    } else if (someone_is_missing && last_refused_) {
      troubles.push_back(
          {"sflow_refused",
           fmt::format("sFlow from {} is refused. If that is your exporter, add it to the list of exporters.",
                       last_refused_->to_string())});
    } else if (someone_is_missing && since_start_.overdue(now)) {
      troubles.push_back(
          {"sflow_silent",
           fmt::format("Nothing has come from {} for {}. Check the exporter's collector address, and the firewall.",
                       unheard_.empty() ? "any exporter" : unheard_.begin()->to_string(), name())});
    }
    for (const auto& [origin, exporter] : exporters_) {
      const std::size_t before = troubles.size();
      if (before < kMostTroubles && (exporter.has_sampled() || !has_sampling_part(origin))) {
        exporter.add_troubles("The sFlow exporter " + origin.agent.address.to_string(), now, troubles);
      }
      for (std::size_t i = before; i < troubles.size() && origin.sender != origin.agent.address; ++i) {
        troubles[i].sentence += fmt::format(" It sends from {}.", origin.sender.to_string());
      }
    }
  }

  /// An agent may divide its work among sub-agents, of which some send only counters.
  [[nodiscard]] bool has_sampling_part(const Origin& origin) const {
    return std::any_of(exporters_.lower_bound({origin.sender, {origin.agent.address, 0}}),
                       exporters_.upper_bound({origin.sender, {origin.agent.address, UINT32_MAX}}),
                       [](const auto& part) { return part.second.has_sampled(); });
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
  std::set<Print> shared_before_;
  bool may_all_be_shared_;
  std::map<Origin, SflowExporter> exporters_;
  /// Those of `allowed_` that are single addresses, and have sent nothing yet, or for a day.
  std::set<Address> unheard_;
  Pulse since_start_;
  bool started_ = false;
  std::optional<Address> last_refused_;
  /// The last listed sender of something other than sFlow version 5, and how much of that has come lately.
  std::optional<Address> unreadable_sender_;
  std::uint64_t unreadable_count_ = 0;
  Lately unreadable_;
  Time next_sweep_;
  std::uint32_t drops_ = 0;
  std::array<std::uint8_t, 65'536> buffer_{};
};

}  // namespace

std::unique_ptr<Source> open_sflow(const SflowOptions& options) {
  return std::make_unique<SflowSource>(options, *parse_listen_address(options.listen));
}

}  // namespace tallycast::ingest
