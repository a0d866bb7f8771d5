//! Dividing long logs into passes, each for a share of the ids.
//!
//! Submissions take far more memory than the packed tracks that are made of them. An id is seldom in
//! more than one log, so a pass that takes the ids of a few logs need read no others.

use meridian_world::{HashMap, HashSet, ObjectId};
use rayon::prelude::*;

use super::{
    Changes,
    ledger::{Contents, Ledger, Sessions},
};
use crate::{HistoryError, history::Log};

/// All that must be known of the whole history before any object is traced.
#[derive(Default)]
pub(super) struct Overview {
    pub sessions: Sessions,
    /// The objects that any change names as a parent.
    pub parents: HashSet<ObjectId>,
    pub id_count: usize,
}

/// Gives each pass's objects in turn.
pub(super) enum Passes<'a> {
    /// The only pass, which has been read already.
    One(Option<Vec<Changes>>),
    Many {
        pass_of: HashMap<ObjectId, usize>,
        /// For each pass that is left, the logs that name any of its ids, with their numbers.
        logs: Vec<Vec<(usize, &'a Log)>>,
    },
}

impl<'a> Passes<'a> {
    /// Reads all `logs` once, to divide their changes into `count` passes of about one size.
    pub fn plan(logs: Vec<&'a Log>, count: usize) -> Result<(Self, Overview), HistoryError> {
        let logs = Vec::from_iter(logs.into_iter().enumerate());
        if count == 1 {
            let Ledger { objects, sessions, parents } = Ledger::read(&logs, |_| true)?;
            let overview = Overview { sessions, parents, id_count: objects.len() };
            return Ok((Self::One(Some(objects)), overview));
        }
        let contents = logs.par_iter().with_max_len(1).map(|&log| Contents::read(log, |_| false));
        let contents = contents.collect::<Result<Vec<_>, _>>()?;
        let total: usize = contents.iter().flat_map(|it| &it.ids).map(|(_, size)| size).sum();

        let (mut overview, mut pass_of, mut dealt) = (Overview::default(), HashMap::default(), 0);
        let mut logs_of = vec![Vec::<(usize, &Log)>::new(); count];
        for ((number, log), Contents { ids, parents, sessions, .. }) in
            logs.into_iter().zip(contents)
        {
            overview.sessions.add(sessions);
            overview.parents.extend(parents);
            for (id, size) in ids {
                let needed = &mut logs_of[*pass_of.entry(id).or_insert(dealt * count / total)];
                if needed.last().is_none_or(|(last, _)| *last != number) {
                    needed.push((number, log));
                }
                dealt += size;
            }
        }
        overview.id_count = pass_of.len();
        Ok((Self::Many { pass_of, logs: logs_of }, overview))
    }
}

impl Iterator for Passes<'_> {
    type Item = Result<Vec<Changes>, HistoryError>;

    fn next(&mut self) -> Option<Self::Item> {
        match self {
            Self::One(objects) => objects.take().map(Ok),
            Self::Many { pass_of, logs } => {
                let (needed, pass) = (logs.pop()?, logs.len());
                let ledger = Ledger::read(&needed, |id| pass_of.get(&id) == Some(&pass));
                Some(ledger.map(|it| it.objects))
            }
        }
    }
}
