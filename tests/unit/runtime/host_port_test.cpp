#include "runtime/config/host_port.hpp"

#include <gtest/gtest.h>

#include "tallycast/types.hpp"

namespace tallycast {
namespace {

std::string parts(std::string_view text, std::uint16_t usual = 0) {
  const std::optional<HostPort> found = HostPort::split(text, usual);
  return found ? found->host + " " + std::to_string(found->port) : "refused";
}

TEST(HostPortTest, SplitsBothFamiliesAndNames) {
  EXPECT_EQ(parts("192.0.2.1:65535"), "192.0.2.1 65535");
  EXPECT_EQ(parts("[2001:db8::1]:6343"), "2001:db8::1 6343");
  EXPECT_EQ(parts("a.example.net", 7), "a.example.net 7");
}

TEST(HostPortTest, RefusesWhatIsNotAHostAndAPort) {
  for (const char* text : {"", "a", "a:", "a:0", "a:65536", "a:-1", "a:1 ", "::1:5", "[::1]", "[192.0.2.1]:5"}) {
    EXPECT_EQ(parts(text), "refused") << text;
  }
  EXPECT_THROW(HostPort::parse("a.example.net:5"), Error);
  EXPECT_THROW(HostPort::parse("[::1]:5"), Error);
}

}  // namespace
}  // namespace tallycast
