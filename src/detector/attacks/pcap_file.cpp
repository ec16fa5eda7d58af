#include "detector/attacks/pcap_file.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <ranges>

namespace tallycast::detector {
namespace {

using std::chrono::microseconds;

constexpr std::size_t kMostPackets = 500;
/// Each of so many equal stretches of time gives a packet, if it has any.
constexpr int kStretches = 32;
constexpr std::uint32_t kRawIp = 101;
constexpr std::array<std::uint32_t, 6> kFileHeader{0xA1B2'C3D4, 0x0004'0002, 0, 0, sizeof(Sample::bytes), kRawIp};

struct PacketHeader {
  std::uint32_t seconds = 0;
  std::uint32_t micros = 0;
  std::uint32_t size = 0;
  std::uint32_t ip_bytes = 0;
};

std::string_view bytes_of(const auto& plain) { return {reinterpret_cast<const char*>(&plain), sizeof plain}; }

/// Each with its header, by its time. A file that a crash has cut short gives what it has.
std::vector<std::pair<microseconds, std::string_view>> packets_in(std::string_view file, const Stretch& stretch) {
  std::vector<std::pair<microseconds, std::string_view>> packets;
  PacketHeader header;
  for (std::size_t at = sizeof kFileHeader; at + sizeof header <= file.size(); at += sizeof header + header.size) {
    std::memcpy(&header, &file[at], sizeof header);
    const microseconds time = std::chrono::seconds(header.seconds) + microseconds(header.micros);
    if (at + sizeof header + header.size <= file.size() && time >= stretch.from.time_since_epoch() &&
        time <= stretch.to.time_since_epoch()) {
      packets.emplace_back(time, file.substr(at, sizeof header + header.size));
    }
  }
  return packets;
}

}  // namespace

std::string to_pcap(std::span<const Sample> samples, Duration to_wall) {
  std::string file(bytes_of(kFileHeader));
  std::uint64_t total = 0;
  std::uint64_t heaviest = 1;
  for (const Sample& sample : samples) {
    total += sample.packets;
    heaviest = std::max(heaviest, sample.packets);
  }
  // Samples differ in how many packets they stand for, and those in the file should each stand for as many.
  const std::uint64_t step = std::max(heaviest, 1 + (total / (kMostPackets - kStretches)));
  const auto stretch_of = [&](std::size_t i) {
    const Duration length = ((samples.back().time - samples.front().time) / kStretches) + Duration(1);
    return i < samples.size() ? (samples[i].time - samples.front().time) / length : kStretches;
  };
  std::uint64_t passed = 0;
  Duration::rep served = -1;
  for (std::size_t i = 0; i < samples.size(); ++i) {
    const Sample& sample = samples[i];
    passed += sample.packets;
    if (passed < step && (stretch_of(i) == served || stretch_of(i) == stretch_of(i + 1))) {
      continue;
    }
    passed %= step;
    served = stretch_of(i);
    const auto us = (sample.time.time_since_epoch() + to_wall) / microseconds(1);
    // What follows the packet is the frame's padding.
    const std::uint32_t size = std::min<std::uint32_t>(sample.size, sample.ip_bytes);
    file += bytes_of(PacketHeader{static_cast<std::uint32_t>(us / 1'000'000),
                                  static_cast<std::uint32_t>(us % 1'000'000), size, sample.ip_bytes});
    file.append(sample.bytes.begin(), sample.bytes.begin() + size);
  }
  return file;
}

std::string join_pcaps(std::span<const PcapPart> parts) {
  if (parts.size() == 1) {
    return std::string(parts.front().file);
  }
  parts = parts.first(std::min<std::size_t>(parts.size(), kStretches));
  double in_all = kMostPackets - kStretches;
  for (const auto& [file, stretch, share] : parts) {
    in_all = std::min(in_all,
                      static_cast<double>(std::max<std::size_t>(packets_in(file, stretch).size(), kStretches)) / share);
  }
  std::multimap<microseconds, std::string_view> chosen;
  for (const auto& [file, stretch, share] : parts) {
    const auto packets = packets_in(file, stretch);
    const std::size_t wanted = std::min(1 + static_cast<std::size_t>(in_all * share), packets.size());
    for (std::size_t i = 0; i < wanted; ++i) {
      chosen.insert(packets[i * packets.size() / wanted]);
    }
  }
  // Slow answers date packets later than their records.
  if (chosen.empty()) {
    return std::string(parts.front().file);
  }
  std::string joined(bytes_of(kFileHeader));
  for (const std::string_view packet : std::views::values(chosen)) {
    joined += packet;
  }
  return joined;
}

}  // namespace tallycast::detector
