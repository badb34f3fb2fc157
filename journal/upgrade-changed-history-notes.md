# History notes changed in an upgrade

Found by the author.

## How it showed

The `upgrade` scenario reported `DURABLE_HISTORY`: notes of 0.3 were served with two more fields, both empty.

## Cause

A missing field was read as an empty map, and written as one.

## Fix

The new fields are omitted when empty.

## Test

`HistoryNoteTest`.
