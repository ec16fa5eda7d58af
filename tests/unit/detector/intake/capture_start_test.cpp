#include "detector/intake/capture_start.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/config/cluster_file.hpp"

namespace tallycast::detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(CaptureStart, TheFirstReaderDealsTheSharesAndARebootEndsThem) {
  const std::string file = testing::TempDir() + fmt::format("capture-start-{}", ::getpid());
  replace_file(file, "5\n");
  EXPECT_THAT(read_capture_start(file, {0, 2}).replicas, ElementsAre(0, 2));
  EXPECT_THAT(read_capture_start(file, {0, 2, 3}).replicas, ElementsAre(0, 2));
  replace_file(file + ".begun", "1 5 another-boot 0 0 2\n");
  EXPECT_THAT(read_capture_start(file, {0, 2}).replicas, IsEmpty());
  replace_file(file, "6\n");
  EXPECT_EQ(read_capture_start(file, {1}).time, Time(Duration(6)));
  EXPECT_THAT(read_capture_start(file, {0}).replicas, ElementsAre(1));
  std::filesystem::remove(file);
  std::filesystem::remove(file + ".begun");
}

}  // namespace
}  // namespace tallycast::detector
