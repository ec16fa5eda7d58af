# 4524. Padding that is not zero makes a whole datagram unreadable

Status: open

## Found by

The outside check of IPFIX and NetFlow, run by a model on release 0.9.0, with the script `flows/padding_drops_datagram.py`.
Its kind is "loss", and it needs plain use.

## How it showed

A set ends in 6 bytes of padding that are not zero.

500,000 packets / 0, with `ipfix_unreadable`. It showed in 2 of 2 runs that could be judged.

## Cause

`ipfix.cpp`, `is_padding` wants zeros from 4 bytes on, and `FlowDecoder::decode` then drops every set. This was read in the code.
