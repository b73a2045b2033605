# Bounding unsent replies

## Problem
200 connections that each asked for 48 MiB and never read took a 128 MiB cache to 14 GB. Every limit was for one connection.

## Options
| option | outcome |
| --- | --- |
| Count output after the read | Rejected on paper. 200 goroutines can all be in the middle of their copy. |
| Reserve the largest read before each read | Rejected on paper. Five reads would run at a time. |
| Reserve each value before it is copied | Chosen. The first 128 KiB of a batch are free, so an ordinary read touches no shared counter. |

A reservation fails when the *others* fill the budget. With a plain total, concurrent large reads could all fail half way. Refusing alone would let
clients that never read keep the budget for 30 s, so while half of it is used, a write that makes no progress for a second resets its connection.

The same 200 connections, on one protocol after another, peaked at 686 and 1,019 MiB resident in two runs (`TestClientsThatNeverReadHoldBoundedMemory`).
