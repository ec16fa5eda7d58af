# A partition that is not a split

`tests/hosts/partitions.py` runs eight nodes on three network namespaces, and drops UDP between them with nftables while
every replica publishes. I chose six cuts, and wrote down beforehand which replicas must go on saving in each.

The first four passed on the first run: either switch's host cut off, a deaf host, and a mute one. The fifth did not.
Hosts a and b, each with a switch and a witness, could not hear each other, and both reached c. The replica on b had a
working switch and two witnesses, and saved nothing in 60 s.

Witnesses sent each receipt through one switch only, and moved when their own echo was overdue. The
witness on c heard its echoes from a's switch, so it stayed there, where b could not listen. No total was wrong, so a
check of safety alone would have passed. It showed only because the test demands progress from every replica that could
make it.

The test was left as it was. A witness now also sends receipts through the switch that a cut-off replica uses.

With that, three runs of three passed, each with 5,038 to 5,546 publishes saved, 68 to 141 refused and 12 to 14 unknown.
Before them one run hung through a fault in the test: it waited for a further timeout after the cut-off replica had
already begun to refuse. It now waits for the refusal.
