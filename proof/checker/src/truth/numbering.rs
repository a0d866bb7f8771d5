//! All that a history has about one id, with its versions counted from 1 and with no gaps.

use meridian_world::ObjectId;

use super::{
    Track,
    chain::Evidence,
    events::Events,
    falls::Adoptions,
    ledger::{Submission, Verb},
    reports::{Origin, Versions},
    rollbacks::{blur_leapt_answers, lost_attempts, rename_versions, stale_copies},
    skips::{Skips, unseen_lives, waive_expecting_nothing, without_placeholders},
    stored::Record,
};

pub(super) struct Numbering {
    /// It has no versions yet.
    pub track: Track,
    pub reports: Versions,
    /// What was read back.
    pub record: Option<Record>,
    /// Those that a forced recovery may have undone, or may have let be made again.
    pub attempts: Vec<Submission>,
    /// The first version that a forced recovery made again.
    pub fork: Option<u64>,
}

impl Numbering {
    /// Also counts the versions in `changes` that way.
    pub fn new(id: ObjectId, changes: &mut [Submission], evidence: &Evidence) -> Self {
        let &Evidence { stored, reports, terms, .. } = evidence;
        let rollbacks = evidence.rollbacks_of(id);
        let woven = rollbacks.map(|(_, it)| it.woven_into(reports.of(id)));
        let commits = woven.as_ref().unwrap_or(reports.of(id));
        let mut attempts = rollbacks.map_or(Vec::new(), |(forced, _)| {
            blur_leapt_answers(changes, commits, forced);
            rename_versions(changes, commits);
            let lost = lost_attempts(changes, commits, forced);
            [lost, stale_copies(changes, commits, evidence.sessions)].concat()
        });
        let own = without_placeholders(commits, changes, &attempts, terms.run);
        let skips = match reports.is_complete {
            true => Skips::find_among_commits(changes, &attempts, &own, terms.run),
            false => Skips::find(changes, stored.get(id).map(|record| record.version), terms.run),
        };
        let lives = unseen_lives(commits, &own, &skips, changes);
        let lives = lives.map(|(version, at)| (skips.close(version), at)).collect();
        waive_expecting_nothing(changes, &own, terms.run);
        skips.apply(changes);
        skips.apply(&mut attempts);
        let record = stored.get(id).map(|it| Record { version: skips.close(it.version), ..it });
        let reports = own.into_iter().map(|(version, it)| (skips.close(version), it)).collect();

        let mut track = Track::new(id, skips);
        track.unseen_lives = lives;
        track.has_open_login = changes.iter().any(|it| it.verb == Verb::Login && it.is_open());
        track.adoptions = Adoptions::among(changes);
        track.events = Events::among(changes.iter().chain(&attempts));
        if track.skips.is_in_doubt {
            track.untraced_from = 1;
        }
        // A copy from before the object was created has its id's record, and still loses it.
        let was_present =
            |version| commits.range(..version).next_back().is_some_and(|it| it.1.body.is_some());
        let losses = commits.iter().filter(|&(&version, it)| {
            it.origin == Origin::Loss
                || it.origin == Origin::Restoration && it.body.is_none() && was_present(version)
        });
        track.lost_at = losses.filter_map(|(_, it)| it.committed).collect();
        let restorations = commits.iter().filter(|(_, it)| it.origin == Origin::Restoration);
        track.restorations = restorations.map(|(&it, _)| track.skips.close(it)).collect();
        let revivals = commits.iter().filter(|(_, it)| it.revived_at.is_some());
        track.revivals = revivals.map(|(&it, _)| track.skips.close(it)).collect();
        track.is_rolled_back = rollbacks.is_some();
        let fork = rollbacks.and_then(|(_, it)| it.forked_from).map(|it| track.skips.close(it));
        Self { track, reports, record, attempts, fork }
    }
}
