# 4033. An assertion of the ledger was dropped

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

7229c55d dropped an assertion of the ledger because a test broke it. Mend the test, and put it back.
