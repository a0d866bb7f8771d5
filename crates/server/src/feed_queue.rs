//! The way from the host's thread to that of the views, which drops feeds while the views are far behind.
//!
//! A mirror learns of a loss from its publisher's next delivery, and a quiet publisher has none. So the
//! newest of each is kept until there is room.

use std::{
    mem,
    sync::mpsc::{SyncSender, TrySendError},
};

use meridian_world::{HashSet, ServerId};

pub struct FeedQueue<M> {
    queue: SyncSender<Vec<M>>,
    /// Whose delivery it is, if it is one.
    publisher_of: fn(&M) -> Option<ServerId>,
    kept: Vec<M>,
}

impl<M> FeedQueue<M> {
    pub fn new(queue: SyncSender<Vec<M>>, publisher_of: fn(&M) -> Option<ServerId>) -> Self {
        Self { queue, publisher_of, kept: Vec::new() }
    }

    /// Call it in every turn, even with nothing new.
    pub fn offer(&mut self, mut batch: Vec<M>) {
        batch.splice(..0, mem::take(&mut self.kept));
        if !batch.is_empty()
            && let Err(TrySendError::Full(batch)) = self.queue.try_send(batch)
        {
            let mut seen = HashSet::default();
            let is_newest = |it: &M| (self.publisher_of)(it).is_some_and(|from| seen.insert(from));
            self.kept = batch.into_iter().rev().filter(is_newest).collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::sync_channel;

    use super::*;

    #[test]
    fn each_publishers_last_delivery_arrives_though_the_queue_was_full_and_none_follows() {
        let (queue, views) = sync_channel(1);
        let mut queue = FeedQueue::new(queue, |&(from, _): &(u32, u32)| Some(ServerId(from)));
        for batch in [vec![(1, 1)], vec![(1, 2), (2, 1), (1, 3)], vec![(1, 4)]] {
            queue.offer(batch);
        }
        assert_eq!(Vec::from_iter(views.try_iter()), [[(1, 1)]]);
        (0..2).for_each(|_| queue.offer(Vec::new()));
        assert_eq!(Vec::from_iter(views.try_iter()), [[(1, 4), (2, 1)]]);
    }
}
