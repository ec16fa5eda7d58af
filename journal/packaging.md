# Shipping a program and a library from one tree

## The library is static

A shared library would need a stable ABI, and `Adder::add` is inline so that the packet path makes no call: its layout is
part of every user's binary whatever we do. So the library is a position-independent archive, and its CMake package asks
for the five libraries that it links. The price is that users need those `-dev` packages although no public header
includes them. The program's own dependencies (libpcap, HTTP, JSON, the command line) stay out: a test embeds the tree
with `FetchContent` while CMake is forbidden to find them.

## CPack, not a `debian/` folder

debhelper is the way into Debian's archive, and it would write the maintainer scripts. It also builds everything again
with its own flags, so the tested binary would not be the shipped one. CPack packs the tested build, and the two
maintainer scripts are a dozen lines.

An upgrade restarts nothing on purpose. A witness that starts needs both others, so unattended upgrades on two hosts in
the same minute would stop saving. One host cannot know that, so the guide's loop does it.

The units use a fixed user, not `DynamicUser`, because the key and token in `/etc/tallycast` must be readable by a
group that exists before the first start.

## The guide is the test

A test that repeats the guide's steps drifts from it. `tests/hosts/deploy_guide.py` instead extracts the guide's shell
blocks and runs them. Each host is a network and mount namespace with overlays on `/etc`, `/usr` and `/var`, so
`apt-get install`, `useradd` and file modes are real. `ssh`, `scp`, `sysctl` and `systemctl` are stand-ins. Booting
systemd in each host would need control groups from the machine that runs the test, so the test does not.

## Exact totals with unknown outcomes

Under partitions some publishes end as unknown, so a sum can be checked only against a range, and one lost count could
hide one doubled count. The load therefore gives each publish its own bit of a prefix's bytes, and one packet. The
totals then name exactly which publishes were applied, and a doubled one shows as more packets than bits.

## The example rate limiter

The first version kept a token bucket at each gateway, drained by the network-wide total of admitted requests. The sum
was right, but two gateways with 4,000 requests each admitted 3,667 and 456. Each bucket integrates the same signal from
its own start, so one opened earlier for ever and took everything. Counting offered requests needs no such state: every
gateway computes the same share from the same totals.

## The units under real systemd

The stand-in `systemctl` leaves out the units' sandbox, so I ran it once by hand: Debian 12 with its own kernel under QEMU, the package
installed with apt, and all eight nodes as services. Every node ran as `tallycast`. With the guide's `CAP_NET_RAW`
override a replica counted 5 pings as 5 packets and 420 bytes, and the total survived a restart of all three witnesses
together. A killed replica was restarted, `reload` worked for each role, and removing the package stopped every node and
kept the data. `systemd-analyze security` gave the witness 4.2, "OK".

## Weights, scripts and restarts

That run missed two things. systemd puts a template's instances into a slice of their own, so `CPUWeight` ranked a node only
against its siblings. The units now name `system.slice`. And six of the sandbox's settings each stop set-user-ID programs, so
lifting `NoNewPrivileges` alone does not let a script use `sudo` or `mail`. The package ships a drop-in that lifts them all. Both are
checked with `systemd-analyze verify`, and have not been run under a booted systemd.

A replica that failed at once was restarted every second, and registered a life each time. It now reads all its files and
binds its ports before it sends anything. For failures after that, `RestartSteps` would do, but Debian 12's systemd lacks it.
So the replica counts its failed runs in the unit's runtime folder and waits by itself. This is not the default outside the unit, since
a killed run cannot be told from a crashed one, and whoever kills a replica on purpose wants it back at once.
