#include "sim/world/holdings.hpp"

namespace tallycast::sim {
namespace {

std::vector<UpdateId> positions_by(const Ledger& ledger, std::uint64_t Stream::* place) {
  std::vector<UpdateId> positions;
  for (const Stream& stream : ledger.streams.all()) {
    positions.push_back(stream.at(stream.*place));
  }
  return positions;
}

std::uint64_t number_by(const Ledger& ledger, const UpdateId& life, std::uint64_t Stream::* place) {
  const Stream* const stream = ledger.streams.find(life);
  return stream == nullptr ? 0 : stream->*place;
}

}  // namespace

std::vector<UpdateId> AppliedHoldings::positions() const { return positions_by(*ledger_, &Stream::through); }

std::uint64_t AppliedHoldings::number_of(const UpdateId& life) const {
  return number_by(*ledger_, life, &Stream::through);
}

std::vector<UpdateId> LedgerHoldings::positions() const { return positions_by(*ledger_, &Stream::summed); }

std::uint64_t LedgerHoldings::number_of(const UpdateId& life) const {
  return number_by(*ledger_, life, &Stream::summed);
}

std::string LedgerHoldings::lacks(const UpdateId& life) const {
  const Stream& stream = *ledger_->streams.find(life);
  return stream.wanted > stream.summed
             ? fmt::format("(unsummed {}, lacks {}, holds {})", stream.through - stream.summed,
                           stream.wanted - stream.through, stream.early.size())
             : "";
}

}  // namespace tallycast::sim
