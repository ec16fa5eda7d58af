"""Promises Y6 and Y7: nodes never go back to an earlier revision, and a folder that is behind cannot undo a change.
Trigger: a token is revoked and a replica retired by `apply` from a second copy of the folder. Then `reshard` is run
from the first copy. The control applies from the first.
Result: `reshard` says nothing, the revoked token works again, and the retired replica is back.
"""
import re
import shutil
from toolrig import CONTROL, ROOT, Site, main


def case():
    site = Site(loopback=True, hosts=4)
    token = re.search(r"\S{32,}", site.do("tokens", "add", "guest", "--role", "operate", ok=True).stdout.decode())[0]
    site.do("apply", ok=True)
    other = site.file if CONTROL else shutil.copytree(site.desk, ROOT / "other") / "cluster.toml"
    site.do("tokens", "remove", "guest", file=other, ok=True)
    site.do("ingress", "retire", 3, "--no-reload", file=other, ok=True)
    site.do("apply", file=other, ok=True)
    assert site.call("replica@0", "/v1/status", token=token)[0] == 401
    site.stop_all()
    done = site.rebuild("reshard", "--shards", 2)
    site.start(*site.nodes())
    site.wait("replica@0")
    status = site.call("replica@0", "/v1/status", token=token)[0]
    back = bool(site.ready("replica@3", seconds=3))
    return (
        status == 200 or back,
        (
            f"expected a refusal, or 401 for the token; reshard exited with {done.returncode}, the token gets {status},"
            f" and the retired replica {'runs' if back else 'does not run'}"
        ),
    )


main(case)
