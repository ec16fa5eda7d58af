// Sends timed streams of UDP packets into a router, and counts what comes out. measure.py makes the network.
//
// Each line of the input is a stream: INTERFACE ADDRESS PACKETS_A_SECOND FROM_MS TO_MS. For each, a line of the output
// has two numbers for each millisecond: the packets that were sent in it, and how many of those arrived.
// Each INTERFACE has a thread, and names such as "out0/1" and "out0/2" give it several.
#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <iostream>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "runtime/os/descriptor.hpp"

namespace tallycast {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBurst = 32;

struct Stream {
  std::uint32_t number = 0;
  in_addr to{};
  double per_ms = 0;
  unsigned from_ms = 0;
  unsigned to_ms = 0;
  /// Those that were sent, and those too that the sender was too late for.
  std::uint64_t done = 0;
  /// By millisecond.
  std::vector<int> sent;
  std::vector<unsigned> arrived;
};

struct [[gnu::packed]] TestFrame {
  std::array<std::uint8_t, ETH_HLEN> ethernet{2, 0, 0, 0, 1, 2, 2, 0, 0, 0, 1, 1, 8, 0};
  iphdr ip{};
  udphdr udp{};
  std::uint32_t stream = 0;
  std::uint32_t ms = 0;
};

TestFrame frame_of(const Stream& stream, unsigned ms) {
  iphdr ip{};
  ip.version = 4;
  ip.ihl = 5;
  ip.tot_len = htons(sizeof(TestFrame) - ETH_HLEN);
  ip.ttl = 64;
  ip.protocol = IPPROTO_UDP;
  ip.saddr = htonl(0xC613'0001);
  ip.daddr = stream.to.s_addr;
  std::uint32_t sum = 0;
  for (const std::uint16_t word : std::bit_cast<std::array<std::uint16_t, 10>>(ip)) {
    sum += word;
    sum = (sum & 0xFFFFU) + (sum >> 16U);
  }
  ip.check = static_cast<std::uint16_t>(~sum);
  const std::array<std::uint16_t, 4> udp{htons(123), htons(9), htons(sizeof(TestFrame) - ETH_HLEN - sizeof ip), 0};
  return {.ip = ip, .udp = std::bit_cast<udphdr>(udp), .stream = stream.number, .ms = ms};
}

Descriptor socket_on(const std::string& interface, std::uint16_t protocol) {
  Descriptor socket(checked(::socket(AF_PACKET, SOCK_RAW, 0), "cannot make a packet socket"));
  const auto index = static_cast<int>(if_nametoindex(interface.c_str()));
  checked(index - 1, interface);
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(protocol), .sll_ifindex = index};
  checked(::bind(socket.fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address), interface);
  return socket;
}

void send_streams(const Descriptor& socket, const std::vector<Stream*>& streams, Time start) {
  const unsigned end = (*std::ranges::max_element(streams, {}, &Stream::to_ms))->to_ms;
  std::this_thread::sleep_until(start);
  for (Time now = start; now < start + (1ms * end); now = Clock::now()) {
    const double ms = std::chrono::duration<double, std::milli>(now - start).count();
    bool is_behind = false;
    for (Stream* const stream : streams) {
      if (ms < stream->from_ms || ms >= stream->to_ms) {
        continue;
      }
      // Making up for a pause would turn harmless traffic into a burst.
      const auto due = static_cast<std::uint64_t>((ms - stream->from_ms) * stream->per_ms);
      stream->done = std::max(stream->done, due - std::min(due, 1 + static_cast<std::uint64_t>(stream->per_ms)));
      TestFrame frame = frame_of(*stream, static_cast<unsigned>(ms) - stream->from_ms);
      iovec part{&frame, sizeof frame};
      std::array<mmsghdr, kBurst> burst{};
      burst.fill({.msg_hdr = {.msg_iov = &part, .msg_iovlen = 1}});
      const auto count = static_cast<unsigned>(std::min<std::uint64_t>(due - stream->done, kBurst));
      stream->sent.at(frame.ms) += std::max(count == 0 ? 0 : ::sendmmsg(socket.fd(), burst.data(), count, 0), 0);
      stream->done += count;
      is_behind = is_behind || stream->done < due;
    }
    std::this_thread::sleep_for(is_behind ? 0us : 50us);
  }
}

void receive_streams(const std::stop_token& stop, const Descriptor& sink, std::vector<Stream>& streams) {
  for (TestFrame frame;;) {
    const bool is_last = stop.stop_requested();
    while (::recv(sink.fd(), &frame, sizeof frame, MSG_DONTWAIT) == sizeof frame) {
      ++streams.at(frame.stream).arrived.at(frame.ms);
    }
    if (is_last) {
      return;
    }
    std::this_thread::sleep_for(1ms);
  }
}

void play(const std::string& sink_name) {
  std::vector<Stream> streams;
  std::vector<std::string> interfaces;
  std::string interface;
  std::string address;
  for (Stream stream; std::cin >> interface >> address >> stream.per_ms >> stream.from_ms >> stream.to_ms;) {
    inet_pton(AF_INET, address.c_str(), &stream.to);
    stream.number = static_cast<std::uint32_t>(streams.size());
    stream.per_ms /= 1000;
    stream.sent.resize(stream.to_ms - stream.from_ms);
    streams.emplace_back(stream).arrived.resize(stream.sent.size());
    interfaces.push_back(interface);
  }
  std::map<std::string, std::vector<Stream*>> by_interface;
  for (Stream& stream : streams) {
    by_interface[interfaces[stream.number]].push_back(&stream);
  }
  const Descriptor sink = socket_on(sink_name, ETH_P_IP);
  constexpr int kRoom = 512 << 20;
  checked(::setsockopt(sink.fd(), SOL_SOCKET, SO_RCVBUFFORCE, &kRoom, sizeof kRoom), "cannot enlarge the buffer");
  {
    const std::jthread receiver(receive_streams, std::cref(sink), std::ref(streams));
    std::vector<std::jthread> senders;
    senders.reserve(by_interface.size());
    const Time start = Clock::now() + 100ms;
    for (const auto& [name, own] : by_interface) {
      senders.emplace_back(send_streams, socket_on(name.substr(0, name.find('/')), 0), own, start);
    }
    senders.clear();
    std::this_thread::sleep_for(50ms);
  }
  for (const Stream& stream : streams) {
    for (std::size_t ms = 0; ms < stream.sent.size(); ++ms) {
      std::cout << stream.sent[ms] << ' ' << stream.arrived[ms] << ' ';
    }
    std::cout << '\n';
  }
}

}  // namespace
}  // namespace tallycast

int main(int argc, char** argv) try {
  tallycast::play(argc == 2 ? argv[1] : "sink");
} catch (const std::exception& error) {
  std::cerr << "police_traffic: " << error.what() << '\n';
  return 1;
}
