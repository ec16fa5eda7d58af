"""The page under a real mouse, while its tables change."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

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
    assert browser.text("#question").startswith("Lift the ban of 192.0.2.30/32?")
    browser.evaluate("document.querySelector('#proceed').click()")
    eventually(lambda: "The ban of 192.0.2.30/32 was lifted" in browser.text("#outcome"))
    assert {ban["prefix"] for ban in cluster.replicas[0].get("/v1/bans")["bans"]} == {
        f"192.0.2.{last}/32" for last in (5, 10, 20, 40)
    }

    cluster.replicas[0].pause()
    browser.submit("#ban-prefix", "192.0.2.50")
    eventually(lambda: "Waiting for the ban" in browser.text("#outcome"))
    cluster.replicas[0].stop(signal.SIGKILL)
    eventually(lambda: "may still take effect" in browser.text("#outcome"))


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


def click(browser, *selectors):
    for selector in selectors:
        browser.evaluate(f"document.querySelector('{selector}').click()")


def test_each_of_many_bans_can_be_found_and_lifted_and_its_exemption_ended(browser, up, tmp_path):
    cluster = up(replicas=1, rules=f'version = 1\n[actions]\njson_lines = "{tmp_path}/actions.jsonl"\n')
    replica = cluster.replicas[0]
    for last in range(1, 121):
        eventually(lambda: replica.call("/v1/ban", json.dumps({"prefix": f"192.0.2.{last}"}))[0] == 200)
    sign_in(browser, cluster)
    eventually(lambda: browser.text("#ban-range") == "1 to 100 of 120")
    click(browser, "#bans button", "#proceed")
    eventually(lambda: "The ban of 192.0.2.1/32 was lifted" in browser.text("#outcome"))
    assert browser.evaluate("(box => 0 <= box.top && box.bottom <= innerHeight)(outcome.getBoundingClientRect())")

    click(browser, "#ban-next")
    eventually(lambda: "192.0.2.1/32 admin exempt" in browser.text("#bans"))
    assert "192.0.2.120/32" in browser.text("#bans")
    browser.submit("#ban-search", "2.119")
    click(browser, "#bans button", "#proceed")
    eventually(lambda: "192.0.2.119/32 admin exempt" in browser.text("#bans"))
    click(browser, "#bans button", "#proceed")
    eventually(lambda: browser.text("#bans") == "None matches")
    assert [exemption["prefix"] for exemption in replica.get("/v1/bans")["exemptions"]] == ["192.0.2.1/32"]


def test_suspended_bans_a_doubtful_list_and_a_refused_order_are_called_so(browser, up, tmp_path):
    rules = f'version = 1\n[actions]\nactors = [1, 2]\njson_lines = "{tmp_path}/actions.jsonl"\n'
    cluster = up(rules=rules)
    cluster.run("ban", ADDRESSES[0])
    # Rules lift a ban for good only once every actor has them.
    cluster.replicas[2].stop()
    (tmp_path / "rules.toml").write_text(f"{rules}[detect]\nallow = {json.dumps(ADDRESSES[:1])}\n")
    cluster.replicas[1].send(signal.SIGHUP)
    sign_in(browser, cluster)
    eventually(lambda: "suspended: the rules forbid it" in browser.text("#bans") and not browser.text("#bans-stale"))

    for witness in cluster.witnesses:
        witness.stop()
    eventually(lambda: "may be out of date" in browser.text("#bans-stale"))
    cluster.replicas[1].stop()
    eventually(lambda: "Unknown" in browser.text("#bans"))
    browser.submit("#ban-prefix", ADDRESSES[1])
    eventually(lambda: f"The ban of {ADDRESSES[1]} was refused" in browser.text("#outcome"))


def multiply_attack(replica, attack, victims):
    """Gives the actor a history with a copy of the attack for each victim, one in every hour from 2020 on."""
    replica.stop()
    with open(replica.data_dir / "attacks", "w") as file:
        for hour, victim in enumerate(victims):
            when = f"{datetime(2020, 1, 1) + timedelta(hours=hour):%FT%T}.000Z"
            copy = {**attack, "victim": victim, "started": when, "ended": when, "active": False}
            del copy["sample"]
            print(json.dumps({"version": 3, "serial": hour + 1, "attack": copy}), file=file)


def test_thousands_of_attacks_and_bans_can_be_searched(browser, up, tmp_path):
    addresses = [f"198.18.{number // 250}.{number % 250}" for number in range(5000)]
    rules = f'version = 1\n[detect]\nwindow_ms = 200\npps = 200\n[actions]\njson_lines = "{tmp_path}/lines"\n'
    rules += '[[group]]\nname = "acme"\nprefixes = ["198.18.1.0/24"]\nalert_only = false\n'
    capture = write_capture(tmp_path / "in.pcap", steady(addresses[0], 1000, 0, 60))
    replica = up("--pcap", capture, replicas=1, prefixes=["198.18.0.0/16"], rules=rules).replicas[0]
    attack, *_ = eventually(
        lambda: [it for it in replica.get("/v1/attacks")["attacks"] if it["actions"] and it["rates"]]
    )
    eventually(lambda: list(replica.data_dir.glob("packets/1-*")))
    multiply_attack(replica, attack, addresses)
    write_capture(capture, [])
    replica.start()

    def ban(address):
        eventually(lambda: replica.call("/v1/ban", json.dumps({"prefix": address}))[0] == 200)

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(ban, addresses[:2000]))
    browser.open(replica.url)
    browser.submit("#token", replica.token)
    eventually(lambda: browser.text("#ban-range") == "1 to 100 of 2000")
    browser.submit("#ban-search", addresses[1999])
    eventually(lambda: browser.text("#ban-range") == "1 to 1 of 1")

    def shows(places, newest):
        eventually(lambda: browser.text("#attack-range") == places and f" {newest} " in browser.text("#attacks"))

    shows("1 to 20 of 100 or more", addresses[-1])
    click(browser, *5 * ["#attack-next"])
    shows("101 to 120 of 1000 or more", addresses[-101])
    browser.submit("#attack-group", "acme")
    shows("1 to 20 of 100 or more", "198.18.1.249")
    for name, day in (("since", 12), ("until", 13)):
        browser.evaluate(f"document.querySelector('#attack-{name}').value = '2020-01-{day}T00:00'")
    browser.submit("#attack-group", "acme")
    shows("1 to 20 of 24", addresses[12 * 24 - 1])
    browser.evaluate("document.querySelector('#attack-search').reset()")
    browser.submit("#attack-prefix", addresses[0])
    shows("1 to 1 of 1", addresses[0])

    downloads = {"behavior": "allow", "downloadPath": str(tmp_path)}
    browser.call("/goog/cdp/execute", {"cmd": "Browser.setDownloadBehavior", "params": downloads})
    click(browser, "#attacks button + button", "#attacks button")
    (saved,) = eventually(lambda: list(tmp_path.glob("1-*.pcap")))
    eventually(lambda: saved.read_bytes() == (replica.data_dir / "packets" / saved.name).read_bytes())
    for fact in ("2020-01-01 00:00", f"{addresses[0]}: 100%", "udp", "replica 0: 100%", f"ban {addresses[0]}/32"):
        assert fact in browser.text("#report")
    assert (
        browser.evaluate("[...document.querySelectorAll('#report path')].map(it => it.getBBox().width > 500)")
        == [True] * 2
    )
    assert browser.console() == []
    click(browser, "#report-close")
    browser.submit("#attack-group", "nobody")
    eventually(lambda: "no group" in browser.text("#attacks"))
