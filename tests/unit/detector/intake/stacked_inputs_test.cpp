// Replicas of one host whose interfaces see the same packets, as a bridge and its ports do.
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sched.h>
#include <sys/socket.h>

#include <future>

#include "detector/intake/inputs.hpp"
#include "detector/packets/record_buffers.hpp"
#include "process/child.hpp"
#include "process/ports.hpp"

namespace tallycast::detector {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Readers = std::vector<std::pair<std::uint32_t, std::string>>;

/// A network of its own, with the bridge `top`, and the ports `near0` and `near1`, which are not in it yet.
class StackedInputs : public testing::Test {
 protected:
  void SetUp() override {
    if (::unshare(CLONE_NEWNET) != 0 || !ip("link add top type bridge mcast_snooping 0")) {
      GTEST_SKIP() << "needs iproute2, a bridge, and the privilege to make a network namespace";
    }
    for (std::size_t i = 0; i < 2; ++i) {
      ASSERT_TRUE(ip(fmt::format("link add near{0} type veth peer name far{0}", i)));
      ASSERT_TRUE(ip(fmt::format("address add 198.18.0.{}/32 dev lo", i + 1)));
    }
    for (const char* name : {"top", "near0", "far0", "near1", "far1"}) {
      ASSERT_TRUE(ip(fmt::format("link set {} addrgenmode none", name)) && ip(fmt::format("link set {} up", name)));
    }
    cluster.replicas = {{.address = "198.18.0.1:7400"}, {.address = "198.18.0.2:7400"}};
    for (std::uint16_t id = 0; id < 2; ++id) {
      inputs.at(id) = std::make_unique<Inputs>(Settings{.cluster = cluster}, id, replica);
    }
  }

  void TearDown() override {
    sender = {};
    inputs = {};
    ::setns(home.fd(), CLONE_NEWNET);
  }

  static bool ip(const std::string& words) {
    const std::vector<std::string> line = absl::StrSplit(fmt::format("/usr/bin/env ip {}", words), ' ');
    return process::Child(line).wait(30s) == 0;
  }
  static bool eventually(const std::function<bool()>& holds) {
    for (const Time end = Clock::now() + 20s; !holds() && Clock::now() < end;) {
      std::this_thread::sleep_for(2ms);
    }
    return holds();
  }

  void set(std::uint16_t id, const Readers& readers) {
    Settings settings{.cluster = cluster};
    for (const auto& [reader, interface] : readers) {
      settings.inputs.push_back({.replicas = {reader}, .interface = interface});
    }
    inputs.at(id)->set(settings);
    inputs.at(id)->use(table, {});
  }
  /// Both get the change at once, as they do from a command.
  void set_both(const Readers& readers) {
    const auto take = [&](std::uint16_t id) {
      set(id, readers);
      EXPECT_TRUE(eventually([&] { return !testing::Value(troubles(id), HasSubstr("is not read")); }));
    };
    const std::jthread other(take, 1);
    take(0);
  }
  std::string troubles(std::uint16_t id) {
    inputs.at(id)->poll();
    std::string all;
    for (const auto snapshot = inputs.at(id)->snapshot(); const auto& [cause, sentence, blinds] : snapshot->troubles) {
      all += fmt::format("{}: {}\n", cause, sentence);
    }
    return all;
  }

  /// Sends IPv6 frames to each port in turn.
  void start_sending(std::uint64_t ports_used) {
    sender = std::jthread([this, ports_used](const std::stop_token& stop) {
      const Descriptor wire(checked(::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), "socket"));
      const std::array<std::uint8_t, 74> frame{2, 0,    0,    0,    0, 1, 2, 0, 0,  0, 0,
                                               2, 0x86, 0xDD, 0x60, 0, 0, 0, 0, 20, 59};
      for (; !stop.stop_requested(); ++sent, std::this_thread::sleep_for(200us)) {
        const auto end = static_cast<int>(::if_nametoindex(sent % ports_used == 0 ? "far0" : "far1"));
        const sockaddr_ll to{.sll_family = AF_PACKET, .sll_ifindex = end};
        EXPECT_GT(::sendto(wire.fd(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to),
                  0);
      }
    });
    send_more();
  }
  void send_more() {
    EXPECT_TRUE(eventually([this, enough = sent + 100] { return sent >= enough; }));
  }
  /// Stops the frames and the readers.
  std::uint64_t counted() {
    send_more();
    sender = {};
    std::uint64_t sum = 0;
    for (const auto& one : inputs) {
      one->stop();
      sum += one->snapshot()->counters.matched;
    }
    return sum;
  }

  NodeSpec node() { return {.address = ports.take_address()}; }

