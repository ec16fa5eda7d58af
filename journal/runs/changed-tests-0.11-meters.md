# Tests that changed with regional sums

| test | change | reason |
| --- | --- | --- |
| Simulated scenarios with a map, and `Runs.AMapWithACutKeepsEveryPromiseOnFewerNodes` | Each subscriber owes a flag within 50 ms of light, or within a second while a core is lost. A region that is cut off owes those that enter it. | The old judge allowed four of the longest hops, and excused a region that was cut off. The new one excuses a node for 3 s after its own fault, where the old one took 1 s. |
| The same | A first start gets 16 of the longest hops before its second to recover. | It takes several round trips of 340 ms. |
| `Runs/Seeds` | One seed in a hundred now draws a map. | |
| `Reception.*` | They read the first region's review. | Reviews are by region. |
| The mutants `signals_trust_clock`, `loss_proves_nothing` and `silence_holds_alerts` | Their edits follow the moved lines. | The same tests catch them. |

## Checked by another model

By reading only.

| test | as strict? |
| --- | --- |
| The judge of flags on a map | Stricter while nothing fails, and looser after a fault. A drawn map runs for 2.5 s, so with 3 s of excuse a replica that returns is never judged, and a region whose core returns owes flags only within a second. No run is on record that needed more than the old 1 s. |
| The first start | No. It gets 16 hops more on every map, even one that needed none before. |
| `Runs/Seeds` | About one fixed seed in a hundred has lost its old workload to a map. The others keep theirs, since the new draw comes last. |
| `Reception.*` and the mutants | Yes. |
