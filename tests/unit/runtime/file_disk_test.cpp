// A witness's files.
#include "runtime/disk/file_disk.hpp"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include "protocol/wire/records.hpp"
#include "unit/runtime/support.hpp"

namespace tallycast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Files = std::vector<Buffer>;

/// Stands in for a full disk while it lives.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t bytes) {
    getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit limit{bytes, before_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  FileSizeLimit(const FileSizeLimit&) = delete;
  FileSizeLimit& operator=(const FileSizeLimit&) = delete;
  FileSizeLimit(FileSizeLimit&&) = delete;
  FileSizeLimit& operator=(FileSizeLimit&&) = delete;
  ~FileSizeLimit() { setrlimit(RLIMIT_FSIZE, &before_); }

 private:
  rlimit before_{};
};

class Disks : public testing::Test {
 protected:
  static constexpr std::size_t kRoom = 1U << 20U;

  void SetUp() override { ASSERT_EQ(reopen(), Files(1)); }
  /// Gives the image in the checkpoint, and then each segment.
  Files reopen() {
    Files files;
    bool has_more = false;
    disk.emplace(folder, [this] { ++wakes; }).read([&](Bytes file, Ending ending) {
      if (Bytes rest = file; files.empty()) {
        const std::optional<Record> image = take_record(rest);
        file = image && rest.empty() ? image->payload : file;
      }
      files.resize(files.size() + (std::exchange(has_more, ending == Ending::kMore) ? 0 : 1));
      Writer(files.back()).append(file);
      EXPECT_NE(ending, Ending::kDamaged);
    });
    return files;
  }
  /// Runs a write, and waits for the wake that ends it.
  void finish(const auto& write) {
    const int before = wakes;
    write();
    ASSERT_TRUE(rig::eventually([&] { return wakes > before; }));
  }
  void append(Buffer records) {
    finish([&] { disk->append({std::move(records)}); });
  }
  void checkpoint(const Buffer& image) {
    finish([&] { disk->checkpoint({}, std::make_shared<const Buffer>(image)); });
  }
  /// Begins a segment with one write, and replaces the earlier ones by a checkpoint.
  void turn_over(std::uint8_t record) {
    disk->next_segment();
    append({record});
    checkpoint({record});
  }

  rig::Scratch scratch;
  std::filesystem::path folder = scratch.path / "made" / "on demand";
  std::atomic<int> wakes{0};
  std::optional<FileDisk> disk;
};

TEST_F(Disks, EachStartReadsTheSegmentsInOrderAndAppendsToANewOne) {
  Files expected(1);
  for (std::uint8_t run = 1; run <= 12; ++run) {
    append({run});
    append({run, run});
    EXPECT_FALSE(disk->syncing());
    expected.emplace_back(3, run);
    ASSERT_EQ(reopen(), expected);
  }
}

TEST_F(Disks, AnEmptyWriteLeavesNoFileAndFailsWithoutRoomForACheckpoint) {
  append({});
  EXPECT_FALSE(disk->syncing());
  EXPECT_TRUE(is_empty(folder));
  append({1});
  checkpoint(Buffer(2 * kRoom));
  const FileSizeLimit limit(kRoom);
  append({});
  EXPECT_THAT(disk->failure(), HasSubstr("The disk failed"));
}

