#include "protocol/exact/ledger/image.hpp"

#include <algorithm>
#include <map>

namespace tallycast {
namespace {

constexpr std::uint32_t kKeysPerStep = 16'384;
constexpr std::size_t kBodyBytesPerStep = std::size_t{512} << 10U;
constexpr std::size_t kBlockBytes = 8192;

struct Block {
  std::uint32_t variable = 0;
  Bytes entries;
  static void fields(auto& io, auto& m) { io(m.variable, m.entries); }
};

/// Passes each block's variable and entries to `take`. Returns false at a malformed one.
bool for_each_block(const Layout& layout, Bytes blocks, const auto& take) {
  OwnColumns entries;
  for (Reader reader(blocks); !reader.rest().empty();) {
    Block block;
    reader(block);
    if (!reader.ok() || block.variable >= kMaxVariables ||
        !decode_block(block.entries, layout.reach_of(layout.catch_all(block.variable)), entries)) {
      return false;
    }
    take(block.variable, entries);
  }
  return true;
}

/// Copies the blocks of updates. A malformed one counts as empty, as it does in a merge.
class BlockCopier {
 public:
  explicit BlockCopier(const Layout& layout) : layout_(&layout) {}

  void append(Buffer& blocks, Bytes body) {
    const Update update = Update::open(body).value();
    const Topic topic = update.frame.topic();
    if (decode_block(update.block, layout_->reach_of(topic), entries_) && entries_.size > 0) {
      Writer{blocks}(Block{layout_->variable_of(topic), update.block});
    }
  }

 private:
  const Layout* layout_;
  OwnColumns entries_;
};

/// An image whose rows each have exactly the bodies after `released`.
struct OpenImage {
  std::vector<StreamRow> rows;
  Bytes blocks;

  static std::optional<OpenImage> of(const Layout& layout, Bytes image) {
    Reader reader(image);
    OpenImage open;
    reader(open.rows);
    open.blocks = reader.rest();
    const auto is_valid = [](const StreamRow& row) {
      return Streams::valid(row.applied) && row.released <= row.applied.number;
    };
    if (!reader.ok() || !std::ranges::all_of(open.rows, is_valid) ||
        !for_each_block(layout, open.blocks, [](std::uint32_t, const Columns&) {})) {
      return std::nullopt;
    }
    // A body is dropped only once it is saved, and so are all before it.
    for (StreamRow& row : open.rows) {
      auto first = row.bodies.end();
      Mark id = row.applied;
      for (; first != row.bodies.begin() && id.number > row.released; --first, --id.number) {
        const std::optional<Update> update = Update::open(first[-1]);
        if (!update || update->header.id != id || raw(update->frame.topic()) >= layout.all_topics()) {
          break;
        }
      }
      row.bodies.erase(row.bodies.begin(), first);
      row.released = id.number;
    }
    return open;
  }

  /// Leaves in its totals what is released, and what `summed` gives for each row.
  [[nodiscard]] Recount recount(const Layout& layout, const auto& summed) const {
    Recount totals{.added = Buffer(blocks.begin(), blocks.end())};
    BlockCopier copier(layout);
    for (const StreamRow& row : rows) {
      const std::uint64_t kept = std::clamp<std::uint64_t>(summed(row), row.released, row.applied.number);
      for (const Bytes body : std::span(row.bodies).subspan(kept - row.released)) {
        copier.append(totals.removed, body);
      }
    }
    return totals;
  }
};

void adopt_row(Ledger& ledger, const StreamRow& row, Time now) {
  Stream& stream = ledger.streams.open(row.applied);
  for (std::uint64_t number = std::max(stream.through, row.released) + 1; number <= row.applied.number; ++number) {
    const Update update = Update::open(row.bodies[number - row.released - 1]).value();
    ledger.retained.pin(stream, number, update.frame.bytes());
    stream.clock.observe(Time{std::chrono::microseconds(update.header.end_us)}, now);
    stream.gathered = std::max(stream.gathered, number);
  }
  if (row.released > stream.through) {
    stream.dropped = row.released;
  }
  if (row.applied.number > stream.through) {
    ledger.streams.advance(stream, row.applied.number);
    stream.advanced_at = now;
    ledger.forget_word(stream);
  }
  ledger.streams.sum(stream, std::max(stream.summed, row.released));
  ledger.retained.release(stream, row.released);
}

void replace_totals(Ledger& ledger, Recount totals) {
  if (ledger.outlet == nullptr) {
    std::ranges::for_each(ledger.totals, &Totals::clear);
    totals.for_each(ledger.layout(), [&ledger](std::uint32_t variable, Key key, Counts counts) {
      ledger.totals_of(variable).restore(key, counts);
    });
    return;
  }
  for (const Stream& stream : ledger.streams.all()) {
    if (stream.summed > ledger.streams.start()) {
      totals.vector.push_back(stream.at(stream.summed));
    }
  }
  ledger.outlet->replace(std::move(totals));
}

/// All of an image but the totals. It borrows the bodies, and copies them a few at a time.
class CapturedRows {
 public:
  explicit CapturedRows(const Ledger& ledger) {
    for (const Stream& stream : ledger.streams.worth_telling()) {
      StreamRow& row =
          rows_.emplace_back(StreamRow{stream.at(stream.through), std::min(stream.released, stream.summed)});
      for (const auto& [number, body] : ledger.retained.find(stream, row.released + 1, stream.through)) {
        ledger.retained.lend(body, bodies_);
        row.bodies.push_back(bodies_.all().back());
        if (number > stream.summed) {
          unsummed_.push_back(row.bodies.back());
        }
      }
    }
  }

