#include "protocol/wire/records.hpp"

#include <isa-l/crc.h>

namespace tallycast {
namespace {

// The seed is never zero, so a run of zero bytes is no record.
std::uint32_t checksum(const Record& record) {
  return crc32_gzip_refl(0x100U + static_cast<std::uint32_t>(record.type), record.payload.data(),
                         record.payload.size());
}

}  // namespace

void append_record(Buffer& out, RecordType type, Bytes payload) {
  Writer{out}(checksum({type, payload}), type, payload);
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

}  // namespace tallycast