  Descriptor home{::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  process::Ports ports;
  Cluster cluster{.key = make_cluster_key(),
                  .switches = {node()},
                  .witnesses = {node(), node(), node()},
                  .replicas = {node()},
                  .variables = {{std::string(kTrafficVariable), 1}}};
  Replica replica{cluster, 0};
  PrefixTable table{PrefixList(std::vector{Prefix::parse("::/0")})};
  std::array<std::unique_ptr<Inputs>, 2> inputs;
  std::atomic<std::uint64_t> sent = 0;
  std::jthread sender;
};

TEST_F(StackedInputs, NoFrameCountsTwiceWhenAPortThatIsReadJoinsABridgeThatIs) {
  set_both({{0, "near0"}, {1, "top"}});
  start_sending(1);
  ASSERT_TRUE(ip("link set near0 master top"));
  const std::uint64_t frames = counted();
  EXPECT_EQ(frames, sent);
}

TEST_F(StackedInputs, BothReplicasThenSaySoThoughTheirAddressesDiffer) {
  set_both({{0, "near0"}, {1, "top"}});
  ASSERT_TRUE(ip("link set near0 master top"));
  for (const std::uint16_t id : {0, 1}) {
    ASSERT_TRUE(eventually([&] { return testing::Value(troubles(id), HasSubstr("input_twice")); }));
  }
}

TEST_F(StackedInputs, ATunnelOverlapsItsPortOnlyIfThatInputLooksInsideSuchTunnels) {
  if (!ip("link add wrapped type vxlan id 7 dev near0 dstport 4789 nolearning")) {
    GTEST_SKIP() << "the kernel has no VXLAN";
  }
  const auto trial = [&](const std::string& port, Tunnel inside, const std::vector<Prefix>& ends = {}) {
    return [this, port, inside, ends] {
      Settings settings{.cluster = cluster};
      settings.inputs = {{.replicas = {0}, .interface = "wrapped"},
                         {.replicas = {1}, .interface = port, .inside = {inside, ends, ends}}};
      inputs.at(0)->try_out(settings);
    };
  };
  EXPECT_THAT(trial("near0", Tunnel::kVxlan),
              testing::ThrowsMessage<Error>(HasSubstr("wrapped receives the packets of near0")));
  EXPECT_NO_THROW(trial("near0", Tunnel::kNone)());
  EXPECT_NO_THROW(trial("near0", Tunnel::kGre)());
  EXPECT_NO_THROW(trial("near1", Tunnel::kVxlan)());
  EXPECT_THROW(trial("near1", Tunnel::kVxlan, {Prefix::parse("198.18.0.1")})(), Error);
  EXPECT_NO_THROW(trial("near0", Tunnel::kVxlan, {Prefix::parse("198.18.9.9")})());
}

TEST_F(StackedInputs, NoFrameCountsTwiceWhileAReaderMovesIntoXdp) {
  Settings settings{.cluster = cluster};
  settings.inputs = {{.replicas = {0}, .interface = "near0", .capture = CaptureWay::kXdp}};
  std::optional<RecordBuffers> other;
  try {
    other.emplace(::if_nametoindex("near0"), Tunnel::kNone, Hook::kXdp);
  } catch (const Error& error) {
    GTEST_SKIP() << "needs XDP: " << error.what();
  }
  inputs.at(0)->set(settings);
  inputs.at(0)->use(table, {});
  start_sending(1);
  other.reset();
  ASSERT_TRUE(eventually([&] { return !testing::Value(troubles(0), HasSubstr("XDP")); }));
  const std::uint64_t frames = counted();
  EXPECT_LE(frames, sent);
  EXPECT_GE(frames, 200U);
}

TEST_F(StackedInputs, EachFrameCountsOnceWhileTwoPortsGiveWayToTheirBridge) {
  ASSERT_TRUE(ip("link set near0 master top") && ip("link set near1 master top"));
  set_both({{0, "near0"}, {1, "near1"}});
  start_sending(2);
  set_both({{1, "top"}});
  const std::uint64_t frames = counted();
  EXPECT_EQ(frames, sent);
}

TEST_F(StackedInputs, AndWhileABridgeGivesWayToItsPorts) {
  ASSERT_TRUE(ip("link set near0 master top") && ip("link set near1 master top"));
  set_both({{0, "top"}});
  start_sending(2);
  set_both({{0, "near0"}, {1, "near1"}});
  set_both({{0, "near0"}, {1, "near1"}});
  const std::uint64_t frames = counted();
  EXPECT_EQ(frames, sent);
}

TEST_F(StackedInputs, AReplicaThatStopsWaitsForTheNextReaderOfItsInterface) {
  cluster.replicas[1].address = "198.18.0.1:7401";
  set_both({{0, "near0"}});
  start_sending(1);
  cluster.replicas[0].retired = true;
  set(0, {{1, "near0"}});
  const auto stopped = std::async(std::launch::async, [this] { inputs[0]->stop(); });
  send_more();
  set(1, {{1, "near0"}});
  stopped.wait();
  const std::uint64_t frames = counted();
  EXPECT_EQ(frames, sent);
}

TEST_F(StackedInputs, AnInputWhoseReplicasAreAllRetiredIsReported) {
  cluster.replicas[0].retired = true;
  set(1, {{0, "near0"}});
  EXPECT_THAT(troubles(1), HasSubstr("Nobody reads the input near0"));
  set(1, {{1, "near0"}});
  EXPECT_THAT(troubles(1), testing::Not(HasSubstr("Nobody reads")));
}

}  // namespace
}  // namespace tallycast::detector
