"""The page under a real mouse, while its tables change."""

import signal
import time

import test_page
from harness import eventually, steady, write_capture

browser = test_page.browser
ADDRESSES = [f"192.0.2.{last}" for last in (10, 20, 30, 40)]


def sign_in(browser, cluster):
    browser.open(cluster.replicas[0].url)
    browser.submit("#token", cluster.token)


def test_unban_lifts_the_ban_that_it_names_and_a_lost_answer_is_called_unknown(browser, up, tmp_path):
    cluster = up(replicas=1, rules=f'version = 1\n[actions]\njson_lines = "{tmp_path}/actions.jsonl"\n')
    for address in ADDRESSES:
        cluster.run("ban", address)
    sign_in(browser, cluster)
    eventually(lambda: all(address in browser.text("#bans") for address in ADDRESSES))
    browser.evaluate("(window.chosen = document.querySelector('#bans tr:nth-child(3) button')).focus()")
    cluster.run("ban", "192.0.2.5")
    eventually(lambda: "192.0.2.5" in browser.text("#bans"))
    assert browser.evaluate("document.activeElement === chosen")

    browser.mouse("#bans tr:nth-child(4) button", "pointerDown")
    time.sleep(1.2)
    browser.mouse("pointerUp", "pointerDown", "pointerUp")
    assert browser.text("#question") == "Lift the ban of 192.0.2.30/32?"
    browser.evaluate("document.querySelector('#proceed').click()")
    eventually(lambda: "The ban of 192.0.2.30/32 was lifted" in browser.text("#outcome"))
    assert {ban["prefix"] for ban in cluster.replicas[0].get("/v1/bans")["bans"]} == {
        f"192.0.2.{last}/32" for last in (5, 10, 20, 40)
    }

    cluster.replicas[0].pause()
    browser.submit("#ban-prefix", "192.0.2.50")
    eventually(lambda: "Waiting for the ban" in browser.text("#outcome"))
    cluster.replicas[0].stop(signal.SIGKILL)
    eventually(lambda: "The outcome is unknown" in browser.text("#outcome"))


def test_the_largest_flood_has_a_row_and_only_the_latest_attack_a_sample(browser, up, tmp_path):
    prefixes = [f"10.0.{i // 16}.{i % 16 * 16}/28" for i in range(1100)]
    packets = steady("192.0.2.7", 4000, 0, 3) + steady("192.0.2.99", 4000, 9, 12)
    rules = "version = 1\n[detect]\nwindow_ms = 200\npps = 1000\nhold_ms = 200\n"
    rules += '[[group]]\nname = "long"\nprefixes = ["10.0.0.0/16"]\nhold_ms = 600000\n'
    capture = write_capture(tmp_path / "in.pcap", packets)
    cluster = up("--pcap", capture, replicas=1, prefixes=[*prefixes, "192.0.2.0/24"], rules=rules)
    replica = cluster.replicas[0]
    sign_in(browser, cluster)
    eventually(lambda: all(f"192.0.2.{last}:" in browser.text("#alerts") for last in (7, 99)))
    assert browser.text("#alerts").count("pcap") == 1
    flood = {prefix: (100_000, 1000) for prefix in prefixes[:-1]}
    eventually(lambda: replica.publish(flood) and replica.get("/v1/alerts")["active"] >= len(flood))
    eventually(lambda: replica.publish({prefixes[-1]: (10**10, 10**8)}) and prefixes[-1] in browser.text("#alerts"))
    (tmp_path / "rules.toml").write_text(rules.replace("600000", "200"))
    cluster.run("reload")
    eventually(lambda: replica.get("/v1/alerts?count=1")["ended"] > len(prefixes))
