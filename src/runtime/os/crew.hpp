// Threads that help a meter through a heavy turn.
#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace tallycast {

/// The caller works too, and takes every job that no helper has begun. So one that is slow to wake delays nothing.
class Crew {
 public:
  /// Each call of run() has so many `jobs`, which must be more than the helpers.
  Crew(std::size_t jobs, std::size_t helpers);
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;
  Crew(Crew&&) = delete;
  Crew& operator=(Crew&&) = delete;
  ~Crew() = default;

  /// Calls `job` once with each number, and returns when all are done. For one thread at a time.
  void run(const std::function<void(std::size_t)>& job);

 private:
  void help(std::size_t own, const std::stop_token& stop);
  void work(std::size_t own);
  void call();

  const std::function<void(std::size_t)>* job_ = nullptr;
  /// By job: nobody has begun it.
  std::vector<std::atomic<bool>> waits_;
  std::atomic<int> unfinished_{0};
  std::atomic<int> calls_{0};
  std::vector<std::jthread> helpers_;
};

}  // namespace tallycast
