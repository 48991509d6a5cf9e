# K68: one-off failures of the checks

- **`process-faults-9`, and once `short-faults`:** a paused node resumed early and exited without a message. Both runs were in the background of a shell that ended at that moment. Linux sends SIGHUP and SIGCONT to a
  process group that becomes orphaned while a member is stopped. This is no fault of the product; start a background run with `setsid`.
- **The others** (`cluster start` twice, `failover`, `latency`, `expiry` and `damage-3`) all had an overloaded machine, and left no files. They are not traced.
- **`failover` again** took 12.3 s against its 10 s for a new model, at a load average of 290 on 32 cores. The check needs idle cores. At a load of 100 to 130 it passed, with 5.1 and 5.2 s after kills and 9.1 s after a pause.
- **`expiry` again** missed its precondition that a restart of every node ends within about 17 s. Restarts have not become slower: from a kill to the first `flush`, five alternating runs at a load of 81 to 98 took
  17.0, 14.5, 10.5, 6.3 and 8.6 s with 0.3.0, and 17.4, 11.5, 8.8, 8.0 and 7.8 s with 5e917de. The check then passed once, unchanged.

Models found these while they ran the checks. None has a test of its own.
