#include "runtime/net/udp.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/udp.h>

#include <algorithm>
#include <ranges>

#include "protocol/base/early_room.hpp"
#include "protocol/exact/shards/shard_map.hpp"
#include "runtime/config/host_port.hpp"
#include "runtime/net/interposer.hpp"

namespace tallycast {
namespace {

/// The kernel caps it at net.core.rmem_max and net.core.wmem_max.
constexpr int kSocketBufferBytes = 16 << 20;
constexpr std::size_t kMostMessages = 1024;
/// An Outbox spends this much padding in a flush to save sends, and after that one part in so many of a datagram.
constexpr std::size_t kFreePadding = 2 * kMaxDatagram;
constexpr std::size_t kPaddedPart = 16;
/// A train of up to this size is copied if it has to be, to take another frame.
constexpr std::size_t kLightTrain = 16 * kMaxDatagram;
/// How many of its latest runs an Outbox searches for one that a frame can join.
constexpr std::size_t kOpenRuns = 8;
constexpr int kExpeditedForwarding = 46 << 2;
/// The highest that needs no privilege.
constexpr int kInteractivePriority = 6;

sockaddr_in parse_address(const std::string& text, Role role, std::size_t id) {
  const sockaddr_in address = HostPort::split(text).value_or(HostPort{}).socket_address();
  if (address.sin_addr.s_addr == 0) {
    throw Error(fmt::format("the address of {} {} must be like 192.0.2.1:7400, not \"{}\"", name_of(role), id, text));
  }
  return address;
}

std::uint64_t key_of(const sockaddr_in& address) {
  return (std::uint64_t{address.sin_addr.s_addr} << 16U) | address.sin_port;
}

void set_option(const Descriptor& socket, int level, int option, int value) {
  checked(setsockopt(socket.fd(), level, option, &value, sizeof value),
          "cannot set a socket option (Linux 5.14 is needed)");
}

Descriptor open_for_sending() {
  Descriptor made(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a UDP socket"));
  made.close_on_fork();
  set_option(made, SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  // Routers may fragment, so that a narrow path whose ICMP is filtered does not swallow every full datagram.
  set_option(made, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  return made;
}

/// The mark also keeps a receiver's network card from joining the two lanes' datagrams.
void expedite(const Descriptor& socket) {
  set_option(socket, IPPROTO_IP, IP_TOS, kExpeditedForwarding);
  set_option(socket, SOL_SOCKET, SO_PRIORITY, kInteractivePriority);
}

void prepare_for_receiving(const Descriptor& socket, int bytes = kSocketBufferBytes) {
  set_option(socket, SOL_SOCKET, SO_RCVBUF, bytes);
  // With CAP_NET_ADMIN the cap does not apply. Without, this does nothing.
  setsockopt(socket.fd(), SOL_SOCKET, SO_RCVBUFFORCE, &bytes, sizeof bytes);
  set_option(socket, SOL_SOCKET, SO_RXQ_OVFL, 1);
  set_option(socket, SOL_UDP, UDP_GRO, 1);
}

/// The kernel only reads through it.
iovec piece_of(Bytes bytes) { return {const_cast<std::uint8_t*>(bytes.data()), bytes.size()}; }
Bytes bytes_of(const iovec& piece) { return {static_cast<const std::uint8_t*>(piece.iov_base), piece.iov_len}; }

/// Connecting a UDP socket sends nothing. Returns the largest size if there is no route yet.
std::size_t mtu_of_route(sockaddr_in from, const sockaddr_in& to) {
  from.sin_port = 0;
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  int mtu = 0;
  socklen_t size = sizeof mtu;
  const bool known = probe.fd() >= 0 && bind(probe.fd(), reinterpret_cast<const sockaddr*>(&from), sizeof from) == 0 &&
                     connect(probe.fd(), reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0 &&
                     getsockopt(probe.fd(), IPPROTO_IP, IP_MTU, &mtu, &size) == 0;
  return known ? static_cast<std::size_t>(mtu) : SIZE_MAX;
}

}  // namespace

Socket::Socket(const Cluster& cluster, NodeId self, std::uint8_t shard, bool fast_publishes)
    : self_(self),
      shards_(cluster.shards),
      datagram_bytes_(cluster.tuning.datagram_bytes),
      addresses_(kNodeIds * shards_) {
  std::ranges::for_each(addresses_, [this](auto& address) { address = &learned_.front(); });
  learn(cluster);
  own_ = address_of(self, shard);
  const std::vector<NodeSpec>& nodes = cluster.nodes(role_of(self));
  const std::size_t id = index_of(self) + (is_sharded(role_of(self)) ? nodes.size() / cluster.shards * shard : 0);
  // The other two go on saving while one witness pauses, and repair is far slower than reading a backlog.
  const std::size_t backlog = role_of(self) == Role::kWitness ? early_room(cluster.tuning.witness_retain_bytes) : 0;
  prepare_for_receiving(queues_.emplace_back(open_for_sending()),
                        std::max(kSocketBufferBytes, static_cast<int>(backlog)));
  expedite(queues_.front());
  checked(bind(fd(), reinterpret_cast<const sockaddr*>(&own_), sizeof(sockaddr_in)),
          fmt::format("{} {} cannot listen on {}", name_of(role_of(self)), id, nodes[id].address));
  if (is_fabric(self)) {
    open_further_queues(SwitchQueues::kStrangers);
  } else if (role_of(self) != Role::kWitness) {
    const Queue last_of_replica = fast_publishes ? Queue::kReplies : Queue::kCanWait;
    open_further_queues(role_of(self) == Role::kReplica ? last_of_replica : Queue::kFast);
  }
  look_at_routes(SIZE_MAX);
}

std::uint16_t Socket::route_bytes() const {
  const std::size_t mtu = route_mtu_;
  return static_cast<std::uint16_t>(mtu == SIZE_MAX ? kMaxDatagram
                                                    : std::min<std::size_t>(mtu - kNetworkOverhead, UINT16_MAX));
}

void Socket::look_at_routes(std::size_t most) const {
  const std::scoped_lock lock(looking_);
  // Nodes of one host are usually listed together.
  for (in_addr_t last = 0; looked_at_ < addresses_.size() && most > 0; ++looked_at_) {
    const sockaddr_in& address = *addresses_[looked_at_].load(std::memory_order_acquire);
    if (address.sin_family != 0 && std::exchange(last, address.sin_addr.s_addr) != address.sin_addr.s_addr) {
      least_mtu_ = std::min(least_mtu_, mtu_of_route(own_, address));
      --most;
    }
  }
  if (looked_at_ < addresses_.size()) {
    route_mtu_ = std::min<std::size_t>(route_mtu_, least_mtu_);
  } else {
    route_mtu_ = std::exchange(least_mtu_, SIZE_MAX);
    looked_at_ = 0;
  }
}

Socket::~Socket() = default;

/// The first socket was bound without sharing its address, so a second run of the node still finds it taken.
void Socket::open_further_queues(Queue last) {
  set_option(queues_.front(), SOL_SOCKET, SO_REUSEPORT, 1);
  while (queues_.size() <= raw(last)) {
    const Descriptor& further = queues_.emplace_back(open_for_sending());
    prepare_for_receiving(further);
    set_option(further, SOL_SOCKET, SO_TIMESTAMPNS, 1);
    set_option(further, SOL_SOCKET, SO_REUSEPORT, 1);
    checked(bind(further.fd(), reinterpret_cast<const sockaddr*>(&own_), sizeof(sockaddr_in)),
            "cannot open a second socket");
  }
  steer();
}

void Socket::steer() const {
  std::vector<sockaddr_in> peers;
  for (std::size_t slot = 0; slot < kNodeIds * shards_; ++slot) {
    const sockaddr_in& address = *addresses_[slot];
    if (address.sin_family != 0 && (is_fabric(self_) || is_fabric(static_cast<NodeId>(slot % kNodeIds)))) {
      peers.push_back(address);
    }
  }
  std::vector<sock_filter> steps =
      is_fabric(self_) ? switch_steering_program(peers) : steering_program(queues_.size(), peers);
  const sock_fprog program{static_cast<std::uint16_t>(steps.size()), steps.data()};
  checked(setsockopt(fd(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program), "cannot steer datagrams");
}

void Socket::learn(const Cluster& cluster) {
  struct News {
    NodeId node;
    std::size_t slot;
    sockaddr_in address;
    std::string_view text;
  };
  auto known = nodes_;
  std::vector<News> news;
  for (const Role role : kAllRoles) {
    const std::vector<NodeSpec>& nodes = cluster.nodes(role);
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const auto [node, shards] = place_of(cluster, role, index);
      const sockaddr_in address = parse_address(nodes[index].address, role, index);
      if (const std::uint64_t old = key_of(address_of(node, shards.front())); old != key_of(address)) {
        if (known.erase(old) != 0 && old == key_of(own_)) {
          throw Error("a running node cannot change its own address");
        }
        news.push_back({node, slot_of(node, shards.front()), address, nodes[index].address});
      }
    }
  }
  for (const News& one : news) {
    if (!known.emplace(key_of(one.address), one.node).second) {
      throw Error(fmt::format("two nodes have the address {}", one.text));
    }
  }
  for (const News& one : news) {
    addresses_[one.slot] = &learned_.emplace_back(one.address);
  }
  nodes_ = std::move(known);
  if (queues_.size() > 1 && !news.empty()) {
    steer();
  }
}

void Socket::interpose(std::unique_ptr<Interposer> interposer) const {
  if (Interposer* none = nullptr; interposer_.compare_exchange_strong(none, interposer.get())) {
    owned_interposer_ = std::move(interposer);
  }
}

void Socket::time_arrivals() const {
  for (const Descriptor& queue : queues_) {
    set_option(queue, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  }
}

Descriptor Socket::open_sender(Queue lane) const {
  Descriptor sender = open_for_sending();
  if (lane == Queue::kFast) {
    expedite(sender);
  }
  const auto* const own = reinterpret_cast<const sockaddr*>(&own_);
  // The address is open to sharing only for this moment, so a second run of the node still finds it taken.
  const auto share_address = [this](int shared) {
    for (const Descriptor& queue : queues_) {
      set_option(queue, SOL_SOCKET, SO_REUSEADDR, shared);
    }
  };
  share_address(1);
  set_option(sender, SOL_SOCKET, SO_REUSEADDR, 1);
  const int bound = bind(sender.fd(), own, sizeof(sockaddr_in));
  share_address(0);
  checked(bound, "cannot open a second socket");
  // Connected to itself, it is given no other node's datagrams, and can still send anywhere.
  checked(connect(sender.fd(), own, sizeof(sockaddr_in)), "cannot open a second socket");
  // Without this the kernel calls a send that the queue dropped a success. Being connected, it gets no ICMP errors.
  set_option(sender, IPPROTO_IP, IP_RECVERR, 1);
  return sender;
}

std::optional<NodeId> Socket::node_at(const sockaddr_in& address) const {
  const auto found = nodes_.find(key_of(address));
  return found == nodes_.end() ? std::nullopt : std::optional(found->second);
}

std::size_t Socket::buffer_bytes(int option) const {
  int doubled = 0;
  socklen_t size = sizeof doubled;
  getsockopt(fd(), SOL_SOCKET, option, &doubled, &size);
  return static_cast<std::size_t>(doubled / 2);
}

SendBatch::SendBatch(const Socket& socket, const Descriptor& sender) : socket_(&socket), fd_(sender.fd()) {
  int service = 0;
  socklen_t size = sizeof service;
  expedites_ = getsockopt(fd_, IPPROTO_IP, IP_TOS, &service, &size) == 0 && service == kExpeditedForwarding;
}

void SendBatch::add(NodeId to, Bytes train, std::size_t segment) {
  datagrams_ += train.size() > segment ? (train.size() + segment - 1) / segment : 1;
  if (Interposer* between = socket_->interposer(); between != nullptr && between->impairs_sending()) [[unlikely]] {
    between->send(to, train, segment);
  } else {
    add_unimpaired(to, train, segment);
  }
}

void SendBatch::add_unimpaired(NodeId to, Bytes train, std::size_t segment) {
  const sockaddr_in& address = socket_->address_for(to, train);
  if (address.sin_family == 0) {
    return;
  }
  Parts& parts = parts_.emplace_back(Parts{{piece_of(train)}, segment});
  msghdr& message = messages_.emplace_back().msg_hdr;
  message = {.msg_name = const_cast<sockaddr_in*>(&address), .msg_namelen = sizeof address, .msg_iovlen = 1};
  const auto note = [&](int level, int option, auto value) {
    const cmsghdr header{CMSG_LEN(sizeof value), level, option};
    std::memcpy(&parts.control[message.msg_controllen], &header, sizeof header);
    std::memcpy(&parts.control[message.msg_controllen + CMSG_LEN(0)], &value, sizeof value);
    message.msg_controllen += CMSG_SPACE(sizeof value);
  };
  if (train.size() > segment) {
    note(SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(segment));
  }
  // This lowers the priority too.
  if (expedites_ && !Frame::is_for_fast_lane(train)) {
    note(IPPROTO_IP, IP_TOS, 0);
  }
  if (messages_.size() > 1 && train.size() > segment && role_of(to) == Role::kReplica) {
    take_riders();
  }
}

void SendBatch::take_riders() {
  static constexpr std::array<std::uint8_t, kMaxDatagram> kPadding{};
  Parts& parts = parts_.back();
  msghdr& message = messages_.back().msg_hdr;
  const Bytes pages = bytes_of(parts.pieces.front());
  const Delivery riders{.bytes = bytes_of(parts_.rbegin()[1].pieces.front()), .segment = parts_.rbegin()[1].segment};
  const msghdr& before = messages_.rbegin()[1].msg_hdr;
  const auto is_of = [](Bytes train, Kind kind) { return train.size() >= kHeaderBytes && Frame(train).kind() == kind; };
  if (before.msg_name != message.msg_name || before.msg_iovlen > 1 || !is_of(pages, Kind::kRollup) ||
      !is_of(riders.bytes, Kind::kDigest) || riders.segment > parts.segment || parts.segment > kPadding.size()) {
    return;
  }
  const std::size_t count = (riders.bytes.size() + riders.segment - 1) / riders.segment;
  if (count > kMostRiders || pages.size() > (Train::most_datagrams(parts.segment) - count) * parts.segment) {
    return;
  }
  message.msg_iovlen = 0;
  riders.for_each([&](Bytes rider) {
    parts.pieces.at(message.msg_iovlen++) = piece_of(rider);
    parts.pieces.at(message.msg_iovlen++) = piece_of(Bytes(kPadding).first(parts.segment - rider.size()));
  });
  parts.pieces.at(message.msg_iovlen++) = piece_of(pages);
  messages_.erase(messages_.end() - 2);
  parts_.erase(parts_.end() - 2);
}

bool SendBatch::retry(const msghdr& message, std::size_t segment, int flags) const {
  if (errno == EAGAIN) {
    socket_->note_full();
    // Updates that wait for a narrow link have filled the sender. The first socket sends nothing else.
    return Frame::is_for_fast_lane(bytes_of(*message.msg_iov)) && sendmsg(socket_->fd(), &message, flags) >= 0;
  }
  if (errno == ENOBUFS) {
    socket_->note_queue_drop();
  }
  // The kernel will not segment a train whose datagrams exceed the route's MTU (EMSGSIZE, or EINVAL in older kernels),
  // or that leaves through IPsec or, in older kernels, a device without checksum offload (EIO).
  const std::span pieces(message.msg_iov, message.msg_iovlen);
  if (pieces.back().iov_len <= segment || (errno != EMSGSIZE && errno != EINVAL && errno != EIO)) {
    return false;
  }
  bool all_sent = true;
  for (std::size_t index = 0; index < pieces.size(); index += 2) {
    Delivery{.bytes = bytes_of(pieces[index]), .segment = segment}.for_each([&](Bytes datagram) {
      all_sent = all_sent && sendto(fd_, datagram.data(), datagram.size(), flags,
                                    static_cast<const sockaddr*>(message.msg_name), message.msg_namelen) >= 0;
    });
  }
  return all_sent;
}

std::size_t SendBatch::send(int flags) {
  if (datagrams_ > 0) {
    socket_->datagrams_sent() += std::exchange(datagrams_, 0);
  }
  for (std::size_t index = 0; index < messages_.size(); ++index) {
    messages_[index].msg_hdr.msg_iov = parts_[index].pieces.data();
    messages_[index].msg_hdr.msg_control = parts_[index].control.data();
  }
  std::size_t refused = 0;
  for (std::span<mmsghdr> rest = messages_; !rest.empty();) {
    const int sent = sendmmsg(fd_, rest.data(), std::min(rest.size(), kMostMessages), flags);
    if (sent <= 0) {
      refused += retry(rest.front().msg_hdr, parts_[parts_.size() - rest.size()].segment, flags) ? 0 : 1;
    }
    rest = rest.subspan(static_cast<std::size_t>(std::max(sent, 1)));
  }
  messages_.clear();
  parts_.clear();
  return refused;
}

Outbox::Class Outbox::class_of(Bytes datagram) {
  if (!Frame::is_for_fast_lane(datagram)) {
    return Class::kExact;
  }
  switch (Frame(datagram).kind()) {
    case Kind::kFastHello:
      return Class::kTimed;
    case Kind::kRates:
      return Class::kRise;
    default:
      return Class::kFast;
  }
}

bool Outbox::extend(Run& run, std::size_t size) {
  const std::size_t count = (run.size + run.segment - 1) / run.segment;
  const bool shares = is_fabric(run.to) && run.size + size <= (count == 1 ? datagram_bytes_ : count * run.segment);
  const std::size_t segment = std::max(run.segment, shares && count == 1 ? run.size + size : size);
  const std::size_t padding = shares ? 0 : (count * segment) - run.size;
  const bool may_pad = is_fabric(run.to) && (padding_ + padding <= kFreePadding || padding <= segment / kPaddedPart);
  const bool is_last = run.begin + run.size == bytes_.size();
  if ((!shares && count >= Train::most_datagrams(segment)) || (padding > 0 && !may_pad) ||
      (!is_last && run.size > kLightTrain)) {
    return false;
  }
  const std::size_t begin = is_last ? run.begin : bytes_.size();
  bytes_.resize(begin + run.size + padding + size);
  for (std::size_t index = count; (segment > run.segment || !is_last) && index-- > 0;) {
    const std::size_t length = std::min(run.segment, run.size - (index * run.segment));
    std::uint8_t* const place = &bytes_[begin + (index * segment)];
    std::memmove(place, &bytes_[run.begin + (index * run.segment)], length);
    std::fill(place + length, place + (shares ? length : segment), 0);
  }
  padding_ += padding;
  run = {run.to, run.shard, run.of_class, begin, run.size + padding + size, segment};
  return true;
}

void Outbox::add(NodeId to, Bytes datagram) {
  // A switch serves all shards.
  const std::uint8_t shard = is_fabric(to) ? 0 : Frame::shard_of(datagram);
  const Class of_class = class_of(datagram);
  auto latest = runs_ | std::views::reverse | std::views::take(is_fabric(to) ? kOpenRuns : 1);
  const auto run = std::ranges::find_if(
      latest, [&](const Run& one) { return one.to == to && one.shard == shard && one.of_class == of_class; });
  if (run == latest.end() || !extend(*run, datagram.size())) {
    runs_.push_back({to, shard, of_class, bytes_.size(), datagram.size(), datagram.size()});
    Writer(bytes_).append(datagram);
  } else {
    std::ranges::copy(datagram, bytes_.end() - std::ssize(datagram));
  }
}

std::size_t Outbox::flush() {
  for (const Class of_class : {Class::kTimed, Class::kRise, Class::kFast, Class::kExact}) {
    for (Run& run : runs_ | std::views::filter([of_class](const Run& one) { return one.of_class == of_class; })) {
      batch_.add(run.to, Bytes(bytes_).subspan(run.begin, run.size), run.segment);
    }
  }
  const std::size_t refused = batch_.send(MSG_DONTWAIT);
  bytes_.clear();
  runs_.clear();
  padding_ = 0;
  return refused;
}

Inbox::Inbox(const Socket& socket, Touch touch)
    : socket_(&socket),
      buffers_(kBatch * kLargestTrain, touch),
      most_fast_(touch == Touch::kNow ? kBatch : kFastBatchBytes / kLargestTrain),
      fast_batch_(most_fast_) {
  std::fill_n(buffers_.all().data(), most_fast_ * kLargestTrain, 0);
  for (std::size_t index = 0; index < kBatch; ++index) {
    parts_[index].bytes = {&buffers_[index * kLargestTrain], kLargestTrain};
    prepare(index);
  }
}

void Inbox::prepare(std::size_t index) {
  Parts& parts = parts_[index];
  messages_[index].msg_hdr = {&parts.from, sizeof parts.from,    &parts.bytes,
                              1,           parts.control.data(), parts.control.size()};
}

std::span<const Delivery> Inbox::receive(Queue queue, std::span<std::uint8_t> room) {
  parts_[0].bytes.iov_base = room.empty() ? buffers_.all().data() : room.data();
  const std::size_t batch = queue == Queue::kFast ? fast_batch_ : kBatch;
  const std::size_t most = room.empty() ? batch : 1;
  const auto count = static_cast<std::size_t>(
      std::max(0, recvmmsg(socket_->fd(queue), messages_.data(), most, MSG_DONTWAIT, nullptr)));
  was_full_ = count == most;
  std::size_t all_bytes = 0;
  for (std::size_t index = 0; index < count; ++index) {
    mmsghdr& message = messages_[index];
    Delivery& delivery = deliveries_[index];
    const Bytes bytes(static_cast<const std::uint8_t*>(parts_[index].bytes.iov_base), message.msg_len);
    delivery = {socket_->node_at(parts_[index].from), bytes, bytes.size()};
    delivery.source = &parts_[index].from;
    all_bytes += bytes.size();
    for (cmsghdr* note = CMSG_FIRSTHDR(&message.msg_hdr); note != nullptr; note = CMSG_NXTHDR(&message.msg_hdr, note)) {
      const auto value = static_cast<std::uint32_t>(load<4>(CMSG_DATA(note)));
      if (note->cmsg_level == SOL_UDP && note->cmsg_type == UDP_GRO && value > 0) {
        delivery.segment = value;
      } else if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SO_RXQ_OVFL) {
        overflows_.at(raw(queue)) = value;
      } else if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SCM_TIMESTAMPNS) {
        timespec arrived{};
        std::memcpy(&arrived, CMSG_DATA(note), sizeof arrived);
        const Duration waited = std::chrono::system_clock::now().time_since_epoch() -
                                std::chrono::seconds(arrived.tv_sec) - Duration(arrived.tv_nsec);
        delivery.waited = std::max(waited, Duration{});
      }
    }
    prepare(index);
  }
  if (queue == Queue::kFast && all_bytes > 0) {
    fast_batch_ = std::min(kFastBatchBytes * count / all_bytes, most_fast_);
  }
  return std::span(deliveries_).first(count);
}

}  // namespace tallycast
