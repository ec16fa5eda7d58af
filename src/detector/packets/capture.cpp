#include "detector/packets/capture.hpp"

#include <fmt/format.h>

#include <array>
#include <system_error>
#include <utility>

namespace tallycast::detector {
namespace {

using ErrorText = std::array<char, PCAP_ERRBUF_SIZE>;

Link link_of(pcap_t* handle, const std::string& name) {
  const int type = pcap_datalink(handle);
  switch (type) {
    case DLT_EN10MB:
      return Link::kEthernet;
    case DLT_RAW:
    case DLT_IPV4:
    case DLT_IPV6:
      return Link::kRawIp;
    case DLT_MPLS:
      return Link::kMpls;
    case DLT_LINUX_SLL:
      return Link::kLinuxCooked;
    case DLT_LINUX_SLL2:
      return Link::kLinuxCooked2;
    case DLT_NULL:
    case DLT_LOOP:
      return Link::kBsdLoopback;
    default:
      throw Error(
          fmt::format("cannot read {}: its link type is {}, not Ethernet, raw IP, MPLS, Linux cooked or loopback", name,
                      pcap_datalink_val_to_description_or_dlt(type)));
  }
}

/// Captures are opened with nanosecond precision, which libpcap puts in `tv_usec`. A pcap file's seconds are unsigned,
/// though libpcap gives them a sign. Taking 32 bits also keeps a damaged pcapng stamp in range.
Duration timestamp_of(const timeval& stamp) {
  return std::chrono::seconds(static_cast<std::uint32_t>(stamp.tv_sec)) + Duration(stamp.tv_usec);
}

}  // namespace

Capture::Capture(Handle handle, const std::string& name)
    : handle_(std::move(handle)), link_(link_of(handle_.get(), name)) {}

Capture Capture::of_file(const std::filesystem::path& file) {
  const auto refusal = [&](std::string_view cause) {
    return Error(fmt::format("cannot read the capture {}: {}", file.string(), cause));
  };
  // Reading a pipe would block the other sources.
  if (std::error_code cause; !std::filesystem::is_regular_file(file, cause)) {
    throw refusal(cause ? cause.message() : "it is not a regular file");
  }
  ErrorText cause{};
  Handle handle(pcap_open_offline_with_tstamp_precision(std::filesystem::absolute(file).c_str(),
                                                        PCAP_TSTAMP_PRECISION_NANO, cause.data()),
                &pcap_close);
  if (!handle) {
    throw refusal(fmt::format("{} (expected uncompressed pcap or pcapng)", cause.data()));
  }
  return {std::move(handle), file.string()};
}

std::optional<CapturedFrame> Capture::next() {
  if (!error_.empty()) {
    return std::nullopt;
  }
  pcap_pkthdr* header = nullptr;
  const std::uint8_t* data = nullptr;
  const int status = pcap_next_ex(handle_.get(), &header, &data);
  if (status == 1) {
    return CapturedFrame{timestamp_of(header->ts), parse_packet(link_, Bytes(data, header->caplen), header->len)};
  }
  if (status == PCAP_ERROR) {
    error_ = pcap_geterr(handle_.get());
  }
  return std::nullopt;
}

}  // namespace tallycast::detector
