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
#include <ranges>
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
/// Sub-agents at one input, and pairs of an agent and a sender at one replica.
constexpr std::size_t kMostExporters = 16'384;
constexpr std::size_t kMostGates = 16'384;
constexpr std::size_t kMostTroubles = 10;
constexpr Duration kPause = std::chrono::seconds(1);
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
        options_(options),
        allowed_(options.exporters.empty() ? std::vector{Prefix::parse("127.0.0.0/8"), Prefix::parse("::1")}
                                           : options.exporters) {
    const int on = 1;
    if (socket_.fd() < 0 ||
        ::setsockopt(socket_.fd(), SOL_SOCKET, SO_RCVBUF, &kSocketBufferBytes, sizeof kSocketBufferBytes) != 0 ||
        ::setsockopt(socket_.fd(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) != 0 ||
        ::bind(socket_.fd(), local.ai_addr, local.ai_addrlen) != 0) {
      throw Error(fmt::format("cannot listen for sFlow on {}: {}", options.listen, last_system_error()));
    }
    for (const Prefix& exporter : options.exporters) {
      if (exporter.length() == exporter.address().width()) {
        unheard_.insert(exporter.address());
      }
    }
  }

  [[nodiscard]] std::uint32_t sampling() const override {
    std::uint32_t most = 1;
    for (const auto& [origin, exporter] : exporters_) {
      most = is_left(origin) ? most : std::max(most, exporter.sampling());
    }
    return most;
  }

  [[nodiscard]] Duration interval(Time now) const override {
    Duration longest = options_.hold.value_or(kStandardHold);
    for (const auto& [origin, exporter] : exporters_) {
      longest = is_left(origin) ? longest : std::max(longest, exporter.shortest_interval(now));
    }
    return longest;
  }

  [[nodiscard]] int descriptor() const override { return socket_.fd(); }

 private:
  /// Routers that were configured from one template may all write the same agent address.
  struct Origin {
    SflowAgent agent;
    Address sender;
    friend auto operator<=>(const Origin&, const Origin&) = default;
  };
  using Exporters = std::map<Origin, SflowExporter>;

  void read(Time now, Tally& tally) override {
    const bool is_backlog = !std::exchange(started_, true);
    since_start_.begin(now);
    notice_pause(now, tally.gates());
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
        take(Bytes(buffer_).first(static_cast<std::size_t>(size)), {address_of(sender), sender.sin6_port},
             stamps.time_of(stamped).value_or(now), now, tally);
      }
    }
    (is_backlog ? tally.counters().skipped : tally.counters().dropped) += new_drops();
    if (now >= next_sweep_) {
      next_sweep_ = now + kSweepInterval;
      sweep(now, tally);
    }
  }

  void sweep(Time now, Tally& tally) {
    ExporterGates& gates = tally.gates();
    left_.clear();
    for (auto& [origin, exporter] : exporters_) {
      exporter.sweep(now, tally);
      const auto gate = gates.find({origin.agent.address, origin.sender});
      if (gate != gates.end() && gate->second.state() == ExporterGate::State::kShut) {
        left_.insert(origin);
      }
      if (exporter.forgotten(now) && std::ranges::count(allowed_, Prefix(origin.sender, origin.sender.width())) != 0) {
        unheard_.insert(origin.sender);
      }
    }
    std::erase_if(exporters_, [now](const auto& exporter) { return exporter.second.forgotten(now); });
    std::erase_if(gates, [now](const auto& gate) {
      return now - gate.second.heard().last.value_or(now) > kExporterRemembered && !gate.second.holds_counts();
    });
  }

  void take(Bytes bytes, const SflowArrival::Socket& socket, Time arrival, Time now, Tally& tally) {
    if (arrival - now > kPause) {
      notice_pause(arrival, tally.gates());
    }
    const Address& sender = socket.address;
    if (std::ranges::none_of(allowed_, [&](const Prefix& prefix) { return prefix.contains(sender); })) {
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
    const std::uint64_t hash = datagram->sequence != 0 ? hash_of(bytes) : 0;
    count({std::move(*datagram), socket, hash, arrival}, now, tally);
  }

  void count(SflowArrival arrival, Time now, Tally& tally) {
    const Origin origin{arrival.datagram.agent, arrival.sender.address};
    auto exporter = exporters_.find(origin);
    const bool is_known = exporter != exporters_.end();
    // Each input follows the numbers of what it gets. What two of them get is told apart by its samples.
    if (arrival.hash != 0 &&
        tally.recent_datagrams().exchange(arrival.hash ^ reinterpret_cast<std::uintptr_t>(this), {}) &&
        !(is_known && exporter->second.has_sent_anew(arrival, now))) {
      ++tally.counters().duplicates;
      if (is_known) {
        exporter->second.note_copy(now);
      }
      return;
    }
    // A replica that gets only an exporter's counters must not become its owner.
    const bool has_samples = !arrival.datagram.samples.empty();
    ExporterGate* const gate =
        has_samples ? gate_of({origin.agent.address, origin.sender}, now, tally.gates()) : nullptr;
    const bool lacks_gate = has_samples && gate == nullptr;
    exporter = is_known || lacks_gate ? exporter : place(origin, arrival);
    if (lacks_gate || exporter == exporters_.end()) {
      ++tally.counters().refused;
      crowded_.note(now);
    } else if (exporter->second.count(arrival, now, gate, unwrapper(), tally)) {
      std::ranges::for_each(namesakes(origin.agent), [now](auto& other) { other.second.doubt_moves(now); });
    }
  }

  std::ranges::subrange<Exporters::iterator> namesakes(const SflowAgent& agent) {
    return {exporters_.lower_bound({agent, {}}),
            exporters_.upper_bound({agent, Address::ipv6(UINT64_MAX, UINT64_MAX)})};
  }

  /// After a change of route, an exporter may send from another of its addresses. Gives the end if there is no room.
  Exporters::iterator place(const Origin& origin, const SflowArrival& arrival) {
    const auto others = namesakes(origin.agent);
    const auto moved = std::ranges::find_if(others, [&](auto& other) { return other.second.is_continued_by(arrival); });
    if (moved == others.end()) {
      return exporters_.size() < kMostExporters ? exporters_.try_emplace(origin, options_).first : exporters_.end();
    }
    auto node = exporters_.extract(moved);
    node.key() = origin;
    return exporters_.insert(std::move(node)).position;
  }

  /// Null if there is no room.
  ExporterGate* gate_of(const ExporterName& name, Time now, ExporterGates& gates) const {
    if (const auto found = gates.find(name); found != gates.end()) {
      return &found->second;
    }
    using enum ExporterGate::State;
    const ExporterGate::State state = options_.is_contested ? kWaiting : kOpen;
    gates.has_question = true;
    return gates.size() < kMostGates ? &gates.try_emplace(name, state, now).first->second : nullptr;
  }

  /// An operator may have taken exporters from a replica that stood still. `time` is one at which it runs again.
  void notice_pause(Time time, ExporterGates& gates) {
    if (time - std::exchange(ran_, std::max(ran_.value_or(time), time)).value_or(time) > kPause &&
        options_.is_contested) {
      for (auto& [name, gate] : gates) {
        gate.doubt(time);
        gates.has_question = true;
      }
    }
  }

  /// Its owner reports on it.
  [[nodiscard]] bool is_left(const Origin& origin) const { return left_.contains(origin); }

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
    if (crowded_.at(now)) {
      troubles.push_back(
          {"sflow_refused",
           fmt::format("Over {} exporters send {}, and the rest are refused. Share them among more replicas.",
                       kMostExporters, name())});
    }
    for (const auto& [origin, exporter] : exporters_) {
      const std::size_t before = troubles.size();
      if (before < kMostTroubles && !is_left(origin) && (exporter.has_sampled() || !has_sampling_part(origin))) {
        exporter.add_troubles("The sFlow exporter " + origin.agent.address.to_string(), now, troubles);
      }
      for (std::size_t i = before; i < troubles.size() && origin.sender != origin.agent.address; ++i) {
        troubles[i].sentence += fmt::format(" It sends from {}.", origin.sender.to_string());
      }
    }
  }

  /// An agent may divide its work among sub-agents, of which some send only counters.
  [[nodiscard]] bool has_sampling_part(const Origin& origin) const {
    return std::any_of(
        exporters_.lower_bound({{origin.agent.address, 0}, origin.sender}),
        exporters_.upper_bound({{origin.agent.address, UINT32_MAX}, origin.sender}),
        [&](const auto& part) { return part.first.sender == origin.sender && part.second.has_sampled(); });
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
  SflowOptions options_;
  std::vector<Prefix> allowed_;
  Exporters exporters_;
  /// Those that another replica owned at the last sweep.
  std::set<Origin> left_;
  Lately crowded_;
  std::optional<Time> ran_;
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
