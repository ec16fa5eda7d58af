# An outside check of the regional flags

A model that had not written the regional fast lane looked for false and missed flags, in the code and in the simulator. It ran no real processes.

## What it found

- [11101](../bugs/11101-sums-of-another-keeper.md), a false flag as a cut heals, is fixed.
- [11102](../bugs/11102-a-popular-key-was-called-innocent.md), the flag of key 39029, was no false one. The checker was wrong.
- Bug 10401 has two causes, of which one is fixed.

## What it ran

| trial | result |
| --- | --- |
| Over 840 fresh seeds of `simulate --trial map`, from 20,000 on, with both fixes | No false flag. Seed 22089 missed a flood at one replica, as it did before the fixes. |
| Over 100 seeds of three regions, with crowds of 0.9 times the limit throughout and 40 faults in 4 s. Switches, meters and replicas restarted by region. 5% of signals and sums came again up to 1.3 s later, and 3% were lost. In half of the seeds, hosts' clocks stepped by 3 to 800 ms. | No false flag. |
| A crowd that moves between regions as a cut of 20 s heals, with one side not synchronised | False flags in 5 of 10 seeds before the fix, and in none of 81 after it. |
| The same crowd between two replicas, of which one is 8 ms wrong, is called synchronised, and is 15 ms from its core | A false flag at 1.016 times the limit. The promises assume that such a clock is within 1 ms. |

## What it only read

- **Different maps.** A count's region is the digest in its own signal, so every meter puts it under one heading. No way to count it twice was seen. Nodes with different files were not run.
- **A restarted meter** hears less than the others have told it, and its cells get only the greater.
- **Pages of the tally** span 1,080 ms, and a meter accepts dates within 950. A sum for a page that has gone is dropped.
- **Not looked at:** carpets, samples and intervals during these faults.
