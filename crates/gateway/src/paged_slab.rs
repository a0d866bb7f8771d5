//! A slab that grows a page at a time. One that doubled would copy all of a service's tracks within a step.

use std::ops::{Index, IndexMut};

use slab::Slab;

const PAGE: usize = 1024;

pub(crate) struct PagedSlab<T> {
    pages: Vec<Slab<T>>,
    /// The pages before this one are full.
    first_open: usize,
}

impl<T> Default for PagedSlab<T> {
    fn default() -> Self {
        Self { pages: Vec::new(), first_open: 0 }
    }
}

impl<T> PagedSlab<T> {
    pub fn insert(&mut self, value: T) -> usize {
        while self.pages.get(self.first_open).is_some_and(|page| page.len() == PAGE) {
            self.first_open += 1;
        }
        if self.first_open == self.pages.len() {
            self.pages.push(Slab::new());
        }
        self.first_open * PAGE + self.pages[self.first_open].insert(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        let pages = self.pages.iter().enumerate();
        pages.flat_map(|(number, page)| page.iter().map(move |(at, it)| (number * PAGE + at, it)))
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&mut T) -> bool) {
        self.pages.iter_mut().for_each(|page| page.retain(|_, value| keep(value)));
        self.first_open = 0;
    }

    /// Gives back the memory of pages that are mostly empty. A value is given a new key only if it `may_move` there.
    pub fn compact(&mut self, mut may_move: impl FnMut(&T, usize) -> bool) {
        for (number, page) in self.pages.iter_mut().enumerate() {
            if page.capacity() > 4 * page.len() {
                page.compact(|value, _, at| may_move(value, number * PAGE + at));
            }
        }
    }
}

impl<T> Index<usize> for PagedSlab<T> {
    type Output = T;

    #[inline]
    fn index(&self, key: usize) -> &T {
        &self.pages[key / PAGE][key % PAGE]
    }
}

impl<T> IndexMut<usize> for PagedSlab<T> {
    #[inline]
    fn index_mut(&mut self, key: usize) -> &mut T {
        &mut self.pages[key / PAGE][key % PAGE]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_found_by_their_keys_as_pages_fill_empty_and_fill_again() {
        let mut slab = PagedSlab::default();
        let mut keys = Vec::from_iter((0..3 * PAGE).map(|value| slab.insert(value)));
        slab.retain(|value| *value % 100 == 99);
        slab.compact(|&value, key| {
            keys[value] = key;
            true
        });
        assert!(slab.pages.iter().all(|page| page.capacity() < PAGE / 4));
        keys.extend((3 * PAGE..5 * PAGE).map(|value| slab.insert(value)));
        assert_eq!((slab.pages.len(), slab.iter().count()), (3, 2 * PAGE + 30));
        assert!(slab.iter().all(|(key, &value)| keys[value] == key && slab[key] == value));
    }
}
