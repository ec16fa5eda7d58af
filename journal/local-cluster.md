# `up`: ports, captures and topics on one machine

`up` is the first thing that people run and what most fault tests stand on. Three of its choices are not obvious.

## Ports

A killed node must get its port back, seconds later, while other clusters start on the same machine.

- Binding port 0 gives an ephemeral port. While the node is down, any outgoing connection can be given that number, and
  tests make thousands.
- Probing for a free port below the ephemeral range fixes that, but two clusters can pick the same one before either
  binds it, and a dead node's port looks free.
- Lock files in /tmp have the wrong scope: ports belong to a network namespace.

So `up` picks outside the ephemeral range and holds each block of 32 ports by binding an abstract Unix socket named after
it. The name has the namespace's scope and vanishes with the process. It takes the block before probing a port, because a
probe is itself a short bind that could make another cluster's node fail.

## A capture that is read once

Sixteen replicas must start one file at the same instant, or a flood is smeared below its limit. A restarted replica must
not play it again. A start time in the arguments cannot work, since it is not known until all are ready, and a signal
would not reach a replica that starts later. `up` writes the time to a file, 500 ms ahead. A replica that finds the file
already there when it starts knows that it is a later life, and skips what has passed.

## Spare keys bent the topics

A topic is an even share of a variable's keys, and the variable has 4,096 spare keys for prefixes added later. With 200
prefixes and `--topics 20`, all 200 would have landed in topic 0, and a test of eviction would have evicted nothing and
passed. The variable now gets more topics in proportion, so that the listed prefixes fill the 20 and the spare keys have
others.

## A mistake

`up` first locked its folder with `flock`, to keep a second `up` out. `prefixes add` locks the same folder while it
rewrites the change file, so it hung for as long as the cluster ran. Each half passed its own tests; the first test that
changed prefixes on a live cluster found it. `up` now locks `logs/`.
