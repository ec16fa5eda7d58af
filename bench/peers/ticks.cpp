#include "ticks.hpp"

#include <algorithm>

#include "protocol/wire/entries.hpp"

namespace tallycast::peers {
namespace {

/// A broker has no datagram to fit, so a block is limited only by its number of entries.
constexpr std::size_t kBlockBytes = kMaxBlockEntries * kMinBlockBytes;

}  // namespace

Bytes TickCoder::encode(const TickHeader& header, std::span<const Entry> entries, std::uint64_t level) {
  heavy_.resize(std::max(heavy_.size(), entries.size()));
  light_.resize(heavy_.size());
  std::size_t heavy = 0;
  std::size_t light = 0;
  for (const Entry& entry : entries) {
    heavy_[heavy] = light_[light] = entry;
    heavy += entry.counts.bytes > level ? 1 : 0;
    light += entry.counts.bytes > level ? 0 : 1;
  }
  message_.clear();
  Writer{message_}(header);
  append(std::span(heavy_).first(heavy), true);
  append(std::span(light_).first(light), false);
  return message_;
}

void TickCoder::append(std::span<const Entry> entries, bool metered) {
  while (!entries.empty()) {
    block_.clear();
    entries = entries.subspan(encode_block(entries, kBlockBytes, block_));
    Writer{message_}(static_cast<std::uint8_t>(metered), Bytes(block_));
  }
}

}  // namespace tallycast::peers
