# Inputs that could mean two things

Three inputs gave a wrong count and no complaint. Each time the code took the first reading that fitted.

## Prefix lists

**Problem.** `Network,Description,Prefix length` gave /32s, `Gateway IP,Customer,Subnet` gave the gateways, and
`Customer,Prefix IPv4,Prefix IPv6` lost IPv6. The column was chosen from the first row, and only the next cell was checked.

| option | result |
| --- | --- |
| An option that names the column | The default would still guess. Every command that reads a list would need it. |
| Join an address with a length column | It needs the heading's language, and masks, ranges and sizes would still have to be refused. |
| Check every cell of every row for another reading | Chosen. It works without headings too, and the author's answer is a heading, so it stays with the file. |

A heading rules a column out only by a short list of words such as "gateway". `Host IP,Subnet` is refused, since either could be
meant. The price is some false refusals: `192.0.2.8,web,30` could be a /30, so its author must write /32.

**A wrong guess.** I first refused any prefix outside the chosen columns. Then the remedy in the message, to head the right column
"prefix", did not help a list that also has a parent column. A column headed "prefix" now yields only to a rival that has the same word,
no heading, or the other family.

We tried 165 variants of four lists, and 52 of the rules and cluster files, saved as spreadsheets and editors save them. None was misread.
The only refusal that did not name its cause was of a title above the headings, and it does now.

## Floods that look like the tunnel

**Problem.** With `inside = "vxlan"`, any later UDP fragment was taken for the tunnel's, and junk to port 4789 for a frame with no IP. Both
counted as nothing.

| option | why not |
| --- | --- |
| Count as usual whatever shows no tracked packet inside | A collector in a tracked prefix would be charged with all the mirror's outbound traffic, and banned. |
| Match fragments by their identification | sFlow rarely samples two fragments of one packet. |
| Ask for the collector's address | Existing files lack it, so the default would stay wrong. |

An input now learns which pairs of addresses are mirrors: those that have carried a packet for a tracked prefix. Anything else to a tracked
address counts for that address. Someone who knows of the setting can forge such a packet and then hide behind the pair. Tunnels have no
authentication, so only a separate interface prevents that.

Reading this code also showed that an sFlow record with no sampled header was read through an empty span when `inside` was set.

## Unreadable and rare samples

An unreadable sample counted as a sign of life, so nothing was reported. Each exporter is now judged by itself, since one broken router among
fifty is a small share of the input. The sampling rate was known only for as long as a sample was in the meter's latest list, so at one sample
a second it was mostly forgotten. The source now holds it between samples.

## Receive offload

The manual told operators to turn it off, and the check saw only packets over the MTU, so merged small segments passed unseen. Reading the
segment size from a `virtio_net_hdr` would be exact, but libpcap cannot ask for one. Estimating by the MTU misses the same small segments. So the replica
turns offload off where it may, the guide's unit does it elsewhere, and the check asks the kernel for the setting.
