#include "runtime/api/rumour.hpp"

#include "runtime/threads/driver.hpp"

namespace tallycast {

std::optional<Rumour> exchange_rumour(const Node& node, const Rumour& own) {
  FastThread& fast = driver_of(node).fast();
  std::optional<Rumour> heard;
  fast.run([&] { heard = fast.lane().exchange(own, Clock::now()); });
  return heard;
}

}  // namespace tallycast
