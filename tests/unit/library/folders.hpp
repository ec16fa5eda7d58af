// The tools for tests that harm the witnesses' folders.
#pragma once

#include "protocol/wire/records.hpp"
#include "unit/library/fixture.hpp"
#include "unit/state/log_records.hpp"

namespace tallycast {

namespace fs = std::filesystem;

class Folders : public Unstarted {
 protected:
  static constexpr std::size_t kBlock = 4096;

  /// These tests run few of their replicas.
  Folders() { cluster.tuning.max_silent_share = 1; }

  [[nodiscard]] fs::path folder(std::size_t id) const { return cluster.witnesses[id].data_dir; }
  /// Starts the nodes, saves one count, and stops when every witness has logged it and has written again since.
  void run_and_save(std::uint32_t key, Counts counts) {
    start_nodes();
    const auto writer = join(0);
    ASSERT_TRUE(eventually([&] { return all_witnesses(&NodeStatus::ready); }));
    save(*writer, key, counts);
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      const std::uint64_t syncs = witness(id)->status().metric("disk_syncs");
      ASSERT_TRUE(eventually([&] { return witness(id)->status().metric("disk_syncs") > syncs + 2; }));
    }
    nodes.clear();
  }
  bool all_witnesses(const auto& holds) {
    return std::ranges::all_of(std::array{0, 1, 2}, [&](int id) { return std::invoke(holds, witness(id)->status()); });
  }
  bool says(std::size_t id, const char* words) {
    return eventually(
        [&] { return testing::Value(witness(id)->status().problems, testing::Contains(testing::HasSubstr(words))); });
  }
  [[nodiscard]] std::vector<fs::path> files(std::size_t id, std::string_view prefix) const {
    std::vector<fs::path> found;
    for (const fs::directory_entry& file : fs::directory_iterator(folder(id))) {
      if (file.path().filename().string().starts_with(prefix)) {
        found.push_back(file);
      }
    }
    std::ranges::sort(found);
    return found;
  }
  static std::uint64_t segment_of(const fs::path& log) { return std::stoull(log.filename().string().substr(4)); }
  static Buffer records_of(const fs::path& log) {
    Buffer bytes = rig::read_file(log);
    unframe_log(bytes, segment_of(log));
    return bytes;
  }
  /// The blocks of a write to `log`.
  static Buffer framed(const fs::path& log, Bytes records, std::size_t offset = 0) {
    Buffer blocks(framed_size(records.size(), kBlock));
    Buffer room(4 * kBlock);
    frame_write({{records.begin(), records.end()}}, {segment_of(log), offset}, kBlock, room,
                [&](Bytes piece, std::uint64_t at) { std::ranges::copy(piece, &blocks[at - offset]); });
    return blocks;
  }
  void wipe_witnesses() {
    for (std::size_t id = 0; id < kWitnesses; ++id) {
      fs::remove_all(folder(id));
    }
  }
  void forget_marks() const {
    for (const NodeSpec& replica : cluster.replicas) {
      fs::remove_all(replica.data_dir);
    }
  }
  /// The next start founds another cluster with the same key and name.
  void begin_anew() {
    wipe_witnesses();
    forget_marks();
    cluster.identity.clear();
  }
  void copy_back(std::size_t id, const fs::path& with) {
    fs::remove_all(folder(id));
    fs::copy(with, folder(id));
  }
  /// As a snapshot of the disk does, which nothing in the folder shows.
  void replace_folder(std::size_t id, const fs::path& with) {
    copy_back(id, with);
    adopt_folder(cluster, static_cast<std::uint16_t>(id));
  }
  /// Gives a stopped witness's folder the history of the `nth` restore.
  void restore(std::size_t id, std::uint32_t nth) const {
    const History history{ClusterId{100 + nth}, UINT32_MAX + std::uint64_t{nth}, 1, History::Origin::kRestored};
    for (const fs::path& file : files(id, "")) {
      const bool is_log = file.filename().string().starts_with("log-");
      const Buffer bytes = is_log ? records_of(file) : rig::read_file(file);
      Bytes rest = bytes;
      if (const std::optional<Record> first = take_record(rest); first && first->type == RecordType::kFormat) {
        Format format = parse<Format>(first->payload).value();
        format.cluster = (format.history = history).id;
        Buffer next;
        append_record(next, RecordType::kFormat, serialize(format));
        Writer(next).append(rest);
        rig::write_file(file, is_log ? framed(file, next) : next);
      }
    }
  }
  void expect_refusal_of_witness_0() {
    const Buffer checkpoint = rig::read_file(folder(0) / "checkpoint");
    const std::vector<fs::path> before = files(0, "");
    start_nodes();
    ASSERT_TRUE(eventually([&] { return witness(0)->status().failed; }));
    EXPECT_THAT(witness(0)->status().problems,
                testing::Contains(testing::HasSubstr(folder(0).string() + " belongs to another cluster")));
    EXPECT_EQ(files(0, ""), before);
    EXPECT_EQ(rig::read_file(folder(0) / "checkpoint"), checkpoint);
    witness(0).reset();
    fs::remove_all(folder(0));
    witness(0) = std::make_unique<Node>(cluster, Role::kWitness, 0);
  }
};

}  // namespace tallycast
