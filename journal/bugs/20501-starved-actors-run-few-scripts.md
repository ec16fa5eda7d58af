# 20501. Actors that lack cores run few scripts, and do not list their bans

Status: open

## Found by

A tester, which was a model, noted it as a lead in release 0.13.0. Another model repeated it.

## How it showed

For 30 s, 900 hosts got three times their limit, with a linger of 10 s. Three actors, their ingresses and all other nodes shared three cores, which were over 90% busy, on a machine that did other work too. Every ban was made. But the script, which only wrote a line, ran for 185 of them before they ended, and for as few in the first 30 s of another run. `/v1/bans` often gave an error or no answer within 4 s. Under a limit for prefixes, the script ran for 895 in 35 s.

## Cause

It is known only in part. An actor whose step is over half of `takeover_ms` late stops acting until it has caught up with the others, and then takes the lead again. At each such return it reads the whole file of every actor on its host that it has not just heard, and runs no script meanwhile. That had 18% of the process in one profile of 317 samples. Renewing 900 leases at each of three actors, about once a second, feeds those files.

## Fix

None yet. A leader whose step had merely come late was made to skip that reading. The script then ran for 121 bans, so the change was dropped.

## Test

None. It shows only while the cores are full, so a script would pass or fail with the machine.
