# Workers as Kubernetes pods

## The problem

A company on Kubernetes had to write its own manifests and a provisioner. The design depends on a cheap warm pool, and Kubernetes has no
suspended pod.

## The client

| Option | Verdict |
|---|---|
| A command provisioner around `kubectl` | No Java, but another binary in the image and a process for each call. Its warm workers would have to be frozen through `pods/exec`, a far wider right. Not built. |
| A Kubernetes client library | The agent shares one class path with brokers and workers, so every process would carry it. Such clients also look for a kubeconfig or an in-cluster address by themselves. Not built. |
| Four REST calls with the JDK's HTTP client | Chosen: create, delete, list and resize. It has no library, so it needs no module of its own. |

For 630 pods on a real API server without a kubelet, in calls of 90 and a heap of 256 MiB: create 1.6 s, resize 0.7 and 0.8 s, list 0.4 s, delete 0.9 s
(one run on a busy machine, as the administrator, whom API Priority and Fairness does not limit).

Batching, retries and the status relay already existed for commands. They became `InstanceProvisioner`, over an `InstanceProvider` with two
implementations.

## What a warm pod is

| Option | Verdict |
|---|---|
| A process stopped with SIGSTOP | Saves nothing more than an idle one, since requests are billed and not use. A resume would depend on the API server and the kubelet. |
| A placeholder pod of low priority, which a new worker preempts | Holds the node, but the worker still has to be scheduled, started and compiled. It can be described as a shorter `cold_start`, and needs no code. Not measured. |
| An idle worker with its whole request | The default. It always has its core, and costs 100%. |
| An idle worker whose CPU request is resized in place | Behind `warm_cpu`. It saves only what other pods use. |

One idle `headstart worker` with the default scorer used 0.6% of a core and 96 MiB (30 s, a busy machine).

`headstart plan --baseline 40k/s`, for the reference night with a resume of 1 s:

| Warm pool | Share of the peak fleet's cost |
|---|---|
| None | 100% |
| Idle pods at a price of 100% | 100% |
| Idle pods at an assumed 35% | 45% |

So Kubernetes by itself saves nothing during a match. The default keeps idle pods and not hot ones only so that one price has to change.

Kubernetes' pages on in-place resize ("Resize CPU and Memory Resources assigned to Containers", KEP-5836, and the 1.37 and 1.38 release posts) say:
resize is stable since 1.35; an increase that does not fit the node is `Deferred` for as long as the node is full; and the scheduler preempts for it
only from 1.37 (alpha) and 1.38 (beta). Two decisions follow.

**A worker does not wait for its resize.** It has no CPU limit, so it can use idle cores at once, and an API server's outage delays no burst. Each
listing repeats a resize that another has overtaken.

**The workers must be spread.** The scheduler sees a warm pod as 50m, and gives the rest to the next worker. With the real scheduler (1.34), three
nodes of four cores, a batch pod of low priority that fills one, and twelve workers that each shrink before the next starts:

| Pod template | Workers on each node |
|---|---|
| No constraint | 6, 6 and 0: eight cores for twelve workers, and no preemption can help |
| `topologySpreadConstraints` with `DoNotSchedule` | 4, 4 and 4; the batch pod was preempted |

## Rights

Whoever can create a pod can mount any secret of its namespace, and `delete` cannot be limited by label. In the brokers' namespace an agent could
therefore read the admin token and delete brokers. Agents and workers have their own namespace, and the chart refuses the same one.

## What the test found

- **When all pods of an agent crashed, their replacement took 115 s.** For commands, the agent ignores an empty list and the silence of most workers,
  since either may be the provider's or its own failure. A Kubernetes list is consistent, so the provider now reports a created pod that is absent or has
  exited as ended. That takes at most the 10 s between two lists.
- **A resumed pod could keep its small request for good.** The agent cancels a call when the worker becomes hot, and an idle worker is hot within the 20 ms in which
  calls are batched. The test passed while the machine was slow enough. Such a resume now outlives its cancellation, until the next suspension.
- A running warm worker looked like a suspension without effect, which the agent repeats. Providers now say whether they stop a process.
- The test kubelet first built its DNS from EndpointSlices. The API server refuses loopback addresses in them, so it reads Services and pods.

Restarting all three broker pods at new addresses needed no change in the brokers: they know each other by name. From the deletion until all were ready took
6 to 22 s, also when each took another's previous address (four restarts on a busy machine; JVM start included). The chart lowers the JVM's address cache from 30 s to 1 s; its
gain alone was not measured. A real cluster adds its own DNS cache.

## What was tested

`HelmChartTest` installs the chart on a real etcd, API server, scheduler and controller manager (1.34), under the `restricted` Pod Security
Standard. A test kubelet runs each pod as a process. It covers TLS, RBAC, eviction, resize requests, crashed workers, and two restarts of all
brokers at new addresses.
