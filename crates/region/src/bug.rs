//! Mistakes that a test can switch on.

/// A mistake that the simulator and the models must be able to catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A handoff that comes twice is admitted twice.
    AdmitTwice,
    /// A login gets all its token's layers, even those that were revoked.
    ForgetRevocations,
    /// A change is made whichever term of control it names.
    IgnoreTerms,
    /// A pointer to an object that was carried away is no newer than the last.
    UncountedGroupHandoffs,
}
