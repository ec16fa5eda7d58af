# Who counts a router, and how that is handed over

## The problem

An outside check of exporters, run by a model, found over forty histories in which a router's traffic counted twice or not at all: [4401](../bugs/4401-restore-splits-router.md) and most of those after it. They had four causes.

1. A router's identity was guessed once. Two records of one router were never compared again.
2. Counts entered the totals on an ownership that nothing fenced: a list in a folder, or the memory of a replica that had been forced away or retired.
3. An owner released by timers and by other replicas' wishes, which never expired.
4. One highest uptime decided over all that a replica had set aside, and only at a handover.

## The design

**A trail for each run of a replica.** A record has one *share* for each run that has counted anything. Its trail lists stretches of consecutive numbers, each with the number, uptime, hash and arrival at both ends.
A replica keeps every datagram that it has not counted, and judges each against all other replicas' trails. Numbers decide if both got one series, which an equal hash shows, or numbers that go on where the other's ended.
Otherwise the time decides. Each datagram ends as counted here, counted there, or left out and reported by its weight. No share is merged into another, so a handover carries nothing over.

**Questions in place of wishes.** A replica with a datagram that has been undecided for 2.5 s asks for the owner's trail. The answer clears the question, so nothing has to expire.
An owner that is asked, and has nothing new to show, releases the router. A replica *claims* what the owner has passed over by putting it in its own trail, and counts it once the owner has seen that.

**Totals need a grant.** It lasts 3 s from the start of a read. Without one, an open gate feeds an adder that only signals, and keeps the counts. Forcing, retiring and merging all just change the owner, and leave the old share open.
Nobody counts while another's share is open. Its replica closes it with its trail, or someone else raises a fence, waits out the grant and the 3 s by which paths may differ, and closes it as unknown.

**One record for each start.** A grant covers only starts that its record lists, modulo 2^32 ms, and every write merges the records that share one.

## Options that were not taken

| option | why not |
| --- | --- |
| The agent address as the identity | Routers from one template share it. |
| A hash of each counted datagram | 500 datagrams a second for 20 s take about 50 KB for each router. A lossless trail has a dozen stretches. |
| Renewing a grant by reading its own cell | One thread reads up to 64 cells in turn, which takes a far replica over 3 s. Every shard's totals would also wait for the first shard. One fence in each shard ends both, at the price that a forced move needs all shards. |
| Lending the router to a replica that holds a few datagrams | The owner would flag nothing meanwhile. |
| Holding signals as well as counts | No flood would be flagged without witnesses. A replica that has only its list asks the other replicas instead. |

## Wrong guesses

The seeded simulation and the older scripted tests found most of these before any run of real processes.

- A grant came only after a swap that succeeded. Where answers to swaps were lost and two replicas kept writing, nobody counted. A grant now also follows from the record that was read, unless a release may still take effect.
- An uptime was taken to count whole seconds if two values differed by a multiple of 1,000, which zero is. One second counted twice.
- A listed number that lagged by many seconds was taken for a restart, if its uptime fitted another stretch. A straggler 30 s late then counted twice.
- Only numbers that went on *from* the other replica showed one series, so a router's first seconds at a replica that never became its owner were lost.
- A restore was taken to restart all replicas at once. [They were seconds apart](../bugs/3037-false-flags-after-three-empty-folders.md), which only real processes showed.
- Judging was linear in the trail. With a thousand stretches one test took 20 s, and in a replica that work holds the inputs' lock. Stretches are now searched by number.

## What has no fix

- **Around an owner's death.** Counts carry no numbers, so a datagram that the dead owner counted and one that it missed look the same to everybody else. They are left out.
- **A bounded list.** Any subset of n datagrams may have reached the owner, and the sender chooses n.
- **A router that packs anew for each collector.** A burst just after the owner's last datagram may be a copy of its batch, or the next traffic. If its clock counts only seconds, a short overlap at a replica whose path is slower also looks like a clean turn.
- **A replica on an old folder that reaches no witness and not the true owner,** while both reach a meter. It cannot tell that from being the owner, and must flag. The flag can be false, but it proves no ban and doubles no total.

## Cost

- Each shared router costs two writes to the register every 2.5 s for each cell, and two more when there is a claim. It cost none while nothing changed. A router that sends to one replica still costs none.
- A listener reads one more cell in each shard twice a second, on a thread for each shard. A replica with no listener reads the 64 cells once at its start.
- While no witness answers, counts wait at the gate by key, and answers name the replica.
- A forced move from a dead owner leaves 6 s more out of the totals, though it flags at once. Retiring a dead owner takes those 6 s before anything is flagged.
- A clean stop writes once for each cell in which it owns something, and can now fail for lack of witnesses.
- Two routers with one agent address that restart within 3 s of each other merge. Separations that earlier releases made were not recorded, and must be repeated.
- After an owner's crash or a restore, other replicas report the last few seconds as left out, though the owner may have counted them. One older test no longer demands silence there.
- The cells can take 24 MiB of the register's 64, up from 16.
