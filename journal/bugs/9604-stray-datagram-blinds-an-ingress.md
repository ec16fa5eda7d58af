# 9604. One stray datagram makes an ingress blind for 70 s

Status: fixed

## Found by

The model that wrote declared owners.

## How it shows

One well-formed header from an undeclared address reaches a listener. Its ingress is called blind for 70 s, though its declared routers still count and flag. Bans whose floods enter there are held meanwhile, up to their cap.

## Fix

An undeclared router that exports once a minute looks the same, so it is still named for 70 s, as traffic that is not counted. It holds no ban, since none rests on its traffic. See [what holds a ban](../what-holds-a-ban.md).

## Test

`test_a_ban_ends_while_a_mishap_is_still_reported`, with a stray datagram.
