# A check of the fault tests that 0.5.0 changed

A model that had made none of these changes compared each with what it replaced, from 5a088bb to 1db3508. Where a mutant had been widened, it built the
narrow one again and ran it.

| test | change | verdict |
| --- | --- | --- |
| Mutant `any_first_answer` | It now takes away every guard of a first answer. | **Weaker.** The narrow mutant survives, because a new guard on versions refuses the same answer. So nothing tested that a first answer is proved after the start. `AProofFromOldDisksDoesNotAdmitALowerVector` now asserts it. |
| Mutant `any_aggregator_answers` | It now takes away the new guard on versions too. | As strict in all. The narrow mutant survives the script, but `AnotherSourceMustBeProvedAfterTheLastAnswerCame` asserts that very rule, and so does the mutant `later_proof_answers`. |
| Mutant `steps_spread_by_beats` | It now takes away three rules in place of one. | **Weaker.** The narrow mutant survived. The script now also runs with nodes under a second old, where only that rule acts. Without it, 38 to 46 rounds of 60 are late, and with it 1 to 4. The narrow mutant is back as `young_steps_spread_by_beats`. |
| Mutant `loss_proves_nothing` | It fired on 0.05 lost ticks at any ingress, in place of 0.5 in all. | **Slightly weaker,** since a mutant that fires more is easier to catch. It has its old condition again, and is caught. |
| Mutant `short_stop_unreported` | The same edit is caught by a new script. | Stricter. The old script still runs, and the new one demands the report whether or not a flag is late. |
| Mutant `held_welcome_believed` | The same edit is caught by a second script of the same name. | As strict. The old script is unchanged. |
| `test_a_kill_around_the_start_of_a_script_neither_loses_nor_repeats_it` | It sets `timeout_ms` to 200,000. | **It hides a repeat.** With 1,500 ms and a wait of 5 s, a kill just after a ban script starts gives ban, ban, unban. The old test ended before any timeout too, but the product then repeated nothing. This is [bug 152](../bugs/152-two-actors-run-one-unban.md). |
| `test_the_history_has_each_attack_once_after_a_restart_of_everything` | It waits until the oldest attack has ended, and no longer until that is the only one. | As strict. The assertions after the restart still demand exactly two attacks, with their victims and actions. |
| The history checker's cluster file | It drops `founded`. | As strict as before, when there was no such field, but no longer what a user runs. `run.py` now puts the line back before the first fault. `library.py` still runs without it. |
| `Shards.OneThatIsDownDelaysNoOtherAndAPublishThatNeedsItIsRefusedWhole` | It waits for the status to name the dead shard before the publish that spans it. | As strict. It demands the same refusal and totals, and a more exact problem. A publish before that problem may rightly be accepted and wait. |
