//! What has become of each pledge, as the regions' logs have it.

use std::{collections::BTreeMap, ops::Range};

use meridian_region::PledgeEvent;
use meridian_world::{DealId, Moment, ObjectId, Pledge, Stamp};

#[derive(Default)]
pub(super) struct Pledges {
    all: BTreeMap<(ObjectId, Stamp, DealId), Life>,
    pub complaints: Vec<String>,
}

pub(super) struct Life {
    pub pledge: Pledge,
    given_at: Moment,
    /// When it was dropped or honoured, and which.
    pub end: Option<(Moment, PledgeEvent)>,
}

impl Pledges {
    /// Every replica tells of each event, and only the first counts.
    pub fn note(&mut self, now: Moment, pledge: &Pledge, event: PledgeEvent) {
        let Pledge { deal, given, part } = pledge;
        let new = || Life { pledge: pledge.clone(), given_at: now, end: None };
        let life = self.all.entry((part.id, *given, deal.clone())).or_insert_with(new);
        match event {
            PledgeEvent::Given => {}
            PledgeEvent::Dropped | PledgeEvent::Honoured(_) => {
                _ = life.end.get_or_insert((now, event))
            }
            PledgeEvent::Refused(why) => self
                .complaints
                .push(format!("{deal} was decided, and its part for {} refused: {why}", part.id)),
        }
    }

    pub fn all(&self) -> impl Iterator<Item = &Life> {
        self.all.values()
    }

    /// Those for `id` that stood at some time in `span`, each with whether it did all the time.
    pub fn during(
        &self,
        id: ObjectId,
        span: Range<Moment>,
    ) -> impl Iterator<Item = (&Pledge, bool)> {
        self.all().filter(move |it| it.pledge.part.id == id).filter_map(move |life| {
            let ended_at = life.end.map_or(Moment(u64::MAX), |(at, _)| at);
            let is_throughout = life.given_at < span.start && span.end < ended_at;
            (life.given_at <= span.end && span.start <= ended_at)
                .then_some((&life.pledge, is_throughout))
        })
    }
}
