# 87. A flood in unread frames is missed in silence

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A flood in VN-Tagged or pseudowire frames beside 0.2% of plain IP raised nothing, and detection was `full`. So did one router of a range that sent sFlow 4.

## Cause

Every unknown EtherType counted as chatter, and a little readable traffic cleared the complaint about the rest.

## Fix

VN-Tags, E-Tags, I-Tags and pseudowires are looked through. `status` names unknown wrappings, and an exporter that sends another version. See [counting-once](../counting-once.md).

## Test

- `Packet.FindsIpBehindOtherTagsAndInPseudowires` in `tests/unit/ingest/packet_test.cpp`
- `SflowExport.NamesAFloodOfUnknownFramesBesideReadableOnes` in `tests/unit/ingest/sflow_test.cpp`
- `SflowExport.NamesOneRouterOfARangeThatSendsAnotherVersion` in `tests/unit/ingest/sflow_test.cpp`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. Three scripts passed. The fourth, with a flood in an Ethernet pseudowire beside labelled IP, still showed in two runs. That script is wrong: its exporter's uptime is a count of datagrams, which runs nine times too fast. With a true uptime the flood was flagged.

## Cost

None was recorded.
