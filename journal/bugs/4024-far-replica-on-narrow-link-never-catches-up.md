# 4024. A far replica on a narrow link never catches up

Status: open

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A replica 500 ms away on a narrow link may never catch up, and a link that queues for seconds fills with repeated reads.