  bool operator()(const Layout& layout, Buffer& image) {
    if (image.empty()) {
      image.reserve(image.capacity() + (2 * bodies_.bytes()));
      Writer{image}(static_cast<std::uint32_t>(rows_.size()));
    }
    const std::size_t limit = image.size() + kBodyBytesPerStep;
    for (; next_row_ < rows_.size() && image.size() < limit; ++next_row_) {
      Writer{image}(rows_[next_row_]);
    }
    for (BlockCopier copier(layout); next_unsummed_ < unsummed_.size() && image.size() < limit; ++next_unsummed_) {
      copier.append(image, unsummed_[next_unsummed_]);
    }
    return image.size() < limit;
  }

 private:
  Frames bodies_;
  std::vector<StreamRow> rows_;
  std::vector<Bytes> unsummed_;
  std::size_t next_row_ = 0;
  std::size_t next_unsummed_ = 0;
};

class FrozenImage final : public ImageWork {
 public:
  explicit FrozenImage(Ledger& ledger)
      : layout_(&ledger.layout()), totals_(&ledger.totals), start_(CapturedRows(ledger)) {
    std::size_t keys = 0;
    for (Totals& totals : *totals_) {
      keys += totals.keys();
      totals.freeze();
    }
    image_.reserve(kImageBytesOfKey * keys);
  }

  bool step() override {
    if (start_ && !start_(*layout_, image_)) {
      return false;
    }
    start_ = nullptr;
    entries_.clear();
    const bool more = (*totals_)[variable_].read_frozen(kKeysPerStep, entries_);
    append_totals(image_, variable_, entries_);
    variable_ += more ? 0 : 1;
    return variable_ == totals_->size();
  }

 private:
  const Layout* layout_;
  std::deque<Totals>* totals_;
  ImageStart start_;
  std::uint32_t variable_ = 0;
  std::vector<Entry> entries_;
};

}  // namespace

void Recount::for_each(const Layout& layout, const std::function<void(std::uint32_t, Key, Counts)>& add) const {
  for (const Buffer* const blocks : {&added, &removed}) {
    for_each_block(layout, *blocks, [&](std::uint32_t variable, const Columns& entries) {
      for (std::size_t index = 0; index < entries.size; ++index) {
        const auto [key, counts] = entries[index];
        add(variable, key, blocks == &added ? counts : Counts{-counts.bytes, -counts.packets});
      }
    });
  }
}

void append_totals(Buffer& image, std::uint32_t variable, std::span<const Entry> entries) {
  for (Buffer block; !entries.empty(); block.clear()) {
    entries = entries.subspan(encode_block(entries, kBlockBytes, block));
    Writer{image}(Block{variable, block});
  }
}

void append_totals(Buffer& image, std::uint32_t variable, Key first, std::span<const Counts> totals) {
  std::vector<Entry> entries;
  entries.reserve(totals.size());
  for (std::uint32_t index = 0; index < totals.size(); ++index) {
    if (totals[index] != Counts{}) {
      entries.push_back({Key{raw(first) + index}, totals[index]});
    }
  }
  append_totals(image, variable, entries);
}

std::unique_ptr<ImageWork> begin_image(Ledger& ledger) {
  if (ledger.outlet != nullptr) {
    return ledger.outlet->begin_image([&ledger] { return CapturedRows(ledger); });
  }
  return std::make_unique<FrozenImage>(ledger);
}

std::optional<Recount> saved_part(const Layout& layout, Bytes image, std::span<const Mark> saved) {
  const std::optional<OpenImage> open = OpenImage::of(layout, image);
  if (!open) {
    return std::nullopt;
  }
  const auto saved_of = [saved](const StreamRow& row) {
    const auto stream_of = [](const Mark& mark) { return std::pair(mark.publisher, mark.life); };
    const auto found = std::ranges::equal_range(saved, stream_of(row.applied), {}, stream_of);
    return std::clamp(found.empty() ? 0 : found.front().number, row.released, row.applied.number);
  };
  Recount totals = open->recount(layout, saved_of);
  for (const StreamRow& row : open->rows) {
    totals.vector.push_back({row.applied.publisher, row.applied.life, saved_of(row)});
  }
  return totals;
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
  const std::optional<OpenImage> open = OpenImage::of(ledger.layout(), image);
  if (!open) {
    return false;
  }
  std::map<const Stream*, std::uint64_t> in_image;
  for (const StreamRow& row : open->rows) {
    in_image[ledger.streams.find(row.applied)] = row.applied.number;
  }
  const auto reached = [&](const Stream& stream) { return std::max(in_image[&stream], ledger.streams.start()); };
  const auto would_lose = [&](const Stream& stream) { return stream.dropped > reached(stream); };
  if (std::ranges::any_of(ledger.streams.all(), would_lose)) {
    return false;
  }

  Recount totals =
      open->recount(ledger.layout(), [&](const StreamRow& row) { return ledger.streams.open(row.applied).summed; });
  BlockCopier copier(ledger.layout());
  for (const Stream& stream : ledger.streams.all()) {
    for (const auto& [number, body] : ledger.retained.find(stream, reached(stream) + 1, stream.summed)) {
      copier.append(totals.added, body);
    }
  }
  for (const StreamRow& row : open->rows) {
    adopt_row(ledger, row, now);
  }
  replace_totals(ledger, std::move(totals));
  return true;
}

}  // namespace tallycast
