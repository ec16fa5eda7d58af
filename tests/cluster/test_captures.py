"""Capture files through the whole path. Real ones come from ../shared/data, and their answers from TShark."""

import csv
import gzip
import struct
from bisect import bisect

import pytest
from harness import A, B, ROOT, eventually, steady, write_capture

DATA = ROOT.parent / "shared/data"
needs_data = pytest.mark.skipif(not DATA.is_dir(), reason=f"the public captures are not in {DATA}")


def expected_rows():
    lines = (DATA / "expected-packets.tsv").read_text().splitlines() if DATA.is_dir() else []
    return [pytest.param(row, id=row["file"]) for row in csv.DictReader(lines, delimiter="\t")]


def test_a_capture_is_split_by_source_and_counted_once(up, tmp_path):
    packets = steady("192.0.2.1", 2000, 0, 0.5) + steady("203.0.113.1", 100, 0, 0.5)
    cluster = up("--pcap", write_capture(tmp_path / "in.pcap", packets))
    cluster.await_capture()
    cluster.await_totals({A: (100_000, 1000), B: (0, 0)})
    assert all(250 < replica.metric("traffic_matched") < 420 for replica in cluster.replicas)
    assert sum(replica.metric("traffic_unmatched") for replica in cluster.replicas) == 50

    replica = cluster.replicas[0]
    replica.restart()
    cluster.await_capture()
    replica.save({B: (1, 1)})
    cluster.await_totals({A: (100_000, 1000), B: (1, 1)})


def times_by_share(capture, shares):
    """When each replica's packets pass, in microseconds, worked out from an Ethernet capture of IPv4 alone."""

    def mix(bits):
        for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
            bits = (bits ^ bits >> shift) * factor % 2**64
        return bits ^ bits >> 31

    data, at, times = capture.read_bytes(), 24, [[] for _ in range(shares)]
    while at < len(data):
        seconds, microseconds, length = struct.unpack_from("<III", data, at)
        source = int.from_bytes(data[at + 42 : at + 46])
        times[mix(mix((source << 32) + 32)) % shares].append(seconds * 10**6 + microseconds)
        at += 16 + length
    return [sorted(share) for share in times]


@needs_data
def test_sixteen_replicas_flag_a_real_flood_that_none_sees_alone(up):
    victim, limit_pps, window_s, longest_tick_us = "10.10.10.0/24", 30_000, 0.02, 100_000
    capture = DATA / "ddos/pkt.TCP.synflood.spoofed.pcap"
    shares = times_by_share(capture, 16)
    # No replica has a window's allowance even in five windows, so none could flag alone, however late it ticks.
    for times in shares:
        most = max(bisect(times, time + longest_tick_us) - i for i, time in enumerate(times))
        assert most < limit_pps * window_s and len(times) < 37_841 * 1.2 / 16

    cluster = up("--pcap", capture, "--threshold-pps", limit_pps, replicas=16, prefixes=[victim, A])
    for replica in cluster.replicas:
        alerts = eventually(replica.alerts)
        assert {alert["prefix"] for alert in alerts} == {victim}
        for alert in alerts:
            assert len(alert["ingresses"]) > 1 and alert["peak"]["packets_per_s"] * 1.2 / 16 < limit_pps, alert
    cluster.await_capture()
    cluster.await_totals({victim: (1_513_640, 37_841), A: (0, 0)})
    assert [replica.metric("traffic_matched") for replica in cluster.replicas] == [len(times) for times in shares]


@needs_data
@pytest.mark.parametrize("row", expected_rows())
def test_a_real_capture_gives_the_independent_totals_under_a_real_routing_table(up, tmp_path, row):
    table = tmp_path / "table.txt"
    table.write_bytes(gzip.decompress((DATA / "routing-table.txt.gz").read_bytes()) + f"\n{row['top_dst']}\n".encode())
    cluster = up("--pcap", DATA / row["file"], prefixes=table)
    cluster.await_capture()
    cluster.await_totals({row["top_dst"]: (int(row["top_dst_ip_bytes"]), int(row["top_dst_packets"]))})
    assert sum(replica.metric("traffic_matched") for replica in cluster.replicas) == int(row["ip_packets"])
