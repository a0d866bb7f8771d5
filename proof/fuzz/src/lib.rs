//! Mutates valid inputs, and holds a decoder to no panic and bounded memory.
//!
//! Each target is a test in a module named `fuzz`, beside the decoder that it tries. `cargo test`
//! gives each the same few inputs every time, and `scripts/fuzz` ten million fresh ones.
//! `scripts/fuzz --guided` hands the targets that call [`fuzz_decoder`] to libFuzzer instead.

mod grammar;
#[cfg(fuzzing)]
mod guided;
mod protobuf;
mod text;
mod varints;

use std::{env, thread, time::Instant};

pub use grammar::Grammar;
use rand::{RngExt, SeedableRng, rngs::SmallRng};

const USUAL_INPUTS: u64 = 20_000;
/// What an input may make a decoder hold at once: this, and so much for each of its bytes.
/// serde believes a map's length up to a megabyte of entries, which takes nearly two.
const BASE_ALLOWANCE_BYTES: u64 = 2 << 20;
const ALLOWANCE_PER_BYTE: u64 = 128;
/// Mutants that were accepted are mutated further, and so wander far from what was given.
const MAX_DESCENDANTS: usize = 256;
const MAX_DESCENDANT_BYTES: usize = 1024;

/// One thread's share of a run.
pub struct Fuzzer {
    dice: SmallRng,
    seed: u64,
    quota: u64,
    tally: Tally,
    last_input: Vec<u8>,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    inputs: u64,
    accepted: u64,
    peak_bytes: u64,
}

/// Calls `round`, which must feed some inputs, until enough have been fed.
pub fn fuzz(name: &str, round: impl Fn(&mut Fuzzer) + Sync) {
    if cfg!(fuzzing) {
        // What a target with state covers depends on earlier inputs, which would mislead libFuzzer.
        return;
    }
    let setting = |name, usual| env::var(name).map_or(usual, |it| it.parse().expect("a number"));
    let (seed, threads) = (setting("FUZZ_SEED", 0), setting("FUZZ_THREADS", 1));
    let (quota, began) = (setting("FUZZ_INPUTS", USUAL_INPUTS).div_ceil(threads), Instant::now());
    let run = |seed| {
        let (dice, tally) = (SmallRng::seed_from_u64(seed), Tally::default());
        let mut fuzzer = Fuzzer { dice, seed, quota, tally, last_input: Vec::new() };
        while !fuzzer.is_done() {
            round(&mut fuzzer);
        }
        fuzzer.tally
    };
    let tallies: Vec<Tally> = thread::scope(|scope| {
        let shares: Vec<_> = (0..threads).map(|n| scope.spawn(move || run(seed + n))).collect();
        shares.into_iter().map(|share| share.join().expect("a decoder failed")).collect()
    });
    let inputs: u64 = tallies.iter().map(|it| it.inputs).sum();
    let percent = 100 * tallies.iter().map(|it| it.accepted).sum::<u64>() / inputs;
    let peak_kb = tallies.iter().map(|it| it.peak_bytes.div_ceil(1000)).max().unwrap_or(0);
    let took_s = began.elapsed().as_secs();
    println!("fuzzed {name}: {inputs} inputs, {percent}% accepted, {peak_kb} kB held, {took_s} s");
    assert!((1..100).contains(&percent), "the mutants don't try both sides of the decoder");
}

/// Fuzzes a decoder that keeps no state. It says whether it accepted its input.
pub fn fuzz_decoder(
    name: &str,
    grammar: Grammar,
    valid: &[impl AsRef<[u8]> + Sync],
    decode: impl Fn(&[u8]) -> bool + Sync,
) {
    for input in valid.iter().map(AsRef::as_ref) {
        assert!(decode(input), "this should be valid: {}", input.escape_ascii());
    }
    #[cfg(fuzzing)]
    guided::run(name, valid, &decode);
    fuzz(name, |fuzzer| {
        let mut parents: Vec<_> = valid.iter().map(|input| input.as_ref().to_vec()).collect();
        while parents.len() < valid.len() + MAX_DESCENDANTS && !fuzzer.is_done() {
            let among = *fuzzer.pick(&[valid.len(), parents.len()]);
            let parent = fuzzer.pick(&parents[..among]);
            let mutant = fuzzer.mutate(grammar, parent);
            if fuzzer.feed(&mutant, &decode) && mutant.len() <= MAX_DESCENDANT_BYTES {
                parents.push(mutant);
            }
        }
    });
}

impl Fuzzer {
    /// Whether this share of the inputs has been fed.
    pub fn is_done(&self) -> bool {
        self.tally.inputs >= self.quota
    }

    /// A number below `bound`, or 0.
    pub fn below(&mut self, bound: usize) -> usize {
        self.dice.random_range(0..bound.max(1))
    }

    /// One of `choices`.
    pub fn pick<'a, T>(&mut self, choices: &'a [T]) -> &'a T {
        &choices[self.below(choices.len())]
    }

    /// Gives `input` to `decode`, which says whether it was accepted.
    pub fn feed(&mut self, input: &[u8], decode: impl FnOnce(&[u8]) -> bool) -> bool {
        input.clone_into(&mut self.last_input);
        let mut is_accepted = false;
        self.watch(|| is_accepted = decode(input));
        self.tally.inputs += 1;
        self.tally.accepted += u64::from(is_accepted);
        is_accepted
    }

    /// Holds later work, which inputs have set going, to the same bound on memory.
    pub fn watch(&mut self, work: impl FnOnce()) {
        let held_bytes = held_bytes(self.last_input.len(), work);
        self.tally.peak_bytes = self.tally.peak_bytes.max(held_bytes);
    }
}

/// The most that `work` held at once, which must be within the allowance for its input.
fn held_bytes(input_bytes: usize, work: impl FnOnce()) -> u64 {
    let held_bytes = allocation_counter::measure(work).bytes_max;
    let allowance = BASE_ALLOWANCE_BYTES + ALLOWANCE_PER_BYTE * input_bytes as u64;
    assert!(held_bytes <= allowance, "{held_bytes} bytes were allocated at once");
    held_bytes
}

impl Drop for Fuzzer {
    fn drop(&mut self) {
        if thread::panicking() {
            let (seed, count, input) = (self.seed, self.tally.inputs, &self.last_input);
            let input = input.escape_ascii().to_string();
            eprintln!("FUZZ_SEED={seed} failed after {count} inputs: {input}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "a decoder failed"]
    fn a_decoder_that_believes_a_length_is_caught() {
        fuzz_decoder("a believer", Grammar::Varints, &[b"\x03abc"], |mut input| {
            let length = varints::take(&mut input).unwrap_or(0).min(1 << 24) as usize;
            std::hint::black_box(Vec::<u8>::with_capacity(length));
            length == input.len()
        });
    }
}
