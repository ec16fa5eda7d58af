"""Promise K5: `restore` takes copies of the witnesses' folders, as witness@N.tar.
Trigger: each host calls its witness's folder data/witness. In the control the names have the witness's number.
Result: the three archives are unpacked over each other, and the restore fails.
"""
import re
import subprocess

from operator_rig import CONTROL, FIRST, ROOT, Site, main


def case():
    site = Site(begin=False)
    if not CONTROL:
        site.file.write_text(re.sub(r"data/witness-\d", "data/witness", site.file.read_text()))
    site.do("check", ok=True)
    site.begin()
    site.save("replica@0", FIRST, 1000)
    site.stop_all()
    (ROOT / "copies").mkdir()
    for node in site.nodes("witness"):
        folder = site.folder(node)
        subprocess.run(["tar", "-cf", ROOT / f"copies/{node}.tar", "-C", folder.parent, folder.name], check=True)
    site.lose(*site.nodes("witness"))
    site.start(*site.nodes())
    done = site.do("restore", "copies")
    total = site.total("replica@0", FIRST)
    return total != 1000, f"expected a total of 1000; got {total}, and restore said: {done.text}"


main(case)
