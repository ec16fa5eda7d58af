"""The checks of a record of site_record.py. A call acted between its `t0` and `t1`, and doubts favour the product."""

import collections
import itertools
import math

NONE, ONCE = [0, 0], [100, 1]
UNKNOWN = (0, 504)
# The command rounds a backup's age, and ends a little after it has printed that.
BACKUP_SLACK = 0.25
SILENT_AFTER = 1.0
# For a withdrawal to reach the router, from an actor that runs and from the bridge of one that has stopped.
WITHDRAWN_AFTER, LAPSED_AFTER = 3.0, 20.0


def is_within(older: dict, newer: dict) -> bool:
    """Whether a list of variables has all that another has."""
    return all(
        name in newer and newer[name][0] >= keys and newer[name][1] == schema for name, (keys, schema) in older.items()
    )


class Checks:
    def __init__(self, record: list[dict]) -> None:
        self.of = collections.defaultdict(list)
        for event in sorted(record, key=lambda event: event["t1"]):
            self.of[event["what"]].append(event)
        self.publish_of = {one: event for event in self.of["publish"] for one in event["counters"]}
        self.judged: collections.Counter[str] = collections.Counter()
        self.breaches = collections.defaultdict(list)
        for name in dir(self):
            if name.startswith("check_"):
                getattr(self, name)()

    def require(self, promise: str, holds: object, *evidence: object) -> None:
        self.judged[promise] += 1
        if not holds:
            self.breaches[promise].append(evidence)

    def report(self) -> int:
        for what in ("publish", "declare", "prefix", "apply", "token", "order", "backup"):
            print(f"{what}: {dict(collections.Counter(event['code'] for event in self.of[what]))}")
        fresh = sum(read["fresh"] for read in self.of["read"])
        print(f"{len(self.of['read'])} reads, {fresh} of them fresh, and {len(self.of['fault'])} faults")
        for promise, count in sorted(self.judged.items()):
            breaches = self.breaches.get(promise, [])
            print(f"{'BREACH' if breaches else 'held'}: {promise}: {len(breaches)} of {count} broke it")
            for evidence in breaches[:: max(1, len(breaches) // 2)][:3]:
                print("   ", str(evidence)[:1200])
        return int(bool(self.breaches))

    def check_recovery(self) -> None:
        self.require("the run is complete", self.of["final"] and self.of["announced"] and self.of["read"])
        self.require("no node ends by itself", not self.of["died"], self.of["died"])
        for event in self.of["recovery"]:
            self.require("the cluster recovers", event["ok"], event)

    def judge_state(self, name: str, state: dict, since: float, until: float) -> None:
        """It has all that was confirmed before `since`, and nothing that was refused or was begun after `until`."""
        about = state.get("backup", state["replica"])
        for counter, publish in self.publish_of.items():
            total = state["totals"].get(counter, NONE)
            may = publish["code"] in (200, *UNKNOWN) and publish["t0"] < until
            must = publish["code"] == 200 and publish["t1"] < since
            holds = may if total == ONCE else total == NONE and not must
            self.require(f"{name} counts each publish as answered", holds, total, publish, about)
        changes = collections.defaultdict(lambda: {False})
        for change in self.of["prefix"]:
            possible = changes[change["prefix"]]
            if change["code"] == 0 and change["t1"] < since:
                possible.clear()
            if change["code"] != 1 and change["t0"] < until:
                possible.add(change["verb"] == "add")
        for prefix, possible in changes.items():
            self.require(f"{name} has the prefixes", (prefix in state["tracked"]) in possible, prefix, about)
        self.judge_variables(f"{name} has the variables", state["variables"], since, until)
        applies = self.of["apply"]
        last = max((event["token"] for event in applies if event["code"] in (0, 4)), default=-1)
        possible = [[event["token"]] for event in applies if event["token"] >= last and event["code"] != 1]
        self.require(f"{name} has the latest token", state["tokens"] in possible + [[]] * (last < 0), state["tokens"])

    def judge_variables(self, promise: str, variables: dict, since: float, until: float) -> None:
        possible = {("first", 8, "")}
        for event in self.of["declare"]:
            # A variable of the cluster file may keep its growth through a restore. Its later counts may not.
            if event["code"] in (200, *UNKNOWN) and (event["t0"] < until or event["name"] == "first"):
                possible.add((event["name"], event["keys"], event["schema"]))
            if event["code"] == 200 and event["t1"] < since:
                holds = is_within({event["name"]: [event["keys"], event["schema"]]}, variables)
                self.require(promise, holds, since, event, variables)
        self.require(promise, all((name, *row) in possible for name, row in variables.items()), since, variables)

    def check_states(self) -> None:
        for state in self.of["final"]:
            self.judge_state("the end", state, math.inf, math.inf)
            self.require("totals converge", state["totals"] == self.of["final"][0]["totals"], state["replica"])
        for state in self.of["restored"]:
            backup = state["backup"]
            self.require("a backup can be restored", state["code"] == 0, state["text"])
            since = -math.inf if backup["age"] is None else backup["t1"] - backup["age"] - BACKUP_SLACK
            self.judge_state("a restore", state, since, backup["t1"])

    def check_stamps(self) -> None:
        owners = {}
        for publish in self.of["publish"]:
            for ack in publish["acks"]:
                first = owners.setdefault((ack["topic"], ack["epoch"], ack["sequence"]), publish)
                holds = first["replica"] == publish["replica"] and publish["t0"] < first["t1"]
                self.require("stamps are unique", holds, first, publish)

    def check_reads(self) -> None:
        seen, final = set(), self.of["final"][0]["totals"] if self.of["final"] else {}
        for read in self.of["read"]:
            age = math.inf if read["age_ms"] is None else read["age_ms"] / 1000
            self.require("fresh means 20 ms", not read["fresh"] or age <= 0.02, read)
            for counter, total in read["totals"].items():
                publish, view = self.publish_of[counter], (read["replica"], read["life"], counter)
                self.require("a read holds only what is saved", total in (NONE, final.get(counter)), publish, read)
                self.require("no total goes back", total != NONE or view not in seen, publish, read)
                if total != NONE:
                    seen.add(view)
                if publish["code"] == 200 and publish["t1"] < read["t0"] - age:
                    self.require("the age is true", total == ONCE, publish, read)

    def check_order(self) -> None:
        for read in self.of["read"]:
            had, lacked = ([one for one, total in read["totals"].items() if total == it] for it in (ONCE, NONE))
            for one, other in itertools.product(lacked, had):
                earlier, later = self.publish_of[one], self.publish_of[other]
                if earlier["replica"] == later["replica"] and read["shards"][one] == read["shards"][other]:
                    is_overtaken = earlier["code"] == 200 and earlier["t1"] < later["t0"]
                    self.require("publishes keep their order", not is_overtaken, earlier, later, read)

    def check_silence(self) -> None:
        for kill in (event for event in self.of["killed"] if event["node"][0] == "replica"):
            starts = [event["t1"] for event in self.of["start"] if event["node"] == kill["node"]]
            back = min((time for time in starts if time > kill["t1"]), default=math.inf)
            for read in self.of["read"]:
                if read["fresh"] and kill["t1"] + SILENT_AFTER < read["t0"] and read["t1"] < back:
                    self.require("a dead publisher is named", kill["node"][1] in read["silent_publishers"], kill, read)

    def check_register(self) -> None:
        lists = self.of["variables"]
        for nth, event in enumerate(lists):
            self.judge_variables("a list has the declared variables", event["variables"], event["t0"], event["t1"])
            if nth:
                holds = is_within(lists[nth - 1]["variables"], event["variables"])
                self.require("no list of variables goes back", holds, lists[nth - 1], event)
        for publish in self.of["publish"]:
            if ":" in publish["counters"][0]:
                self.require("a declared key exists", publish["code"] != 404, publish)

    def check_tokens(self) -> None:
        applies, latest = {event["token"]: event for event in self.of["apply"]}, {}
        for call in (event for event in self.of["token"] if event["code"] == 200):
            self.require("a refused apply gives no token", applies[call["token"]]["code"] != 1, call)
            before = latest.get(tuple(call["node"]), call)
            holds = call["token"] >= before["token"] and call["revision"] >= before["revision"]
            self.require("no revision goes back", holds, before, call)
            latest[tuple(call["node"])] = call
            for later in (applies.get(call["token"] + step) for step in (1, 2, 3)):
                if later and later["is_everywhere"]:
                    self.require("a revoked token is refused", call["t0"] < later["t1"], call, later)

    def check_applies(self) -> None:
        refusals, is_in_doubt = {event["token"]: event for event in self.of["overwrite"]}, False
        for event in self.of["apply"]:
            refusal = refusals.get(event["token"])
            is_named = "a revocation has not reached" in event["text"] and "runs by other" not in event["text"]
            is_whole = event["is_everywhere"] or event["token"] == 0
            self.require("a lone operator needs no --overwrite", is_in_doubt or not refusal, refusal)
            self.require("nodes run by what is applied", event["code"] in (0, 1, 3) or is_named, event)
            self.require("a revocation that misses a node fails", event["code"] != 0 or is_whole, event)
            is_in_doubt = is_in_doubt if event["code"] == 1 else event["code"] == 3
        for event in self.of["revisions"]:
            self.require("all end with one revision", len(set(event["numbers"])) == 1, event)

    def check_orders(self) -> None:
        unbans = {event["prefix"]: event for event in self.of["order"] if event["verb"] == "unban"}
        for unban in unbans.values():
            # A flood's ban may have run out.
            self.require("a confirmed ban can be lifted", unban["of_flood"] or unban["code"] not in (404, 409), unban)
        for listed, order in itertools.product(self.of["bans"], self.of["order"]):
            if listed["fresh"] and order["code"] == 200 and order["t1"] < listed["t0"]:
                is_banned = order["prefix"] in listed["bans"]
                if order["verb"] == "unban":
                    self.require("a confirmed unban stands", not is_banned, order, listed)
                elif listed["t1"] < unbans.get(order["prefix"], {"t0": math.inf})["t0"]:
                    self.require("a confirmed ban stands", is_banned, order, listed["suspended"][:9], listed)

    def check_unbans_at_router(self) -> None:
        """A cut excuses nothing here. Only an actor that is stopped just after its word may be late."""
        stops = [event for event in self.of["fault"] if event["name"] in ("pause", "stutter", "term")]
        stops += self.of["killed"]
        for unban in (event for event in self.of["order"] if event["verb"] == "unban" and event["code"] == 200):
            due = unban["t1"] + WITHDRAWN_AFTER
            stopped = {it["node"][1] for it in stops if it["node"][0] == "replica" and unban["t0"] - 3 < it["t1"] < due}
            for table in (event for event in self.of["paths"] if event["t0"] > due):
                excused = stopped if table["t0"] < unban["t1"] + LAPSED_AFTER else set()
                actors = set(table["announcers"].get(unban["prefix"], [])) - excused
                self.require("a confirmed unban holds at the router", not actors, unban, sorted(actors), table["t0"])

    def check_routes(self) -> None:
        victims = {event["prefix"] for event in self.of["flood"]}
        ordered = {event["prefix"] for event in self.of["order"] if event["code"] in (200, *UNKNOWN)}
        for prefix in {one for event in self.of["announced"] for one in event["prefixes"]}:
            self.require("routes are for victims and orders", prefix in victims | ordered, prefix)
        for prefix in {one for event in self.of["alerts"] for one in event["prefixes"]}:
            self.require("only floods are flagged", prefix.replace(".0/24", ".7/32") in victims, prefix)
        for table in self.of["table"]:
            self.require("the router has what is listed", table["bans"] == table["routes"], table)
        for table in self.of["table"][-2:]:
            self.require("a flood's ban ends", not victims & set(table["routes"]), table)
