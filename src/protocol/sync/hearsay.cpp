#include "protocol/sync/hearsay.hpp"

#include <algorithm>

namespace tallycast {
namespace {

using namespace std::chrono_literals;

/// For a path that is very late, or a switch whose clock cannot be read.
constexpr Duration kLongestWait = 400ms;

}  // namespace

void Hearsay::add(Stream& stream, std::uint64_t number, NodeId source, Time now) {
  if (number > stream.through) {
    words_.push_back({now, &stream, number, source});
  }
}

Time Hearsay::poll(Time now) {
  if (words_.empty()) {
    return kNever;
  }
  const Time passed = link_->earliest(latest_.epoch, latest_.time_us).value_or(kLongAgo);
  const Time lost_until = now >= heard_ + kPathDead ? now : std::max(passed, now - kLongestWait);
  for (; !words_.empty() && words_.front().at <= lost_until; words_.pop_front()) {
    const Word& word = words_.front();
    ledger_->want(*word.stream, word.number, word.source, now);
  }
  return words_.empty() ? kNever : std::min(heard_ + kPathDead, words_.front().at + kLongestWait);
}

}  // namespace tallycast
