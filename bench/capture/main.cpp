// The parts of forwarding.py that must be fast. Run it only in a network namespace that has no way out.
//   capture_benchmark flood PORT SECONDS      sends to one address as fast as it can, and prints how many
//   capture_benchmark read PORT PEER WAY      fills the buffers of PEER, and prints how fast one thread counts them
#include <fmt/format.h>
#include <linux/if_packet.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <random>
#include <thread>
#include <vector>

#include "detector/inputs/links.hpp"
#include "detector/inputs/source.hpp"

namespace tallycast::detector {
namespace {

constexpr std::uint32_t kVictim = 0xF000'0007;
constexpr std::size_t kPrefixes = 600'000;

/// Sends UDP frames that are 64 bytes on the wire, from 198.19.255.1 to the port 02:00:00:00:01:02.
class Sender {
 public:
  static constexpr std::size_t kBatch = 32;

  explicit Sender(const std::string& port)
      : socket_(checked(::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), "cannot open a packet socket")) {
    const sockaddr_ll address{AF_PACKET, 0, static_cast<int>(interface_index(port))};
    checked(::bind(socket_.fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address), port);
    const int on = 1;
    ::setsockopt(socket_.fd(), SOL_PACKET, PACKET_QDISC_BYPASS, &on, sizeof on);
  }

  std::size_t send_batch(const auto& destination) {
    std::array<CapturedFrame, kBatch> frames{};
    std::array<iovec, kBatch> parts{};
    std::array<mmsghdr, kBatch> messages{};
    for (std::size_t i = 0; i < kBatch; ++i) {
      frames[i] = frame_to(destination());
      parts[i] = {frames[i].data(), frames[i].size()};
      messages[i].msg_hdr = {.msg_iov = &parts[i], .msg_iovlen = 1};
    }
    return std::max(::sendmmsg(socket_.fd(), messages.data(), kBatch, 0), 0);
  }

 private:
  using CapturedFrame = std::array<std::uint8_t, 60>;

  static CapturedFrame frame_to(std::uint32_t destination) {
    CapturedFrame frame{2, 0, 0,  0,  1, 2, 2,   0,  0,   0, 1, 1, 8, 0, 0x45, 0,   0, 46, 0, 0,
                        0, 0, 64, 17, 0, 0, 198, 19, 255, 1, 0, 0, 0, 0, 0,    123, 0, 9,  0, 26};
    const std::uint32_t bits = htobe32(destination);
    std::memcpy(&frame[30], &bits, sizeof bits);
    std::uint32_t sum = 0;
    for (std::size_t at = 14; at < 34; at += 2) {
      sum += u16_at(frame, at);
    }
    const std::uint16_t checksum = htobe16(0xFFFF - (sum % 0xFFFF));
    std::memcpy(&frame[24], &checksum, sizeof checksum);
    return frame;
  }

  Descriptor socket_;
};

void flood(const std::string& port, double seconds) {
  Sender sender(port);
  std::uint64_t sent = 0;
  for (const auto end = Clock::now() + std::chrono::duration<double>(seconds); Clock::now() < end;) {
    sent += sender.send_batch([] { return kVictim; });
  }
  fmt::print("{}\n", sent);
}

/// Mostly /24s, as in the Internet's table. None is for multicast.
std::vector<Prefix> make_prefixes(std::mt19937& random) {
  std::vector<Prefix> prefixes;
  while (prefixes.size() < kPrefixes) {
    while (prefixes.size() < kPrefixes + (kPrefixes / 8)) {
      const auto bits = static_cast<std::uint32_t>(0x0100'0000 + (random() % 0xDF00'0000));
      prefixes.emplace_back(Address::ipv4(bits), random() % 5 < 3 ? 24 : 19 + (random() % 5));
    }
    std::ranges::sort(prefixes);
    prefixes.erase(std::ranges::unique(prefixes).begin(), prefixes.end());
  }
  std::ranges::shuffle(prefixes, random);
  prefixes.resize(kPrefixes);
  return prefixes;
}

/// Four other threads fill the buffers, and each prefix is equally likely.
void time_reader(const std::string& port, const std::string& peer, CaptureWay way) {
  constexpr std::size_t kSenders = 4;
  constexpr std::size_t kBatchesOfSender = 1000;
  constexpr std::size_t kRounds = 15;
  std::mt19937 random(std::random_device{}());
  const std::vector<Prefix> prefixes = make_prefixes(random);
  const PrefixTable table{PrefixList(prefixes)};
  Adder adder(table.keys(), 1U << 18U);
  TrafficTally tally(Matcher(table), adder);
  const std::unique_ptr<Source> source = open_interface(peer, {}, false, {}, way);
  source->pull(Clock::now(), tally);
  std::vector<double> rates;
  while (rates.size() < kRounds) {
    std::atomic<std::uint64_t> sent = 0;
    std::vector<std::jthread> senders;
    while (senders.size() < kSenders) {
      senders.emplace_back([&, own = std::mt19937(random())]() mutable {
        Sender sender(port);
        for (std::size_t batch = 0; batch < kBatchesOfSender; ++batch) {
          sent +=
              sender.send_batch([&] { return prefixes[own() % kPrefixes].address().ipv4_bits() + 1 + (own() % 254); });
        }
      });
    }
    senders.clear();
    const Time began = Clock::now();
    source->pull(began, tally);
    tally.sampler().end_tick(began, Clock::now());
    rates.push_back(static_cast<double>(sent) / std::chrono::duration<double>(Clock::now() - began).count());
    std::uint64_t counted = 0;
    adder.collect([&](std::span<const Entry> entries, std::optional<Period>) {
      std::ranges::for_each(entries, [&](const Entry& entry) { counted += entry.counts.packets; });
    });
    if (counted != sent) {
      throw Error(fmt::format("{} packets were sent, and {} counted", sent.load(), counted));
    }
  }
  std::ranges::sort(rates);
  fmt::print("{:.0f} {:.0f}\n", rates[kRounds / 2], rates.front());
}

void run(const std::vector<std::string>& words) {
  const auto* const way = std::ranges::find(kCaptureWayNames, words.back());
  if (words.size() == 4 && words[1] == "flood") {
    flood(words[2], std::stod(words[3]));
  } else if (words.size() == 5 && words[1] == "read" && way != kCaptureWayNames.end()) {
    time_reader(words[2], words[3], static_cast<CaptureWay>(way - kCaptureWayNames.begin()));
  } else {
    throw Error("usage: capture_benchmark flood PORT SECONDS | read PORT PEER auto|ring");
  }
}

}  // namespace
}  // namespace tallycast::detector

int main(int argc, char** argv) try {
  tallycast::detector::run({argv, argv + argc});
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  std::fputs("\n", stderr);
  return 2;
}
