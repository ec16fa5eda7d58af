"""Loads the shared library as a program in Python would: load_library.py LIBRARY CLUSTER_FILE"""

import ctypes
import pathlib
import secrets
import sys

library = ctypes.CDLL(sys.argv[1])
library.tallycast_last_error.restype = ctypes.c_char_p
cluster_file = pathlib.Path(sys.argv[2])
cluster_file.with_name("cluster.key").write_text(secrets.token_hex(32))

topic = ctypes.c_uint32(1000)
assert library.tallycast_topic_of(bytes(cluster_file), b"requests", 0, ctypes.byref(topic)) == 0
assert topic.value < 1000
assert library.tallycast_topic_of(bytes(cluster_file), b"absent", 0, ctypes.byref(topic)) != 0
assert b"absent" in library.tallycast_last_error()
