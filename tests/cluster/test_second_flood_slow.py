"""The records of two floods on one address, within one alert."""

from harness import A, eventually, steady, write_capture


def test_the_first_floods_record_ends(up, tmp_path):
    # Light traffic to many addresses keeps the alert up between the floods.
    packets = [(number / 200, f"192.0.2.{20 + number % 200}", 100) for number in range(1800)]
    packets += steady("192.0.2.7", 20_000, 0, 3) + steady("192.0.2.7", 20_000, 7, 9)
    rules = "version = 1\n[detect]\nwindow_ms = 200\npps = 100\nhold_ms = 500\n"
    replica = up(
        "--pcap", write_capture(tmp_path / "in.pcap", packets), replicas=1, prefixes=[A], rules=rules
    ).replicas[0]

    def states():
        return [it["active"] for it in replica.get("/v1/attacks")["attacks"] if it["victim"]]

    eventually(lambda: len(now := states()) >= 2 and not any(now))
