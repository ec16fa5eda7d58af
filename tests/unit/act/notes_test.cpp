#include "detector/act/notes.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/act/support.hpp"

namespace tallycast::act {
namespace {

class Note : public testing::Test {
 protected:
  Note() {
    for (const char* name : {"0", "1"}) {
      std::filesystem::create_directory(folder / name);
    }
    Notes writer(folders, 0);
    std::array writes{writer.note(done)};
    write_together(writes);
  }

  /// What actor 1 makes of a ledger with these records.
  [[nodiscard]] View seen(std::vector<Placed> records = {}) const {
    View view{.records = std::move(records)};
    Notes(folders, 1).add_to(view);
    return view;
  }

  Folder folder;
  /// The third actor is on another host, and there is no fourth.
  std::vector<std::filesystem::path> folders{folder / "0", folder / "1", {}};
  Placed done{0, 7, {{{.prefix = ingest::Prefix::parse("2001:db8::7")}, 0}, 2, true}};
};

TEST_F(Note, ComesFirstUntilTheLedgerHasIt) {
  const Notes next_life(folders, 0);
  Placed unsure = done;
  unsure.record.version = 1;
  const View view = seen({unsure});
  ASSERT_EQ(view.records.size(), 2U);
  EXPECT_TRUE(view.records[0].noted);
  EXPECT_EQ(view.records[0].slot, done.slot);
  EXPECT_EQ(view.records[0].record, done.record);
  EXPECT_EQ(view.keeps_notes, 0b1011);
  EXPECT_EQ(seen({done}).records.size(), 1U);
}

TEST_F(Note, CanBeErased) {
  Notes(folders, 0).erase(done.slot);
  EXPECT_THAT(seen().records, testing::IsEmpty());
}

TEST_F(Note, CanAllBeCleared) {
  Notes(folders, 0).clear();
  EXPECT_THAT(seen().records, testing::IsEmpty());
  EXPECT_TRUE(seen().keeps_notes[0]);
}

TEST_F(Note, FromAnotherBootIsNotBelieved) {
  std::fstream(folder / "0/action-notes").seekp(30) << '!';
  EXPECT_FALSE(seen().keeps_notes[0]);
  const Notes next_life(folders, 0);
  EXPECT_TRUE(seen().keeps_notes[0]);
  EXPECT_THAT(seen().records, testing::IsEmpty());
}

TEST_F(Note, FromAnOldCopyOfTheFolderIsNotBelieved) {
  std::filesystem::copy(folder / "0", folder / "copy");
  std::filesystem::remove_all(folder / "0");
  std::filesystem::rename(folder / "copy", folder / "0");
  EXPECT_THAT(seen().records, testing::IsEmpty());
  const Notes next_life(folders, 0);
  EXPECT_TRUE(seen().keeps_notes[0]);
  EXPECT_THAT(seen().records, testing::IsEmpty());
}

TEST_F(Note, IsNotKeptWithoutAFolder) {
  Notes notes(folders, 2);
  View view;
  notes.add_to(view);
  EXPECT_FALSE(view.keeps_notes[2]);
  EXPECT_LT(notes.note(done).fd, 0);
}

}  // namespace
}  // namespace tallycast::act
