#include "detector/node/watchdog.hpp"

#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <fstream>
#include <mutex>
#include <string>
#include <vector>

#include "runtime/os/thread.hpp"

namespace tallycast::detector {

std::jthread start_watchdog(Duration limit, std::function<void()> give_up) {
  return start_thread([limit, give_up = std::move(give_up)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    if (!std::condition_variable_any().wait_for(lock, stop, limit, [&] { return stop.stop_requested(); })) {
      give_up();
    }
  });
}

void run_again() {
  std::vector<std::string> words;
  std::ifstream command("/proc/self/cmdline");
  for (std::string word; std::getline(command, word, '\0');) {
    words.push_back(word);
  }
  command.close();
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  ::execv("/proc/self/exe", arguments.data());
  ::_exit(1);
}

}  // namespace tallycast::detector
