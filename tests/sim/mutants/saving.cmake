# Saving.
mutant(stamp_acknowledges OneDiskSavesNothing P6 exact/replica/send_window.cpp "saved_ < disks_.of_two()" "true")
mutant(one_receipt_acknowledges OneDiskSavesNothing P6 exact/replica/send_window.cpp
       "saved_ < disks_.of_two()" "saved_ < std::max({disks_.of(0), disks_.of(1), disks_.of(2)})")
mutant(receipt_before_sync AnUpdateIsSavedOnlyOnceItIsSynced P5 exact/witness/log.cpp "sync_ && !syncing"
       "sync_ && !awaits_checkpoint_ && disk_->syncing()) { for (Stream* s : unsynced_) { if (std::exchange(s->on_disk, s->through) != s->through) { synced.push_back(s); } } } if (sync_ && !syncing")

# A publisher's lives.
mutant(registers_on_one_disk ANewLifeWaitsForTheSavedEndOfTheLast P2 exact/replica/registration.cpp
       "ends_[witness]) < 2" "ends_[witness]) < 1")
mutant(no_wait_for_predecessor ANewLifeWaitsForTheSavedEndOfTheLast P2 exact/ledger/ledger.cpp
       "predecessor.through >= header.predecessor.number" "true")
mutant(superseded_life_goes_on ASupersededLifeGetsNoAcknowledgmentAndStops P2 exact/replica/publisher.cpp
       "on_later_life(*row);" "")
edit(superseded_life_goes_on exact/witness/digests.cpp "lives.back()" "lives.front()")
