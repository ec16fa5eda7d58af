"""Runs a scenario, and shows its bug if one figure of the report is over a bound.

The arguments are the scenario, from this folder, the figure and the bound. Any others go to `tallycast bench`.
With --control the scenario's faults are left out.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

name, figure, most, *options = (word for word in sys.argv[1:] if word != "--control")
text = (Path(__file__).parent / name).read_text()
if "--control" in sys.argv:
    text = re.sub(r"^\[\[fault\]\]\n(.+\n)+", "", text, flags=re.MULTILINE)
with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
    file.write(text)
    file.flush()
    run = subprocess.run([os.environ["TALLYCAST"], "bench", file.name, "--json", *options], stdout=subprocess.PIPE)
got = json.loads(run.stdout)[figure] if run.returncode in (0, 1) else None
print(f"expected {figure} to be at most {most}; got {got}")
sys.exit(2 if got is None else int(got > float(most)))
