# 4010. One flood once gave two records

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Script 100 once gave two records for one flood, on a busy machine. Two more runs were right.
