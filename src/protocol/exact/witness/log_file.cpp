#include "protocol/exact/witness/log_file.hpp"

#include <isa-l/crc64.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "protocol/base/invariant.hpp"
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

std::uint64_t checksum(Bytes body, std::uint64_t before = 0) {
  return crc64_ecma_refl(before, body.data(), body.size());
}

Buffer record_of(const Head& head) {
  Buffer record;
  append_record(record, RecordType::kWrite, serialize(head));
  return record;
}

/// The first head that lies wholly in these bytes, which begin at `offset` in their file.
std::optional<Head> search_head(Bytes bytes, std::size_t offset) {
  constexpr std::size_t kChecksumBytes = sizeof(std::uint32_t);
  static const Buffer sample = record_of({});
  const Bytes type_and_length = Bytes(sample).first(Record::kOverhead).subspan(kChecksumBytes);
  for (std::size_t at = 0; at + kHeadBytes <= bytes.size(); ++at) {
    const Bytes rest = bytes.subspan(at + kChecksumBytes);
    const void* const found = memmem(rest.data(), rest.size(), type_and_length.data(), type_and_length.size());
    if (found == nullptr) {
      break;
    }
    at += static_cast<std::size_t>(static_cast<const std::uint8_t*>(found) - rest.data());
    Bytes candidate = bytes.subspan(at);
    const std::optional<Head> head = parse<Head>(take_record(candidate).value_or(Record{}).payload);
    if (head && head->offset == offset + at) {
      return head;
    }
  }
  return std::nullopt;
}

/// The first head from `from` on, of any log. Damage hides where writes begin, so it is searched for.
std::optional<Head> find_head(const LogSource& file, std::size_t from) {
  constexpr std::size_t kStep = 4096;
  for (;; from += kStep) {
    const Bytes bytes = file(from, kStep + kHeadBytes);
    if (const std::optional<Head> head = search_head(bytes, from); head || bytes.size() < kStep + kHeadBytes) {
      return head;
    }
  }
}

std::optional<Head> find_own_head(const LogSource& file, std::size_t from, std::uint64_t segment) {
  std::optional<Head> head = find_head(file, from);
  while (head && head->segment != segment) {
    head = find_head(file, head->offset + kHeadBytes);
  }
  return head;
}

/// Nothing unless the write is whole.
std::optional<Bytes> records_of(const LogSource& file, const Head& head) {
  const Bytes body = file(head.offset + kHeadBytes, head.records + head.padding);
  const bool is_whole =
      head.records <= body.size() && head.padding == body.size() - head.records && checksum(body) == head.checksum;
  return is_whole ? std::optional(body.first(head.records)) : std::nullopt;
}

/// Lays out one write. Its first block stays in the room until the end, when the head is known.
class Framer {
 public:
  using Put = std::function<void(Bytes blocks, std::uint64_t offset)>;

  Framer(LogPlace place, std::size_t block, std::span<std::uint8_t> room, const Put& put)
      : head_{place.segment, place.offset}, block_(block), room_(room), put_(&put) {}

  void add(Bytes records) {
    while (!records.empty()) {
      const std::size_t size = std::min(records.size(), block_);
      std::ranges::copy(records.first(size), take(size).begin());
      records = records.subspan(size);
    }
  }

  void add_update(Bytes frame) { put_record(take(Record::kOverhead + frame.size()), RecordType::kUpdate, frame); }

  void finish() {
    head_.records = passed_ + used_ - kHeadBytes;
    head_.padding = (block_ - (used_ % block_)) % block_;
    std::ranges::fill(take(head_.padding), 0);
    sum_up();
    std::ranges::copy(record_of(head_), room_.begin());
    if (passed_ > 0) {
      pass_on();
    }
    (*put_)(room_.first(used_), head_.offset);
  }

 private:
  std::span<std::uint8_t> take(std::size_t size) {
    if (used_ + size > room_.size()) {
      pass_on();
    }
    TALLYCAST_ASSERT(used_ + size <= room_.size());
    return room_.subspan(std::exchange(used_, used_ + size), size);
  }

  void sum_up() {
    head_.checksum = checksum(room_.first(used_).subspan(std::exchange(summed_, used_)), head_.checksum);
  }

  void pass_on() {
    sum_up();
    const std::size_t whole = used_ / block_ * block_;
    (*put_)(room_.first(whole).subspan(block_), head_.offset + block_ + passed_);
    passed_ += whole - block_;
    std::ranges::copy(room_.first(used_).subspan(whole), room_.subspan(block_).begin());
    summed_ = used_ -= whole - block_;
  }

  Head head_;
  std::size_t block_;
  std::span<std::uint8_t> room_;
  const Put* put_;
  /// How much of the room is filled, how much of that is in the checksum, and how many bytes have left it.
  std::size_t used_ = kHeadBytes;
  std::size_t summed_ = kHeadBytes;
  std::size_t passed_ = 0;
};

}  // namespace

std::size_t size_of(const LogWrite& write) {
  return write.first.size() + (write.updates.size() * Record::kOverhead) + write.updates.bytes() + write.last.size();
}

std::size_t framed_size(std::size_t records, std::size_t block) {
  return (kHeadBytes + records + block - 1) / block * block;
}

void frame_write(const LogWrite& write, LogPlace place, std::size_t block, std::span<std::uint8_t> room,
                 const Framer::Put& put) {
  Framer framer(place, block, room, put);
  framer.add(write.first);
  for (std::size_t index = 0; index < write.updates.size(); ++index) {
    framer.add_update(write.updates.read(index));
  }
  framer.add(write.last);
  framer.finish();
}

void read_log(const LogSource& file, std::uint64_t segment, const std::function<void(Bytes records, Ending)>& take) {
  if (!find_head(file, 0)) {
    take(file(0, SIZE_MAX), Ending::kClean);
    return;
  }
  std::size_t at = 0;
  std::optional<Head> head = find_own_head(file, at, segment);
  while (const std::optional<Bytes> records = head && head->offset == at ? records_of(file, *head) : std::nullopt) {
    take(*records, Ending::kMore);
    at += kHeadBytes + head->records + head->padding;
    head = find_own_head(file, at, segment);
  }
  // A write begins only when the one before it is durable.
  const bool has_later_write = head && find_own_head(file, at + 1, segment);
  if (has_later_write) {
    take({}, Ending::kDamaged);
  } else {
    take({}, head ? Ending::kTorn : Ending::kClean);
  }
}

}  // namespace tallycast
