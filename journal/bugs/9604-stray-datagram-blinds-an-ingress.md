# 9604. One stray datagram makes an ingress blind for 70 s

Status: open

## Found by

The model that wrote declared owners.

## How it shows

One well-formed header from an undeclared address reaches a listener. Its ingress is called blind for 70 s, though its declared routers still count and flag. Bans whose floods enter there are held meanwhile, up to their cap.

## Why it stays

An undeclared router that exports once a minute looks the same, and must be named. A fix would name it without holding bans, since no ban rests on its traffic. Until then, let only routers reach the listeners.

## Test

tests/open/cases/routers/stray_datagram_blinds.py
