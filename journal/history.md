# Finding past attacks

An operator could not give a customer a report. The list of attacks had no filter and no plot, a restart erased the packets, and nothing gave a group's traffic.

| question | chosen | set aside, on paper |
| --- | --- | --- |
| Where does a search run? | At each actor, over the records that it has in memory anyway, before the count cuts the list | A database, for at most 20,000 records. Or at the asking node, which would fetch them all each time. |
| Which attacks are a group's? | Those inside its present prefixes, so that a new group finds earlier attacks too | Writing the groups into each record. That would be right for a prefix that has passed to another customer. |
| Where do rates come from? | The sums that the meters already list for an alert, or a victim's weighted samples where there are several floods | Polling the totals, which have no hosts and are late under an attack |
| Where are the packets? | One pcap file for each record, written with no sync after 1, 2, 4 and up to 30 s | In the records' file, which gets a line at every change |
| Where does a group's traffic come from? | The totals, summed at each scrape, on actors alone | The meters, which leave light entries out. Or each ingress, which would make 400 series for each group. |

A plain sum of a group's totals jumps when it gains a prefix, and Prometheus reads a fall as a restart from zero. Both would plot as floods. So each counter adds only its members' growth.

## What failed

The first plots had steps of 100 ms. Under a window of 200 ms, a steady 1,000 packets a second showed as 460 to 1,250, which was above the record's own peak. A meter dates each sum by its whole page of windows, so spreading it evenly moves traffic back in time.
With steps of 400 ms the same flood showed as 900 to 1,110, but for the unfinished end. So a step is now at least as long as any sum's span.

No Grafana was at hand, so the dashboard has never been opened in one. Its queries run in Prometheus 2.42, which scrapes a cluster through TLS with the manual's own configuration.

An existing test failed once on a stalled host, and showed an older bug. An only victim's record follows its alert, and a second flood on that address took its place before its own end had been written. It then stayed active until a restart, and so would have matched every search by time.
