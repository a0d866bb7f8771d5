//! A client's side of a cut: having the servers take one, and reading it.

use std::{collections::VecDeque, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use meridian_client::{Client, Error};
use meridian_world::{CutAnswer, CutId, CutPage, CutRequest, Refusal, RegionId, timing};
use tokio::time::{Instant, timeout_at};

use crate::ExportError;

/// A region's first page is small. With a renewal, these stay within the SDK's window of queries.
const REGIONS_AT_ONCE: usize = 60;
/// One server encodes all of these for its client, perhaps in one step.
const LATER_PAGES_AT_ONCE: usize = 12;
const RENEW_EVERY: Duration = Duration::from_secs(timing::CUT_KEPT_FOR.as_secs() / 6);

/// The world as it was at one instant, which its servers keep for a while.
pub(crate) struct Cut<'a> {
    client: &'a Client,
    id: CutId,
}

/// Why a cut wasn't read to its end.
pub(crate) enum CutError {
    /// A region has stopped, or its new owner lacks the cut, so another cut may do better.
    Lost,
    Failed(ExportError),
}

impl From<Error> for CutError {
    fn from(error: Error) -> Self {
        match error {
            Error::Refused(Refusal::Unavailable) => Self::Lost,
            error => Self::Failed(error.into()),
        }
    }
}

impl<'a> Cut<'a> {
    pub async fn take(client: &'a Client) -> Result<Self, CutError> {
        let CutAnswer::Pending(id) = ask(client, CutRequest::COORDINATOR, CutRequest::Take).await?
        else {
            return Err(CutError::Failed(ExportError::OldServers));
        };
        while ask(client, CutRequest::COORDINATOR, CutRequest::Poll(id)).await? != CutAnswer::Done {
        }
        Ok(Self { client, id })
    }

    /// Passes every page of `regions` to `on_page`.
    pub async fn read(
        &self,
        mut regions: impl Iterator<Item = RegionId>,
        mut on_page: impl FnMut(RegionId, CutPage) -> Result<(), ExportError>,
    ) -> Result<(), CutError> {
        let read = async |region, from| {
            (region, from, ask(self.client, region, CutRequest::Read(self.id, from)).await)
        };
        let first = regions.by_ref().take(REGIONS_AT_ONCE);
        let mut reads = FuturesUnordered::from_iter(first.map(|region| read(region, 0)));
        let (mut waiting, mut later_pages) = (VecDeque::new(), 0);
        let mut renew_at = Instant::now() + RENEW_EVERY;
        while !reads.is_empty() {
            if Instant::now() >= renew_at {
                renew_at = Instant::now() + RENEW_EVERY;
                // It is sent all the same. On a slow link its answer would come behind the pages.
                drop(self.client.cut(CutRequest::COORDINATOR, CutRequest::Renew(self.id)));
            }
            let Ok(Some((region, from, answer))) = timeout_at(renew_at, reads.next()).await else {
                continue;
            };
            let CutAnswer::Page(page) = answer? else {
                return Err(CutError::Failed(ExportError::OldServers));
            };
            match page.next {
                Some(next) => waiting.push_back((region, next)),
                None => reads.extend(regions.next().map(|region| read(region, 0))),
            }
            later_pages -= usize::from(from > 0);
            if let Some((region, from)) =
                waiting.pop_front_if(|_| later_pages < LATER_PAGES_AT_ONCE)
            {
                reads.push(read(region, from));
                later_pages += 1;
            }
            on_page(region, *page).map_err(CutError::Failed)?;
        }
        Ok(())
    }

    /// Lets the servers forget it. If they can't be told soon, they do so by themselves later.
    pub async fn release(self) {
        let release = self.client.cut(CutRequest::COORDINATOR, CutRequest::Release(self.id));
        _ = tokio::time::timeout(timing::DEADLINE, release).await;
    }
}

async fn ask(
    client: &Client,
    region: RegionId,
    request: CutRequest,
) -> Result<CutAnswer, CutError> {
    client.cut(region, request).await?.ok_or(CutError::Failed(ExportError::OldServers))
}
