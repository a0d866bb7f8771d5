//! How logic shares out work without knowing of threads.

/// Somewhere to run independent jobs.
pub trait Workers {
    /// How many jobs can run at once.
    fn count(&self) -> usize;

    /// Works through `items` from the front, on as many threads as they turn out to be worth.
    ///
    /// `piece` says how many of the remaining items to take next, and 0 leaves the rest undone. Each
    /// thread that takes part has one of the `jobs` to itself, for its working memory and its results.
    fn share<T: Send, J: Send>(
        &self,
        mut items: &mut [T],
        jobs: &mut [J],
        piece: impl Fn(&[T]) -> usize + Sync,
        work: impl Fn(&mut J, &mut [T]) + Sync,
    ) {
        while let Some(taken) = take_piece(&mut items, &piece) {
            work(&mut jobs[0], taken);
        }
    }
}

/// Runs jobs one after another, on the calling thread.
pub struct Inline;

impl Workers for Inline {
    fn count(&self) -> usize {
        1
    }
}

/// Splits the next piece off `items`, for [`Workers::share`].
pub fn take_piece<'a, T>(
    items: &mut &'a mut [T],
    piece: impl Fn(&[T]) -> usize,
) -> Option<&'a mut [T]> {
    let count = if items.is_empty() { 0 } else { piece(items).min(items.len()) };
    items.split_off_mut(..count).filter(|_| count > 0)
}
