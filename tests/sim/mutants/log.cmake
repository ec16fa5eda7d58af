# A log in the file of an earlier one.
mutant(old_tail_is_damage AnOldTailIsNoDamage liveness exact/witness/log_file.cpp
       "head && find_own_head(file, at + 1, segment)" "find_head(file, at + 1).has_value()")
mutant(old_tail_is_read AnOldTailGivesNoRecords P1 exact/witness/log_file.cpp "head->segment != segment" "false")
mutant(torn_write_is_read AnOldTailGivesNoRecords P1 exact/witness/log_file.cpp
       "checksum(body) == head.checksum" "true")
mutant(writes_share_a_block ATornWriteLeavesWhatWasSynced P6 exact/witness/log_file.cpp
       "(kHeadBytes + records + block - 1) / block * block" "kHeadBytes + records")
edit(writes_share_a_block exact/witness/log_file.cpp "(block_ - (used_ % block_)) % block_" "0")
mutant(damage_is_the_end DamageBeforeTheLastWriteIsFound P6 exact/witness/log_file.cpp "if (has_later_write)" "if (false)")
mutant(damaged_log_is_whole NoWitnessServesFromThreeDamagedLogs P5 exact/witness/folder_reader.cpp
       "ending == Ending::kDamaged" "false")
