#include "protocol/witness/log_file.hpp"

#include <isa-l/crc64.h>

#include <algorithm>

#include "protocol/wire/records.hpp"

namespace tallycast {
namespace {

struct Head {
  std::uint64_t segment = 0;
  std::uint64_t offset = 0;
  /// The sizes of what follows the head.
  std::uint64_t records = 0;
  std::uint64_t padding = 0;
  /// Of both. In a torn write, the records' own checksums would let those of an earlier log pass.
  std::uint64_t checksum = 0;
  static void fields(auto& io, auto& m) { io(m.segment, m.offset, m.records, m.padding, m.checksum); }
};

constexpr std::size_t kHeadBytes = Record::kOverhead + sizeof(Head);

std::uint64_t checksum(Bytes body) { return crc64_ecma_refl(0, body.data(), body.size()); }

Buffer record_of(const Head& head) {
  Buffer record;
  append_record(record, RecordType::kWrite, serialize(head));
  return record;
}

/// The first head from `from` on, of any log. Damage hides where writes begin, so it is searched for.
std::optional<Head> find_head(Bytes file, std::size_t from) {
  constexpr std::size_t kChecksumBytes = sizeof(std::uint32_t);
  static const Buffer sample = record_of({});
  const Bytes type_and_length = Bytes(sample).first(Record::kOverhead).subspan(kChecksumBytes);
  for (std::size_t at = from; at + kHeadBytes <= file.size(); ++at) {
    const Bytes rest = file.subspan(at + kChecksumBytes);
    // Sanitizers check all that memmem is given, which would make reading a log quadratic.
    const auto found = std::ranges::search(rest, type_and_length);
    if (found.empty()) {
      break;
    }
    at += static_cast<std::size_t>(found.begin() - rest.begin());
    Bytes candidate = file.subspan(at);
    const std::optional<Head> head = parse<Head>(take_record(candidate).value_or(Record{}).payload);
    if (head && head->offset == at) {
      return head;
    }
  }
  return std::nullopt;
}

std::optional<Head> find_own_head(Bytes file, std::size_t from, std::uint64_t segment) {
  std::optional<Head> head = find_head(file, from);
  while (head && head->segment != segment) {
    head = find_head(file, head->offset + kHeadBytes);
  }
  return head;
}

bool is_whole(Bytes file, const Head& head) {
  const Bytes rest = file.subspan(head.offset + kHeadBytes);
  return head.records <= rest.size() && head.padding <= rest.size() - head.records &&
         checksum(rest.first(head.records + head.padding)) == head.checksum;
}

}  // namespace

std::size_t size_of(const LogWrite& write) {
  return write.first.size() + (write.updates.size() * Record::kOverhead) + write.updates.bytes() + write.last.size();
}

std::size_t framed_size(std::size_t records, std::size_t block) {
  return (kHeadBytes + records + block - 1) / block * block;
}

void frame_write(const LogWrite& write, LogPlace place, std::span<std::uint8_t> blocks) {
  const std::span<std::uint8_t> body = blocks.subspan(kHeadBytes);
  std::ranges::copy(write.first, body.begin());
  std::span<std::uint8_t> rest = body.subspan(write.first.size());
  for (std::size_t index = 0; index < write.updates.size(); ++index) {
    rest = put_record(rest, RecordType::kUpdate, write.updates.read(index));
  }
  std::ranges::fill(std::ranges::copy(write.last, rest.begin()).out, rest.end(), 0);
  const Head head{place.segment, place.offset, size_of(write), body.size() - size_of(write), checksum(body)};
  std::ranges::copy(record_of(head), blocks.begin());
}

Ending unframe_log(Buffer& file, std::uint64_t segment) {
  if (!find_head(file, 0)) {
    return Ending::kClean;
  }
  std::size_t kept = 0;
  std::size_t at = 0;
  std::optional<Head> head = find_own_head(file, at, segment);
  for (; head && head->offset == at && is_whole(file, *head); head = find_own_head(file, at, segment)) {
    std::ranges::copy(Bytes(file).subspan(at + kHeadBytes, head->records), &file[kept]);
    kept += head->records;
    at += kHeadBytes + head->records + head->padding;
  }
  // A write begins only when the one before it is durable.
  const bool has_later_write = head && find_own_head(file, at + 1, segment);
  file.resize(kept);
  if (has_later_write) {
    return Ending::kDamaged;
  }
  return head ? Ending::kTorn : Ending::kClean;
}

}  // namespace tallycast
