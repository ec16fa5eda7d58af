// The reader of alerts is woken once for many, and never too seldom.
#include "detector/attacks/alert_mail.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace tallycast::detector {
namespace {

// A wake-up that was lost would leave the reader waiting for the whole hour.
TEST(AlertMail, EveryLetterWakesItsReaderOrComesWithOneThatDid) {
  constexpr std::uint64_t kLetters = 20'000;
  AlertMail<bool> mail;
  const std::jthread writer([&mail] {
    for (Alert alert; ++alert.id <= kLetters;) {
      mail.post(alert, true);
    }
  });
  std::uint64_t read = 0;
  while (read < kLetters) {
    mail.wait(std::chrono::hours(1));
    read += mail.take().size();
  }
  EXPECT_EQ(read, kLetters);
}

}  // namespace
}  // namespace tallycast::detector
