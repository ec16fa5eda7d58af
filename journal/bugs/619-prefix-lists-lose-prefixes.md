# 619. Prefix lists lost prefixes without a word

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

A cell of two lines, a host after a prefix in one cell, quotation marks in comments and ditto marks each swallowed a prefix.

## Cause

A line break did not end a word, and any quotation mark after a space could join lines.

## Fix

Each of these is refused with the line and the address. So are a count and a hexadecimal mask after a bare address.

## Test

`PrefixFile.RefusesAListThatWouldLoseAPrefixInsideQuotationMarks` and `PrefixFile.RefusesACountOrAHexadecimalMaskAfterAnAddress`. The script that first showed it passes.

## Cost

Such lists must be mended before an upgrade.

## Tried

Refusing every address on a later line of a cell also refused notes such as "moved from 172.16.0.0/12", which are tested.
