# 9051. An IPFIX exporter that numbers its templates is reported as losing datagrams

Status: fixed

## Found by

A model that read real exporters' datagrams with release 0.9.2.

## How it showed

`ipfix_missed` and `silent_ingress` were reported, though nothing was lost.

## Cause

A step of the sequence numbers was compared only with the data records of a datagram.

## Fix

A step that equals the records and templates together is no loss either.

## Test

`Flows.TemplatesThatTakeNumbersAreNoLoss`.
