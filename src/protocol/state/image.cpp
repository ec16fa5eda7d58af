#include "protocol/state/image.hpp"

#include <algorithm>
#include <map>

namespace tallycast {
namespace {

constexpr std::uint32_t kKeysPerStep = 16'384;
constexpr std::size_t kBlockBytes = 8192;

struct Block {
  std::uint32_t variable = 0;
  Bytes entries;
  static void fields(auto& io, auto& m) { io(m.variable, m.entries); }
};

/// Passes each block's entries and their totals to `take`. Returns false at a malformed one.
bool for_each_block(Ledger& ledger, Bytes blocks, const auto& take) {
  OwnColumns entries;
  for (Reader reader(blocks); !reader.rest().empty();) {
    Block block;
    reader(block);
    if (!reader.ok() || block.variable >= ledger.totals.size()) {
      return false;
    }
    Totals& totals = ledger.totals[block.variable];
    if (!decode_block(block.entries, {0, totals.keys()}, entries)) {
      return false;
    }
    take(totals, entries);
  }
  return true;
}

void adopt_row(Ledger& ledger, const StreamRow& row, Time now) {
  Stream& stream = ledger.streams.open(row.applied);
  const std::uint64_t safe = std::min(row.applied.number, std::max(row.released, stream.released));
  for (const Bytes body : row.bodies) {
    const std::optional<Update> update = Update::open(body);
    if (update && ledger.well_formed(*update) && update->header.id > stream.at(std::max(stream.through, safe)) &&
        update->header.id <= row.applied) {
      ledger.retained.pin(stream, update->header.id.number, update->frame.bytes());
    }
  }
  if (safe > stream.through) {
    stream.dropped = safe;
  }
  if (row.applied.number > stream.through) {
    ledger.streams.advance(stream, row.applied.number);
    stream.advanced_at = now;
    ledger.forget_word(stream);
  }
  ledger.retained.release(stream, row.released);
}

}  // namespace

void append_totals(Buffer& image, std::uint32_t variable, std::span<const Entry> entries) {
  for (Buffer block; !entries.empty(); block.clear()) {
    entries = entries.subspan(encode_block(entries, kBlockBytes, block));
    Writer{image}(Block{variable, block});
  }
}

ImageBuilder::ImageBuilder(Ledger& ledger) : ledger_(&ledger) {
  std::vector<StreamRow> rows;
  for (const Stream& stream : ledger.streams.worth_telling()) {
    StreamRow& row = rows.emplace_back(StreamRow{stream.at(stream.through), std::min(stream.released, stream.through)});
    for (const auto& [number, body] : ledger.retained.find(stream, row.released + 1, stream.through)) {
      row.bodies.push_back(body);
    }
  }
  // Untouched room costs nothing, and growing a large buffer would stall the node.
  std::size_t keys = 0;
  for (Totals& totals : ledger.totals) {
    totals.freeze();
    keys += totals.keys();
  }
  image_.reserve(keys * 12);
  Writer{image_}(rows);
}

bool ImageBuilder::step() {
  entries_.clear();
  const bool more = ledger_->totals[variable_].read_frozen(kKeysPerStep, entries_);
  append_totals(image_, variable_, entries_);
  variable_ += more ? 0 : 1;
  return variable_ == ledger_->totals.size();
}

std::optional<std::vector<Mark>> vector_of(Bytes start) {
  Reader reader(start);
  std::vector<StreamRow> rows;
  reader(rows);
  std::vector<Mark> marks;
  marks.reserve(rows.size());
  for (const StreamRow& row : rows) {
    marks.push_back(row.applied);
  }
  return reader.ok() && std::ranges::all_of(marks, Streams::valid) ? std::optional(marks) : std::nullopt;
}

std::optional<ImageLead> lead_of(Bytes image, const Streams& streams) {
  Reader reader(image);
  std::vector<StreamRow> rows;
  reader(rows);
  ImageLead lead;
  for (const StreamRow& row : rows) {
    const Stream* const stream = streams.find(row.applied);
    const std::uint64_t through = stream != nullptr ? stream->through : streams.start();
    lead.has_updates = lead.has_updates || row.applied.number > through;
    lead.has_released = lead.has_released || row.released > through;
  }
  return reader.ok() ? std::optional(lead) : std::nullopt;
}

bool install_image(Ledger& ledger, Bytes image, Time now) {
  Reader reader(image);
  std::vector<StreamRow> rows;
  reader(rows);
  std::map<const Stream*, std::uint64_t> in_image;
  for (const StreamRow& row : rows) {
    if (!reader.ok() || !Streams::valid(row.applied) || row.released > row.applied.number) {
      return false;
    }
    in_image[ledger.streams.find(row.applied)] = row.applied.number;
  }
  const auto reached = [&](const Stream& stream) { return std::max(in_image[&stream], ledger.streams.start()); };
  const auto would_lose = [&](const Stream& stream) { return stream.dropped > reached(stream); };
  if (!reader.ok() || std::ranges::any_of(ledger.streams.all(), would_lose) ||
      !for_each_block(ledger, reader.rest(), [](Totals&, const Columns&) {})) {
    return false;
  }

  for (Totals& totals : ledger.totals) {
    totals.clear();
  }
  for_each_block(ledger, reader.rest(), [](Totals& totals, const Columns& entries) { totals.restore(entries); });
  for (const Stream& stream : ledger.streams.all()) {
    for (const auto& [number, body] : ledger.retained.find(stream, reached(stream) + 1, stream.through)) {
      if (const std::optional<Update> update = Update::open(body)) {
        ledger.merge(*update);
      }
    }
  }
  for (const StreamRow& row : rows) {
    adopt_row(ledger, row, now);
  }
  return true;
}

}  // namespace tallycast
