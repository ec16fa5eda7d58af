#include "protocol/exact/sums/given_totals.hpp"

#include <utility>

namespace tallycast {

void GivenTotals::note(std::vector<Key> keys, const Answer& answer) {
  // A follower of quiet keys gets the same answer again and again.
  if (keys.empty() || (!answers_.empty() && answers_.back().keys == keys && answers_.back().totals == answer.totals)) {
    return;
  }
  answers_.push_back({std::move(keys), answer.totals, {answer.source, answer.version, answer.obtained}});
  for (keys_ += answers_.back().keys.size(); keys_ > kMostKeys; forget_oldest()) {
    dropped_ = answers_.front().origin;
  }
}

bool GivenTotals::is_ahead_of(const Answer& own, OwnTotal own_total) {
  for (forget_covered(own); !dropped_ && !answers_.empty(); forget_oldest()) {
    Given& given = answers_.front();
    for (; given.matched < given.keys.size(); ++given.matched) {
      // Totals wrap, so a larger one is not known to be later.
      if (own_total(given.keys[given.matched]) != given.totals[given.matched]) {
        return true;
      }
    }
  }
  return dropped_.has_value();
}

void GivenTotals::forget_covered(const Answer& own) {
  if (dropped_ && own.covers(*dropped_)) {
    dropped_.reset();
  }
  while (!answers_.empty() && own.covers(answers_.front().origin)) {
    forget_oldest();
  }
}

void GivenTotals::forget_oldest() {
  keys_ -= answers_.front().keys.size();
  answers_.pop_front();
}

}  // namespace tallycast
