# Start-up

## Problem

`cluster start` took 9 to 10 s for three nodes, and 12 to 22 s on two cores.

## Where the time goes

Seconds from the command, by the timestamps in n1's log. One run each, on reserved vCPUs of a VM whose other 16 were saturated. The same
command varied from 7.4 to 11.5 s on 16 vCPUs, and from 19 to 26 s on two.

| Event | 16 vCPUs | With an AOT cache | 2 vCPUs | With an AOT cache |
|---|---|---|---|---|
| The command has launched the nodes | 1.4 | 1.0 | 1.2 | 0.9 |
| The node has loaded picocli, Jackson and Netty, and starts its roles | 2.8 | 1.8 | 6.2 | 3.1 |
| ZooKeeper serves | 3.8 | 2.7 | 11.6 | 7.1 |
| The join's partitions open | 4.3 | 3.0 | 14.5 | 9.7 |
| The scoring path is warm | 6.6 | 5.0 | 17.6 | 8.0 |
| The command returns | **7.9** | **6.4** | **19.2** | **12.4** |
| CPU time of n1 until then | 21.5 | 18.7 | 12.3 | 7.6 |

With enough cores, the warm-up (api-warm-up.md) is the longest step: 3 s on purpose, and then up to 1 s for the log. On two cores the start is
bound by CPU, three times 12 to 15 s. The two JIT compilers take 40 to 45% of that, and much of the rest loads, verifies and
interprets 8,500 classes, of which the JDK's own archive holds 1,400. No single library dominates.

## Options

| Option | Its own gain | |
|---|---|---|
| Warm up the log beside the scoring path, not after it | The step after the warm-up fell from 1.3 to 0.6 s in one run, and not in another | Kept |
| Build picocli's model of the named subcommand only | Below the noise | Kept; it loads fewer classes in every command |
| Only the first JIT compiler in `labeljoin cluster` | Below the noise | Kept |
| JDK 25's AOT cache, with method profiles | A fifth, and a third on two cores | Not the default |
| Only the first JIT compiler on nodes that have less than a core each | 19 to 26 s became 13 to 16 on two cores, together with a smaller initial heap | Kept; the table above predates it |
| A shorter warm-up | Not tried; it would move the time into the first requests | |

With enough cores the AOT cache is the only clear gain, but it cannot simply be on:

- Its 71 MB need a training run of a whole cluster and 9 s of assembly, 23 s in all, after every build. That exceeds the gain of 15 starts.
- It fits one JDK, one set of jars, and one layout of references. A local cluster's 8 GiB heap has compressed references, and
  `labeljoin node` on a large machine does not, so one file cannot serve both.

It pays where a node restarts often or has few cores. Run the node once with `LABELJOIN_JAVA_OPTIONS=-XX:AOTCacheOutput=FILE`, stop it with
SIGTERM and let it write the file, and from then on use `-XX:AOTCache=FILE`. Its effect on the latency of the first seconds was not measured.

## Commands

`labeljoin status` loads 3,600 classes, 2,200 of them outside the JDK's archive. These are means of five runs on two loaded vCPUs.

| Option | Wall time | CPU time | |
|---|---|---|---|
| Both compilers | 1.55 s | 2.25 s | |
| Only the first compiler | 1.22 s | 1.50 s | Kept for the commands that only call the cluster |
| A dynamic class archive | 1.09 s | 1.60 s | It cannot hold picocli, whose class files are too old |
| An AOT cache | 0.99 s | 1.45 s | |
| An AOT cache and the first compiler | 0.54 s | 0.77 s | Its 35 MB take 6 s to make, for each JDK and build, and a release has no writable directory for it |

By the times at which their classes load, picocli takes a quarter, Jackson a third, and the HTTP client with its TLS context most of the rest.

## Wrong guess

The method profiles were expected to speed up the warm-up. It answered the same 86,968 requests in 3.0 s instead of 3.2.
