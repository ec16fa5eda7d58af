# Sources are pulled at each tick

**Problem.** The detector dates counts by the span of the tick that carries them. A backlog that lands in a 10 ms tick is a flood that
never happened, and can get a customer blackholed.

**A thread for each source** was the obvious design, and I did not build it. After a pause of 5 s, the replica's thread may cut the long
tick before the capture thread has emptied the kernel's buffer, and then the backlog falls into the next, short one. Reading inside the
tick's callback rules that out, and a new prefix table can be swapped in with no locks. The price is time on the merging thread: I measured
135 to 147 ns for a frame from a file and 615 to 671 ns for an sFlow datagram of eight samples. A million frames a second would take about a
seventh of that thread. Whoever needs more embeds the library.

The same reasoning gave three more rules:

- The first pull discards what has queued up, and counts it as skipped.
- libpcap runs in immediate mode, since frames held for a block to fill would be dated late.
- In a file, waiting for the highest timestamp so far handles small disorder (one public capture steps back 382 times). But two files
  joined in the wrong order would then play the whole second one in a single tick. So a step back of more than 10 ms restarts the pace.

**A minimum number of samples.** I first designed a second variable that counted samples under the same keys. It is exact and network-wide,
but doubles a replica's totals and updates. Capping a sample's weight would make the totals wrong. The detector counts entries instead, each of
which holds at least one sample, so it costs nothing here. It undercounts when one ingress takes several samples in a tick, which
errs towards no alert.

**Checks.** Eight public captures and ten public sFlow samples match TShark's answers, and pmacct's exporter gives the expected totals. The
four parsers were fuzzed for 20 s each (0.35 to 7.5 million inputs). None of these found a fault.

The pmacct test once came up one sample short. A separate receiver showed the exporter at fault: in 2 runs of 48 it never sent its last
three samples. I guessed at a race in its shutdown, but keeping it running still failed 6 runs of 118. The test now follows the counted
frames with untracked ones, which push them out.

**Timing the whole program.** I expected capture on the merging thread to be the first thing to give at ten times the usual rate. It
was not: 970,000 frames a second took a quarter of a core. The first runs reached only 730,000 to 800,000, because 10 or 20 senders fought
over the veth; four do better. The stalls were elsewhere. A reload built its rule table under the replica's lock, 157 ms for a group of 2
million prefixes, and every `prefixes add` does a reload. Built outside, it holds reads for 5 to 9 ms. A sum over all 2 million still
stops the replica for 220 to 300 ms while its members are marked. And the page fetched every alert each second to show twenty, 150 ms and
several megabytes in a carpet bombing. Writing each alert's JSON separately gained nothing, so the page now asks for twenty.
