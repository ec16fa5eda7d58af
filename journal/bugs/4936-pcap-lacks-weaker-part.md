# 4936. A pcap file has nothing of the flood that got its victim banned

Status: open

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/pcap_lacks_weaker_part.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Send a host a SYN flood of 2,000 pps for 10 s. Then send it 5 million pps of UDP for 4 s, under sFlow.

The file should have both parts. It has no packet of the first 8 s. It showed in 2 of 2 runs.

## Cause

`thin` in src/detector/proof/findings.cpp and `to_pcap` in src/detector/node/attacks/sample_exchange.cpp choose by volume alone, and keep no least number for each stretch of time. This was read in the code.
