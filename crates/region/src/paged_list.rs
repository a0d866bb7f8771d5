//! A list that grows without being copied.
//!
//! A `Vec` of a crowd's records doubles in one step, which copies tens of megabytes into fresh memory.
//! All of a region's replicas do so at the same entry, so no commit can go round the delay.

use std::ops::{Index, IndexMut, Range};

use serde::{Serialize, Serializer};

/// A server has dozens of lists, and half of each one's last page is unused.
const PAGE: usize = if cfg!(test) { 8 } else { 256 };

#[derive(Clone, Debug)]
pub(crate) struct PagedList<T> {
    /// None is empty, and all but the last are full.
    pages: Vec<Vec<T>>,
}

impl<T> Default for PagedList<T> {
    fn default() -> Self {
        Self { pages: Vec::new() }
    }
}

impl<T> PagedList<T> {
    pub fn len(&self) -> usize {
        self.pages.split_last().map_or(0, |(last, full)| full.len() * PAGE + last.len())
    }

    #[inline]
    pub fn get(&self, at: usize) -> Option<&T> {
        self.pages.get(at / PAGE)?.get(at % PAGE)
    }

    pub fn push(&mut self, item: T) {
        match self.pages.last_mut().filter(|page| page.len() < PAGE) {
            Some(page) => page.push(item),
            None => {
                let mut page = Vec::with_capacity(if self.pages.is_empty() { 1 } else { PAGE });
                page.push(item);
                self.pages.push(page);
            }
        }
    }

    /// Takes an item out, and puts the last in its place.
    pub fn swap_remove(&mut self, at: usize) -> T {
        let last = self.pages.last_mut().and_then(Vec::pop).expect("the list has that item");
        self.pages.pop_if(|page| page.is_empty());
        if at == self.len() { last } else { std::mem::replace(&mut self[at], last) }
    }

    /// Gives memory back, if most of the last page is unused.
    pub fn shrink(&mut self) {
        self.pages
            .last_mut()
            .into_iter()
            .for_each(|page| page.shrink_to((2 * page.len()).next_power_of_two()));
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &T> {
        self.within(0..self.len())
    }

    /// The items at those of these positions that the list has.
    pub fn within(&self, positions: Range<usize>) -> impl ExactSizeIterator<Item = &T> {
        (positions.start..positions.end.min(self.len())).map(|at| &self[at])
    }
}

impl<T> Index<usize> for PagedList<T> {
    type Output = T;

    #[inline]
    fn index(&self, at: usize) -> &T {
        &self.pages[at / PAGE][at % PAGE]
    }
}

impl<T> IndexMut<usize> for PagedList<T> {
    #[inline]
    fn index_mut(&mut self, at: usize) -> &mut T {
        &mut self.pages[at / PAGE][at % PAGE]
    }
}

/// As a slice would be.
impl<T: Serialize> Serialize for PagedList<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_a_vec(steps in prop::collection::vec(0..60_usize, 0..300)) {
            let (mut list, mut vec) = (PagedList::default(), Vec::new());
            for (number, at) in steps.into_iter().enumerate() {
                prop_assert_eq!(list.get(at), vec.get(at));
                if at < vec.len() {
                    prop_assert_eq!(list.swap_remove(at), vec.swap_remove(at));
                    list.shrink();
                } else {
                    list.push(number);
                    vec.push(number);
                }
                prop_assert_eq!(postcard::to_stdvec(&list), postcard::to_stdvec(&vec));
            }
        }
    }
}
