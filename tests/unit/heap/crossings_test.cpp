// A program that embeds the library keeps the C library's heaps, so there no memory may pass to or from a fast thread.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "runtime/os/real_time_heap.hpp"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

class Crossings : public Unstarted, public testing::WithParamInterface<Takes> {
 protected:
  /// The counts are the whole process's. A witness joins the heap too, and shares blocks with its own threads.
  void start_with_witnesses_apart() {
    found(cluster);
    witnesses_ = ::fork();
    ASSERT_GE(witnesses_, 0);
    const Role role = witnesses_ == 0 ? Role::kWitness : Role::kSwitch;
    for (std::size_t id = 0; id < cluster.nodes(role).size(); ++id) {
      nodes.push_back(std::make_unique<Node>(cluster, role, id));
    }
    if (witnesses_ == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      while (true) {
        ::pause();
      }
    }
  }

  void TearDown() override {
    if (witnesses_ > 0) {
      ::kill(witnesses_, SIGKILL);
      ::waitpid(witnesses_, nullptr, 0);
    }
  }

 private:
  pid_t witnesses_ = -1;
};

TEST_P(Crossings, NoneComeOfAddingPublishingReadingOrAskingForTheStatus) {
  cluster.aggregators.resize(1);
  cluster = rig::on_loopback(cluster, ports, scratch.path);
  cluster.replicas[0].takes = GetParam();
  start_with_witnesses_apart();
  const auto replica = join(0);
  Adder& adder = replica->variable("traffic").make_adder();
  const auto use = [&] {
    for (std::uint32_t round = 0; round < 20; ++round) {
      EXPECT_TRUE(adder.add(Key{round}, {100, 1}));
      save(*replica, round, {100, 1});
      EXPECT_TRUE(eventually([&] { return total(*replica, round).packets > 0; }));
      EXPECT_TRUE(replica->status().ready);
    }
  };
  use();
  const real_time_heap::Crossings before = real_time_heap::crossings();
  use();
  EXPECT_EQ(real_time_heap::crossings().from_real_time, before.from_real_time);
  EXPECT_EQ(real_time_heap::crossings().to_real_time, before.to_real_time);
}

INSTANTIATE_TEST_SUITE_P(Either, Crossings, testing::Values(Takes::kUpdates, Takes::kSums));

}  // namespace
}  // namespace tallycast
