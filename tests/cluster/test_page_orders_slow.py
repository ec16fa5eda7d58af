"""What the page offers each token, what it says of orders and reports, and the page over HTTPS and with a router."""

import base64
import hashlib
import re
import ssl
import subprocess
from contextlib import closing

import test_exabgp
import test_page
from browser import Browser
from harness import A, eventually, run
from packets import stream, udp, write_pcap
from test_access import HOST, add_other_address
from test_founding import running
from test_page_slow import click, sign_in

browser = test_page.browser
started, router, exabgp = test_exabgp.started, test_exabgp.router, test_exabgp.exabgp
VICTIM = "192.0.2.7"


def shows(browser, selector, text):
    eventually(lambda: text in browser.text(selector))


def type_into(browser, **values):
    for name, value in values.items():
        browser.evaluate(f"document.querySelector('#ban-{name}').value = '{value}'")


def test_an_order_names_whole_dates_and_replaces_another_only_when_told_to(browser, up, tmp_path):
    cluster = up(replicas=1, rules=f'version = 1\n[actions]\njson_lines = "{tmp_path}/lines"\n')

    def bans():
        return cluster.replicas[0].get("/v1/bans")["bans"]

    cluster.run("ban", "192.0.2.0/26")
    cluster.run("unban", "192.0.2.0/26", "--for", "48h")
    (exemption,) = cluster.replicas[0].get("/v1/bans")["exemptions"]
    sign_in(browser, cluster)
    shows(browser, "#ban", "Ban")
    browser.submit("#ban-prefix", VICTIM)
    shows(browser, "#bans", f"{VICTIM}/32 admin")
    click(browser, "#bans button", "#proceed")
    shows(browser, "#outcome", f"No alert bans it until {exemption['ends'][:16].replace('T', ' ')}")
    click(browser, "#outcome button")
    assert browser.text("#outcome") == ""

    cluster.run("ban", "192.0.2.99", "--for", "30m", "--reason", "ticket 5")
    (earlier,) = bans()
    browser.submit("#ban-prefix", "192.0.2.99")
    shows(browser, "#question", f"replaces the ban of 192.0.2.99 that ends at {earlier['ends'][:10]}")
    assert "admin: ticket 5. The new ban has no end." in browser.text("#question")
    click(browser, "#cancel")
    assert [(ban["ends"][:16], ban["reason"]) for ban in bans()] == [(earlier["ends"][:16], "ticket 5")]

    type_into(browser, minutes=120, reason="ticket 6")
    browser.submit("#ban-prefix", "192.0.2.99/32")
    shows(browser, "#question", "The new ban lasts 120 min.")
    click(browser, "#proceed")
    shows(browser, "#outcome", "192.0.2.99/32 was banned")
    (later,) = bans()
    assert later["reason"] == "ticket 6" and later["ends"] > earlier["ends"]


def test_a_reader_is_offered_no_order_and_can_sign_out(browser, up, tmp_path):
    cluster = up(replicas=1, rules=f'version = 1\n[actions]\njson_lines = "{tmp_path}/lines"\n')
    token = cluster.run("tokens", "add", "rita", "--role", "read").stdout.strip()
    cluster.run("reload")
    cluster.run("ban", VICTIM)
    browser.open(cluster.replicas[0].url)
    browser.submit("#token", token)
    shows(browser, "#caller", "rita, who may not give orders")
    shows(browser, "#bans", VICTIM)
    assert "Unban" not in browser.text("#bans") and browser.text("#ban") == ""

    click(browser, "#sign-out")
    shows(browser, "#sign-in", "API token")
    assert browser.evaluate("sessionStorage.length") == 0 and VICTIM not in browser.evaluate(
        "document.body.textContent"
    )
    browser.submit("#token", cluster.token)
    shows(browser, "#bans", f"Unban {VICTIM}")


def test_a_report_follows_its_attack_to_the_end_and_no_victim_has_nothing(browser, up, tmp_path):
    packets = stream(lambda i: udp(f"198.18.{i % 4}.{i // 4 % 250}", 123), 2000, 0, 120)
    capture, rules = write_pcap(tmp_path / "in.pcap", packets), "version = 1\n[detect]\nwindow_ms = 200\npps = 500\n"
    cluster = up("--pcap", capture, replicas=1, prefixes=["198.18.0.0/16"], rules=rules)
    sign_in(browser, cluster)
    shows(browser, "#alerts", "under 1%")
    assert ": 0%" not in browser.text("#alerts")
    shows(browser, "#attacks", "active")
    click(browser, "#attacks button")
    assert re.search(r"Lasted active.*As of 20\S+ \S+ UTC", browser.text("#report"), re.S)
    (tmp_path / "rules.toml").write_text(rules.replace("500", "50000"))
    cluster.run("reload")
    eventually(lambda: re.search(r"Ended \(UTC\) 20.*Lasted [\d.]+ s", browser.text("#report"), re.S))


def test_the_badge_is_not_green_while_an_input_counts_nothing(browser, up, tmp_path):
    cluster = up(replicas=1, rules="version = 1\n[detect]\npps = 500\n")
    sign_in(browser, cluster)

    def tone():
        return browser.evaluate("document.querySelector('#freshness').className")

    eventually(lambda: tone() == "good")
    cluster.add_router(("127.0.0.2", int(cluster.replicas[0].url.rpartition(":")[2])))
    eventually(lambda: re.search("[Dd]etection is (weakened|blind)", browser.text("#freshness")) and tone() != "good")


def test_a_ban_on_the_page_reaches_the_router_and_shows_its_route(browser, router, exabgp, up):
    cluster = up(replicas=1, rules=test_exabgp.announcing(exabgp.pipe))
    sign_in(browser, cluster)
    shows(browser, "#ban", "Ban")
    browser.submit("#ban-prefix", VICTIM)
    eventually(router.has, f"{VICTIM}/32")
    shows(browser, "#bans", f"{VICTIM}/32 admin blackhole")
    click(browser, "#bans button", "#proceed")
    eventually(router.has)


def test_the_page_works_over_https(tmp_path):
    add_other_address()
    (tmp_path / "list").write_text(A)
    site = tmp_path / "site"
    run("init", "--dir", site, "--prefixes", tmp_path / "list", "--hosts", HOST, "--data-dir", site / "data")
    with running(site) as replica:
        run("found", "--cluster", site / "cluster.toml")
        eventually(replica.ready)
        # The browser trusts the one key that ca.pem vouches for at this address.
        address = replica.url.removeprefix("https://").split(":")
        certificate = ssl.get_server_certificate((address[0], int(address[1])), ca_certs=str(site / "ca.pem"))
        key = subprocess.check_output(["openssl", "x509", "-pubkey", "-noout"], input=certificate, text=True)
        digest = hashlib.sha256(base64.b64decode("".join(key.splitlines()[1:-1]))).digest()
        trust = f"--ignore-certificate-errors-spki-list={base64.b64encode(digest).decode()}"
        reach = f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {HOST}"
        with closing(Browser(tmp_path / "profile", trust, reach)) as chromium:
            chromium.open(replica.url)
            chromium.submit("#token", replica.token)
            shows(chromium, "#freshness", "Fresh")
            shows(chromium, "#caller", "admin")
            eventually(lambda: chromium.text("#bans") == chromium.text("#attacks") == "None")
            assert chromium.evaluate("location.protocol") == "https:" and chromium.evaluate("isSecureContext")
            assert [message for message in chromium.console() if "503" not in message] == []
