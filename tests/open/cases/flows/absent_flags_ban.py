"""Promise: D19, A7. A limit on a kind counts only packets that fit its match.
Trigger: a limit of 500 pps is set on TCP with no flags. The router's template has no TCP flags.
Result: 2,000 pps of ordinary TCP passes for that kind, and is banned. The control's template has the flags."""
from flowrig import CONTROL, FLAGS, KEYS, PROTOCOL, Router, Site, TIMES, ticks

site = Site(
    "sampling = 1",
    (
        '[[group]]\nname = "web"\nprefixes = ["10.0.1.0/24"]\n[[group.limit]]\nmatch = { tcp_flags = "none" }\nhost_pps'
        " = 500"
    ),
)
router = Router(fields=[field for field in KEYS if CONTROL or field[0] != FLAGS] + TIMES[10])
for turn in ticks(8):
    router.templates()
    router.flow(200, {PROTOCOL: 6, FLAGS: 0x10})
site.expect_no_ban("2,000 pps of ACKs")
