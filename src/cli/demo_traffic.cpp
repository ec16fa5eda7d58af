#include "cli/demo_traffic.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/ip.h>
#include <pcap/pcap.h>

#include <memory>
#include <random>

namespace tallycast::cli {
namespace {

using std::chrono::microseconds;

constexpr std::uint32_t kCustomers = 200;
/// Four background packets for every ten of the flood.
constexpr auto kBackgroundGap = microseconds(25);
constexpr auto kFloodGap = microseconds(1'000'000 / DemoTraffic::kFloodPacketsPerSecond);
constexpr auto kStep = microseconds(5);
constexpr std::uint16_t kFloodPacketBytes = 60;

}  // namespace

DemoTraffic::DemoTraffic() : totals_(kCustomers + 1) {
  for (std::uint32_t i = 0; i < kCustomers; ++i) {
    prefixes_.push_back(detector::Prefix::parse(fmt::format("198.18.{}.0/24", i)));
  }
  prefixes_.push_back(detector::Prefix::parse("203.0.113.0/24"));
}

void DemoTraffic::write_capture(const std::filesystem::path& file) {
  const std::unique_ptr<pcap_t, void (*)(pcap_t*)> format(pcap_open_dead(DLT_RAW, sizeof(iphdr)), &pcap_close);
  const std::unique_ptr<pcap_dumper_t, void (*)(pcap_dumper_t*)> out(pcap_dump_open(format.get(), file.c_str()),
                                                                     &pcap_dump_close);
  if (!out) {
    throw Error(pcap_geterr(format.get()));
  }
  std::mt19937 random(std::random_device{}());
  const auto write = [&](microseconds at, std::size_t prefix, std::uint16_t bytes) {
    iphdr packet{};
    packet.version = 4;
    packet.ihl = sizeof packet / 4;
    packet.tot_len = htons(bytes);
    packet.protocol = IPPROTO_UDP;
    packet.saddr = static_cast<std::uint32_t>(random());
    packet.daddr = htonl(prefixes_[prefix].address().ipv4_bits() + 1);
    const pcap_pkthdr header{{at.count() / 1'000'000, at.count() % 1'000'000}, sizeof packet, bytes};
    pcap_dump(reinterpret_cast<u_char*>(out.get()), &header, reinterpret_cast<const u_char*>(&packet));
    add(prefix, {bytes, 1});
  };
  std::uniform_int_distribution<std::size_t> customer(0, kCustomers - 1);
  std::uniform_int_distribution<std::uint16_t> size(64, 1500);
  for (microseconds at{}; at < kFloodStart + kFloodLength; at += kStep) {
    if (at % kBackgroundGap == microseconds::zero()) {
      write(at, customer(random), size(random));
    }
    if (at >= kFloodStart && at % kFloodGap == microseconds::zero()) {
      write(at, kCustomers, kFloodPacketBytes);
    }
  }
  if (pcap_dump_flush(out.get()) != 0) {
    throw Error(fmt::format("cannot write {}", file.string()));
  }
}

}  // namespace tallycast::cli
