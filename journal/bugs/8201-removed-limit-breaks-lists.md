# 8201. Removing a limit during an attack breaks `alerts` and `attacks`

Status: fixed

## Found by

Ordinary use of release 0.9.2, by a model.

## How it showed

After `pps = 0` was applied within an attack's hold, both commands printed only a JSON type error. The stored record kept the fault.

## Cause

Traffic is weighed in seconds at the limit. With no limit each share was 0/0, which JSON writes as null.

## Fix

A flood is described by the last limit that it passed, and with no limit by its packets. A stored null share is left out when the record is read, since nothing shows what it was. A victim's own is 1.

## Test

`test_an_attack_keeps_its_shares_when_its_limit_is_taken_away` fails on 0.9.2. `AttackHistory.ARecordThatWasStoredWithNullSharesOpensWithItsPackets` opens the folder that this run left.
