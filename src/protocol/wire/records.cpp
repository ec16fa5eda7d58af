#include "protocol/wire/records.hpp"

#include <isa-l/crc.h>

#include <algorithm>

#include "protocol/base/invariant.hpp"

namespace tallycast {
namespace {

/// Small enough that ordinary checkpoints have several parts, so that the joining of parts is no rare path.
constexpr std::size_t kImagePartBytes = std::size_t{1} << 20U;

// The seed is never zero, so a run of zero bytes is no record.
std::uint32_t checksum(const Record& record) {
  return crc32_gzip_refl(0x100U + static_cast<std::uint32_t>(record.type), record.payload.data(),
                         record.payload.size());
}

}  // namespace

void put_record(std::span<std::uint8_t> room, RecordType type, Bytes payload) {
  TALLYCAST_ASSERT(payload.size() <= UINT32_MAX && Record::kOverhead + payload.size() == room.size());
  store<4>(room.data(), checksum({type, payload}));
  room[4] = static_cast<std::uint8_t>(type);
  store<4>(&room[5], payload.size());
  std::copy_n(payload.data(), payload.size(), room.subspan(Record::kOverhead).data());
}

void append_record(Buffer& out, RecordType type, Bytes payload) {
  out.resize(out.size() + Record::kOverhead + payload.size());
  put_record(std::span(out).last(Record::kOverhead + payload.size()), type, payload);
}

void write_image(Bytes image, const std::function<void(Bytes record)>& write) {
  Buffer record;
  for (; image.size() > kImagePartBytes; image = image.subspan(kImagePartBytes), record.clear()) {
    append_record(record, RecordType::kImagePart, image.first(kImagePartBytes));
    write(record);
  }
  append_record(record, RecordType::kImage, image);
  write(record);
}

void append_image(Buffer& out, Bytes image) {
  out.reserve(out.size() + image.size() + (((image.size() / kImagePartBytes) + 1) * Record::kOverhead));
  write_image(image, [&out](Bytes record) { Writer(out).append(record); });
}

std::optional<Record> take_record(Bytes& file) {
  Reader reader(file);
  std::uint32_t expected = 0;
  Record record;
  reader(expected, record.type, record.payload);
  if (!reader.ok() || checksum(record) != expected) {
    return std::nullopt;
  }
  file = reader.rest();
  return record;
}

std::optional<Synced> find_last_synced(Bytes damaged) {
  Buffer sample;
  append_record(sample, RecordType::kSynced, serialize(Synced{}));
  constexpr std::size_t kChecksumBytes = sizeof(std::uint32_t);
  const Bytes type_and_length = Bytes(sample).first(Record::kOverhead).subspan(kChecksumBytes);
  for (std::size_t end = damaged.size(); end >= sample.size(); --end) {
    Bytes candidate = damaged.subspan(end - sample.size(), sample.size());
    if (std::ranges::equal(candidate.subspan(kChecksumBytes, type_and_length.size()), type_and_length)) {
      if (const std::optional<Record> record = take_record(candidate)) {
        return parse<Synced>(record->payload);
      }
    }
  }
  return std::nullopt;
}

}  // namespace tallycast
