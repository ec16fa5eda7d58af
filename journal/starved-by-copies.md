# A backlog that passed for dead leaves

A meter behind two leaves asks the switches for signals too when none has come for 20 ms, since both leaves may be dead. Seed 988 flagged a flood late, 250 ms after an overload had ended. It had passed until the wire's version changed the frames' tags.

We first took that for chance. The trace showed the meter reading four copies of each signal, from both leaves and both switches, behind a queue that drained slowly.
Only the first copy of a signal's first frame had counted as a sign of life. An overloaded meter can spend 20 ms on copies and later frames, so it took its leaves for dead, and doubled its own load.

Now any frame of a signal puts that moment off.

| seed 988, from 3.9 s on | signals to that meter straight from one switch | result |
| --- | --- | --- |
| Before | 1,120 | A flag after more than 50 ms |
| After | 0 | Passes |

The two runs part ways once the rule first differs, so they did not meet the same overload. The seed is the only test of the rule, and the gain was not timed on real processes.
