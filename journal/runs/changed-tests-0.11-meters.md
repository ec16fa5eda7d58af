# Tests that changed with regional sums

| test | change | reason |
| --- | --- | --- |
| Simulated scenarios with a map, and `Runs.AMapWithACutKeepsEveryPromiseOnFewerNodes` | Each subscriber owes a flag within 50 ms of light, or within a second while a core is lost. A region that is cut off owes those that enter it. | The old judge allowed four of the longest hops, and excused a region that was cut off. The new one excuses a node for 3 s after its own fault, where the old one took 1 s. |
| The same | A first start gets 16 of the longest hops before its second to recover. | It takes several round trips of 340 ms. |
| `Runs/Seeds` | One seed in a hundred now draws a map. | |
| `Reception.*` | They read the first region's review. | Reviews are by region. |
| The mutants `signals_trust_clock`, `loss_proves_nothing` and `silence_holds_alerts` | Their edits follow the moved lines. | The same tests catch them. |