TEST_F(Disks, AWriteThatIsLongerThanItsBufferComesBackWhole) {
  LogWrite write{.first = {1}, .last = Buffer(10'000, 2)};
  Buffer expected = write.first;
  for (std::size_t nth = 0; expected.size() < 9 * kRoom; ++nth) {
    const Buffer frame(1 + (nth % kMaxDatagram), static_cast<std::uint8_t>(nth));
    write.updates.copy(frame);
    append_record(expected, RecordType::kUpdate, frame);
  }
  Writer(expected).append(write.last);
  finish([&] { disk->append(write); });
  append({expected.emplace_back(3)});
  EXPECT_TRUE(reopen().back() == expected);
}

TEST_F(Disks, ACheckpointReplacesOnlyTheSegmentsBeforeTheCurrentOne) {
  append({1});
  disk->next_segment();
  append({2});
  checkpoint({9, 9});
  append({3});
  EXPECT_EQ(reopen(), (Files{{9, 9}, {2, 3}}));
  checkpoint({8});
  EXPECT_EQ(reopen(), (Files{{8}}));
}

TEST_F(Disks, ASegmentTakesTheFileOfAReplacedOneAndNothingOfItsRecords) {
  for (std::uint8_t old = 1; old <= 4; ++old) {
    append({old});
  }
  const std::size_t room = disk->segment_bytes();
  turn_over(5);
  turn_over(6);
  append({7});
  EXPECT_EQ(std::filesystem::file_size(folder / "log-0000000003"), room);
  EXPECT_EQ(disk->segment_bytes(), room / 2);
  EXPECT_FALSE(disk->has_lost_files());
  EXPECT_EQ(reopen(), (Files{{6}, {6, 7}}));
}

TEST_F(Disks, ALongSegmentDoesNotKeepItsRoom) {
  append(Buffer(kRoom, 1));
  for (std::uint8_t turn = 2; turn <= 4; ++turn) {
    turn_over(turn);
  }
  for (const std::filesystem::directory_entry& file : std::filesystem::directory_iterator(folder)) {
    EXPECT_LE(file.file_size(), disk->segment_bytes()) << file;
  }
}

TEST_F(Disks, ALogThatIsLinkedFromElsewhereIsNotWrittenOver) {
  append({1});
  std::filesystem::create_hard_link(folder / "log-0000000001", scratch.path / "copy");
  const Buffer copied = rig::read_file(scratch.path / "copy");
  turn_over(2);
  turn_over(3);
  EXPECT_EQ(rig::read_file(scratch.path / "copy"), copied);
}

TEST_F(Disks, ASpareThatThisRunDidNotWriteIsNotUsed) {
  append({1});
  turn_over(2);
  turn_over(3);
  append({4});
  std::filesystem::rename(folder / "log-0000000003", scratch.path / "other");
  disk.reset();
  std::filesystem::remove_all(folder);
  reopen();
  append({5});
  turn_over(6);
  // It has two writes under the number that comes next.
  std::filesystem::rename(scratch.path / "other", folder / "spare-log");
  turn_over(7);
  EXPECT_EQ(reopen(), (Files{{7}, {7}}));
}

TEST_F(Disks, ARecycledFileThatIsCutShortOfItsWritesIsLost) {
  append(Buffer(kRoom, 1));
  turn_over(2);
  turn_over(3);
  std::filesystem::resize_file(folder / "log-0000000003", disk->segment_bytes() - 1);
  EXPECT_TRUE(rig::eventually([&] { return disk->has_lost_files(); }));
}

TEST_F(Disks, AnUnfinishedCheckpointAndStrayFilesAreIgnored) {
  append({1});
  for (const char* name : {"checkpoint.new", "log-", "log-1", "log-0000000007.bak", "x"}) {
    rig::write_file(folder / name, Buffer(100, 7));
  }
  EXPECT_EQ(reopen(), (Files{{}, {1}}));
  checkpoint({2});
  EXPECT_EQ(reopen(), (Files{{2}}));
  EXPECT_TRUE(std::filesystem::exists(folder / "log-0000000007.bak"));
}

TEST_F(Disks, AnAppendThatDoesNotFitNeverCountsAsSynced) {
  append({1});
  {
    const FileSizeLimit limit(kRoom);
    append(Buffer(2 * kRoom, 2));
  }
  EXPECT_TRUE(disk->syncing());
  EXPECT_THAT(disk->failure(), HasSubstr("cannot write"));
  EXPECT_EQ(reopen().at(1).at(0), 1);
}

TEST_F(Disks, ACheckpointThatDoesNotFitLeavesTheOldOneAndTheLog) {
  checkpoint({9});
  append({1});
  disk->next_segment();
  {
    const FileSizeLimit limit(kRoom);
    checkpoint(Buffer(2 * kRoom));
  }
  EXPECT_TRUE(disk->checkpointing());
  EXPECT_THAT(disk->failure(), HasSubstr("cannot write"));
  EXPECT_EQ(reopen(), (Files{{9}, {1}}));
}

TEST_F(Disks, AFolderThatIsRemovedBeforeItHasAFileIsLostAndNoFailure) {
  std::filesystem::remove(folder);
  append({1});
  EXPECT_EQ(disk->failure(), "");
  ASSERT_TRUE(disk->has_lost_files());
  disk->next_segment();
  append({2});
  ASSERT_TRUE(rig::eventually([&] { return !disk->syncing(); }));
  EXPECT_EQ(reopen(), (Files{{}, {2}}));
}

TEST_F(Disks, ACheckpointThatAppearsBeforeTheFirstIsWrittenEndsTheRunAndIsKept) {
  rig::write_file(folder / "checkpoint", Buffer{7});
  ASSERT_TRUE(rig::eventually([&] { return wakes > 0; }));
  EXPECT_THAT(disk->failure(), HasSubstr("mounted or restored"));
  checkpoint({9});
  EXPECT_EQ(reopen(), (Files{{7}}));
}

TEST_F(Disks, AFolderThatTakesThePlaceOfOneWithACheckpointEndsTheRunAndIsKept) {
  checkpoint({8});
  checkpoint({9});
  ASSERT_EQ(disk->failure(), "");
  std::filesystem::rename(folder, scratch.path / "hidden");
  std::filesystem::create_directory(folder);
  rig::write_file(folder / "checkpoint", Buffer{7});
  disk->next_segment();
  append({1});
  ASSERT_THAT(disk->failure(), HasSubstr("mounted or restored"));
  EXPECT_EQ(reopen(), (Files{{7}}));
}

TEST_F(Disks, AFolderInUseOrUnusableIsRefusedByName) {
  EXPECT_THAT([&] { Folder{folder}; }, ThrowsMessage<Error>(HasSubstr("another process is using")));
  rig::write_file(scratch.path / "file", {});
  EXPECT_THAT([&] { Folder{scratch.path / "file"}; }, ThrowsMessage<Error>(HasSubstr("/file")));
  EXPECT_THAT([&] { Folder{scratch.path / "file" / "below"}; }, ThrowsMessage<Error>(HasSubstr("/file/below")));
}

}  // namespace
}  // namespace tallycast
