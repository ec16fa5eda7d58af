#include "protocol/targets/target.hpp"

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

RateTarget read_label(Reader& read) {
  RateTarget target;
  read(target.limit, target.length);
  target.is_ipv6 = target.length >= kFirstIpv6Length;
  target.length -= target.is_ipv6 ? kFirstIpv6Length : 0;
  if (target.length > kLongestPrefix) {
    return {};
  }
  const Bytes address = read.take((target.length + 7U) / 8);
  for (std::size_t nth = 0; nth < address.size(); ++nth) {
    (nth < 8 ? target.high : target.low) |= std::uint64_t{address[nth]} << (56 - (nth % 8 * 8));
  }
  return read.ok() ? target : RateTarget{};
}

}  // namespace tallycast
