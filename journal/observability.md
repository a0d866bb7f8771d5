# Measuring a server without slowing it

## Problem

An operator needs to see the causes of a late frame: commits, feeds, steps. But the logic has no clock
and shares nothing between threads, and a city makes hundreds of thousands of changes a second.

## Options

Only the second was built.

1. **prometheus-client's own counters and histograms, in the logic.** That puts shared state and a
   monitoring library into code that the simulator replays, and a second set of counters beside those
   that it already reads.
2. **Plain numbers in the logic, copied out.** `Timings` is twelve counts and a sum. The logic fills it
   from the `now` that it is given anyway, and the shell times its own loops. The health check already
   visits both threads four times a second, and takes a copy. The library only writes the page.

One `Timings::record` takes 20 ns, or 83 ns with the shell's clock and lock (a loop of a million, in
the test profile, on a machine at load 50). There is one for each entry, delivery, step, turn and
fsync, and none for a change or a viewer. At an estimated 20,000 a second, that is under 0.2% of a
core. No run with and without metrics was compared: the noise between runs is far larger.

## Choice

The second. It also means that a scrape can't hold a server up, and that a stuck server still answers,
with the age of its figures.

Feed lag runs from the sender's clock as a delivery leaves, and not from a page's stamp. A page that
answers a change of interest carries its region's last stamp, which in a quiet region is minutes old.

## Wrong guesses

None that a measurement showed. The report's first plot did show something that the table hides: after
a pause or a cut the lag peaks at about 1.6 s, and after a kill at about 0.8 s.
