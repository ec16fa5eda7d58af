"""Lets a site run release 0.9.0, whose program TALLYCAST_0_9 names, and then the one under test."""
import contextlib
import os

import site_rig


@contextlib.contextmanager
def last_release(wanted=True):
    present = site_rig.BIN
    if wanted:
        site_rig.BIN = os.path.abspath(os.environ["TALLYCAST_0_9"])
    try:
        yield
    finally:
        site_rig.BIN = present
