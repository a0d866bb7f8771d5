# T5. Some tests can fail by chance

State: partly fixed.

**How it showed.** It was found by reading. The bench's tests draw their seeds at random, the property tests draw their cases, and some tests have thresholds in real time. `exactness.rs` had failed once.

**What was done.** A random test that fails has found a bug, so we kept the seeds random and looked for such bugs instead. Every property test, `exactness.rs` among them, passed with `PROPTEST_CASES=12800`, which is 50 times the usual number. The one that fixes its own number ran as usual.
The tests of real processes all passed while other work kept over twice as many threads runnable as there were cores.

**What is left.** The thresholds are as they were, since none has been seen to fail and loosening them would prove less. `dials > 100` asks for a twentieth of the attack's rate. Some tokens and graces last only 4 or 5 s, so a machine that stalls for that long would fail their tests.
