//! A client's calls for the regions' journals of edits.

use std::{sync::Arc, time::Duration};

use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use meridian_world::{JournalCursor, JournalEntry, JournalRequest, Refusal, RegionId};

use super::{client::answer, driver::Shared};
use crate::{Client, Error};

/// A reader that has caught up asks again after the first pause, and then ever later, up to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(1)];

impl Client {
    /// For a service: has every region keep a journal of about so many bytes. 0 turns them off, and empties them.
    ///
    /// If it fails, some regions may have obeyed. It does no harm to ask again.
    pub fn keep_journal(
        &self,
        bytes_per_region: u64,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let regions = (0..self.world().land.region_count() as u32).map(RegionId);
        let keep = |region| ask(&self.shared, region, JournalRequest::Keep(bytes_per_region));
        try_join_all(Vec::from_iter(regions.map(keep))).map_ok(drop)
    }

    /// For a service or an operator: the next entries of a region's journal `after` a cursor, or else its first. There
    /// are none only if the reader has caught up.
    pub fn read_journal(
        &self,
        region: RegionId,
        after: Option<JournalCursor>,
    ) -> impl Future<Output = Result<Vec<JournalEntry>, Error>> + use<> {
        ask(&self.shared, region, JournalRequest::Read(after))
    }

    /// The same entries one by one, and all later ones as they come. It waits for a region that has stopped, and ends only with an error.
    pub fn journal(
        &self,
        region: RegionId,
        after: Option<JournalCursor>,
    ) -> impl Stream<Item = Result<JournalEntry, Error>> + Unpin + use<> {
        let pages = stream::try_unfold(
            (Arc::clone(&self.shared), after),
            move |(shared, after)| async move {
                let entries = await_entries(&shared, region, after).await?;
                let last = entries.last().map(|it| it.cursor);
                Ok::<_, Error>(Some((stream::iter(entries).map(Ok), (shared, last))))
            },
        );
        Box::pin(pages.try_flatten())
    }
}

async fn await_entries(
    shared: &Arc<Shared>,
    region: RegionId,
    after: Option<JournalCursor>,
) -> Result<Vec<JournalEntry>, Error> {
    let [mut pause, longest] = PAUSES;
    loop {
        match ask(shared, region, JournalRequest::Read(after)).await {
            Ok(entries) if entries.is_empty() => {}
            Err(Error::Refused(Refusal::Unavailable) | Error::Full) => {}
            result => return result,
        }
        tokio::time::sleep(pause).await;
        pause = longest.min(2 * pause);
    }
}

fn ask(
    shared: &Arc<Shared>,
    region: RegionId,
    request: JournalRequest,
) -> impl Future<Output = Result<Vec<JournalEntry>, Error>> + use<> {
    let asked =
        shared.ask(|state| state.session.journal(region, request), |state| &mut state.journals);
    answer(Arc::clone(shared), asked)
}
