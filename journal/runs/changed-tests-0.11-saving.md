# Tests that changed with the exact lane's regions

| test | change | reason |
| --- | --- | --- |
| `RegionalWaysRules.AReplicaDealsOnlyWithItsOwnRegionAndIsNotLossyForItsDistance` | It allows 24 fast Hellos in a second, where it allowed 22. | A dozing replica greets up to 10 ms early, so 12 beats can fall in a second. It counted 24 once the exact lane let that replica doze. A third switch would still make it 30 or more. |
| `tests/open/cases/maps/far_stamps_missing_from_fresh.py` | Removed. | Bug 9401 is fixed, and `NoAnswerIsFreshThatLacksWhatAFarSwitchHasStamped` has its map. |
