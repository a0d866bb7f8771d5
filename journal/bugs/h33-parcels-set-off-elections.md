# H33. Large parcels set off elections

State: fixed. Found by a model tester, on real processes.

**How it showed.** 250 parcels of 33 kB, each over 64 regions, set off 100 to 300 elections.

**The cause.** The gateway's window counted a ruling as no bytes.

**The fix.** It counts `Ruling::size_bytes`, and the copies that wait share their memory.

**The tests** include `large_rulings_go_a_window_at_a_time` in the gateway.

**The cost.** Large parcels wait their turn.
