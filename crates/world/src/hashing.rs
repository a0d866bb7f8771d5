//! The hash function of every table.
//!
//! Clients choose ids and other numbers that go into tables. Anyone who knew the function could choose
//! numbers that collide, and make each search as slow as a walk through the whole table. So a real server
//! [seeds](Hashing::seed) it in secret. The simulator doesn't, so its runs replay.
//!
//! Two servers therefore list the same table in different orders. Nothing that replicas must agree on
//! may depend on that order.

use std::{cell::Cell, hash::BuildHasher, sync::OnceLock};

use foldhash::{
    SharedSeed,
    fast::{FoldHasher, SeedableRandomState},
};

static SECRET: OnceLock<(u64, SharedSeed)> = OnceLock::new();

thread_local! {
    /// Not 0 only inside [`Hashing::with_stand_in`].
    static STAND_IN: Cell<u64> = const { Cell::new(0) };
}

/// A fast hash function. It gives the same hashes in every run, unless it has been seeded.
#[derive(Clone, Debug)]
pub struct Hashing(SeedableRandomState);

impl Hashing {
    /// Gives a `secret` to all the tables that this process makes from now on. Only the first call counts.
    pub fn seed(secret: [u64; 2]) {
        SECRET.get_or_init(|| (secret[0], SharedSeed::from_u64(secret[1])));
    }

    /// Runs `work` as if on a server that had another secret, to show that nothing depends on that.
    pub fn with_stand_in<T>(secret: u64, work: impl FnOnce() -> T) -> T {
        let before = STAND_IN.replace(secret);
        let result = work();
        STAND_IN.set(before);
        result
    }
}

impl Default for Hashing {
    #[inline]
    fn default() -> Self {
        let (own, shared) = match SECRET.get() {
            Some((own, shared)) => (*own, shared),
            None => (0, SharedSeed::global_fixed()),
        };
        Self(SeedableRandomState::with_seed(own ^ STAND_IN.get(), shared))
    }
}

impl BuildHasher for Hashing {
    type Hasher = FoldHasher<'static>;

    #[inline(always)]
    fn build_hasher(&self) -> Self::Hasher {
        self.0.build_hasher()
    }
}

/// A fast hash map. Unless [`Hashing`] is seeded, it iterates in the same order in every run.
#[expect(clippy::disallowed_types, reason = "its hasher is ours")]
pub type HashMap<K, V> = std::collections::HashMap<K, V, Hashing>;
/// The set that goes with [`HashMap`].
#[expect(clippy::disallowed_types, reason = "its hasher is ours")]
pub type HashSet<K> = std::collections::HashSet<K, Hashing>;
