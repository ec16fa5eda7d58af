#include "unit/detector/inputs/fixtures.hpp"

#include <absl/strings/str_split.h>
#include <pcap/pcap.h>

#include <cstdlib>
#include <fstream>
#include <thread>

#include "detector/prefixes/prefix_file.hpp"

namespace tallycast::detector {
namespace {

Buffer bytes_of(const Address& value) {
  const auto low_word = [](std::uint64_t bits) { return static_cast<std::uint32_t>(bits); };
  Buffer bytes = words({value.ipv4_bits(), low_word(value.high), low_word(value.low >> 32U), low_word(value.low)});
  bytes.resize(value.width() / 8);
  return bytes;
}

}  // namespace

Buffer join(std::initializer_list<Buffer> parts) {
  Buffer whole;
  for (const Buffer& part : parts) {
    std::ranges::copy(part, std::back_inserter(whole));
  }
  return whole;
}

Buffer halves(std::initializer_list<std::uint16_t> values) {
  Buffer bytes;
  for (const std::uint16_t value : values) {
    bytes.push_back(static_cast<std::uint8_t>(value >> 8U));
    bytes.push_back(static_cast<std::uint8_t>(value));
  }
  return bytes;
}

Buffer words(std::initializer_list<std::uint32_t> values) {
  Buffer bytes;
  for (const std::uint32_t value : values) {
    bytes = join({bytes, halves({static_cast<std::uint16_t>(value >> 16U), static_cast<std::uint16_t>(value)})});
  }
  return bytes;
}

Address address(std::string_view text) { return Prefix::parse(text).address(); }

Buffer ip_header(std::string_view destination, std::uint16_t ip_bytes, std::uint32_t source) {
  const Address target = address(destination);
  if (target.family == Family::kIpv4) {
    const std::uint64_t sum = std::uint64_t{0x4500} + ip_bytes + 0x4011 + source + target.ipv4_bits();
    const auto checksum = static_cast<std::uint16_t>(0xFFFF - (sum % 0xFFFF));
    return join({halves({0x4500, ip_bytes, 0, 0, 0x4011, checksum}), words({source}), bytes_of(target)});
  }
  return join({halves({0x6000, 0, static_cast<std::uint16_t>(ip_bytes - 40), 0x1140}),
               words({0x20010DB8, 0, 0, source}), bytes_of(target)});
}

Buffer carrying(std::string_view destination, std::uint8_t protocol, const Buffer& load) {
  const bool is_ipv4 = address(destination).family == Family::kIpv4;
  Buffer header = ip_header(destination, static_cast<std::uint16_t>(load.size() + (is_ipv4 ? 20 : 40)));
  header[is_ipv4 ? 9 : 6] = protocol;
  return join({header, load});
}

Buffer ethernet(std::uint16_t type, const Buffer& payload) {
  return join({halves({0x0200, 0, 1, 0x0200, 0, 2, type}), payload});
}

Buffer ipv4_frame(std::string_view destination, std::uint16_t ip_bytes, std::uint32_t source) {
  return ethernet(0x0800, join({ip_header(destination, ip_bytes, source), Buffer(std::max<int>(ip_bytes, 20) - 20)}));
}

PrefixList list_of(std::string_view text) { return read_prefix_file(Scratch().write("list", text)); }

PrefixTable table_of(std::string_view text, std::uint32_t spare_keys) { return PrefixTable(list_of(text), spare_keys); }

PrefixChange adding(std::string_view prefix) { return {PrefixChange::Kind::kAdd, Prefix::parse(prefix)}; }
PrefixChange retiring(std::string_view prefix) { return {PrefixChange::Kind::kRetire, Prefix::parse(prefix)}; }

std::vector<std::string> troubles_of(const Source& source) {
  std::vector<std::string> texts;
  for (const auto& [cause, sentence, blinds] : source.troubles()) {
    texts.push_back(std::string(cause) + ": " + sentence);
  }
  return texts;
}

bool eventually(const std::function<bool()>& condition) {
  const Time deadline = Clock::now() + std::chrono::seconds(30);
  while (!condition()) {
    if (Clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

std::string find_program(std::string_view name) {
  const char* path = secure_getenv("PATH");
  const std::vector<std::string> folders = absl::StrSplit(std::string(path == nullptr ? "" : path) + ":/usr/sbin", ':');
  for (const std::filesystem::path folder : folders) {
    if (::access((folder / name).c_str(), X_OK) == 0) {
      return folder / name;
    }
  }
  return {};
}

Scratch::Scratch() {
  std::string pattern = testing::TempDir() + "tallycast-ingest-XXXXXX";
  if (::mkdtemp(pattern.data()) == nullptr) {
    throw Error("cannot make a temporary folder");
  }
  folder_ = pattern;
}

Scratch::~Scratch() {
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

std::filesystem::path Scratch::write(std::string_view name, std::string_view contents) const {
  std::ofstream(path(name), std::ios::binary) << contents;
  return path(name);
}

std::filesystem::path Scratch::write_capture(const std::vector<RecordedFrame>& frames, int link_type) const {
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> format(pcap_open_dead(link_type, 65'535), &pcap_close);
  const std::unique_ptr<pcap_dumper_t, decltype(&pcap_dump_close)> out(
      pcap_dump_open(format.get(), path("test.pcap").c_str()), &pcap_dump_close);
  for (const RecordedFrame& frame : frames) {
    const auto micros = std::chrono::duration_cast<std::chrono::microseconds>(frame.timestamp).count();
    const auto size = static_cast<std::uint32_t>(frame.bytes.size());
    const pcap_pkthdr header{{micros / 1'000'000, micros % 1'000'000}, size, size};
    pcap_dump(reinterpret_cast<u_char*>(out.get()), &header, frame.bytes.data());
  }
  return path("test.pcap");
}

Counts Meter::total(std::string_view prefix) {
  tally_.flush();
  adder_.collect([this](std::span<const Entry> entries, std::optional<Period> period) {
    for (const Entry& entry : entries) {
      totals_[entry.key] += entry.counts;
      passed_.emplace_back(period.value_or(Period{}), entry.counts.packets);
    }
  });
  return totals_[table_.find(Prefix::parse(prefix)).value()];
}

bool Meter::pull_until(Source& source, const std::function<bool()>& condition) {
  return eventually([&] {
    source.pull(Clock::now(), tally_);
    return condition();
  });
}

}  // namespace tallycast::detector
