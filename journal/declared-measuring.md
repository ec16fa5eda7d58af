# A router's declaration decides what its samples count

## The problem

Release 0.9.2 inferred from a router's datagrams in which directions it measures, which rate holds, and how long its flows are. Five scripts with ordinary routers showed what that costs. They were run again on 0.9.2 for this entry:

| bug | router | true | 0.9.2 |
| --- | --- | --- | --- |
| [8002](bugs/8002-routers-in-series-count-twice.md) | Two in series | 32,070 packets | 64,950 and a ban |
| [8003](bugs/8003-both-ways-with-no-direction.md) | Both ways, with no direction field | 80,000 | 160,000 and a ban |
| [8101](bugs/8101-interval-beside-population.md) | States the parameters of two algorithms | 800,000 and an alert | 800 and none |
| [8104](bugs/8104-swapped-rate-bans-host.md) | Writes its rate with the bytes swapped | 800 | 13,421,772,800 and a ban |
| [8105](bugs/8105-multiplied-counts-ban-hosts.md) | Multiplies its own samples | No ban of 40 hosts | 14 bans |

In all but 8101 the datagrams equal those of another router with other traffic, so no inference can be right for both. The operator knows which it is.
Now `Measuring` holds what the operator states, and `RouterCounter` applies it to sFlow and flows alike. What the datagrams show against it is reported. It can lower what counts or proves, and never raises it.

The options below were compared on paper, by the samples that each kind of router sends for one packet. Only the chosen ones were built.

## Directions

A sample is written as its source, input and output. Port 1 and bundle 100 are border ports.

| case | arrival | departure |
| --- | --- | --- |
| a. Plain ports | 1, 1, 2 | 2, 1, 2 |
| b. The way out is not sampled, does not name the input, or drops the packet | 1, 1, 2 | None that counts |
| c. It turns back | 1, 1, 1 | 1, 1, 1 |
| d. VLANs of a trunk, or bundles on both sides | 11, 100, 200 | 21, 100, 200 |
| e. It turns back, and arrivals name no output | 1, 1, 0 | 1, 1, 1 |
| f. A plain port to a bundle | 1, 1, 200 | 21, 1, 200 |
| g. A bundle to a plain port | 11, 100, 2 | 2, 100, 2 |

| rule | wrong in |
| --- | --- |
| Count only what shows that it arrives. | c, d and g count nothing. |
| List a bundle's members as border ports, and go by the source. | A trunk in d looks just like g, and counts twice. |
| Count every sample half. | b counts half. That is a flood which fills its way out, or is blackholed. |
| Shown arrivals count whole, shown departures not at all, and the rest half. | e and f count 1.5 times, and g half. |

The first guess was that one rule would do for `"both"`. None can: b and c fix the weights of (1, 1, 2) and (1, 1, 1) at 1 and a half, which e then contradicts. So the last two rules are both offered, as `"both"` and `"twice"`.
Under `"both"`, a router with the mix of e, f or g is named, and its unclear samples prove nothing.

Half of a sample could be half of its rate. But a router may sample the same packet in both directions, and two halves would then pass for two independent chances. So the measured packets are halved, rounding up and down in turn for each destination, and each keeps its whole rate. That is also exact for unsampled flows.

softflowd marks half of its flows as departures, and the answers in a biflow have the opposite direction to their record. Under `"arrivals"`, these two shapes are taken to show no direction.

## Rates

| option | verdict |
| --- | --- |
| Totals take the stated rate, and bans the lower. | Set aside. In 8104 that leaves 13 billion packets in a total for good, and flags the host. |
| The lower counts for everything, and the difference is reported in packets. | Chosen. It needs no second estimate for each record. |
| One number for each router. | Set aside. Ports of different speeds have different rates, and some routers adapt theirs under load, so those would be named for ever. A range is allowed. |
| Drop the options' scopes, since the rate is declared. | Set aside. A range needs them, and so does naming a wrong declaration. What went is every doubt about the declared rate, and every second reading of a scope. |

The cost is that a router whose rate is raised past its declaration counts too little until the operator follows, which 0.9.2 got right. It is named at its first such sample.

Multiplied counts are divided back into samples, so the meter sees the same chances as for any other router. There the higher rate proves less, so that one is taken.

## Times

A record's stated start cannot be checked ([4013](bugs/4013-flow-record-with-wrong-start-bans-harmless-traffic.md)). Cutting an age down to the timeout would make traffic denser, so the bound goes the other way: an interval is at least the declared timeout, and longer if the record says so.
By the meter's arithmetic, a flood of short flows at k times the limit is then proved up to the timeout divided by k − 1 later. With 60 s, that is 7 s at ten times and 0.6 s at a hundred. It was not measured. `trust_flow_starts` gives the old dating back, and is off because a wrong start bans.

## Templates across a restart

[4008](bugs/4008-restarted-replica-lacks-its-routers-templates.md) had argued that stored templates could be stale. But a running replica keeps them through any loss of datagrams, and a restart is such a loss.
RFC 7011, section 8.4, lets an exporter reuse an id over UDP only after three times its delay between repeats, so a stored template is used only within that time, by the router's own clock. The stored header shows a restart of the router in the usual way.
That argument failed its check ([9601](bugs/9601-stored-templates-misread-a-restarted-router.md)). A router that restarts owes no delay, and IPFIX shows a restart only by lower numbers, which may have passed the old ones by the time the replica is back. So stored templates are used only for a router that is declared with `fixed_templates`.
Rates are not stored, since they may change at any time. Under a range, records at first waited for the options, which left the replica as blind as before. They now count at the least rate at once, and the rest follows. Letting stored templates feed only the rates was set aside: it needs a second decoder, and the flood would still not be banned.

## The draft

A replica decodes undeclared flow exporters all the time, because templates may be minutes apart, and gathers figures only while a draft listens. Guessing is allowed there, since a person reads the result and nothing is counted by it.
The dangerous guess is a border port, because a link from another router that carries only inbound traffic looks the same. So each port keeps its 8 lowest hashes of flows, and ports of two routers that share one are named. Under sparse sampling they often share none, and a comment that asked for a check left a draft that doubled traffic ([9602](bugs/9602-draft-doubles-routers-in-series.md)). So wherever it has more than one port, `check` refuses it until the operator has taken each list.
A value that is unknown is written as `"?"` and not left out, or a router would silently take it from `[exporter_defaults]`.

## What a declaration cannot do

A router that states nothing and does not do what is declared cannot be noticed: a rate that is declared too high, both directions with no sign of them, or a border port that is none. That is among the assumptions.
