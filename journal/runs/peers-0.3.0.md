# Release 0.3.0 against Valkey and NATS

This was the manual's page on the comparison at release 0.3.0. Its README said that the brokers hold a fortieth of the load. That set aggregators against
plain fan-out, and like for like Tallycast held less, so the claim was withdrawn.

The usual way to share counters is a publish-and-subscribe broker. `bench/peers/` runs a scenario over a Valkey
(or Redis) cluster and a NATS cluster that it starts on loopback, and over Tallycast, by turns. All get the same
traffic, tick times, entry coding, merge and detector, with one process for each replica. Every key's total is checked
at every subscriber.

**The brokers do less.** They save nothing and sign nothing, and they have no standby, no repair after a lost
connection and no proof of freshness. Tallycast runs with authentication and three witnesses that sync to disk.

## The greatest load that each holds

A load is *held* if the flag p99 is under 50 ms, no flood is missed, and every total is exact within 2 s of the end.
The figures are those of `tallycast bench`. "All cores" is the CPU of every process, kernel included,
and the fan-out is the switches or the servers. In the plot, a hollow mark is the worse of two runs, and a run with
anything wrong is drawn at the top.

<!-- compare.py writes from here -->

400 replicas on 32 cores, with Valkey 9.1.0 and NATS 2.9.10. Each run measures 4 s. Other work took 0.1 cores at most.

The search ended early, so some loads were not tried.

|  | most prefixes a tick held | flag p99, ms | floods missed | all cores | fan-out cores | cores a replica | least not held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tallycast | 1400 | 37 | 0 | 23.6 | 3.8 | 0.032 | 2000 |
| Tallycast, no aggregators | none |  |  |  |  |  | 24 |
| Valkey | 24 | 41 | 0 | 29.0 | 12.8 | 0.040 | 48 |
| NATS | 24 | 30 | 0 | 29.0 | 14.0 | 0.038 | 48 |

![Flag p99 against prefixes a tick](peers-0.3.0/prefixes.svg)

| runs not held | prefixes a tick | flag p99, ms | floods missed | all cores | fan-out cores | cores a replica | totals whole in time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tallycast | 1400 | 34 | 0 | 25.0 | 3.9 | 0.036 | no |
| Tallycast | 2000 | 50 | 0 | 25.8 | 3.8 | 0.040 | no |
| Tallycast | 2000 | 41 | 0 | 25.1 | 3.6 | 0.038 | no |
| Tallycast, no aggregators | 24 | 57 | 0 | 29.8 | 3.7 | 0.063 | yes |
| Tallycast, no aggregators | 48 | 539 | 0 | 31.4 | 4.0 | 0.066 | yes |
| Tallycast, no aggregators | 64 | 873 | 26 | 31.6 | 4.0 | 0.067 | yes |
| Valkey | 48 | 482 | 0 | 30.7 | 12.0 | 0.047 | yes |
| Valkey | 64 | 431 | 0 | 30.3 | 10.7 | 0.049 | yes |
| NATS | 48 | 159 | 0 | 31.3 | 13.7 | 0.044 | yes |
| NATS | 64 | 438 | 0 | 31.4 | 13.6 | 0.045 | yes |

<!-- to here -->

Every run and its options are in [peers-0.3.0/results.jsonl](peers-0.3.0/results.jsonl).

## What the aggregators account for

The lead comes from the aggregators, which merge each entry three times instead of 400. A broker could be given such a tier
too, and none was built for this comparison. Tallycast held 1,400 prefixes a tick in only one run of two, so that is its edge.
Where every replica takes every update, it holds less than the brokers, and the subscribers fill the machine first. These figures are from [release 0.2.0](peers-0.3.0/release-0.2.0.jsonl),
in runs of 3 s on 32 cores.

