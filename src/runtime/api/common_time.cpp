#include "runtime/api/common_time.hpp"

#include "runtime/threads/driver.hpp"

namespace tallycast {

CommonTime common_time_of(const Node& node) {
  FastThread& fast = driver_of(node).fast();
  CommonTime common;
  fast.run([&] { common = fast.lane().common(Clock::now()); });
  return common;
}

}  // namespace tallycast
