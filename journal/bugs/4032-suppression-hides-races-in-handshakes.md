# 4032. A suppression hides races in handshakes

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

dfa5ac2e silences every race under `Channel::secure`, from the product's own source. Nobody else checked that OpenSSL's are the only ones.