| | fan-out cores | all cores | flag p99, ms | floods missed |
| --- | --- | --- | --- | --- |
| **400 replicas, 64 prefixes a tick** (median of three runs) | | | | |
| Tallycast | 3.6 | 22.3 | 20 | none |
| Valkey | 12.6 | 27.6 | 40 | none |
| NATS | 14.0 | 27.9 | 39 | none |
| **100 replicas, 2,400 prefixes a tick** (one run, too much for all three) | | | | |
| Tallycast | 3.5 | 29.8 | 581 | 13 |
| Valkey | 6.4 | 23.6 | 152 | none |
| NATS | 11.3 | 26.8 | 301 | none |

So Tallycast's fan-out took under a third of the brokers' CPU, but its whole system took four fifths. Its subscribers also
check signatures, keep updates for repairs and prove freshness, and at the second load it alone missed floods.

## Running it

It takes up to five minutes and all of a 32-core machine. Run it as root, so that servers and switches can raise their
priority.

```sh
./dev test -R peers     # builds it, installs Debian's redis-server and nats-server, and checks them
micromamba create -y -p ~/valkey -c conda-forge valkey-server
bench/peers/compare.py --valkey ~/valkey/bin/valkey-server     # or --valkey redis-server
```

`compare.py` takes `kestrel.toml` without its fault, and searches a ladder of prefixes a tick for each system. Traffic and
threshold grow with the load. A miss with a flag p99 under 150 ms gets a second run. It writes tables like those above to the file that `--page` names.
`--resume` continues a search that `--minutes` ended, and `--help` lists the other options.
`bench/peers/present.py journal/runs/peers-0.3.0.md` redraws the results from the saved runs.

One run over one broker prints JSON. It exits 0 if all was right, 1 if not, and 2 if it could not run.

```sh
build/release/tallycast-peers nats scenarios/smoke.toml --servers 2 --rest-us 2500
```

| option | default | |
| --- | --- | --- |
| `--program` | `valkey-server` or `nats-server` | The server. |
| `--seconds` | The scenario's | |
| `--servers` | 1 | Servers that have subscribers. |
| `--threads` | 1 | For each server: `io-threads`, or `GOMAXPROCS`. |
| `--pin` | `none` | `shared` keeps each server on its own cores. `exclusive` also keeps replicas off them. |
| `--nice` | -15 | The servers' niceness, the same as a switch's. |
| `--rest-us` | 0 | The time between a subscriber's reads. With 0 it reads as soon as there is input. |

It refuses a scenario with faults, sprays, an impaired network or partial subscribers, and ignores `[expect]`.

## How the brokers are set up

| | Valkey | NATS |
| --- | --- | --- |
| cluster | A primary takes the publishers, and its replicas take the subscribers. | A full mesh, with the clients spread evenly. |
| each server | One thread. No persistence, slow log or latency tracking. | `GOMAXPROCS=1`, `GOGC=400`, no JetStream. |
| publishing | `CLIENT REPLY OFF` | Not verbose, on the subscriber's own connection. |

The number of servers follows the load: a quarter more than the fewest that keep up, and at most 45% of the
cores. Subscribers read on a timer, through a 4 MiB socket buffer, and parse in place with no client library.
[peers.md](../replaced/peers.md) has the setups that did worse.

## Limits of the comparison

- A broker carries a whole tick as one message, in loopback TCP segments of up to 64 KiB. Tallycast cuts a tick into
  signed datagrams of at most 1,472 bytes.
- The brokers' subscribers use the machine's shared clock. Tallycast's estimate each publisher's clock, answer
  scheduled reads and keep the survey of the busiest keys.
- A broker's subscriber has every total within milliseconds. A replica that takes sums has its flags as soon, but its own
  totals are up to about 2 s old, and a fresh one costs a round trip.
- Subscribers share the machine with the servers and take most of it. The largest load held is therefore a figure for
  the whole system on one machine, not for the fan-out alone.
- At 400 replicas the brokers nearly fill 32 cores with empty messages, so a slightly slower machine lowers their load a lot.
- A busy broker batches more as its load grows, so its CPU follows its number of servers more than its work.
- A run of a few seconds has about 40 floods, so its flag p99 is the slowest flag.
- NATS is Debian 12's version. Later ones were not measured.
