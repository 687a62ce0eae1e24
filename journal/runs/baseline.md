# The baseline

`c7a3558` is the first commit that does the whole job: an answer bought with an OpenAI client, a cheat overturned, and the
storm run to its end. Later versions are measured against it.

## The storm, at the baseline and at `0a63b45`

The full `storm.json` on a quiet 32-core AMD EPYC. The builds took turns, the baseline first, and each pair shared a fresh
seed. These are all the runs.

| Seed | Build | Verdict p50 / p99 / max | Receipt p99, overall / in the storm | Longest outage | Worst replica | Slowest check |
|---|---|---|---|---|---|---|
| 40276 | `c7a3558` | 1.385 / 1.854 / 1.865 s | 37.1 / 55.0 ms | 0.12 s | 708 MiB | 6,641 us, **failed** |
| 40276 | `0a63b45` | 1.195 / 1.555 / 1.561 s | 32.9 / 51.5 ms | 0.10 s | 648 MiB | 499 us |
| 68762 | `c7a3558` | 1.183 / 1.769 / 1.808 s | 37.5 / 54.2 ms | 0.14 s | 698 MiB | 4,807 us, **failed** |
| 68762 | `0a63b45` | 1.185 / 1.664 / 1.672 s | 34.5 / 46.1 ms | 0.12 s | 639 MiB | 500 us |
| 693257 | `c7a3558` | 1.284 / 1.735 / 1.750 s | 34.7 / 49.5 ms | 0.15 s | 703 MiB | 5,013 us, **failed** |
| 693257 | `0a63b45` | 1.334 / 1.657 / 1.674 s | 31.0 / 61.6 ms | 0.12 s | 624 MiB | 497 us |

Every run had 400,000 games and no refused claim. The median p99 went from 1.77 to 1.66 s. The later build was quicker in
each pair, but by 0.11 s at the median, which is about the spread within either build. Receipts in the storm are no better:
each build missed 50 ms twice.

**All three baseline runs failed on promise 6**, and no later one did. That column is not like for like, since the later
build times a long reading again and counts what a majority took ([slow-checks.md](../decisions/slow-checks.md)). No history was
recorded, so the stricter rule of `tollgate check` on raw readings was not applied to these runs.

## The other workloads

These were taken at `62f88ee`, shortly before the baseline, on a quiet 32-core AMD EPYC (AVX2 only), one run each, with each replica on
two cores of its own. What changed between the two commits was the allocator's settings in the replica, buyers' back-off, and
four fixes from the audit.

| Workload | Verdict p50 / p99 / max | Clearing p99 | Receipt p99, overall / in the storm | Longest outage | Worst replica |
|---|---|---|---|---|---|
| `smoke` | 0.11 / 1.26 / 1.26 s | 0.63 s | 319 / 513 ms | 0.50 s | 55 MiB |
| `storm` | 1.28 / 1.91 / 1.92 s | | 38 / 55 ms | 0.05 s | 627 MiB |
| `storm-faults` | 1.09 / 1.52 / 1.55 s | | 197 / 55 ms | 0.78 s | 616 MiB |
| `siege` | | 32.2 s | 95 / 117 ms | 0.14 s | 616 MiB |
| `market` | | | 26 ms | 0.17 s | 593 MiB |

No run had a wrong verdict, an honest forfeit or a refused claim, and both storms overturned 8,000 answers in 400,000 games.
**The four large runs all failed on promise 6**: each had a check of 22 to 24 ms, which was the allocator zeroing huge pages and
returning memory ([bugs.md](../bugs/bugs.md)).

## Things noticed

- `storm-faults` looks better than `storm` because the storm is over 1.5 s after it begins, and the leader is not paused until
  2 s. It no longer tests what it was written to test. `docs/machines.md` has runs in which faults land on open games.
- The same storm took 9.8 s on a machine that other jobs kept at a load average over 100. Figures from a shared machine say
  little.
