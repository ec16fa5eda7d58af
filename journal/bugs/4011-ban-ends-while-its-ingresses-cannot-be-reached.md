# 4011. A ban ends while its ingresses cannot be reached

Status: assumption

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A ban ends during its flood. The manual of 0.9.0 excused this by the assumption that begins "The ingresses that carry a banned flood".

## Why it has no fix

While every ingress of a flood is blind, the actors hear the same whether it goes on or has ended. P11 has the ban end in the second case, and blindness may last for ever, so to keep the ban would blackhole a customer with no proof and no end.
The flood is banned again once an ingress sees it. The [experiments](../actors-that-disagree.md#a-ban-that-was-lifted-under-load) are in the journal.

## Tried

A build kept each conviction for as long as an ingress of its alert did not answer. Both builds ran with a linger of 3 s, and the flood's only ingress was paused. Each case ran once.

| the flood | today | with that change |
| --- | --- | --- |
| Goes on | The blackhole is withdrawn. | It stays. |
| Ends as the pause begins | It is withdrawn. | It still stood after 25 s. |

The actors hear the same in both rows, so the change only trades this bug for a ban with no proof. It was not kept.

## Test

tests/open/cases/doubts/ban_ends_while_ingress_is_blind.py

## Since bans are leases

The ban now stays, listed as unconfirmed, for up to ten minutes. What is left is the assumption that a flood's ingresses are not unheard for longer. The argument above holds for that: the actors hear the same whether the flood goes on or not, and a blackhole must end. See [bans as leases](../bans-as-leases.md).
`Leased.TheLingerWaitsForTheFloodsIngress`, `Leased.AFloodThatGoesOnUnheardKeepsItsBanUpToTheCap` and `test_a_ban_waits_for_its_own_ingress_and_for_no_other_replica` show it.

## Checked by another model

The argument holds: without word from the ingress the two rows cannot be told apart, so any cap lifts some ban too early and no cap keeps some for ever. It does not cover the time before an ingress notices that it is blind, which is [bug 9552](9552-ban-lapses-before-silence-shows.md).
