#include "detector/alerts/keeper.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <utility>

#include "runtime/os/thread.hpp"

namespace tallycast::detector {
namespace {

/// Most of the book's cost is that each alert is cold. In this time every meter sends a list, and only the first of
/// them finds it so. The wait also leaves the cores to the flags of other replicas while a carpet begins.
constexpr int kGatherMs = 400;

}  // namespace

AlertKeeper::AlertKeeper(std::function<void()> work)
    : urged_(checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot make an eventfd")),
      thread_(start_thread([this, work = std::move(work)](const std::stop_token& stop) { run(work, stop); },
                           "tc-alerts")) {}

void AlertKeeper::wake(bool is_urgent) {
  if (is_urgent) {
    ::eventfd_write(urged_.fd(), 1);
  }
  if (!is_wanted_.exchange(true)) {
    is_wanted_.notify_one();
  }
}

void AlertKeeper::run(const std::function<void()>& work, const std::stop_token& stop) {
  const std::stop_callback ending(stop, [this] { wake(true); });
  while (!stop.stop_requested()) {
    is_wanted_.wait(false);
    pollfd urged{urged_.fd(), POLLIN, 0};
    if (eventfd_t times = 0; ::poll(&urged, 1, kGatherMs) > 0) {
      ::eventfd_read(urged_.fd(), &times);
    }
    is_wanted_ = false;
    work();
  }
}

}  // namespace tallycast::detector
