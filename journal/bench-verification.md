# Load generator: which reads are stale

## Problem

With concurrent writes to a block, the write that was sent last need not win, so comparing with one
expected version reports false errors. Accepting everything since the oldest write in progress
misses real ones: one slow write would hide any number of stale reads.

## Decision

A write is superseded when a write that began after its acknowledgement has been acknowledged too. A
read may return any write that was not superseded when it began. Each unit keeps its writes that are
not superseded, usually one. Superseded writes stay in one queue per volume only while an older read
is in progress, so a read needs no snapshot and a hot block costs no growing list.

This checks each read against the writes, not against other reads. Two reads that see concurrent
writes in opposite orders pass; the linearizability checker of the fault tests covers that.

The state file keeps one lower bound per byte range instead of the set of writes, so that later
invocations can use another request size. It accepts a superseded write if an older one was
concurrent with the last write, or failed.

## Data

A payload is a fixed 4 KiB table XOR a key derived from the sector header. zlib at level 9 saves
less than 1% (unit test). Checking it is 9% of the CPU time of a 64 KiB run through the library
(measured with perf), which the reported CPU per operation includes.
