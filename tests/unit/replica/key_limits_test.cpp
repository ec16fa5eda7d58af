// The limits by which a replica weighs its entries.
#include "protocol/fast/signal/key_limits.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace tallycast {
namespace {

TEST(KeyLimits, RefusesBadFiguresAndKeys) {
  EXPECT_THROW(KeyLimits({.general = {.bits_per_s = -1}}, 10), Error);
  EXPECT_THROW(KeyLimits({.general = {.packets_per_s = NAN}}, 10), Error);
  EXPECT_THROW(KeyLimits({.groups = {{{.bits_per_s = 1}, {Key{10}}}}}, 10), Error);
}

}  // namespace
}  // namespace tallycast
