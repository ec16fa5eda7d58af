"""Promises R3, R4 and Y6: a node with an empty folder needs only to be started, and catches up by itself.
Trigger: two of the guide's three hosts have been replaced by its steps. Later the third loses its data disk. The
control replaces no host.
Result: that host's witness and replica call the old addresses for ever, and ignore the nodes that call them.
"""
import shutil
from toolrig import CONTROL, FIRST, Site, main, run


def case():
    site = Site()
    site.save("replica@0", FIRST, 10)

    def nodes_on(host):
        return [node for node in site.nodes() if site.host_of(node) == host]

    for old, new in () if CONTROL else ((2, 4), (3, 5)):
        site.stop(*nodes_on(old))
        site.file.write_text(site.file.read_text().replace(f'"{site.address(old)}:', f'"{site.address(new)}:'))
        site.do("apply", ok=True)
        site.home(new).mkdir()
        key = shutil.copy(site.desk / "cluster.key", site.home(new))
        run("join", "--key", key, "--witnesses", site.spec("witness@0")["http"], before=site.on(new), ok=True)
        site.start(*nodes_on(new))
        site.wait()
    site.lose(*nodes_on(1))
    site.start(*nodes_on(1))
    ready = site.ready(seconds=30)
    return (
        not ready,
        f"expected every node to be ready within 30 s; got {'that' if ready else site.problems('witness@0')}",
    )


main(case)
