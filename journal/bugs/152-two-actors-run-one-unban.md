# 152. A script or a JSON line is repeated when an actor stalls or dies

Status: assumption

## Found by

A reading of the project's records.

## How it showed

Two actors logged one unban, 175 ms apart, while the cluster stalled. A script is also run again if its actor pauses for 3.5 s during an unban, or is
killed during a ban. Tests on a starved machine have logged a line twice, probably for the same cause.

## Cause

A leader that stalls between deciding on a deed and telling the others looks dead, and the next one does the deed too. Nobody learns how a script
ended if its actor has died.

## Fix

The host that ran a ban runs its unban, and another stands in only after 3 s more. A leader that hands over keeps the lead until its deed in hand is
on the board. For a silent host no fix is possible: it may or may not have acted, and a lost ban or unban is worse than a second one. The manual asks
for scripts that are safe to repeat.

So a script runs at least once, and each run has an id by which to drop a repeat. It is in the JSON line, and in `TALLYCAST_ACTION_ID`.

## Test

`AfterARestartOrAPauseOfAnyLengthTheHostThatBannedUnbans` in `tests/unit/act/coordinator_test.cpp`. The last two tests in
`tests/cluster/test_stalled_actor_slow.py` bring both repeats about, and require the first run's id.

## Why no fix exists

An actor has decided on a run, has told the others so, and has started the script. Then its host loses power for good.

| history | the script | what is right |
| --- | --- | --- |
| A | It had yet to reach the router. | Another host must run it, or the flood is never stopped. |
| B | It had just set the blackhole, and had yet to exit. | No other host may run it. |

In both, every other node has had the same messages, and gets no more. So the next leader does the same in both, and is wrong in one. A further note before the start, or after the exit, only moves the moment at which the power goes. Nor can the script's effect be looked up, since only the script knows what it is.

A stall gives the same pair. An actor that is stopped just before it starts a script looks to the others like the host of history A, for as long as it is stopped. If it checks again on waking, it can be stopped just after that check.

So the assumption needs to cover only a run whose actor fell silent between deciding on it and reporting its end.

## Tried

A wrapper around each script could note its exit for the actor's next life. That would help only where the script outlives the actor, which the
shipped unit prevents, and it was not built.

## Checked by another model

The argument holds. A script's effect and the note of it cannot be one step, so after a silent host either a repeat or a loss must be risked. The id lets a script drop a repeat only where its hosts share a record of ids, since the repeat may run on another host.
