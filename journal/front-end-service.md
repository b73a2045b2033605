# One service under the front ends

## Problem
A model-labelled review of cd0fa5f found key authorization and write-floor expansion written three times, and labels,
repeats, affected paths and commit errors twice. The copies had drifted: after an answer aged behind a slow key, RESP
waited for a repeat and took even a refusal, while HTTP looked only at resident keys and otherwise kept the old answer.
Ranges and watches would each have added three more copies.

## Options
| option | outcome |
| --- | --- |
| One blocking call that returns labeled results | Not built. RESP labels an answer when its turn in the pipeline comes, and joins the commands of a socket read in one lookup. |
| A `lookup.Reader` that wraps the cache, as the Go client's service had | Not extended. RESP must refuse a whole command before it joins a batch, and would resolve each table twice. |
| Concrete types that a front end embeds: `Read`, `Floors`, `Label`, `Repeat`, `Failure` | Chosen. They are RESP's structures, which allocate nothing, and their per-key methods are inlined. |

The pipeline, the connection's implicit session and the hazards stay in `resp`. The binary protocol keeps its own
entry point, `BindItems`, because it reports an error for each key, and its client computes the labels.
The review expected 300 fewer lines. `internal/frontend` grew from 6,328 to 6,667 without tests, although the copies are gone.

The one repeat rule takes the better half of each: wait for the repeat, and keep the old answers of a group if the
repeat loses a key while they can still be sent. An HTTP batch with an aged answer can therefore take up to 2.8 s, not 2 s.

## Cost of a hit
New time divided by that of cd0fa5f, as the median (range), on a Xeon with 32 shared cores and a load average of 20 to 40.
The new builds also have the other changes of this release. Alternating runs were too noisy to show 2%, so both builds
also ran at the same time on one core, nine times, where they share the noise.

`go test ./internal/frontend/... -run '^$' -bench Hits -cpu 1` at 6f63d4bb, with 21 alternating runs. The HTTP and
binary rows include their client. Allocations are unchanged: 3 and 5 in the HTTP rows, and none elsewhere.

| benchmark | cd0fa5f, ns | alternating | at the same time |
| --- | --- | --- | --- |
| 32 GET | 2,465 | 1.00 (0.87-1.48) | 1.00 (0.93-1.10) |
| 32 FGET | 9,970 | 1.04 (0.69-1.63) | 1.02 (0.98-1.03) |
| MGET of 32 | 2,205 | 1.02 (0.72-1.53) | 1.01 (0.97-1.10) |
| FMGET of 32 | 2,939 | 1.05 (0.69-1.63) | 0.98 (0.85-1.05) |
| HTTP GET | 3,697 | 0.99 (0.66-1.32) | 0.97 (0.92-1.06) |
| HTTP batch of 32 | 17,392 | 0.97 (0.54-1.83) | 0.95 (0.89-0.99) |
| binary, 8 keys | 1,431 | 0.95 (0.67-1.22) | 0.93 (0.86-1.03) |
| with TLS and a credential | 2,220 | 0.99 (0.69-1.57) | 0.94 (0.88-1.02) |
| with two write floors | 2,190 | 0.81 (0.56-1.11) | 0.80 (0.72-0.84) |

Write floors are now expanded once for a request, where each used to resolve every key. FGET paid for a helper that
joined the table lookup and the access check, and was not inlined. Without it the ratio was 1.01 (0.94-1.04).

`redis-benchmark -r 10000` with 50 connections and values of 100 B, at 14c736b6 and for the seven alternating runs just
before it. The figure is the CPU time of a real cache on one core, for each request.

| request | cd0fa5f, ns | alternating | at the same time |
| --- | --- | --- | --- |
| GET | 11,897 | 1.02 (0.93-1.10) | 1.01 (0.98-1.02) |
| GET, `-P 32` | 586 | 1.04 (0.85-1.21) | 1.00 (0.99-1.02) |
| FGET, `-P 32` | 861 | 1.06 (0.87-1.16) | 1.01 (0.98-1.02) |
| MGET of 32 | 19,422 | 0.93 (0.85-1.17) | 1.01 (0.99-1.02) |
