# The steady path of a replica that takes updates.
mutant(unread_receipt_stays AnUnreadReceiptGoesWithTheLifeOfItsWitness P1 exact/replica/subscriber.cpp
       "unread_[witness].reset();" "")
mutant(one_receipt_saves AHeavyStreamIsSummedOnlyAsFarAsTwoDisksHaveIt P1 exact/repair/proof.cpp
       "advanced_.emplace_back(stream, saved);" "advanced_.emplace_back(stream, saved); } else { advanced_.emplace_back(stream, number);")
