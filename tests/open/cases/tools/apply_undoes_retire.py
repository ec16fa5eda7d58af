"""Promises Y7 and Y11: `apply` shows the difference and refuses if it would undo someone's change.
Trigger: one operator has run `ingress add --no-reload` and is interrupted. A second retires a replica by `ingress
retire`, push_config and `reload`, which the manual allows. The first then finishes with `apply`. In the control the
second uses `apply`.
Result: `apply` exits with 0, its difference shows only the new replica, and the retired one is no longer retired.
"""
import shutil
from toolrig import CONTROL, ROOT, Site, main


def case():
    site = Site(hosts=4)
    site.do("apply", ok=True)
    first = shutil.copytree(site.desk, ROOT / "first") / "cluster.toml"
    site.do("ingress", "add", "ams1", site.address(3), "--no-reload", file=first, ok=True)
    site.do("ingress", "retire", 3, "--no-reload", ok=True)
    site.push()
    site.do("apply" if CONTROL else "reload", ok=True)
    site.procs["replica@3"].wait(20)
    done = site.do("apply", file=first)
    site.start("replica@3")
    back = bool(site.ready("replica@3", seconds=8))
    return (
        back and "retired" not in done.text,
        (
            f"expected a refusal, or the retirement to stand; apply exited with {done.returncode},"
            f" {'showed' if 'retired' in done.text else 'did not show'} it, and the replica"
            f" {'runs again' if back else 'stays retired'}"
        ),
    )


main(case)
