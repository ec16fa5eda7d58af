#include "protocol/wire/digest.hpp"

namespace tallycast {
namespace {

/// The low bits of a stamp's first number. The rest is how many updates before it have no stamp in the row.
constexpr std::uint64_t kHasEpoch = 1;
constexpr std::uint64_t kHasTime = 2;
constexpr unsigned kFlagBits = 2;

constexpr std::uint64_t kMore = 0x80;

void put_number(Buffer& out, std::uint64_t number) {
  for (; number >= kMore; number >>= 7U) {
    out.push_back(static_cast<std::uint8_t>(number | kMore));
  }
  out.push_back(static_cast<std::uint8_t>(number));
}

std::uint64_t get_number(Reader& in) {
  std::uint64_t number = 0;
  std::uint8_t byte = kMore;
  for (unsigned shift = 0; byte >= kMore && shift < 64; shift += 7) {
    in(byte);
    number |= (byte & (kMore - 1)) << shift;
  }
  return number;
}

/// The lowest bit is the sign.
void put_change(Buffer& out, std::uint64_t from, std::uint64_t to) {
  put_number(out, to >= from ? 2 * (to - from) : (2 * (from - to)) + 1);
}

std::uint64_t get_change(Reader& in, std::uint64_t from) {
  const std::uint64_t change = get_number(in);
  return change % 2 == 0 ? from + (change / 2) : from - (change / 2);
}

}  // namespace

void DigestRow::append_to(Buffer& rows) const {
  Writer writer(rows);
  writer(publisher, std::uint16_t{});
  const std::size_t begin = rows.size();
  writer(life, may_repeat);
  for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
    put_change(rows, witness > 0 ? disks[witness - 1] : 0, disks[witness]);
  }
  writer.append(stamps);
  store<2>(&rows[begin - 2], rows.size() - begin);
}

std::optional<DigestRow> DigestRow::take(Bytes& rows, std::optional<std::uint16_t> publisher) {
  while (!rows.empty()) {
    DigestRow row;
    std::uint16_t length = 0;
    Reader all(rows);
    all(row.publisher, length);
    Reader in(all.take(length));
    rows = all.rest();
    if (row.publisher == publisher.value_or(row.publisher)) {
      in(row.life, row.may_repeat);
      for (std::size_t witness = 0; witness < kWitnesses; ++witness) {
        row.disks[witness] = get_change(in, witness > 0 ? row.disks[witness - 1] : 0);
      }
      row.stamps = in.rest();
      return in.ok() ? std::optional(row) : std::nullopt;
    }
  }
  return std::nullopt;
}

void StampWriter::add(const NumberedStamp& next) {
  const bool has_epoch = next.stamp.epoch != last_.stamp.epoch;
  const bool has_time = next.stamp.time_us != last_.stamp.time_us;
  put_number(*out_,
             ((next.number - last_.number - 1) << kFlagBits) | (has_epoch ? kHasEpoch : 0) | (has_time ? kHasTime : 0));
  put_change(*out_, raw(last_.stamp.sequence), raw(next.stamp.sequence));
  if (has_epoch) {
    Writer{*out_}(next.stamp.epoch);
  }
  if (has_time) {
    put_change(*out_, last_.stamp.time_us, next.stamp.time_us);
  }
  last_ = next;
}

std::optional<NumberedStamp> StampReader::next() {
  const std::uint64_t head = get_number(in_);
  last_.number += (head >> kFlagBits) + 1;
  last_.stamp.sequence = Sequence{get_change(in_, raw(last_.stamp.sequence))};
  if ((head & kHasEpoch) != 0) {
    in_(last_.stamp.epoch);
  }
  if ((head & kHasTime) != 0) {
    last_.stamp.time_us = get_change(in_, last_.stamp.time_us);
  }
  return in_.ok() ? std::optional(last_) : std::nullopt;
}

}  // namespace tallycast
