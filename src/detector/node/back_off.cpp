#include "detector/node/back_off.hpp"

#include <algorithm>
#include <fstream>
#include <utility>

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kFreeRestarts = 2;
constexpr unsigned kMostDoublings = 6;
constexpr Duration kLastingRun = 60s;

}  // namespace

// A file that cannot be read or written costs only the wait, so it must not keep the node from running.
BackOff::BackOff(std::filesystem::path file) : file_(std::move(file)) {
  unsigned failures = 0;
  std::ifstream(file_) >> failures;
  failures = std::min(failures, kFreeRestarts + kMostDoublings);
  std::ofstream(file_) << failures + 1 << '\n';
  if (failures > kFreeRestarts) {
    wait_ = 1s * (1U << (failures - kFreeRestarts));
  }
}

void BackOff::poll() {
  if (Clock::now() - started_ > wait_ + kLastingRun) {
    clear();
  }
}

void BackOff::clear() {
  if (!file_.empty()) {
    std::ofstream(std::exchange(file_, {})) << "0\n";
  }
}

}  // namespace tallycast::detector
