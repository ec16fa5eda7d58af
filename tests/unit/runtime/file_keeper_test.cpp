// Copies that are stored in the background, on disks that fail or hang.
#include "runtime/disk/file_keeper.hpp"

#include <gmock/gmock.h>

#include <future>

#include "runtime/config/cluster_file.hpp"
#include "unit/runtime/support.hpp"

namespace tallycast {
namespace {

using testing::HasSubstr;

class FileKeepers : public testing::Test {
 protected:
  /// Its one write hangs until `thaw` is set.
  std::unique_ptr<FileKeeper> hanging(std::string contents) {
    const auto begun = std::make_shared<std::promise<void>>();
    const std::future<void> has_begun = begun->get_future();
    const auto write = [begun, ended = ended, thawed = thaw.get_future().share()](const auto& file, auto text) {
      begun->set_value();
      thawed.wait();
      FileKeeper::replace(file, text);
      ended->set_value();
    };
    auto keeper = std::make_unique<FileKeeper>(folder, "copy", "it is old", write);
    keeper->store(std::move(contents));
    has_begun.wait();
    return keeper;
  }
  void end_the_hang() {
    thaw.set_value();
    has_ended.wait();
  }

  rig::Scratch scratch;
  std::filesystem::path folder = scratch.path / "node";
  std::promise<void> thaw;
  std::shared_ptr<std::promise<void>> ended = std::make_shared<std::promise<void>>();
  std::future<void> has_ended = ended->get_future();
};

TEST_F(FileKeepers, AFailedWriteIsReportedAndTriedAgainUnasked) {
  rig::write_file(folder, {});
  FileKeeper keeper(folder, "copy", "it is old");
  keeper.store("new");
  EXPECT_FALSE(keeper.await());
  EXPECT_THAT(keeper.problem(), HasSubstr("so it is old"));
  remove(folder);
  ASSERT_TRUE(rig::eventually([&] { return keeper.problem().empty(); }));
  EXPECT_EQ(read_text_file(folder / "copy"), "new");
}

TEST_F(FileKeepers, AWriteThatHangsIsReportedAndHoldsUpNobody) {
  auto keeper = hanging("old");
  keeper->store("new");
  EXPECT_FALSE(keeper->await());
  EXPECT_THAT(keeper->problem(), HasSubstr("does not end"));
  keeper.reset();
  end_the_hang();
}

TEST_F(FileKeepers, AnAbandonedWriteDoesNotOvertakeTheNextRun) {
  hanging("old")->close(Duration::zero());
  FileKeeper next(folder, "copy", "");
  next.store("new");
  next.await(std::chrono::milliseconds(300));
  end_the_hang();
  ASSERT_TRUE(rig::eventually([&] { return next.await(); }));
  EXPECT_EQ(read_text_file(folder / "copy"), "new");
}

TEST_F(FileKeepers, RemovesTheDraftsOfItsOwnFileOnly) {
  create_directory(folder);
  for (const char* name : {"copy.17.new", "other.17.new"}) {
    rig::write_file(folder / name, {});
  }
  FileKeeper keeper(folder, "copy", "");
  keeper.store("new");
  ASSERT_TRUE(rig::eventually([&] { return keeper.await(); }));
  EXPECT_FALSE(exists(folder / "copy.17.new"));
  EXPECT_TRUE(exists(folder / "other.17.new"));
}

}  // namespace
}  // namespace tallycast
