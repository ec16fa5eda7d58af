// Running nodes, given bad datagrams, arguments and files.
#include "protocol/wire/records.hpp"
#include "runtime/net/udp.hpp"
#include "unit/library/fixture.hpp"

namespace tallycast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST_F(Library, EveryRoleCountsAndDropsBadDatagrams) {
  const auto replica = join(0);
  // The test sends as replica 2, which does not run, and from a port that the cluster does not list.
  const NodeId self = rig::replica(2);
  const Socket member(cluster, self);
  Cluster other = cluster;
  other.replicas[2].address = ports.take_address();
  const Socket stranger(other, self);
  const Buffer genuine = rig::Peer(cluster, self).frame(VectorRequest{});
  other.variables[0].schema = "another list";
  const Buffer of_other_layout = rig::Peer(other, self).frame(VectorRequest{});
  const auto flipped = [&](std::size_t at) {
    Buffer frame = genuine;
    frame.at(at) ^= 2U;
    return frame;
  };
  const std::vector<std::tuple<const Socket*, Buffer, std::string>> cases{
      {&member, {}, "dropped_malformed"},
      {&member, Buffer(genuine.begin(), genuine.end() - 1), "dropped_malformed"},
      {&member, Buffer(60'000, kWireVersion), "dropped_malformed"},
      {&member, flipped(0), "dropped_malformed"},
      {&member, flipped(kHeaderBytes), "dropped_forged"},
      {&member, of_other_layout, "dropped_other_layout"},
      {&member, rig::Peer(cluster, rig::replica(1)).frame(VectorRequest{}), "dropped_foreign"},
      {&stranger, genuine, "dropped_foreign"},
  };
  for (const auto& [id, node] : std::map<NodeId, const Node*>{
           {rig::kSwitch, nodes[0].get()}, {rig::witness(0), witness(0).get()}, {rig::replica(0), replica.get()}}) {
    for (const auto& [socket, datagram, metric] : cases) {
      const std::uint64_t before = node->status().metric(metric);
      const Descriptor sender = socket->open_sender();
      SendBatch batch(*socket, sender);
      batch.add(id, datagram, datagram.size());
      ASSERT_EQ(batch.send(0), 0U);
      ASSERT_TRUE(eventually([&] { return node->status().metric(metric) == before + 1; })) << name_of(id) << metric;
    }
  }
  EXPECT_TRUE(Inbox(member).receive().empty() && Inbox(stranger).receive().empty());
  save(*replica, 1, {1, 1});
}

TEST_F(Library, AForgedUpdateThatASwitchPassesOnIsAppliedNowhere) {
  const auto reader = join(0);
  Cluster other = cluster;
  other.key = make_cluster_key();
  const Buffer forged =
      rig::Peer(other, rig::replica(2)).update({{{2, Life{1}, 1}}}, {}, std::array{Entry{Key{0}, {666, 1}}});
  const Socket socket(cluster, rig::replica(2));
  Outbox outbox(socket);
  ASSERT_TRUE(eventually([&] {
    outbox.add(rig::kSwitch, forged);
    outbox.flush();
    return reader->status().metric("dropped_forged") > 0 && witness(0)->status().metric("dropped_forged") > 0;
  }));
  save(*reader, 0, {1, 1});
  EXPECT_EQ(total(*join(1), 0), (Counts{1, 1}));
}

TEST_F(Unstarted, BadArgumentsAreRefusedByName) {
  const auto says = [](const char* cause) { return ThrowsMessage<Error>(HasSubstr(cause)); };
  EXPECT_THAT([&] { Node(cluster, Role::kLeaf, 0); }, says("no leaf 0"));
  EXPECT_THAT([&] { Node(cluster, Role::kReplica, 0); }, says("class Replica"));
  EXPECT_THAT([&] { Replica(cluster, 3); }, says("no replica 3"));
  EXPECT_THAT([&] { Replica(cluster, 0, {.topics = {{Topic{4}}}}); }, says("no topic 4"));
  cluster.witnesses[1].data_dir.clear();
  EXPECT_THAT([&] { Node(cluster, Role::kWitness, 1); }, says("witness 1 needs a data folder"));
  const Replica replica(cluster, 0);
  EXPECT_THAT([&] { publish(replica, kKeys, {1, 1}); }, says("out of range"));
  EXPECT_THAT([&] { total(replica, kKeys); }, says("out of range"));
  EXPECT_THAT([&] { return replica.status().metric("nothing"); }, says("nothing"));
}

TEST_F(Unstarted, AFolderOfALaterDiskVersionIsRefusedAndLeftAlone) {
  Buffer file;
  append_record(file, RecordType::kFormat, serialize(Format{kDiskVersion + 1, Layout(cluster.variables).digest()}));
  const std::filesystem::path folder = cluster.witnesses[0].data_dir;
  std::filesystem::create_directory(folder);
  rig::write_file(folder / "checkpoint", file);
  EXPECT_THAT([&] { Node(cluster, Role::kWitness, 0); }, ThrowsMessage<Error>(HasSubstr("disk version")));
  EXPECT_EQ(rig::read_file(folder / "checkpoint"), file);
}

TEST_F(Library, AWitnessRecoversFromATornLogOrACorruptCheckpoint) {
  cluster.tuning.max_silent_share = 1;
  std::uint64_t saved = 0;
  // A log that is cut at the head of a write looks whole, as any end may have an earlier log behind it.
  for (const auto& [damaged, spares_head] :
       {std::pair<std::string, bool>("log-", false), {"log-", true}, {"checkpoint", false}}) {
    const auto writer = join(0);
    for (int count = 0; count < 5; ++count, ++saved) {
      save(*writer, 3, {10, 1});
    }
    ASSERT_TRUE(
        eventually([&] { return witness(0)->status().ready && witness(0)->status().metric("disk_syncs") > 5; }));
    nodes.clear();
    for (const auto& file : std::filesystem::directory_iterator(cluster.witnesses[0].data_dir)) {
      Buffer bytes = rig::read_file(file);
      if (file.path().filename().string().starts_with(damaged) && !bytes.empty()) {
        const auto from = spares_head ? (std::ssize(bytes) / 3 / 4096 * 4096) + 50 : std::ssize(bytes) / 3;
        const auto middle = std::ranges::find_if(bytes.begin() + from, bytes.end(), std::identity{});
        std::fill(middle, bytes.end(), damaged == "log-" ? 0 : 0xA5);
        bytes.push_back(1);
        rig::write_file(file, bytes);
      }
    }
    start_nodes();
    ASSERT_TRUE(eventually([&] { return witness(0)->status().ready; }));
    if (damaged != "log-" || spares_head) {
      EXPECT_GT(witness(0)->status().metric("damaged_files"), 0U) << damaged;
    }
  }
  // The repaired folder is now the only one.
  nodes.clear();
  std::filesystem::remove_all(cluster.witnesses[1].data_dir);
  std::filesystem::remove_all(cluster.witnesses[2].data_dir);
  start_nodes();
  ASSERT_TRUE(eventually([&] { return witness(1)->accept_loss(); }));
  EXPECT_EQ(total(*join(1), 3), (Counts{10 * saved, saved}));
}

TEST_F(Library, AWitnessWhoseDiskFailsSaysSoAndTheOtherTwoGoOn) {
  // No witness can finish starting without both others.
  ASSERT_TRUE(eventually([&] { return witness(0)->status().ready && witness(1)->status().ready; }));
  witness(2).reset();
  std::filesystem::create_directories(cluster.witnesses[2].data_dir / "checkpoint.new");
  witness(2) = std::make_unique<Node>(cluster, Role::kWitness, 2);
  ASSERT_TRUE(eventually([&] { return witness(2)->status().failed; }));
  EXPECT_FALSE(witness(2)->status().ready);
  EXPECT_THAT(witness(2)->status().problems, testing::Contains(HasSubstr("checkpoint.new")));
  save(*join(0), 1, {1, 1});
}

}  // namespace
}  // namespace tallycast
