# 16301. One large add loses every key's counts of its tick

Status: same as 16001

A model found it when it tested the libraries of 0.13.0. [16001](16001-large-add-drops-tick.md) has the cause, the fix and the test.
