#include "runtime/config/cluster_file.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <thread>

namespace tallycast {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

auto fields(const Tuning& t) {
  return std::tuple(t.tick, t.freshness_bound, t.max_silent_share, t.aligned_ticks, t.registers, t.spread_over_switches,
                    t.switch_batch, t.switch_threads, t.trunk_bytes, t.replica_retain_bytes, t.witness_retain_bytes,
                    t.witness_log_bytes, t.repair_by_sequence, t.counters_start);
}

class ClusterFileTest : public testing::Test {
 protected:
  ClusterFileTest() {
    std::filesystem::create_directories(dir);
    unsigned port = 7400;
    for (const Role role : kAllRoles) {
      for (std::size_t i = 0; i < kWitnesses; ++i) {
        nodes_of(cluster, role).push_back({.address = fmt::format("192.0.2.1:{}", port++), .data_dir = "/data"});
      }
    }
  }
  ~ClusterFileTest() override { std::filesystem::remove_all(dir); }

  std::filesystem::path dir = std::filesystem::path(testing::TempDir()) / fmt::format("cluster-file-{}", ::getpid());
  std::filesystem::path file = dir / "cluster.toml";
  Cluster cluster{.key = make_cluster_key(), .variables = {{"a \"quoted\"\nname", 100, 7, "sch\\ema é"}}};
};

TEST_F(ClusterFileTest, EveryFieldComesBack) {
  cluster.other_key = make_cluster_key();
  cluster.tuning = {2500us, 33ms, 0.1, true, 8, true, 150us, 3, 9000, 5000, 6000, 7000, false, (1ULL << 47U) - 1};
  cluster.replicas[1] = {"192.0.2.9:1", "192.0.2.9:2", "near", false, 2};
  save_cluster(cluster, file);

  const Cluster loaded = load_cluster(file);
  EXPECT_EQ(loaded.key, cluster.key);
  EXPECT_EQ(loaded.other_key, cluster.other_key);
  EXPECT_EQ(fields(loaded.tuning), fields(cluster.tuning));
  const auto& [name, keys, topics, schema] = loaded.variables.at(0);
  EXPECT_EQ(std::tuple(name, keys, topics, schema), std::tuple(cluster.variables[0].name, 100U, 7U, "sch\\ema é"));
  const NodeSpec& node = loaded.replicas.at(1);
  EXPECT_EQ(std::tuple(node.address, node.http, node.data_dir, node.serves_peers, node.leaf),
            std::tuple("192.0.2.9:1", "192.0.2.9:2", dir / "near", false, 2));
  EXPECT_EQ(loaded.leaves.at(2).address, cluster.leaves[2].address);
  EXPECT_EQ(loaded.witnesses.at(0).data_dir, "/data");
}

TEST_F(ClusterFileTest, TheKeyIsOnlyInAPrivateFile) {
  save_cluster(cluster, file);
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(dir / "cluster.key").permissions(), perms::owner_read | perms::owner_write);
  EXPECT_THAT(read_text_file(file), Not(HasSubstr(to_hex(cluster.key))));
}

TEST_F(ClusterFileTest, TheLibraryPassesOverItsHostsSectionsAndNoOthers) {
  save_cluster(cluster, file, "[service]\nany = 1\n[[input]]\n[application]\nany = 2\n");
  EXPECT_EQ(load_cluster(file).key, cluster.key);
  save_cluster(cluster, file, "[[replicas]]\n");
  EXPECT_THAT([&] { load_cluster(file); }, ThrowsMessage<Error>(HasSubstr("replicas is not a known key")));
}

TEST_F(ClusterFileTest, AValueOfTheWrongKindOrSizeIsRefusedByName) {
  for (const std::string_view line :
       {"leaf = 65536", "leaf = -1", "leaf = 1.5", "leaf = true", "serves_peers = 0", "http = 80", "data_dir = ''"}) {
    save_cluster(cluster, file, fmt::format("[[replica]]\naddress = '192.0.2.2:1'\n{}\n", line));
    const std::string name = fmt::format("replica.{} must", line.substr(0, line.find(' ')));
    EXPECT_THAT([&] { load_cluster(file); }, ThrowsMessage<Error>(HasSubstr(name))) << line;
  }
}

std::string dotted(std::string_view part, std::size_t parts) {
  return fmt::format("{}", fmt::join(std::vector(parts, part), "."));
}

TEST_F(ClusterFileTest, AKeyOfTooManyPartsIsRefusedWithItsLine) {
  for (const std::string_view part : {"a", " 1 ", R"("=,\"#")", R"('\')", R"("")"}) {
    const std::string key = dotted(part, 1'000'000);
    for (const std::string& line : {key + " = 1", "[" + key + "]", "[[" + key + "]]", "x = { " + key + " = 1 }",
                                    R"(x = { y = """'#"""", )" + key + " = 1 }"}) {
      replace_file(file, "version = 1 # isn't 2\n" + line, Readers::kOwnerOnly);
      EXPECT_THAT([&] { load_cluster(file); },
                  ThrowsMessage<Error>(HasSubstr("cluster.toml:2: a key may have at most 16 dotted parts")))
          << line.substr(0, 40);
    }
  }
}

TEST_F(ClusterFileTest, DotsOutsideKeysAreNotLimited) {
  save_cluster(cluster, file,
               fmt::format("[application] # {0}\n{1} = 0.5\n'{0}' = \"\\\"{0}\"\nb = '''\n'{0}\n'''\nc = [{2}]\n",
                           dotted("a", 100), dotted("a", 16), fmt::join(std::vector(100, 0.5), ", ")));
  EXPECT_EQ(load_cluster(file).key, cluster.key);
}

TEST_F(ClusterFileTest, TheDeepestNestingThatIsAllowedLoads) {
  const std::string key = dotted("a", 16);
  std::string value = "1";
  for (int depth = 0; depth < 255; ++depth) {
    value = fmt::format("{{ {} = {} }}", key, value);
  }
  save_cluster(cluster, file, fmt::format("[application]\n{} = {}\n", key, value));
  EXPECT_EQ(load_cluster(file).key, cluster.key);
}

TEST_F(ClusterFileTest, ThreadsThatReplaceOneFileEachLeaveItWhole) {
  const auto replace_often = [this] {
    for (int turn = 0; turn < 10; ++turn) {
      replace_file(file, "whole");
      EXPECT_EQ(read_text_file(file), "whole");
    }
  };
  const std::jthread other(replace_often);
  replace_often();
}

}  // namespace
}  // namespace tallycast
