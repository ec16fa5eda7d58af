// Lets a node take each signed call once, so that nobody can repeat one that they have overheard. It needs no clock.
#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>

namespace tallycast::detector {

/// What makes a call unique.
struct CallNonce {
  /// Random numbers, drawn at each start of the receiver and of the caller.
  std::uint64_t receiver_run = 0;
  std::uint64_t caller_run = 0;
  /// It counts that caller's calls to that receiver.
  std::uint64_t number = 0;
};

/// The receiver's side. Any thread may use it.
class ReplayGuard {
 public:
  /// A call may be overtaken by fewer than this many from the same caller.
  static constexpr std::size_t kWindow = 4096;
  /// With more, it forgets them all and draws another run.
  static constexpr std::size_t kMostCallers = 4096;

  ReplayGuard();
  /// False if the call is for another run, or may have been taken before.
  bool admit(const CallNonce& nonce);
  [[nodiscard]] std::uint64_t run() const;

 private:
  struct Caller {
    std::uint64_t highest = 0;
    /// Bit i stands for the number that is i below the highest.
    std::bitset<kWindow> taken;
  };

  mutable std::mutex mutex_;
  std::uint64_t run_;
  std::map<std::uint64_t, Caller> callers_;
};

/// The caller's side, by the receivers' addresses. Any thread may use it.
class CallCounter {
 public:
  CallCounter();
  CallNonce next(const std::string& address);
  /// A receiver names its run when it turns a call down.
  void learn(const std::string& address, std::uint64_t receiver_run);

 private:
  std::mutex mutex_;
  std::uint64_t run_;
  std::map<std::string, CallNonce> last_;
};

}  // namespace tallycast::detector
