#include "migrations/ledger/old_formats.hpp"

#include <deque>

#include "protocol/exact/ledger/image.hpp"

namespace tallycast::old_formats {
namespace {

constexpr std::uint8_t kWireVersion1 = 0xC1;
constexpr std::size_t kSignature = 24;

/// All that came before an update's block in version 1. It shares nothing with today's headers, so that those are free
/// to change.
struct Head {
  std::uint8_t first_byte = 0;
  Stamp stamp;
  std::uint8_t kind = 0;
  std::uint16_t length = 0;
  std::uint16_t sender = 0;
  std::uint16_t layout = 0;
  Topic topic{};
  UpdateHeader update;

  static void fields(auto& io, auto& m) {
    io(m.first_byte, m.stamp.epoch, U48(m.stamp.sequence), U48(m.stamp.time_us), m.kind, m.length, m.sender, m.layout,
       m.topic, m.update.id, m.update.unsaved, U48(m.update.end_us), U48(m.update.span_us), m.update.following,
       m.update.flags);
    if (m.update.has_predecessor()) {
      io(m.update.predecessor);
    }
  }
};

Buffer convert_version_1(Bytes frame) {
  Reader reader(frame);
  Head head;
  reader(head);
  if (!reader.ok() || head.length != frame.size() || reader.rest().size() < kSignature) {
    return {};
  }
  Buffer converted;
  Context::begin(converted, head.topic);
  Writer writer(converted);
  writer(head.update);
  writer.append(reader.take(reader.rest().size() - kSignature));
  converted.resize(converted.size() + kSignatureBytes);
  Frame::set_shape(converted.data(), Kind::kUpdate, converted.size(), kPlainVersion);
  Frame::set_stamp(converted.data(), head.stamp);
  return converted;
}

}  // namespace

Buffer convert_update(Bytes frame) {
  if (!frame.empty() && frame[0] == kWireVersion1) {
    return convert_version_1(frame);
  }
  Buffer converted(frame.begin(), frame.end());
  if (!frame.empty() && frame[0] > kWireVersion1 && frame[0] < kPlainVersion) {
    converted[0] = kPlainVersion;
  }
  return converted;
}

Buffer convert_image(Bytes image) {
  Reader reader(image);
  std::vector<StreamRow> rows;
  reader(rows);
  if (!reader.ok()) {
    return {};
  }
  std::deque<Buffer> frames;
  for (StreamRow& row : rows) {
    for (Bytes& body : row.bodies) {
      body = frames.emplace_back(convert_update(body));
    }
  }
  Buffer converted = serialize(rows);
  Writer(converted).append(reader.rest());
  return converted;
}

}  // namespace tallycast::old_formats
