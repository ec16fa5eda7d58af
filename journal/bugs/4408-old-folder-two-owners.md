# 4408. A replica that returns with an old folder doubles the totals, and causes a false flag

Status: open

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/old_folder_two_owners.py`.
Its kind is "wrong", and it needs several faults.

## How it showed

An exporter is moved. Its old owner starts with a copy of its folder from before the move, while two witnesses are stopped. The router sends 70% of the limit to both.

The traffic should count once, with no flag. It is flagged, and the saved total is exactly twice the traffic. It showed in 2 of 2 runs.

## Cause

`ExporterOwners::poll` opens gates by `owned-exporters` after 0.5 s. What passes goes to the rates and the adder at once. It is not taken back when the witnesses then name another owner, although none of it had been saved. Read in the code.
