//! How deep each object of an export hangs, so that an import can create parents before their children.

use meridian_world::{MAX_GROUP_DEPTH, Object, ObjectId};
use tokio::task::coop::consume_budget;

use crate::{Item, TempFileError, sorter::Sorted};

/// It takes 12 bytes for each parent, and nothing for any other object.
pub(crate) struct Depths {
    /// Every id that is named as a parent, in rising order.
    parents: Vec<ObjectId>,
    /// For each of them: the index of its own parent, or else [`ROOT`] or [`LEFT_OUT`].
    above: Vec<u32>,
}

const ROOT: u32 = u32::MAX;
/// An avatar, or an id that the export doesn't have.
const LEFT_OUT: u32 = u32::MAX - 1;

impl Depths {
    /// It lets other tasks run meanwhile, since it may take seconds.
    pub async fn of(items: &Sorted<Item>) -> Result<Self, TempFileError> {
        let (mut parents, mut reader) = (Vec::new(), items.reader()?);
        while let Some(item) = reader.next()? {
            consume_budget().await;
            parents.extend(item.object.data.parent().filter(|it| parents.last() != Some(it)));
        }
        parents.sort_unstable();
        parents.dedup();
        parents.shrink_to_fit();
        let (mut above, mut reader) = (Vec::with_capacity(parents.len()), items.reader()?);
        for id in &parents {
            consume_budget().await;
            let item = reader.seek(id.0)?.filter(|item| !item.is_avatar);
            above.push(match item.map(|item| item.object.data.parent()) {
                None => LEFT_OUT,
                Some(None) => ROOT,
                Some(Some(parent)) => parents.partition_point(|&it| it < parent) as u32,
            });
        }
        Ok(Self { parents, above })
    }

    /// Whether any object of the export names this one as its parent.
    pub fn is_parent(&self, id: ObjectId) -> bool {
        self.parents.binary_search(&id).is_ok()
    }

    /// How many ancestors an import gives an object of the export. One that hangs too deep, or in a cycle, gets none.
    pub fn of_object(&self, object: &Object) -> usize {
        let Some(parent) = object.data.parent() else { return 0 };
        let mut ancestor = self.parents.partition_point(|&it| it < parent);
        for below in 0..=MAX_GROUP_DEPTH {
            match self.above[ancestor] {
                LEFT_OUT => return below,
                ROOT if below < MAX_GROUP_DEPTH => return below + 1,
                ROOT => break,
                next => ancestor = next as usize,
            }
        }
        0
    }
}
