# Tests that changed with the exact lane's regions

| test | change | reason |
| --- | --- | --- |
| `RegionalWaysRules.AReplicaDealsOnlyWithItsOwnRegionAndIsNotLossyForItsDistance` | It allows 24 fast Hellos in a second, where it allowed 22. | A dozing replica greets up to 10 ms early, so 12 beats can fall in a second. It counted 24 once the exact lane let that replica doze. A third switch would still make it 30 or more. |
| `tests/open/cases/maps/far_stamps_missing_from_fresh.py` | Removed. | Bug 9401 is fixed, and `NoAnswerIsFreshThatLacksWhatAFarSwitchHasStamped` has its map. |

## Checked by another model

By reading only.

| test | as strict? |
| --- | --- |
| The bound on fast Hellos | Yes, for what it guards. The test is new in this release. Beats that are 90 ms apart make 12 in a second, so 22 was wrong for two switches, and a third still fails it. |
| Not listed: the scripts of 4107 and 4009 left tests/open | test_added_variables_slow.py and `Growth.AReplicaCanListTheTopicOfAnAddedVariable` have their cases. |
| Not listed: the mutant `holes_ignored` | Yes. It follows a new argument. |
