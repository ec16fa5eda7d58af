#include "protocol/fast/signal/target.hpp"

#include "protocol/wire/sha256.hpp"

namespace tallycast {
namespace {

/// In a label, this is added to the length of an IPv6 prefix.
constexpr unsigned kFirstIpv6Length = 33;
constexpr unsigned kLongestPrefix = 128;

}  // namespace

Subject subject_of(const RateTarget& target) {
  const std::array<std::uint64_t, 5> fields{target.high, target.low, target.limit, target.length,
                                            target.is_ipv6 ? 1U : 0U};
  return Subject{raw(kFirstTarget) | load<6>(sha256({std::as_bytes(std::span(fields))}).data())};
}

void write_label(Writer& write, const RateTarget& target) {
  std::array<std::uint8_t, kLongestTargetLabel> label{};
  store<4>(label.data(), target.limit);
  label[4] = static_cast<std::uint8_t>(target.length + (target.is_ipv6 ? kFirstIpv6Length : 0));
  store<8>(&label[5], __builtin_bswap64(target.high));
  store<8>(&label[13], __builtin_bswap64(target.low));
  write.append(Bytes(label).first(label_bytes(target)));
}

bool read_label(Reader& read, RateTarget& target) {
  std::uint8_t code = 0;
  read(target.limit, code);
  const unsigned length = code - (code >= kFirstIpv6Length ? kFirstIpv6Length : 0);
  target.is_ipv6 = code >= kFirstIpv6Length;
  target.length = static_cast<std::uint8_t>(length);
  const Bytes address = read.take((std::min(length, kLongestPrefix) + 7U) / 8);
  target.low = 0;
  target.high = address.size() == 4 ? __builtin_bswap64(load<4>(address.data())) : 0;
  for (std::size_t nth = 0; nth < address.size() && address.size() != 4; ++nth) {
    (nth < 8 ? target.high : target.low) |= std::uint64_t{address[nth]} << (56 - (nth % 8 * 8));
  }
  return read.ok() && target && length <= kLongestPrefix;
}

}  // namespace tallycast
