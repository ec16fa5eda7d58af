#include "protocol/tick/gatherer.hpp"

#include <algorithm>

namespace tallycast {

std::span<const Entry> Gatherer::take() {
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
