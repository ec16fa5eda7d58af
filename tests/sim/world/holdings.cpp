#include "sim/world/holdings.hpp"

namespace tallycast::sim {

std::vector<UpdateId> LedgerHoldings::positions() const {
  std::vector<UpdateId> positions;
  for (const Stream& stream : ledger_->streams.all()) {
    positions.push_back(stream.at(stream.through));
  }
  return positions;
}

std::uint64_t LedgerHoldings::number_of(const UpdateId& life) const {
  const Stream* const stream = ledger_->streams.find(life);
  return stream == nullptr ? 0 : stream->through;
}

std::string LedgerHoldings::lacks(const UpdateId& life) const {
  const Stream& stream = *ledger_->streams.find(life);
  return stream.wanted > stream.through
             ? fmt::format("(lacks {}, holds {})", stream.wanted - stream.through, stream.early.size())
             : "";
}

}  // namespace tallycast::sim
