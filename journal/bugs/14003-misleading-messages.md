# 14003. Some messages mislead a newcomer

Status: open

## Found by

A model that [followed the manual](../runs/stranger-0.13.0.md) from a fresh clone.

## How it shows

For about 5 s after a good `restore`, `status` says that a replica belongs to another cluster, and advises restarts. That clears by itself.
A misspelt `border_ports` is called missing, with no word of the misspelling. Curly quotes in a file give only "could not determine value type".

## Test

None. No answer is wrong.
