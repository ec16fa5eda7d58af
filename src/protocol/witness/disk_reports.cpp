#include "protocol/witness/disk_reports.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "protocol/sums/fragments.hpp"

namespace tallycast {
namespace {

/// A longer report would seldom arrive whole on a lossy link.
constexpr std::size_t kMostMarks = 1400;
constexpr std::size_t kFewChanges = 64;

}  // namespace

void DiskReports::on_synced(const std::vector<Stream*>& streams) {
  if (context_->cluster.aggregators.empty()) {
    return;
  }
  for (const Stream* const stream : streams) {
    changes_.push_back({++version_, stream->at(stream->on_disk)});
  }
  if (changes_.size() > (2 * compacted_size_) + kMostMarks) {
    compact();
  }
}

void DiskReports::compact() {
  absl::flat_hash_map<std::pair<std::uint16_t, Life>, std::uint64_t> last;
  for (const Change& change : changes_) {
    last[{change.mark.publisher, change.mark.life}] = change.version;
  }
  std::erase_if(changes_, [&](const Change& one) { return last[{one.mark.publisher, one.mark.life}] != one.version; });
  compacted_size_ = changes_.size();
}

void DiskReports::serve(NodeId to, const Frame& query, const WitnessLives& lives) {
  context_->with<DiskQuery>(query, [&](const DiskQuery& asked) {
    report_.ticket = asked.ticket;
    report_.lives = lives;
    report_.marks.clear();
    report_.version = asked.life == lives.at(index_of(context_->self)) ? asked.version : 0;
    // A far aggregator's version is a round trip old, and most changes since have been overtaken.
    if (changes_.size() > (2 * compacted_size_) + kFewChanges && version_ - report_.version > kFewChanges) {
      compact();
    }
    auto change = std::ranges::upper_bound(changes_, report_.version, {}, &Change::version);
    for (; change != changes_.end() && report_.marks.size() < kMostMarks; ++change) {
      report_.marks.push_back(change->mark);
      report_.version = change->version;
    }
    report_.complete = change == changes_.end();
    send_in_fragments(*context_, to, report_, bytes_);
  });
}

}  // namespace tallycast
