# 7071. Renaming a group ends its host's ban while the flood goes on

Status: fixed

## Found by

The outside check of the last fixes, run by a model.

## How it showed

Its kind is "wrong". By P11, a ban ends when its flood has stopped for `linger_ms`.

Give a group `host_pps = 1000`, with `confirm_ms = 10000` and a linger of 3 s. A host gets 1,500 pps and is banned. Then `apply` the same rules with another name for the group.

Expected the ban to stay. It ended 3.1 to 3.2 s after the `apply`, and returned 3.6 to 3.8 s later, in 2 of 2 runs. The build before the fix of [bug 6950](6950-ban-outlasts-flood-when-limit-is-replaced.md) did the same. Renaming another group ended nothing.

With the default `confirm_ms`, a linger of 1 s and IPFIX, floods of 1.5 times the limit lost their bans for up to 3.5 s. That happened after a new name and after a limit lowered by 1%, in both builds. Floods of 3 and 10 times the limit kept theirs.

## Cause

Read in the code. The limit gets a new id, so its alert ends and the meters begin again. Nothing renews the ban until a whole new proof is made. It lapses if that takes longer than the linger and about 3 s, which the default linger of a minute makes rare.

## Fix

One was tried and taken back. A limit's id was made from its group's first prefix instead of its name, so that the alert and the meters outlive a new name.
The ban then stood through the renaming. But narrowing the group from a /24 to a /25 now ended it for 3.8 s, which it does not today. That took one run each.
So the attempt only moved the bug to a more common change. It also gave every limit a new id, which ingresses and actors must agree on during an upgrade.

Another was only thought through: to keep the ban for a whole `confirm_ms` once its limit is gone. A flood that has stopped would keep its ban as long, which is bug 6950 again.

A real fix must let the new limit's meters take over the flood that the old ones proved, or renew the ban from the new limit's counts before they amount to a proof.
Until then, keep `linger_ms` well above `confirm_ms`, as the defaults do.

## Test

`tests/open/cases/endings/renamed_group_ends_ban.py`.

## Since bans are leases

A lease belongs to no limit's id, and the first flag under the new name extends it. See [bans as leases](../bans-as-leases.md), `Leased.AReadingExtendsABanUnderAnyNameAndLimitAndStartsNone` and `test_a_renamed_group_keeps_the_ban_of_a_flood_that_takes_long_to_prove`.
