# 4632. With a long window, an alert lasts a whole window too long

Status: open

## Found by

The outside check of flags, run by a model on release 0.9.0, with the script `flags/long_window_alert_ends_late.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Set a window of 10 s. Send one burst to a prefix that also has 20 pps of usual traffic.

The alert should end 12 s after the burst, as it does with no usual traffic. It ends after about 21 s. It showed in 2 of 2 runs.

## Cause

`Judge::weigh` renews `last_over` until the last window with the burst has ended. `AlertBook::prove_calm` in src/detector/alerts/alert_book.cpp then adds another window. This was read in the code.
