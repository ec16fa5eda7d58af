#include "protocol/fast/ingress/gatherer.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {

void Gatherer::add(std::span<const Entry> entries) {
  if (!lent_.empty()) {
    adds_.assign(lent_.begin(), lent_.end());
    lent_ = {};
  }
  adds_.insert(adds_.end(), entries.begin(), entries.end());
}

void Gatherer::lend(std::span<const Entry> entries) {
  if (empty()) {
    lent_ = entries;
  } else {
    add(entries);
  }
}

std::span<const Entry> Gatherer::take() {
  if (!lent_.empty()) {
    return std::exchange(lent_, {});
  }
  std::span<const Entry> taken = adds_;
  if (std::ranges::adjacent_find(adds_, std::greater_equal<>(), &Entry::key) == adds_.end()) {
    taken_.swap(adds_);
  } else {
    words_.add(adds_);
    taken = words_.sum();
    words_.clear();
  }
  clear();
  return taken;
}

}  // namespace tallycast
