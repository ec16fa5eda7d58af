// Takes alerts from the detector's real-time thread to another.
#pragma once

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <memory>

#include "detector/alerts/alert.hpp"
#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

/// It has the latest letter about each alert. Whichever thread swaps the letters out owns them, so that the writer
/// waits for no other. A queue of fixed size would not do, since it could lose the end of an alert.
template <typename Letter>
class AlertMail {
 public:
  /// By the ids of their alerts.
  using Letters = std::map<std::uint64_t, Letter>;

  AlertMail() = default;
  AlertMail(const AlertMail&) = delete;
  AlertMail& operator=(const AlertMail&) = delete;
  AlertMail(AlertMail&&) = delete;
  AlertMail& operator=(AlertMail&&) = delete;
  ~AlertMail() { const std::unique_ptr<Letters> unread(letters_.exchange(nullptr)); }

  /// For one thread at a time. The detector bounds the active alerts, and this returns false if it has to drop one that
  /// has come and gone unread.
  bool post(const Alert& alert, Letter letter) {
    std::unique_ptr<Letters> letters(letters_.exchange(nullptr));
    letters = letters ? std::move(letters) : std::make_unique<Letters>();
    const bool drops = letters->size() >= kMostLetters && !alert.active() && letters->erase(alert.id) != 0;
    if (!drops) {
      letters->insert_or_assign(alert.id, std::move(letter));
    }
    letters_ = letters.release();
    // A carpet must not cost a system call for each flag.
    if (!is_announced_.exchange(true)) {
      wake();
    }
    return !drops;
  }
  /// Any thread may make wait() return.
  void wake() const { ::eventfd_write(wake_.fd(), 1); }

  /// Waits for a letter, but no longer than this.
  void wait(Duration limit) const {
    pollfd woken{wake_.fd(), POLLIN};
    ::poll(&woken, 1, static_cast<int>(ceil<std::chrono::milliseconds>(std::max(limit, Duration())).count()));
    eventfd_t wakes = 0;
    ::eventfd_read(wake_.fd(), &wakes);
  }
  /// Call it after each wait().
  Letters take() {
    is_announced_ = false;
    const std::unique_ptr<Letters> letters(letters_.exchange(nullptr));
    return letters ? std::move(*letters) : Letters();
  }

 private:
  static constexpr std::size_t kMostLetters = 65'536;

  std::atomic<Letters*> letters_ = nullptr;
  std::atomic<bool> is_announced_ = false;
  Descriptor wake_{checked(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot make an eventfd")};
};

}  // namespace tallycast::detector
