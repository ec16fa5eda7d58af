#include <gmock/gmock.h>
#include <sys/socket.h>

#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "process/child.hpp"
#include "process/ports.hpp"
#include "runtime/config/host_port.hpp"

namespace tallycast::process {
namespace {

using namespace std::chrono_literals;

constexpr auto kPatience = 60s;

TEST(ChildTest, GivesTheExitStatusOrTheSignal) {
  EXPECT_EQ(Child({"/bin/sh", "-c", "exit 7"}).wait(kPatience), 7);
  Child sleeper({"/bin/sleep", "600"});
  EXPECT_EQ(sleeper.wait(), std::nullopt);
  sleeper.signal(SIGSTOP);
  stop_all(std::array{&sleeper}, kPatience);
  EXPECT_EQ(sleeper.wait(), 128 + SIGTERM);
}

TEST(ChildTest, NamesAProgramThatCannotStart) {
  EXPECT_THAT([] { Child({"/absent/program"}); }, testing::ThrowsMessage<Error>(testing::HasSubstr("/absent/program")));
}

TEST(ChildTest, DiesWithTheThreadThatStartedIt) {
  std::optional<Child> child;
  std::thread([&] { child.emplace(std::vector<std::string>{"/bin/sleep", "600"}); }).join();
  EXPECT_EQ(child->wait(kPatience), 128 + SIGKILL);
}

TEST(PortsTest, TwoClustersNeverShareAPortEvenBeforeItIsBound) {
  Ports first;
  Ports second;
  std::set<std::uint16_t> taken;
  for (int i = 0; i < 300; ++i) {
    const std::uint16_t port = first.take();
    EXPECT_FALSE(second.claim(port));
    taken.insert({port, second.take()});
  }
  EXPECT_EQ(taken.size(), 600);
}

TEST(PortsTest, StaysOutOfTheEphemeralRange) {
  unsigned low = 0;
  unsigned high = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> low >> high;
  if (high - low > 50'000) {
    GTEST_SKIP() << "the ephemeral range leaves too few ports";
  }
  std::multiset<unsigned> taken;
  for (int i = 0; i < 50; ++i) {
    const unsigned port = Ports().take();
    EXPECT_TRUE(port < low || port > high) << port;
    taken.insert(port);
    EXPECT_LT(taken.count(port), 10U) << "clusters crowd at " << port;
  }
}

TEST(PortsTest, PassesOverAPortThatIsBound) {
  const auto server = HostPort::parse(Ports().take_address());
  const sockaddr_in address = server.socket_address();
  const Descriptor socket(checked(::socket(AF_INET, SOCK_DGRAM, 0), "socket"));
  checked(::bind(socket.fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  EXPECT_FALSE(Ports().claim(server.port));
}

}  // namespace
}  // namespace tallycast::process
