//! Keeps a cut from a client that would drop a part of it, and so replace a whole backup with a useless one.
//!
//! A client skips the fields that it doesn't know. Without the feature `WHOLE_CUTS` it may be any release up to
//! 0.3.0, and nothing that it sends tells 0.2.0 from the later ones.

use meridian_protocol::{Features, wire::close::Reason};
use meridian_region::Answer;
use meridian_world::{CutAnswer, CutPage, Holdings, Lasting, Ruling, SavedRule};

use crate::farewell::Farewell;

/// What one client can make of a cut.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum CutReader {
    #[default]
    Whole,
    /// It keeps at least what 0.2.0 did.
    Older,
    /// It doesn't even know of rules.
    Oldest,
    /// It has been refused a page, and is told why when it next speaks.
    Refused,
}

impl CutReader {
    pub fn new(features: Features) -> Self {
        match [Features::WHOLE_CUTS, Features::RULES].map(|it| features.has(it)) {
            [true, _] => Self::Whole,
            [false, true] => Self::Older,
            [false, false] => Self::Oldest,
        }
    }

    /// Takes any answer away that the client must not have, as if the cut were lost.
    pub fn screen(&mut self, answer: &mut Option<Answer>) {
        let Some(Answer::Cut(cut)) = answer else { return };
        let CutAnswer::Page(page) = &**cut else { return };
        if !(*self == Self::Whole || *self == Self::Older && is_known_to_older(page)) {
            (*self, *answer) = (Self::Refused, None);
        }
    }

    pub fn check(self) -> Result<(), Farewell> {
        let problem = "this world has things that an export of an earlier release may leave out, such as \
                       private properties; use the `meridian` of the servers' release";
        if self == Self::Refused {
            Err(Farewell::new(Reason::WrongProtocol, problem))
        } else {
            Ok(())
        }
    }
}

fn is_known_to_older(page: &CutPage) -> bool {
    page.handoffs.iter().map(|it| &it.holdings).chain([&page.owned]).all(|holdings| {
        let Holdings {
            objects,
            lives: _,
            put_back,
            provenances,
            revoked: _,
            absent_children: _,
            rules,
            pledges,
        } = holdings;
        let mut objects = objects.iter().map(|it| &it.data.extras().rules);
        put_back.is_empty()
            && provenances.is_empty()
            && pledges.is_empty()
            && objects.all(|it| it.private.is_empty() && !it.reserved.has_locks())
            && rules.iter().all(is_older_rule)
    })
}

fn is_older_rule(rule: &SavedRule) -> bool {
    match rule {
        SavedRule::Ruling(Ruling::Parcel(it)) => it.only_layer.is_none(),
        SavedRule::Ruling(Ruling::Ban(_)) => true,
        SavedRule::Avatar(_, it) => it.lasting == Lasting::default() && !it.reserved.has_locks(),
        SavedRule::Private(..) | SavedRule::Pin(..) | SavedRule::Verdict(_) => false,
    }
}
