# The time of the build

**The problem.** `.ci/run` must end within 15 minutes on 2 cores, and had grown to 13.5. No check and no fault test was
to be dropped or eased. All figures are single runs on Java 17, on two cores of a host whose other cores were busy, so
they are slower than a quiet machine's. CPU time is the fairer measure: only the second run had priority on its cores.

| `.ci/run` | Wall | CPU | `cli` starts after |
| --- | --- | --- | --- |
| a06466b | 21 min 10 s | 2,056 s | 10 min 15 s |
| with the first two changes below | 13 min 52 s | 1,538 s | 5 min 10 s |

- **Only the quick compiler, in tests and in the nodes that they start.** The tests start about a hundred JVMs that
  live for seconds. Eight nodes used 58 s of CPU to start and run a job of 6 s, and 36 s without the optimizing compiler.
  The price is that only the simulator's tests, and benchmarks, run optimized code.
- **The simulator's tests run beside the command line's.** Two classes of the client's tests need the simulator. That
  made `client`, and so `server` and `cli`, wait for every simulated test, after which `cli` ran alone and often idle.
  Those classes now lie in `sim`.
- **Maven gets a larger code cache.** It loads Error Prone anew for each of 36 compiles: 91,000 classes in all, which
  filled the cache. That took 5% off the compile of some modules, with verification off too, which was not kept.

| Tried and left | Why |
| --- | --- |
| the simulator's tests with the quick compiler alone | 382 s of CPU against 392. The optimizing compiler takes 115 s and wins as much back, so it stays, and inlines less. |
| nodes that verify no bytecode | 36 s of CPU against 36. |
| a later compile in Maven (`CompileThresholdScaling=4`) | No change. |

Two ideas are not tried. One run of Error Prone over all modules would load it once, but a module could then not be
linted alone. The tests' nodes could use a [class archive](../decisions/start-up.md), if their class path began with its jars.

## Suites side by side

**The problem.** `.ci/run` had grown to 23 minutes on 32 cores, most of them idle. Maven starts a module only after the tests of all that it depends on,
so those of `broker`, `kafka`, `server` and `cli` ran one after another. They mostly wait for processes.

| option | |
| --- | --- |
| modules on which nothing depends, which run `broker`'s and `kafka`'s compiled tests | Chosen: `suites`, under `-Pside-by-side`. No file moves, and `-pl kafka` works as before. They repeat the test dependencies. |
| moving those tests into such modules | It parts 116 files from their code. |
| the extension `maven-turbo-builder`, which starts a module once its dependencies are packaged | Our registry did not have it, so it was not tried. |
| several runs of Maven | `mvn verify` would no longer be the one test command. |

The profile also runs `cli`'s tests in a process for each 15 cores, and holds the simulator's to half of the cores, since they now run beside tests that wait in real time.
No test changed, and the class paths are the same but for a jar in place of a folder.

One run of 4d279ee2 on 14 cores of a busy machine passed in 16 min 28 s. There `kafka` and `cli` have one process each, so this is the gain of `suites` alone:
in series, that run's four suites would have taken 28 min 30 s.

| suite | `broker` | `kafka` | `server` | `cli` | `sim` |
| --- | --- | --- | --- | --- | --- |
| minutes | 2:39 | 14:46 | 1:24 | 9:41 | 3:01 |

`cli`'s 169 tests also passed in two processes, once, on three cores of an overloaded machine. That shows nothing of their time.

## A quick check

`.ci/quick` runs 1,624 of about 3,260 tests and 24 seeds. On three cores of a busy machine it took 2 min 31 s with the classes built. With six slow classes more and nothing built, it took 3 min 56 s.
Those are single runs. It lists what it leaves out, so that a new test is in it unless it starts a cluster or a broker. What share of faults it finds was not measured.
