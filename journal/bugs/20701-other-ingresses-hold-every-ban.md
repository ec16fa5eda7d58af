# 20701. While 17 ingresses are down or blind, no ban ends anywhere

Status: fixed

## Found by

[An outside check of the connectors](../runs/outside-check-connectors-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "promise", and it needs one fault, such as the loss of a site. P11 says that a ban ends once the flood's ingresses have been heard without it for `linger_ms`.

In a cluster of 36 replicas, a flood entered by replica 0 alone, and its alert named only that one. Then 17 other replicas were stopped cleanly, and the flood ended. With a linger of 5 s, the ban still stood 40 s later, though its alert had ended. `status` said that an ingress of the flood was not heard, which was false. With 16 stopped, the ban ended after 5 s.

By the code, each ban then stays for ten minutes more. A replica that runs counts toward the 17 if one of its routers or interfaces is silent, and so does each replica of a region that is cut off. Among 400 ingresses, 17 are about 4%.

## Cause

This was read in the code. A list names at most `SomeReplicas::kMostNamed` blind ingresses, which is 16. With more, `Outlook::heard` in src/detector/alerts/outlook.cpp gives nothing, so the lessor has no spell in which any ingress was heard.

## Fix

A list names every silent, blind and doubted ingress, as a bitmap past 16.

## Test

`Coverage.AListNamesEveryBlindIngress` fails without it. In the tester's script, the ban now ends after 5 s.
