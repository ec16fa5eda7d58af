# 259. Large reads of sums fail at 1% loss

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

Of 130 reads of 16,384 keys, 17 were fresh and 11 gave nothing.

## Cause

One lost fragment of some 200 lost the whole query or reply.

## Fix

The receiver asks for just the lost fragments.

## Test

`OnlyTheLostFragmentsOfAQueryAndItsReplyAreSentAgain` in `tests/unit/sums/quick_answers_test.cpp`.

## Cost

Each side keeps its last 32 long messages.
