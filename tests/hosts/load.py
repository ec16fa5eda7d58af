"""Publishes over HTTP in such a way that the totals show exactly which publishes were applied.

Each publish adds one packet, and a bit of its own, to a prefix's bytes. One that is lost leaves its bit clear, and one
that is applied twice leaves more packets than bits.
"""

import http.client
import itertools
import json
import ssl
import threading
import time
import tomllib
from pathlib import Path

from network import wait_for

BITS = 50
PREFIXES = [f"198.18.{i // 256}.{i % 256}/32" for i in range(8192)]


def write_prefixes(file):
    Path(file).write_text("\n".join(PREFIXES) + "\n")


class Api:
    """The replicas of the cluster in a folder, whose cluster file may change."""

    def __init__(self, folder):
        self.folder = Path(folder)

    def call(self, replica, path, body=None):
        """Returns the status and the answer. With no answer, the status is 504, or 503 if nothing was sent."""
        address = tomllib.loads((self.folder / "cluster.toml").read_text())["replica"][replica]["http"]
        headers = {"Authorization": f"Bearer {(self.folder / 'api-token').read_text().strip()}"}
        trust = ssl.create_default_context(cafile=self.folder / "ca.pem")
        connection = http.client.HTTPSConnection(address, timeout=10, context=trust)
        status = 503
        try:
            connection.connect()
            status = 504
            connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, json.load(response)
        except (OSError, http.client.HTTPException):
            return status, None
        finally:
            connection.close()

    def read(self, replica, prefixes):
        status, answer = self.call(replica, "/v1/totals?" + "&".join(f"prefix={prefix}" for prefix in prefixes))
        return answer if status == 200 else None

    def fresh(self, replica):
        return (self.read(replica, PREFIXES[:1]) or {}).get("fresh")


class Load:
    """Two threads for each replica, each publishing one count after another."""

    def __init__(self, api, replicas):
        self.api = api
        self.replicas = replicas
        self.saved_by = [[] for _ in range(replicas)]
        self.last_status = [None] * replicas
        self.statuses = {}
        self.numbers = itertools.count()
        self.stopping = threading.Event()
        self.threads = [
            threading.Thread(target=self.publish, args=(i % replicas,), daemon=True) for i in range(2 * replicas)
        ]
        for thread in self.threads:
            thread.start()

    def publish(self, replica):
        while not self.stopping.is_set():
            number = next(self.numbers)
            count = {"prefix": PREFIXES[number // BITS], "bytes": 1 << number % BITS, "packets": 1}
            status, _ = self.api.call(replica, "/v1/publish", {"counts": [count]})
            self.statuses[number] = self.last_status[replica] = status
            if status == 200:
                self.saved_by[replica].append(number)
            else:
                time.sleep(0.02)

    def wait_for_saves(self, replicas, more=50):
        goals = {replica: len(self.saved_by[replica]) + more for replica in replicas}
        wait_for(lambda: all(len(self.saved_by[r]) >= goal for r, goal in goals.items()), f"saves at {replicas}")

    def totals(self, replica):
        used = PREFIXES[: len(self.statuses) // BITS + 1]
        answers = [self.api.read(replica, used[i : i + 200]) for i in range(0, len(used), 200)]
        return [total for answer in answers for total in answer["totals"]] if all(answers) else None

    def agreed_totals(self):
        every = [self.totals(replica) for replica in range(self.replicas)]
        return every[0] if all(totals == every[0] for totals in every) else None

    def stop_and_check(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        outcomes = list(self.statuses.values())
        print(f"{outcomes.count(200)} saved, {outcomes.count(503)} refused, {outcomes.count(504)} unknown")
        assert set(outcomes) <= {200, 503, 504}, set(outcomes)

        totals = wait_for(self.agreed_totals, "the replicas to agree")
        for total in totals:
            assert total["packets"] == total["bytes"].bit_count(), f"something was applied twice: {total}"
        for number, status in self.statuses.items():
            applied = totals[number // BITS]["bytes"] >> number % BITS & 1
            assert status == 504 or applied == (status == 200), f"publish {number}: {status}, applied: {applied}"
