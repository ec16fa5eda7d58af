# A witness counts by its disk

## The problem

A restarting witness needs both others to log its new life, unless one has been fenced. The fence was raised only against a witness that did not answer.
So one that answered but could not log stopped all saving at the next restart of a sound one. An outside check showed three ways to get there: a hung disk (4108), a full one (4109), and a restart behind one cut link (4120).

## The options

Only the last of these was built. The others were rejected by reading the code, and have no numbers.

- **Let a witness with a stalled disk fall silent, or exit.** It would stop serving repairs, a process with a hung write cannot exit, and the cut link would remain.
- **Miss every witness that has not recovered for 10 s.** A fence restarts a recovery, so one that needs longer than that would never end.
- **Begin the log before choosing a life.** A witness that is still learning may yet find that its folder is old, and a new log can make a damaged folder look whole.
- **Let the witness say that it is stuck, and try its disk with a scratch file.**

## The choice

A witness is fit if its answer shows its own life on its disk. One that is learning has none there. One whose write has taken 500 ms, or whose merge has not heard a needed witness for a second, leaves it out. The other two fence a witness that has not been fit for 10 s.
The first plan had a new bit on the wire. That proved needless, since no receiver read the sender's own entry.

That alone would not have ended 4108: a fenced witness that runs hears of the fence, and at once takes a higher life, which voids it. So a witness now syncs one write before it chooses a life.
A disk that is nearly full would pass that and fail at the checkpoint which ends the recovery, so the trial also reserves as much room as the present checkpoint has.

Safety rests on neither rule. The model always allowed a fence at any moment, and a life to be chosen at any later one. It now has a disk that stops taking writes, and the property that such a witness voids no seal. That holds in 1,594,976 states, and breaks in 15 steps without the trial.

## The cost

- Each recovery has one more sync.
- A witness whose disk hangs for over 10 s can no longer take the place of a survivor when it wakes. It returns through both.
- A witness exits at its start if there is no room for a second checkpoint of the present size, even if the next would be smaller.
- A disk that passes the trial and then fails, as a small one with an empty folder can, still voids the seal for the few seconds until the next fence.
