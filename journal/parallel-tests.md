# A quicker test loop

## Problem

At release 0.4, `.ci/run` took 27 min 45 s on 32 cores, beside other work, and used 203 CPU-minutes: a quarter of the machine. Maven builds a module only after the tests of its
dependencies, and almost every module ran one test at a time. The chain of `autoscaler` (2.5 min), `simulator` (6), `cli` (3.5), `system-tests` (13) and `benchmarks` (2) set the total.
The targets were 15 minutes for `.ci/run`, 3 for `mvn verify`, and 30 s for one module's unit tests, without dropping a test or a seed.

## Options

| Option | Verdict |
|---|---|
| A Maven extension that starts a module once its dependencies are packaged | It would remove the chain. It was not available in the build environment, so it was not tried. |
| A second set of modules that only run the tests | Not built. It doubles the number of POMs. |
| Concurrent test methods everywhere | Not tried. Tests of `replication`, `broker` and `cli` pause threads by name, replace the file system or capture logs. |
| **Concurrent methods where tests share no state, and several JVMs elsewhere** | Chosen. Simulations also share one JVM's compiled code. |
| **The tag `long` for simulations and cluster tests above about ten seconds** | Chosen. They leave `mvn verify`, and stay in `.ci/run`. |

## What went wrong

- **A parallel stream inside a JUnit test runs on JUnit's pool,** which has four threads in `broker`. The core's simulation took 270 s while 85% of the machine was idle. On a thread of its own it uses the common pool, and takes 105 s.
- **Twelve clusters at once were too many.** The machine was 3% to 18% idle with up to 240 runnable threads, so more clusters only add the risk of a timeout. `system-tests` now runs nine.
- **`--threads=0.2C` fails on two cores,** because Maven 3.8 rounds it to zero. The default is one thread per core.
- **`-Dquick` leaves classes that a later build does not lint,** so warnings went unnoticed until a clean build.
- At a load average above 300, five tests with real processes missed their rates, counts or timeouts. They passed at a load of about 50, and were left as they are.

## Result

`.ci/run` takes 16 minutes on 32 cores, in one run on a nearly idle machine, so it **misses** its target by one minute. It uses 285 CPU-minutes, since 0.5 has more tests and seeds,
so 32 cores cannot run it in less than nine. Half of the time is `system-tests`, which is limited by CPU. Its nodes compile the same code in every JVM, and that is the next thing to reduce.

`mvn verify` takes 3 min 52 s in a fresh clone, and **misses** its target of 3 minutes. Seven modules still follow each other, and each spends much of its time in the linters. With the classes
compiled, the unit tests of `autoscaler` take 23 s, and those of `broker`, the largest module, 32 s. Each is one run on an idle machine.

The finished release has about 3,800 tests, and `.ci/run` takes 21 to 23 minutes. `mvn verify` takes 22 minutes on two cores.

In the run of `.ci/run`, `ConnectPluginTest.detectorsSeeDemandAndWarningsThatWaitInKafka` failed: a keyword signal was at its threshold before the test's warning. The detectors are those of 0.4. The class passed in a second run of the same build. The cause was not found, and the test is unchanged.
