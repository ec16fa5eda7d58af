# The steady path of a replica that takes updates.
mutant(unread_receipt_stays AnUnreadReceiptGoesWithTheLifeOfItsWitness P1 exact/replica/subscriber.cpp
       "unread_[witness].reset();" "")
mutant(ring_summed_whole AnUnsavedUpdateIsPassedOverInTheRing P1 exact/ledger/ledger.cpp
       "kept->number > summable(stream)" "false")
mutant(one_receipt_saves AHeavyStreamIsSummedOnlyAsFarAsTwoDisksHaveIt P1 exact/repair/proof.cpp
       "save_soon(stream, stream.disks.of_two())" "save_soon(stream, number)")
