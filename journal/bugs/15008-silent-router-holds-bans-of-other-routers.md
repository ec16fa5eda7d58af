# 15008. One silent router holds the bans of every other router of its ingress

Status: open

## Found by

A model that compared the promises of release 0.13.0 with their exceptions.

## How it showed

An ingress had two routers, of which one never sent. A flood through the other was banned, and ended. With a linger of 5 s, the ban was still there 20 s later, and was due to end after ten minutes. Without the silent router it had gone.

## Cause

A lease names ingresses, and an ingress has one bit that says that it is blind. So no actor can tell whether the silent router is the flood's own. If it is, the ban must stay.

## Fix

None yet. Nothing was built, and these ways were weighed.

| option | judgment |
| --- | --- |
| A lease names its routers, and a spell those that are unheard. | This is exact, and would end the rest of bug 14401 too. But a sample does not know its router, a signal has no room for a list of routers, and leases and spells are stored. |
| An actor asks a blind ingress since when each router has been silent, and passes over those that were so before the flood. | The meters' bit also stands for lost signals, which the ingress does not know of. They would have to say which it is. |
| A router no longer blinds its ingress once it has been silent for ten minutes. | No lease can rest on it by then. It would bound the harm, and leave the first ten minutes as they are. |

## Test

`tests/open/cases/silent_router_holds_others_bans.py` shows it, and passes with `--control`.
