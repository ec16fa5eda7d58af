# 4727. A route of yours to a dead neighbor keeps a diversion from the live router

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/dead_session_vetoes_live_router.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Give ExaBGP a second neighbor that is down, takes no commands from Tallycast, and has a static route for a /24. Divert that /24.

Expected the live router to get the diversion. It had none after 22 s, and the answer's warning blamed "a route of yours". The diversion appeared as soon as any other address was banned. It showed in 2 of 2 runs.

## Cause

Read in the code. `Speaker::is_taken` (routes/speaker.cpp) lets one neighbor's route refuse the command for all, with or without a session. `probe` learns that a neighbor takes no commands only once another route is accepted. Withdrawals are sent to each neighbor apart, and announcements are not.

## Fix

Where only neighbours with no session have the operator's route, the ban is announced by name to those that have one.

## Test

`AnOperatorsRouteToARouterThatIsDownKeepsNoBanFromTheOthers` in tests/unit/act/speaker_test.cpp.

## Cost

None.
