# 16605. After about 19,000 revocations, no token can be revoked again

Status: fixed

## Found by

A tester of operators' commands on release 0.13.0, which was a model.

## How it showed

`apply` said that the files took over 4 MiB, and a leaked token went on working.

## Cause

A revision carried 217 bytes of JSON for each revoked token with the role `operate`. Every node also sent each grant that it had ever listed with every answer about its revision, and hashed all revocations for each question.

## Fix

Format 4 of a revision has 33 bytes for a token, which is less than a listed token takes of the packed files. So taking a token out of the file always fits, and only adding is ever refused, at about 120,000 tokens. The manual states that.
`tokens remove` leaves a comment with the hash, and the refusal says to delete those. Nodes forget a listed grant once it is revoked, and work out a revision's variant once.

Revocations are still in one cell. A log of their own would end the limit, but they also travel in every node's copy, the operator's note and `apply --without-witnesses`, where one value merges by union. Hashes cut to 8 bytes would give 460,000, but every node keeps them all as texts, which would then be the limit. Neither was built.

## Test

`Revision.HoldsOverAHundredThousandRevokedTokensAndDoesNotGrowWhenListedOnesJoinThem`, and `Revision.KeepsEachRevokedRoleAndReadsThoseOfFormat3`.
