#include "protocol/replica/spool.hpp"

#include <algorithm>

#include "protocol/state/old_formats.hpp"
#include "protocol/wire/records.hpp"

namespace tallycast {

Spool::Spool(std::span<std::uint8_t> memory, const Layout& layout) : memory_(memory), layout_(layout.digest()) {
  append_record(format_, RecordType::kFormat, serialize(Format{kDiskVersion, layout.digest()}));
}

std::map<UpdateId, Buffer> Spool::read() const {
  std::map<UpdateId, Buffer> frames;
  Bytes rest = memory_;
  const Format format = parse<Format>(take_record(rest).value_or(Record{}).payload).value_or(Format{});
  if (format.version > kDiskVersion || format.layout != layout_) {
    return frames;
  }
  while (const std::optional<Record> record = take_record(rest)) {
    Buffer frame = old_formats::convert_update(record->payload);
    if (const std::optional<Update> update = Update::open(frame)) {
      frames[update->header.id] = std::move(frame);
    }
  }
  return frames;
}

void Spool::rewind() {
  used_ = 0;
  write(format_);
}

void Spool::append(Bytes frame) {
  record_.clear();
  append_record(record_, RecordType::kUpdate, frame);
  write(record_);
}

void Spool::write(Bytes record) {
  // Zeros end the spool, so that records of another layout are never read as this one's.
  if (record.size() + Record::kOverhead <= memory_.size() - used_) {
    std::ranges::fill(memory_.subspan(used_ + record.size(), Record::kOverhead), 0);
    std::ranges::copy(record, memory_.subspan(used_).begin());
    used_ += record.size();
  }
}

}  // namespace tallycast
